package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** The interactive form of {@code foldlake sql}, with line editing and history. */
final class SqlShell {
  private static final Pattern EXIT_COMMAND =
      Pattern.compile("\\s*(exit|quit|\\\\q)[\\s;]*", Pattern.CASE_INSENSITIVE);

  private SqlShell() {}

  static void runShell(SqlClient client, Printer printer) throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      terminal.handle(Terminal.Signal.INT, _ -> client.cancelStatement());
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(new StatementParser())
              .variable(
                  LineReader.HISTORY_FILE,
                  Path.of(System.getProperty("user.home"), ".foldlake_sql_history"))
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .option(LineReader.Option.INSERT_TAB, true)
              .build();
      printer.printLine(
          "End a statement with ';'. SHOW TABLES; lists the tables. Ctrl-C cancels and Ctrl-D exits.");
      while (true) {
        try {
          String input = reader.readLine("foldlake> ");
          if (EXIT_COMMAND.matcher(input).matches()) {
            return;
          }
          for (String statement : StatementSplitter.splitStatements(input).complete()) {
            long startNanos = System.nanoTime();
            long rowCount = client.printResult(statement, printer);
            printer.printLine(
                "(%d %s, %d ms)"
                    .formatted(
                        rowCount,
                        rowCount == 1 ? "row" : "rows",
                        (System.nanoTime() - startNanos) / 1_000_000));
          }
        } catch (CommandFailure | FoldlakeException e) {
          System.err.println(e.getMessage());
        } catch (UserInterruptException _) {
          // Ctrl-C at the prompt discards the input.
        } catch (EndOfFileException _) {
          return;
        }
      }
    }
  }

  /** Continues the input on a new line until its last statement is complete. */
  private static final class StatementParser extends DefaultParser {
    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context == ParseContext.ACCEPT_LINE
          && !EXIT_COMMAND.matcher(line).matches()
          && !StatementSplitter.splitStatements(line).remainder().isEmpty()) {
        throw new EOFError(-1, cursor, "the statement has no semicolon", ";");
      }
      return super.parse(line, cursor, context);
    }
  }
}
