package io.foldlake.cli;

import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.FileExport;
import io.foldlake.transfer.options.FileFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake export}. */
@Command(
    name = "export",
    description = "Write the rows of a snapshot to a CSV, JSON Lines or Parquet file.")
final class ExportCommand extends SingleTableCommand {
  @Parameters(index = "1", paramLabel = "FILE", description = "The file to create.")
  Path file = Path.of("");

  @Option(
      names = "--file-format",
      paramLabel = "FORMAT",
      description = "csv, jsonl or parquet. Default: by the extension.")
  @Nullable FileFormat fileFormat;

  @Option(names = "--overwrite", description = "Replace the file if it exists.")
  boolean canOverwrite;

  @Option(
      names = "--columns",
      split = ",",
      paramLabel = "COLUMN",
      description = "The columns to write. Default: all.")
  @Nullable List<String> columns;

  @Mixin ScanSelection rows = new ScanSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    FileFormat format = fileFormat != null ? fileFormat : FileFormat.findFormat(file);
    if (Files.exists(file) && !(canOverwrite && Files.isRegularFile(file))) {
      throw FoldlakeException.invalidArgument(
          "file=%s exists; --overwrite replaces a regular file", file);
    }
    if (!Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
      throw FoldlakeException.invalidArgument("the directory of file=%s does not exist", file);
    }
    try (TableScanner scanner =
        table.openScanner(rows.createRequest(table, allocator).withColumns(columns))) {
      long rowCount;
      try (ProgressBar progress = new ProgressBar()) {
        rowCount =
            new FileExport(scanner, table.describeTable().rowCount(), progress)
                .runExport(file, format);
      }
      printer.printResult(
          Map.of("row_count", rowCount, "snapshot_id", scanner.getSnapshotId()),
          "Exported %d rows of snapshot %d".formatted(rowCount, scanner.getSnapshotId()));
    }
    return 0;
  }
}
