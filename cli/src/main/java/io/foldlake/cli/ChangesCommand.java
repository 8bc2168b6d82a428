package io.foldlake.cli;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.ConsumerDescription;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.time.Duration;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foldlake changes}. */
@Command(name = "changes", description = "Print the changelog of a table.")
final class ChangesCommand extends SingleTableCommand {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  @Option(
      names = {"--after", "--after-snapshot-id"},
      paramLabel = "ID",
      description =
          "Start after this snapshot. Default: the consumer's position, else the oldest retained change.")
  @Nullable Long afterSnapshotId;

  @Option(
      names = {"--end", "--end-snapshot-id"},
      paramLabel = "ID",
      description = "The last snapshot to print. Default: the latest.")
  @Nullable Long endSnapshotId;

  @Option(
      names = "--follow",
      description = "Wait for new commits instead of stopping at the latest snapshot.")
  boolean isFollowing;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description = "Resume from this consumer, or create it, and move it past what was printed.")
  @Nullable String consumer;

  @Mixin RowSelection selection = new RowSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    if (isFollowing
        && endSnapshotId == null
        && selection.limit == null
        && printer.format == Printer.Format.JSON) {
      throw FoldlakeException.invalidArgument(
          "--format json needs an end; use --format jsonl with --follow");
    }
    Long start = afterSnapshotId;
    if (start == null && consumer != null) {
      start = table.findConsumer(consumer).map(ConsumerDescription::snapshotId).orElse(null);
    }
    TableDescription description = table.describeTable();
    Long end = endSnapshotId;
    if (end == null && !isFollowing) {
      // A start after the latest snapshot is left for the server to refuse as SNAPSHOT_NOT_FOUND.
      end = Math.max(description.snapshotId(), start == null ? 0 : start);
    }
    ChangelogRequest request =
        new ChangelogRequest(
            start != null ? start : description.earliestAfterSnapshotId(),
            end,
            selection.columns,
            selection.buckets);
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      printChanges(table, reader);
    }
    return 0;
  }

  private void printChanges(Table table, ChangelogReader reader) throws IOException {
    long maxRowCount = selection.getMaxRowCount();
    Printer.RowPrinter rows = printer.startRows(reader.getSchema());
    long printedPosition = reader.getPosition();
    long savedPosition = savePosition(table, printedPosition);
    long savedNanos = System.nanoTime();
    while (!reader.isFinished() && rows.getRowCount() < maxRowCount) {
      ChangelogBatch batch = reader.readBatch(SAVE_INTERVAL);
      if (batch != null) {
        boolean isComplete = batch.rows().getRowCount() <= maxRowCount - rows.getRowCount();
        rows.printBatch(batch.rows(), maxRowCount);
        printedPosition = isComplete ? reader.getPosition() : printedPosition;
        if (isFollowing && batch.isEndOfSnapshot()) {
          rows.flushRows();
        }
      }
      if (printedPosition > savedPosition
          && System.nanoTime() - savedNanos > SAVE_INTERVAL.toNanos()) {
        rows.flushRows();
        savedPosition = savePosition(table, printedPosition);
        savedNanos = System.nanoTime();
      }
    }
    rows.finishRows();
    savePosition(table, printedPosition);
  }

  private long savePosition(Table table, long position) {
    if (consumer != null) {
      table.setConsumer(consumer, position);
    }
    return position;
  }
}
