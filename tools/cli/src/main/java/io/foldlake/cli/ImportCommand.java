package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.FileImport;
import io.foldlake.transfer.options.DebeziumOptions;
import io.foldlake.transfer.options.FileFormat;
import io.foldlake.transfer.options.ImportOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake import}. */
@Command(
    name = "import",
    description = {
      "Upsert the rows of a CSV, JSON Lines or Parquet file.",
      "With --format debezium-json, apply the change events of a file or pipe."
    },
    preprocessor = ImportCommand.DebeziumFormat.class)
final class ImportCommand extends ClientCommand {
  /** How long an interrupted import waits for the outcomes of its commits in flight. */
  private static final int COMMIT_TIMEOUT_SECONDS = 60;

  /** How long an interrupted import waits for the drop of the empty table that it created. */
  private static final int DROP_TIMEOUT_SECONDS = 5;

  @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
  String tableName = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description =
          "The file to read. Change events come from standard input without it, or with -.")
  Path file = ImportOptions.STANDARD_INPUT;

  @Option(
      names = "--primary-key",
      split = ",",
      paramLabel = "COLUMN",
      description = "Create the table from the file, with this key, if it does not exist.")
  List<String> primaryKey = new ArrayList<>();

  @Option(
      names = "--bucket-count",
      paramLabel = "COUNT",
      description = "The number of hash partitions of the created table. It cannot be changed.")
  @Nullable Integer bucketCount;

  @Option(
      names = "--option",
      paramLabel = "NAME=VALUE",
      description = "An option of the created table, such as merge_rule=first_row. Repeatable.")
  Map<String, String> tableOptions = new LinkedHashMap<>();

  @Option(
      names = "--file-format",
      paramLabel = "FORMAT",
      description = "csv, jsonl or parquet. Default: by the extension.")
  @Nullable FileFormat fileFormat;

  @Option(
      names = "--encoding",
      paramLabel = "CHARSET",
      description = "Of a text file without a byte-order mark. Default: UTF-8.")
  Charset charset = StandardCharsets.UTF_8;

  @Option(
      names = "--date-order",
      paramLabel = "ORDER",
      description = "dmy or mdy, for dates such as 01/02/2027.")
  ImportOptions.@Nullable DateOrder dateOrder;

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "dot or comma, for numbers such as 1,234.")
  ImportOptions.@Nullable DecimalMark decimalMark;

  @Option(
      names = "--leading-apostrophe",
      paramLabel = "ACTION",
      description = "keep or remove, for CSV values such as '=1 in a file that is not an export.")
  ImportOptions.@Nullable LeadingApostrophe leadingApostrophe;

  @Option(
      names = "--delimiter",
      paramLabel = "NAME",
      description = "comma, semicolon, tab or pipe, for CSV. Default: by the header.")
  ImportOptions.@Nullable Delimiter delimiter;

  @Option(
      names = "--quote",
      paramLabel = "STYLE",
      description =
          "double, or none for CSV whose quotes are text. Default: double, unless the file fits both.")
  ImportOptions.@Nullable Quote quote;

  @Option(
      names = "--source-table",
      split = ",",
      paramLabel = "TABLE",
      description =
          "Apply only the change events of these tables, such as public.parcels or east.dbo.crates.")
  List<String> sourceTables = new ArrayList<>();

  @Option(
      names = "--decimal-mode",
      paramLabel = "MODE",
      description =
          "For decimals in change events without a schema: string, or precise if each column has the source's scale.")
  DebeziumOptions.@Nullable DecimalMode decimalMode;

  @Option(
      names = "--timestamp-unit",
      split = ",",
      paramLabel = "[COLUMN=]UNIT",
      description =
          "s, ms, us or ns, for timestamps that change events without a schema have as numbers.")
  List<String> timestampUnits = new ArrayList<>();

  @Option(
      names = "--clamp-infinity",
      description = "Store an infinite date or timestamp of a change event as a distant one.")
  boolean clampsInfinity;

  @Option(
      names = "--truncate-unknown-rows",
      description =
          "Let a truncate event also delete rows from before the table recorded its source.")
  boolean truncatesUnknownRows;

  @Option(
      names = {"--ambiguous-nulls", "--null-arrays"},
      paramLabel = "ACTION",
      description =
          "ignore or store, for a null in a change event that can be an unchanged TOAST value.")
  DebeziumOptions.@Nullable AmbiguousNullAction ambiguousNullAction;

  @Option(
      names = "--missing-keys",
      paramLabel = "ACTION",
      description =
          "delete or keep, for the keys that a snapshot of the source lacks. Default: refuse them.")
  DebeziumOptions.@Nullable MissingKeyAction missingKeyAction;

  @Option(
      names = "--placeholder",
      paramLabel = "TEXT",
      description = "The connector's unavailable.value.placeholder, if it is not the default.")
  String placeholder = DebeziumOptions.DEFAULT_PLACEHOLDER;

  @Option(
      names = "--reapply-events",
      description = "Skip no change event that was imported before, as after a restore.")
  boolean reappliesEvents;

  private boolean isDebezium;

  /** Takes the input format out of {@code --format}, which otherwise selects the output format. */
  static final class DebeziumFormat implements IParameterPreprocessor {
    private static final String NAME = "debezium-json";

    @Override
    @SuppressWarnings("JdkObsolete") // The interface prescribes Stack.
    public boolean preprocess(
        Stack<String> arguments, CommandSpec command, ArgSpec argument, Map<String, Object> info) {
      for (String option : List.of("--format", "--file-format")) {
        // The next argument is on top, so a value precedes its option.
        int index = Collections.indexOfSubList(arguments, List.of(NAME, option));
        if (index >= 0) {
          arguments.subList(index, index + 2).clear();
        }
        ((ImportCommand) command.userObject()).isDebezium |=
            index >= 0 || arguments.remove(option + "=" + NAME);
      }
      return false;
    }
  }

  @Override
  int runCommand(FoldlakeClient client) throws IOException {
    DebeziumOptions debezium =
        new DebeziumOptions(
            sourceTables,
            decimalMode,
            clampsInfinity,
            truncatesUnknownRows,
            ambiguousNullAction,
            reappliesEvents,
            missingKeyAction,
            placeholder,
            DebeziumOptions.parseTimestampUnits(timestampUnits));
    if (!isDebezium
        && (file.equals(ImportOptions.STANDARD_INPUT)
            || !debezium.equals(new DebeziumOptions(List.of(), null)))) {
      throw FoldlakeException.invalidArgument(
          "standard input, --source-table, --decimal-mode, --timestamp-unit, --ambiguous-nulls, --missing-keys, --placeholder, --reapply-events, --clamp-infinity and --truncate-unknown-rows need --format debezium-json; for other formats give a FILE");
    }
    ImportOptions options =
        new ImportOptions(
            file,
            isDebezium
                ? FileFormat.JSONL
                : fileFormat != null ? fileFormat : FileFormat.findFormat(file),
            charset,
            primaryKey,
            dateOrder,
            decimalMark,
            leadingApostrophe,
            delimiter,
            quote,
            tableOptions,
            bucketCount,
            isDebezium ? debezium : null);
    ProgressBar progress = new ProgressBar();
    FileImport fileImport = new FileImport(client, tableName, options, progress);
    // A hook also reports after an interruption, and after the error of a failed import is printed.
    Thread outcomeReport = new Thread(() -> reportOutcome(fileImport));
    Runtime.getRuntime().addShutdownHook(outcomeReport);
    FileImport.Result result;
    try (progress) {
      result = fileImport.runImport();
    } catch (CancellationException _) {
      // The hook has stopped the import, and reports its outcome.
      return 1;
    }
    Runtime.getRuntime().removeShutdownHook(outcomeReport);
    fileImport.getNotes().forEach(System.err::println);
    String columnTypes =
        result.columnTypes().entrySet().stream()
            .map(column -> column.getKey().replaceAll("\\p{Cc}", "?") + " " + column.getValue())
            .collect(Collectors.joining(", "));
    printer.printResult(
        result,
        result.created()
            ? "Imported %d rows into the new table %s%nColumn types: %s"
                .formatted(result.rowCount(), tableName, columnTypes)
            : "Imported %d rows into table %s".formatted(result.rowCount(), tableName));
    return 0;
  }

  private static void reportOutcome(FileImport fileImport) {
    CompletableFuture<?> commitsInFlight = fileImport.stopImport();
    if (!commitsInFlight.isDone()) {
      System.err.println("Waiting for the outcome of the commits in flight");
    }
    commitsInFlight.completeOnTimeout(null, COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    CompletableFuture.runAsync(fileImport::dropUnusedTable)
        .completeOnTimeout(null, DROP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle((_, _) -> true)
        .join();
    System.err.println(fileImport.describeOutcome());
  }
}
