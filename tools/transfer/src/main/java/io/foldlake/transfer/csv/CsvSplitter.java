package io.foldlake.transfer.csv;

import io.foldlake.transfer.options.ImportOptions.Quote;
import io.foldlake.transfer.text.TextFile;
import io.foldlake.transfer.text.TextSource;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts CSV text at the ends of rows, so that several threads can parse it. It only follows quotes
 * and counts lines. Where it misjudges malformed text, the parser reports an unclosed quote.
 */
final class CsvSplitter {
  static final int MAX_ROW_CHARACTERS = 48 << 20;
  private static final int READ_CHARACTERS = 8192;

  private final TextFile file;
  private final char delimiter;
  private final char quote;
  private char[] buffer = new char[2 * READ_CHARACTERS];
  private int length;
  private long lineNumber = 1;
  private long delimiterCount;

  /** Whole rows, the first of which starts at {@code lineNumber}. */
  record Text(char[] characters, long lineNumber) {}

  CsvSplitter(TextFile file, char delimiter, Quote quote) {
    this.quote = quote.character;
    this.file = file;
    this.delimiter = delimiter;
  }

  /**
   * Returns up to {@code maxRowCount} rows, or null at the end.
   *
   * @param isPadded whether spaces can precede the opening quote of a field
   */
  @Nullable Text readRows(int maxRowCount, boolean isPadded) throws IOException {
    int rowCount = 0;
    int lineCount = 0;
    delimiterCount = 0;
    boolean isQuoted = false;
    int closingQuoteIndex = -2;
    int rowStart = 0;
    int rowLineCount = 0;
    int index = 0;
    while (rowCount < maxRowCount) {
      // One more character tells a carriage return from the first half of a line ending.
      if (index + 1 >= length
          && !fillBuffer(index - rowStart, rowLineCount, lineCount)
          && index == length) {
        break;
      }
      index = skipText(index);
      char character = buffer[index++];
      if (character == '"' && character == quote) {
        if (isQuoted) {
          isQuoted = false;
          closingQuoteIndex = index;
        } else {
          isQuoted = closingQuoteIndex == index - 1 || isFieldStart(index - 1, rowStart, isPadded);
        }
      } else if (character == '\n'
          || (character == '\r' && (index == length || buffer[index] != '\n'))) {
        lineCount++;
        if (!isQuoted) {
          rowCount++;
          rowStart = index;
          rowLineCount = lineCount;
          if (index + delimiterCount * TextSource.FIELD_OVERHEAD_CHARACTERS
              >= TextSource.MAX_BATCH_CHARACTERS) {
            break;
          }
        }
      }
    }
    if (index == 0) {
      return null;
    }
    var text = new Text(Arrays.copyOf(buffer, index), lineNumber);
    System.arraycopy(buffer, index, buffer, 0, length - index);
    length -= index;
    lineNumber += lineCount;
    return text;
  }

  /**
   * Returns the index of the next quote or line ending, but at most that of the last two
   * characters.
   */
  private int skipText(int from) {
    char[] characters = buffer;
    int count = 0;
    int index = from;
    for (int end = length - 2; index < end; index++) {
      char character = characters[index];
      if (character <= '"' && (character == '"' || character == '\n' || character == '\r')) {
        break;
      }
      // 1 for the delimiter, without a branch.
      count += ((character ^ delimiter) - 1) >>> 31;
    }
    delimiterCount += count;
    return index;
  }

  private boolean isFieldStart(int index, int rowStart, boolean isPadded) {
    int start = index;
    while (isPadded && start > rowStart && buffer[start - 1] == ' ') {
      start--;
    }
    return start == rowStart || buffer[start - 1] == delimiter;
  }

  /** Appends characters, and returns false at the end of the file. */
  private boolean fillBuffer(int rowLength, int rowLineCount, int lineCount) throws IOException {
    if (rowLength > MAX_ROW_CHARACTERS) {
      throw new CsvRowParser.MalformedRowException(
          lineNumber + rowLineCount,
          "a quote is never closed, or the row has more than %d characters"
              .formatted(MAX_ROW_CHARACTERS));
    }
    if (length + READ_CHARACTERS > buffer.length) {
      buffer = Arrays.copyOf(buffer, length + length / 2 + READ_CHARACTERS);
    }
    try {
      int readCount = file.getReader().read(buffer, length, READ_CHARACTERS);
      length += Math.max(0, readCount);
      return readCount > 0;
    } catch (CharacterCodingException _) {
      throw file.createEncodingError(lineNumber + lineCount);
    }
  }
}
