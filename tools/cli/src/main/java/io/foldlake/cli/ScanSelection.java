package io.foldlake.cli;

import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Mixin;

/** The options that select the rows of {@code scan} and {@code export}. */
final class ScanSelection {
  @Mixin SnapshotSelection snapshot = new SnapshotSelection();

  @Mixin FilterSelection filters = new FilterSelection();

  ScanRequest createRequest(Table table, BufferAllocator allocator) {
    Long snapshotId = snapshot.findSnapshotId(table);
    // Formatting rows is slower than one gateway, so more splits would only use more memory.
    return ScanRequest.ALL_ROWS
        .withParallelism(1)
        .withSnapshot(snapshotId == null ? null : table.createPosition(snapshotId))
        .withFilters(filters.parseFilters(table, snapshotId, allocator));
  }
}
