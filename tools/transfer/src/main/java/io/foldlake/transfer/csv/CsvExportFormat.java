package io.foldlake.transfer.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The quoting of exported CSV. An export that has {@link SpreadsheetText} escapes, or a value of
 * several lines, marks itself by quoting exactly one column name that needs no quotes, which
 * changes nothing for a CSV parser.
 */
public final class CsvExportFormat {
  /** The fields of a file whose leading apostrophes are known to be escapes. */
  public enum EscapedFields {
    NONE,
    /**
     * The marked header has only quoted names, as from a program that quotes every string. An
     * export with a quoted escape then also omits its last line ending, which makes it {@link
     * #ALL}.
     */
    UNQUOTED,
    ALL
  }

  private CsvExportFormat() {}

  public static CsvWriter createWriter(Writer output) {
    return createWriter(output, _ -> false);
  }

  private static CsvWriter createWriter(Writer output, IntPredicate isAlwaysQuoted) {
    // Readers can split on other separators than the comma, and trim unquoted values.
    QuoteStrategy quoting =
        new QuoteStrategy() {
          @Override
          public boolean quoteEmpty(int lineNumber, int fieldIndex) {
            return true;
          }

          @Override
          public boolean quoteValue(int lineNumber, int fieldIndex, String value) {
            return isAlwaysQuoted.test(fieldIndex)
                || value.strip().length() < value.length()
                || value.indexOf(';') >= 0
                || value.indexOf('\t') >= 0
                || value.indexOf('|') >= 0;
          }
        };
    return CsvWriter.builder().quoteStrategy(quoting).lineDelimiter(LineDelimiter.LF).build(output);
  }

  /** Returns the header line, without its line ending. */
  public static String formatHeader(List<@Nullable String> names, boolean isMarked)
      throws IOException {
    List<String> unquotedNames = new ArrayList<>();
    for (String name : names) {
      if (isMarked && name != null && !needsQuotes(name)) {
        unquotedNames.add(name);
      }
    }
    // Some programs quote every name that has a space.
    int markedIndex =
        unquotedNames.stream()
            .min(Comparator.comparing(name -> name.contains(" ")))
            .map(names::indexOf)
            .orElse(-1);
    return formatLine(names, index -> index == markedIndex);
  }

  /** Examines the header {@code line}, without its line ending, whose fields are {@code names}. */
  public static EscapedFields findEscapedFields(String line, List<@Nullable String> names)
      throws IOException {
    if (!line.equals(formatHeader(names, true)) || line.equals(formatHeader(names, false))) {
      return EscapedFields.NONE;
    }
    return line.equals(formatLine(names, _ -> true)) ? EscapedFields.UNQUOTED : EscapedFields.ALL;
  }

  public static boolean hasLineBreak(CharSequence value) {
    for (int index = 0; index < value.length(); index++) {
      if (value.charAt(index) == '\n' || value.charAt(index) == '\r') {
        return true;
      }
    }
    return false;
  }

  public static boolean needsQuotes(String value) throws IOException {
    return !formatLine(List.of(value), _ -> false).equals(value);
  }

  /** Returns whether {@code file} ends with {@code suffix}, which is ASCII and not longer. */
  public static boolean hasSuffix(Path file, String suffix) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(Files.size(file) - suffix.length());
      return Arrays.equals(input.readAllBytes(), suffix.getBytes(StandardCharsets.US_ASCII));
    }
  }

  static String formatLine(List<@Nullable String> values, IntPredicate isAlwaysQuoted)
      throws IOException {
    var line = new StringWriter();
    try (CsvWriter csv = createWriter(line, isAlwaysQuoted)) {
      csv.writeRecord(values);
    }
    return line.getBuffer().substring(0, line.getBuffer().length() - 1);
  }
}
