package io.foldlake.transfer.text;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a text file. Malformed content is INVALID_ARGUMENT and names its line. */
public interface TextSource extends Closeable {
  int MAX_BATCH_ROW_COUNT = 32_768;
  int MAX_BATCH_CHARACTERS = 4 << 20;
  int FIELD_OVERHEAD_CHARACTERS = 4;

  /** Consecutive rows, possibly none, whose parsing can be left to another thread. */
  interface Block {
    List<TextRecord> parseRecords();
  }

  /** Returns the columns seen so far. Later rows can add some. */
  List<String> getColumnNames();

  /** Returns the next few megabytes of rows, or null at the end. */
  @Nullable Block readBlock() throws IOException;

  /** Returns the part of the file that has been read. */
  double getFraction();

  /**
   * Returns whether the file marks a value of this column as a string, so that it is not a number
   * or a boolean.
   */
  boolean hasStringValues(int columnIndex);

  /** Returns whether {@code 1.234} can mean 1234 in this file. */
  boolean canGroupDigitsByDot();
}
