package io.foldlake.transfer.csv;

import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a quoted field whose quotes can be text, as in a file from a program that never quotes.
 * That needs a second reading of the whole file, in which every line is a row. Thread-safe.
 */
final class QuoteAmbiguity {
  /**
   * The file as read without quoting.
   *
   * @param isValid whether every line has the header's fields
   * @param unquotedFields the indexes of the fields that have a value without a leading quote
   */
  record UnquotedReading(boolean isValid, BitSet unquotedFields) {}

  private final boolean isQuotingUsual;
  private final char delimiter;
  private final IOSupplier<UnquotedReading> readUnquoted;
  private volatile @Nullable UnquotedReading reading;

  /** {@code readUnquoted} is called at most once, at the first field that has two readings. */
  QuoteAmbiguity(char delimiter, IOSupplier<UnquotedReading> readUnquoted) {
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
    UnquotedReading known = reading;
    if (known != null && !known.isValid()) {
      return;
    }
    if (CsvExportFormat.hasLineBreak(value)
        ? getReading().isValid()
        : !isQuotingUsual && !needsQuotes(value) && hasUnquotedValues(fieldIndex)) {
      throw FoldlakeException.invalidArgument(
          "line=%d has a quote in field=%d that can enclose a value or be text, since every line of the"
              + " file has the header's fields; give --quote double or none",
          lineNumber, fieldIndex + 1);
    }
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
