package io.foldlake.cli;

import io.foldlake.client.Table;
import java.io.IOException;
import java.util.stream.Collectors;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foldlake verify}. */
@Command(
    name = "verify",
    description =
        "Check a live table's files, and that its changelog folds to its latest snapshot.")
final class VerifyCommand extends SingleTableCommand {
  @Option(
      names = "--base-snapshot-id",
      paramLabel = "[TABLE_ID:]ID",
      description = "Fold the changes after this snapshot. Default: the oldest retained.")
  @Nullable String baseSnapshotId;

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    TableVerifier.Report report =
        new TableVerifier(table)
            .verifyTable(SnapshotSelection.parseSnapshotId(table, baseSnapshotId));
    printer.printResult(
        report,
        report.verified()
            ? "Verified table %s: the data files are intact, and snapshot %d plus %d changes equals snapshot %d (%d rows)"
                .formatted(
                    tableName,
                    report.baseSnapshotId(),
                    report.changeCount(),
                    report.snapshotId(),
                    report.rowCount())
            : report.violations().stream()
                .map(Printer::formatText)
                .collect(
                    Collectors.joining(
                        "\n  ", "Verification of table " + tableName + " FAILED:\n  ", "")));
    return report.verified() ? 0 : 1;
  }
}
