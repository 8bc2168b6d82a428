package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Parameters;

/** A command whose first parameter names an existing table. */
abstract class SingleTableCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
  String tableName = "";

  /** Runs the command and returns its exit code. */
  abstract int runCommand(Table table, BufferAllocator allocator) throws IOException;

  /**
   * Returns the snapshot id of {@code [TABLE_ID:]SNAPSHOT_ID}, unless it can be of another table,
   * or the position of an ISO 8601 time.
   */
  static long resolvePosition(Table table, String text) {
    if (text.matches("[0-9]{4}-.*")) {
      return table.findPosition(parseTime(text)).snapshotId();
    }
    return table.resolvePosition(ChangelogPosition.parsePosition(text));
  }

  private static Instant parseTime(String text) {
    try {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    } catch (DateTimeParseException e) {
      throw FoldlakeException.invalidArgument(
          "time=%s is not ISO 8601 with an offset, such as 2027-01-07T04:30:00Z", text);
    }
  }

  @Override
  final int runCommand(FoldlakeClient client) throws IOException {
    return runCommand(client.openTable(tableName), client.getAllocator());
  }
}
