package io.foldlake.cli;

import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that select the rows of {@code scan} and {@code export}. */
final class ScanSelection {
  @Mixin SnapshotSelection snapshot = new SnapshotSelection();

  @Option(
      names = "--filter",
      paramLabel = "CONDITION",
      description =
          "Such as 'weight_kg >= 2.5', 'status in lost,returned' or 'eta is_null'. Repeatable; all must hold.")
  List<String> filters = new ArrayList<>();

  ScanRequest createRequest(Table table, BufferAllocator allocator) {
    // Formatting rows is slower than one gateway, so more splits would only use more memory.
    return ScanRequest.ALL_ROWS
        .withParallelism(1)
        .withSnapshotId(snapshot.findSnapshotId(table))
        .withFilters(
            filters.stream()
                .map(filter -> FilterParser.parseFilter(filter, table.getSchema(), allocator))
                .toList());
  }
}
