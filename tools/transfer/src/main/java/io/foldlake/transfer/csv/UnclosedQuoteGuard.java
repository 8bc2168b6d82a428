package io.foldlake.transfer.csv;

import io.foldlake.transfer.text.TextRecord;
import java.io.Reader;
import java.io.StringReader;
import org.apache.commons.io.input.SequenceReader;

/**
 * Appends a last line to CSV text, because the parser takes the rest of a file as the value of an
 * unclosed quote. The line is a lone surrogate, which decoded text cannot contain.
 */
final class UnclosedQuoteGuard extends SequenceReader {
  private static final String END_LINE = String.valueOf(Character.MIN_HIGH_SURROGATE);

  UnclosedQuoteGuard(Reader text) {
    super(text, new StringReader("\n" + END_LINE));
  }

  static boolean isEndRecord(TextRecord record) {
    return END_LINE.equals(record.getText());
  }

  static boolean isUnclosedField(char[] buffer, int offset, int length) {
    return length > 0 && buffer[offset + length - 1] == END_LINE.charAt(0);
  }

  static boolean isInsideField(TextRecord record) {
    return record.getText().endsWith(END_LINE) && !isEndRecord(record);
  }
}
