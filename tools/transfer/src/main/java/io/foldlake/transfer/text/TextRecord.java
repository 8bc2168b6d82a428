package io.foldlake.transfer.text;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of one row of a text file, by the index of the source's column. A missing value is
 * null. The values share one string, so that the single thread that parses the file allocates
 * little.
 */
public final class TextRecord {
  private final long lineNumber;
  private final String text;

  /** The end of each value in {@code text}; its bitwise complement for a null. */
  private final int[] ends;

  /** The columns that a JSON object has a field for; null if the row names all. */
  private final @Nullable BitSet namedColumns;

  /** Collects the values of one row after another. */
  public static final class Builder {
    private char[] characters = new char[256];
    private int[] ends = new int[16];
    private int characterCount;
    private int valueCount;

    public void addValue(char[] buffer, int offset, int length) {
      if (characterCount + length > characters.length) {
        characters = Arrays.copyOf(characters, (characterCount + length) / 2 * 3 + 1);
      }
      System.arraycopy(buffer, offset, characters, characterCount, length);
      characterCount += length;
      addEnd(characterCount);
    }

    public void addValue(@Nullable String value) {
      if (value == null) {
        addEnd(~characterCount);
      } else {
        addValue(value.toCharArray(), 0, value.length());
      }
    }

    private void addEnd(int end) {
      if (valueCount == ends.length) {
        ends = Arrays.copyOf(ends, 2 * valueCount);
      }
      ends[valueCount++] = end;
    }

    /** Returns the collected row, and starts the next. */
    public TextRecord buildRecord(long lineNumber) {
      return buildRecord(lineNumber, null);
    }

    public TextRecord buildRecord(long lineNumber, @Nullable BitSet namedColumns) {
      TextRecord record =
          new TextRecord(
              lineNumber,
              new String(characters, 0, characterCount),
              Arrays.copyOf(ends, valueCount),
              namedColumns);
      characterCount = 0;
      valueCount = 0;
      return record;
    }
  }

  private TextRecord(long lineNumber, String text, int[] ends, @Nullable BitSet namedColumns) {
    this.namedColumns = namedColumns;
    this.lineNumber = lineNumber;
    this.text = text;
    this.ends = ends;
  }

  public long getLineNumber() {
    return lineNumber;
  }

  boolean namesColumn(int columnIndex) {
    return columnIndex >= 0 && (namedColumns == null || namedColumns.get(columnIndex));
  }

  public int getValueCount() {
    return ends.length;
  }

  /** Returns the concatenation of the values. */
  public String getText() {
    return text;
  }

  public @Nullable String getValue(int columnIndex) {
    if (columnIndex >= ends.length || ends[columnIndex] < 0) {
      return null;
    }
    int previousEnd = columnIndex == 0 ? 0 : ends[columnIndex - 1];
    return text.substring(Math.max(previousEnd, ~previousEnd), ends[columnIndex]);
  }
}
