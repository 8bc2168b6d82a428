package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Parameters;

/** A command whose first parameter names an existing table. */
abstract class SingleTableCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
  String tableName = "";

  /** Runs the command and returns its exit code. */
  abstract int runCommand(Table table, BufferAllocator allocator) throws IOException;

  @Override
  final int runCommand(FoldlakeClient client) throws IOException {
    return runCommand(client.openTable(tableName), client.getAllocator());
  }
}
