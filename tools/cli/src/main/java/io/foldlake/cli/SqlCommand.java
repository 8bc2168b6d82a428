package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code foldlake sql}. */
@Command(name = "sql", description = "Run a read-only SQL query, or start a SQL shell.")
final class SqlCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "STATEMENT",
      description = "Default: the statements on standard input, or a shell on a terminal.")
  @Nullable String statement;

  @Override
  int runCommand(FoldlakeClient unusedClient) throws IOException {
    try (SqlClient client = new SqlClient(createClientOptions())) {
      if (statement != null) {
        client.printResult(statement, printer);
      } else if (Printer.isTerminal()) {
        SqlShell.runShell(client, printer);
      } else {
        String script =
            new String(System.in.readAllBytes(), StandardCharsets.UTF_8)
                .replaceFirst("^\uFEFF", "");
        for (String next : StatementSplitter.splitStatements(script + "\n;").complete()) {
          client.printResult(next, printer);
        }
        checkScriptComplete(script);
      }
    }
    return 0;
  }

  private static void checkScriptComplete(String script) {
    String remainder = StatementSplitter.splitStatements(script + "\n;").remainder();
    if (!remainder.isEmpty()) {
      throw new CommandFailure(
          "The input ends inside a quote or comment of statement="
              + Printer.formatText(remainder.lines().findFirst().orElseThrow()));
    }
  }
}
