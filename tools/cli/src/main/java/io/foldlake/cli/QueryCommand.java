package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code foldlake query}. */
@Command(
    name = "query",
    description = "List and cancel the SQL queries of the cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {QueryCommand.ListQueries.class, QueryCommand.Cancel.class})
final class QueryCommand {
  @Command(
      name = "list",
      description = "List your running and queued queries; for an administrator, all.")
  static final class ListQueries extends ClientCommand {
    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      printer.printRecords(
          client.listQueries(),
          "query_id",
          "node",
          "token_name",
          "state",
          "elapsed_ms",
          "input_row_count",
          "statement");
      return 0;
    }
  }

  @Command(name = "cancel", description = "Cancel a query on any gateway.")
  static final class Cancel extends ClientCommand {
    @Parameters(paramLabel = "ID", description = "A query_id of 'foldlake query list'.")
    String queryId = "";

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      if (!client.cancelQuery(queryId)) {
        throw new CommandFailure(
            "query_id=" + queryId + " is unknown or has ended; see 'foldlake query list'");
      }
      printer.printResult(Map.of("query_id", queryId), "Cancelled query " + queryId);
      return 0;
    }
  }
}
