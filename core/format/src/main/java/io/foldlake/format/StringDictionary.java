package io.foldlake.format;

import java.util.Arrays;

/**
 * Short byte arrays by 16-bit code, to which one {@link DictionaryEncoder} appends. Code 0 is the
 * empty value. A dictionary exists only in memory. Thread-safe. See journal/dictionary-codes.md.
 */
public final class StringDictionary {
  static final int MAX_ENTRY_BYTES = 64;

  /** Successive values share their arrays until those are full. */
  private volatile BytesColumn entries =
      new BytesColumn(1, new int[2], Bytes.allocatePadded(0), null);

  StringDictionary() {}

  /** Returns the entries so far, whose row is their code. */
  public BytesColumn getEntries() {
    return entries;
  }

  public long getSizeBytes() {
    BytesColumn current = entries;
    return (long) Integer.BYTES * current.offsets().length + current.data().length;
  }

  /** Appends {@code source[start, end)}. Calls must not overlap. */
  void appendEntry(byte[] source, int start, int end) {
    int entryCount = entries.rowCount();
    int[] offsets = entries.offsets();
    byte[] data = entries.data();
    int dataEnd = offsets[entryCount] + end - start;
    if (entryCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    if (dataEnd + Bytes.PADDING_BYTES > data.length) {
      data = Arrays.copyOf(data, dataEnd + dataEnd / 2 + Bytes.PADDING_BYTES);
    }
    System.arraycopy(source, start, data, offsets[entryCount], end - start);
    offsets[entryCount + 1] = dataEnd;
    entries = new BytesColumn(entryCount + 1, offsets, data, null);
  }

  /**
   * Renumbers {@code codes[0, count)} from 0 in the order of their first occurrence, and returns
   * the entries of the new codes.
   */
  public BytesColumn compactCodes(long[] codes, int count) {
    BytesColumn current = entries;
    // By old code, the new one plus 1.
    char[] newCodes = new char[current.rowCount()];
    int[] oldCodes = new int[Math.min(count, current.rowCount())];
    int usedCount = 0;
    for (int index = 0; index < count; index++) {
      int oldCode = (int) codes[index];
      if (newCodes[oldCode] == 0) {
        oldCodes[usedCount++] = oldCode;
        newCodes[oldCode] = (char) usedCount;
      }
      codes[index] = newCodes[oldCode] - 1L;
    }
    return (BytesColumn) Columns.selectRows(current, oldCodes, 0, usedCount);
  }
}
