package io.foldlake.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.foldlake.client.ArrowValues;
import io.foldlake.transfer.csv.CsvText;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --format} option, and the output of a command in that format. */
final class Printer {
  /** Text columns are as wide as the widest value in this many rows. */
  private static final int MEASURED_ROW_COUNT = 1000;

  private static final int MAX_COLUMN_WIDTH = 60;

  static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  enum Format {
    TEXT,
    JSON,
    JSONL,
    CSV
  }

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "text (the default), json (one value), jsonl (one row a line) or csv (for rows).")
  Format format = Format.TEXT;

  /** Unlike {@code System.out}, this reports a closed pipe or a full disk. */
  private final Writer output =
      new BufferedWriter(
          new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8),
          1 << 16);

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again without a terminal.
  static boolean isTerminal() {
    java.io.Console console = System.console();
    return console != null && console.isTerminal();
  }

  boolean isText() {
    return format == Format.TEXT;
  }

  /** Prints {@code text} in the text and CSV formats, and else {@code value}. */
  void printResult(Object value, String text) throws IOException {
    printLine(isText() || format == Format.CSV ? text : MAPPER.writeValueAsString(value));
  }

  void printLine(String line) throws IOException {
    output.append(line).append('\n').flush();
  }

  /** Prints records as rows, with the given JSON fields as columns. */
  void printRecords(List<?> records, String... columns) throws IOException {
    RowPrinter rows = startRows(List.of(columns));
    for (Object record : records) {
      Map<?, ?> fields = MAPPER.convertValue(record, Map.class);
      rows.printRow(Stream.of(columns).<@Nullable Object>map(fields::get).toList());
    }
    rows.finishRows();
  }

  RowPrinter startRows(Schema schema) throws IOException {
    return startRows(listNames(schema));
  }

  private static List<String> listNames(Schema schema) {
    return schema.getFields().stream().map(Field::getName).toList();
  }

  RowPrinter startRows(List<String> columns) throws IOException {
    return new RowPrinter(columns);
  }

  /**
   * Returns the text form of a value, with control characters escaped so that they cannot act on a
   * terminal.
   */
  static String formatText(@Nullable Object value) {
    Object scalar = ArrowValues.convertToJson(value);
    String text =
        scalar instanceof List<?> list
            ? list.stream().map(String::valueOf).collect(Collectors.joining(","))
            : String.valueOf(scalar);
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (Character.isISOControl(character)) {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }

  static String formatBytes(long byteCount) {
    int exponent = Math.max(0, 63 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return exponent == 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            byteCount / Math.pow(1024, exponent),
            "KMGTPE".charAt(exponent - 1));
  }

  /**
   * Prints any number of rows with bounded memory. After a failure, a JSON array is left
   * unterminated.
   */
  final class RowPrinter {
    private List<String> columns = List.of();
    private final List<List<String>> bufferedLines = new ArrayList<>();
    private int[] widths = new int[0];
    private final boolean isOnTerminal = format == Format.CSV && isTerminal();
    private long rowCount;
    private long bufferedCharacterCount;

    private RowPrinter(List<String> columns) throws IOException {
      setColumns(columns);
    }

    private void setColumns(List<String> names) throws IOException {
      columns = names;
      widths = new int[names.size()];
      if (isText()) {
        bufferLine(names);
      } else if (format == Format.CSV) {
        printCsvRecord(names);
      }
    }

    /** Continues with the columns of {@code schema}, under a new header if their names differ. */
    void adoptSchema(Schema schema) throws IOException {
      List<String> names = listNames(schema);
      if (!names.equals(columns)) {
        flushRows();
        setColumns(names);
      }
    }

    long getRowCount() {
      return rowCount;
    }

    /** Prints the rows of a batch until {@code maxRowCount} rows have been printed in all. */
    void printBatch(VectorSchemaRoot batch, long maxRowCount) throws IOException {
      List<FieldVector> vectors = columns.stream().map(batch::getVector).toList();
      List<@Nullable Object> values = new ArrayList<>();
      for (int row = 0; row < batch.getRowCount() && rowCount < maxRowCount; row++) {
        values.clear();
        for (FieldVector vector : vectors) {
          Object value = ArrowValues.readValue(vector, row);
          values.add(
              (isText() || format == Format.CSV) && value != null && ArrowValues.isNested(vector)
                  ? ArrowValues.formatValue(value)
                  : value);
        }
        printRow(values);
      }
    }

    void printRow(List<? extends @Nullable Object> values) throws IOException {
      if (isText()) {
        bufferLine(values);
        if (bufferedLines.size() > MEASURED_ROW_COUNT || bufferedCharacterCount > 1 << 24) {
          flushRows();
        }
      } else if (format == Format.CSV) {
        printCsvRecord(values);
      } else {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
          fields.put(columns.get(index), ArrowValues.convertToJson(values.get(index)));
        }
        if (format == Format.JSON) {
          output.append(rowCount == 0 ? "[" : ",\n");
        }
        output.append(MAPPER.writeValueAsString(fields)).append(format == Format.JSONL ? "\n" : "");
      }
      rowCount++;
    }

    private void printCsvRecord(List<? extends @Nullable Object> values) throws IOException {
      List<@Nullable Object> cells = new ArrayList<>();
      for (Object value : values) {
        cells.add(
            value instanceof List || value instanceof Map
                ? MAPPER.writeValueAsString(value)
                : value);
      }
      String line = CsvText.formatRecord(cells);
      output.append(isOnTerminal ? formatText(line) : line).append('\n');
    }

    private void bufferLine(List<? extends @Nullable Object> values) {
      List<String> cells = new ArrayList<>();
      for (int index = 0; index < widths.length; index++) {
        String cell = formatText(values.get(index));
        cells.add(cell);
        bufferedCharacterCount += cell.length();
        widths[index] = Math.max(widths[index], Math.min(cell.length(), MAX_COLUMN_WIDTH));
      }
      bufferedLines.add(cells);
    }

    void flushRows() throws IOException {
      for (List<String> cells : bufferedLines) {
        for (int index = 0; index < cells.size(); index++) {
          String cell = cells.get(index);
          output.append(cell);
          if (index < cells.size() - 1) {
            output.append(" ".repeat(Math.max(0, widths[index] - cell.length()) + 2));
          }
        }
        output.append('\n');
      }
      bufferedLines.clear();
      bufferedCharacterCount = 0;
      output.flush();
    }

    void finishRows() throws IOException {
      if (format == Format.JSON) {
        output.append(rowCount == 0 ? "[]\n" : "]\n");
      }
      flushRows();
    }
  }
}
