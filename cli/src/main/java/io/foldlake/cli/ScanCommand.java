package io.foldlake.cli;

import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foldlake scan}. */
@Command(name = "scan", description = "Print the rows of a snapshot, in no particular order.")
final class ScanCommand extends SingleTableCommand {
  @Option(
      names = "--snapshot-id",
      paramLabel = "ID",
      description = "The snapshot to read. Default: the latest.")
  @Nullable Long snapshotId;

  @Option(
      names = "--filter",
      paramLabel = "CONDITION",
      description =
          "Such as 'weight_kg >= 2.5', 'status in lost,returned' or 'eta is_null'. Repeatable; all must hold.")
  List<String> filters = new ArrayList<>();

  @Mixin RowSelection selection = new RowSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    long maxRowCount = selection.getMaxRowCount();
    // Printing is slower than one gateway, so more splits would only use more memory.
    ScanRequest request =
        new ScanRequest(
            snapshotId,
            selection.columns,
            filters.stream()
                .map(filter -> FilterParser.parseFilter(filter, table.getSchema(), allocator))
                .toList(),
            selection.buckets,
            1);
    try (TableScanner scanner = table.openScanner(request)) {
      Printer.RowPrinter rows = printer.startRows(scanner.getSchema());
      VectorSchemaRoot batch;
      while (rows.getRowCount() < maxRowCount && (batch = scanner.readBatch()) != null) {
        rows.printBatch(batch, maxRowCount);
      }
      rows.finishRows();
    }
    return 0;
  }
}
