package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Parameters;

/** A command whose first parameter names an existing table. */
abstract class SingleTableCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
  String tableName = "";

  /** Runs the command and returns its exit code. */
  abstract int runCommand(Table table, BufferAllocator allocator) throws IOException;

  /**
   * Returns the snapshot id of {@code [TABLE_ID:]SNAPSHOT_ID}, unless it can be of another table.
   */
  static long resolvePosition(Table table, String text) {
    ChangelogPosition position = ChangelogPosition.parsePosition(text);
    table.checkPosition(position);
    return position.snapshotId();
  }

  @Override
  final int runCommand(FoldlakeClient client) throws IOException {
    return runCommand(client.openTable(tableName), client.getAllocator());
  }
}
