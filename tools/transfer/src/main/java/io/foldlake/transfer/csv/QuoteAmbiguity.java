package io.foldlake.transfer.csv;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a quoted field whose quotes can be text, as in a file from a program that never quotes.
 * That needs a second reading of the whole file, in which every line is a row, or a value that
 * consists mostly of rows. Thread-safe.
 */
final class QuoteAmbiguity {
  /**
   * The file as read without quoting.
   *
   * @param isValid whether every line has the header's fields
   * @param unquotedFields the indexes of the fields that have a value without a leading quote
   */
  record UnquotedReading(boolean isValid, BitSet unquotedFields) {}

  private static final int MIN_ENCLOSED_ROW_COUNT = 2;

  private final boolean isQuotingUsual;
  private final Predicate<String> isRow;
  private final char delimiter;
  private final IOSupplier<UnquotedReading> readUnquoted;
  private volatile @Nullable UnquotedReading reading;

  /**
   * @param isRow whether a line inside a quoted value has the form of a row
   * @param readUnquoted called at most once, at the first field that has two readings
   */
  QuoteAmbiguity(
      char delimiter, Predicate<String> isRow, IOSupplier<UnquotedReading> readUnquoted) {
    this.isRow = isRow;
    this.delimiter = delimiter;
    this.readUnquoted = readUnquoted;
    isQuotingUsual = isQuotingUsual(delimiter);
  }

  /** Files with tabs or pipes often have no quoting, like the text format of PostgreSQL's COPY. */
  static boolean isQuotingUsual(char delimiter) {
    return delimiter == ',' || delimiter == ';';
  }

  /** Takes the value of a quoted field. Throws INVALID_ARGUMENT. */
  void checkField(int fieldIndex, CharSequence value, long lineNumber) {
    boolean hasLineBreak = CsvExportFormat.hasLineBreak(value);
    if (hasLineBreak && enclosesRows(value)) {
      throw FoldlakeException.invalidArgument(
          "line=%d has a quote in field=%d that can enclose a value or be text, since most lines up to"
              + " the closing quote have the header's fields; give --quote double or none",
          lineNumber, fieldIndex + 1);
    }
    UnquotedReading known = reading;
    if (known != null && !known.isValid()) {
      return;
    }
    if (hasLineBreak
        ? getReading().isValid()
        : !isQuotingUsual && !needsQuotes(value) && hasUnquotedValues(fieldIndex)) {
      throw FoldlakeException.invalidArgument(
          "line=%d has a quote in field=%d that can enclose a value or be text, since every line of the"
              + " file has the header's fields; give --quote double or none",
          lineNumber, fieldIndex + 1);
    }
  }

  /** The first and last lines of a value would be parts of rows, and do not count. */
  private boolean enclosesRows(CharSequence value) {
    List<String> lines = value.toString().lines().skip(1).filter(line -> !line.isBlank()).toList();
    int innerLineCount = Math.max(0, lines.size() - 1);
    long rowCount = lines.stream().limit(innerLineCount).filter(isRow).count();
    return rowCount >= MIN_ENCLOSED_ROW_COUNT && 2 * rowCount > innerLineCount;
  }

  /** Spreadsheets also quote the delimiters of other formats. */
  private boolean needsQuotes(CharSequence value) {
    String text = value.toString();
    return text.isEmpty()
        || text.strip().length() < text.length()
        || text.chars()
            .anyMatch(character -> character == delimiter || "\",;".indexOf(character) >= 0);
  }

  private boolean hasUnquotedValues(int fieldIndex) {
    UnquotedReading unquoted = getReading();
    return unquoted.isValid() && unquoted.unquotedFields().get(fieldIndex);
  }

  private synchronized UnquotedReading getReading() {
    UnquotedReading known = reading;
    if (known == null) {
      try {
        known = readUnquoted.get();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      reading = known;
    }
    return known;
  }
}
