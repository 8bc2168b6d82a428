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
      paramLabel = "[TABLE_ID:]ID|TIME",
      description =
          "Start after this snapshot or ISO 8601 time. Default: the consumer's position, else the oldest retained change.")
  @Nullable String afterPosition;

  @Option(
      names = {"--end", "--end-snapshot-id"},
      paramLabel = "ID|TIME",
      description = "The last snapshot to print, or the last commit time. Default: the latest.")
  @Nullable String endPosition;

  @Option(names = "--commit-time", description = "Add the column _commit_time.")
  boolean includesCommitTime;

  @Option(
      names = "--follow",
      description = "Wait for new commits instead of stopping at the latest snapshot.")
  boolean isFollowing;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description = "Resume from this consumer, or create it, and move it past what was printed.")
  @Nullable String consumer;

  @Option(
      names = "--skip-unchanged-updates",
      description = "Omit updates that change none of the printed columns.")
  boolean skipsUnchangedUpdates;

  @Mixin RowSelection selection = new RowSelection();
  @Mixin FilterSelection filters = new FilterSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    if (isFollowing
        && endPosition == null
        && selection.limit == null
        && printer.format == Printer.Format.JSON) {
      throw FoldlakeException.invalidArgument(
          "--format json needs an end; use --format jsonl with --follow");
    }
    Long start = afterPosition == null ? null : resolvePosition(table, afterPosition);
    if (start == null && consumer != null) {
      start = table.findConsumer(consumer).map(ConsumerDescription::snapshotId).orElse(null);
    }
    TableDescription description = table.describeTable();
    Long end = endPosition == null ? null : resolveEnd(table, endPosition);
    if (end == null && !isFollowing) {
      // A start after the latest snapshot is left for the server to refuse as SNAPSHOT_NOT_FOUND.
      end = Math.max(description.snapshotId(), start == null ? 0 : start);
    }
    long schemaSnapshotId = Math.min(description.snapshotId(), end == null ? Long.MAX_VALUE : end);
    ChangelogRequest request =
        ChangelogRequest.startAfter(
                table.createPosition(start != null ? start : description.earliestAfterSnapshotId()))
            .withEndSnapshotId(end)
            .withColumns(selection.columns)
            .withBuckets(selection.buckets)
            .withSchemaSnapshotId(schemaSnapshotId)
            .withFilters(filters.parseFilters(table, schemaSnapshotId, allocator))
            .withSkipUnchangedUpdates(skipsUnchangedUpdates)
            .withCommitTime(includesCommitTime);
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      printChanges(table, reader);
    }
    return 0;
  }

  private static long resolveEnd(Table table, String text) {
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : resolvePosition(table, text);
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
        if (batch.isSchemaChange()) {
          rows.flushRows();
          System.err.printf(
              "Snapshot %d changed the columns to %s%n",
              batch.snapshotId(), describeColumns(table, batch.snapshotId()));
        }
        rows.adoptSchema(batch.rows().getSchema());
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

  private static String describeColumns(Table table, long snapshotId) {
    return Printer.formatText(
        table.describeTable(snapshotId).columns().stream()
            .map(column -> column.name() + ":" + column.type())
            .toList());
  }

  private long savePosition(Table table, long position) {
    if (consumer != null) {
      table.setConsumer(consumer, table.createPosition(position));
    }
    return position;
  }
}
