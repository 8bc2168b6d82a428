package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.transfer.FileFormat;
import io.foldlake.transfer.FileImport;
import io.foldlake.transfer.ImportOptions;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake import}. */
@Command(name = "import", description = "Upsert the rows of a CSV, JSON Lines or Parquet file.")
final class ImportCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
  String tableName = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The file to read.")
  Path file = Path.of("");

  @Option(
      names = "--primary-key",
      split = ",",
      paramLabel = "COLUMN",
      description = "Create the table from the file, with this key, if it does not exist.")
  List<String> primaryKey = new ArrayList<>();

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

  @Override
  int runCommand(FoldlakeClient client) throws IOException {
    ImportOptions options =
        new ImportOptions(
            file,
            fileFormat != null ? fileFormat : FileFormat.findFormat(file),
            charset,
            primaryKey,
            dateOrder,
            decimalMark);
    ProgressBar progress = new ProgressBar();
    FileImport fileImport = new FileImport(client, tableName, options, progress);
    // A hook also reports after an interruption, and after the error of a failed import is printed.
    Thread outcomeReport = new Thread(() -> System.err.println(fileImport.describeOutcome()));
    Runtime.getRuntime().addShutdownHook(outcomeReport);
    FileImport.Result result;
    try (progress) {
      result = fileImport.runImport();
    }
    Runtime.getRuntime().removeShutdownHook(outcomeReport);
    printer.printResult(
        result,
        "Imported %d rows into %stable %s"
            .formatted(result.rowCount(), result.created() ? "the new " : "", tableName));
    return 0;
  }
}
