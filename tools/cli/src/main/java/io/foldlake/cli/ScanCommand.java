package io.foldlake.cli;

import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code foldlake scan}. */
@Command(name = "scan", description = "Print the rows of a snapshot, in no particular order.")
final class ScanCommand extends SingleTableCommand {
  @Mixin ScanSelection scan = new ScanSelection();

  @Mixin RowSelection selection = new RowSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    long maxRowCount = selection.getMaxRowCount();
    ScanRequest request =
        scan.createRequest(table, allocator)
            .withColumns(selection.columns)
            .withBuckets(selection.buckets);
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
