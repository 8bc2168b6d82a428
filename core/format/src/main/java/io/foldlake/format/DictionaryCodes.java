package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/** The rows of a {@link BytesColumn} as codes of a dictionary. Immutable. */
public final class DictionaryCodes {
  private static final int BLOCK_SHIFT = 7;
  private static final int BLOCK_ROW_COUNT = 1 << BLOCK_SHIFT;

  private final StringDictionary dictionary;
  private final char[] values;

  // Racing threads compute equal results, and a column has only final fields.
  private @Nullable BytesColumn decodedValues;

  /** The size of the values before each block of rows, and then of all values. */
  private volatile long @Nullable [] blockOffsets;

  DictionaryCodes(StringDictionary dictionary, char[] values) {
    this.dictionary = dictionary;
    this.values = values;
  }

  public StringDictionary dictionary() {
    return dictionary;
  }

  public char[] values() {
    return values;
  }

  /**
   * Returns the dictionary that all {@code sources} with rows have codes of, or null if there is
   * none.
   */
  public static @Nullable StringDictionary findCommonDictionary(Column[] sources) {
    StringDictionary common = null;
    for (Column source : sources) {
      if (source.rowCount() > 0) {
        DictionaryCodes codes = source.codes();
        if (codes == null || (common != null && !common.equals(codes.dictionary))) {
          return null;
        }
        common = codes.dictionary;
      }
    }
    return common;
  }

  /** Returns the codes of each of {@code sources}, or null for one that has none. */
  static char[][] collectCodes(Column[] sources) {
    char[][] sourceCodes = new char[sources.length][];
    for (int index = 0; index < sources.length; index++) {
      DictionaryCodes codes = sources[index].codes();
      if (codes != null) {
        sourceCodes[index] = codes.values;
      }
    }
    return sourceCodes;
  }

  BytesColumn getDecodedValues() {
    BytesColumn decoded = decodedValues;
    if (decoded == null) {
      BytesColumn entries = dictionary.getEntries();
      int[] entryOffsets = entries.offsets();
      byte[] entryData = entries.data();
      int[] offsets = new int[values.length + 1];
      byte[] data = Bytes.allocatePadded(sumLengths(0, values.length));
      for (int row = 0, offset = 0; row < values.length; row++) {
        int start = entryOffsets[values[row]];
        int length = entryOffsets[values[row] + 1] - start;
        Bytes.copyValue(entryData, start, data, offset, length);
        offset += length;
        offsets[row + 1] = offset;
      }
      decoded = new BytesColumn(values.length, offsets, data, null);
      decodedValues = decoded;
    }
    return decoded;
  }

  long sumLengths(int from, int to) {
    if (to - from == values.length) {
      long[] offsets = getBlockOffsets();
      return offsets[offsets.length - 1];
    }
    if (to - from <= 2 * BLOCK_ROW_COUNT) {
      return addUpLengths(from, to);
    }
    long[] offsets = getBlockOffsets();
    return offsets[to >>> BLOCK_SHIFT]
        + addUpLengths(to & -BLOCK_ROW_COUNT, to)
        - offsets[from >>> BLOCK_SHIFT]
        - addUpLengths(from & -BLOCK_ROW_COUNT, from);
  }

  private long[] getBlockOffsets() {
    long[] offsets = blockOffsets;
    if (offsets == null) {
      offsets = new long[Math.ceilDiv(values.length, BLOCK_ROW_COUNT) + 1];
      for (int block = 1; block < offsets.length; block++) {
        int from = (block - 1) << BLOCK_SHIFT;
        offsets[block] =
            offsets[block - 1]
                + addUpLengths(from, Math.min(values.length, from + BLOCK_ROW_COUNT));
      }
      blockOffsets = offsets;
    }
    return offsets;
  }

  /** Reads each code of a range of at most two blocks. */
  private int addUpLengths(int from, int to) {
    int[] entryOffsets = dictionary.getEntries().offsets();
    int sum = 0;
    for (int row = from; row < to; row++) {
      sum += entryOffsets[values[row] + 1] - entryOffsets[values[row]];
    }
    return sum;
  }

  char[] selectCodes(int[] rowIndexes, int from, int to) {
    char[] selected = new char[to - from];
    for (int row = 0; row < selected.length; row++) {
      selected[row] = values[rowIndexes[from + row]];
    }
    return selected;
  }

  static char[] gatherCodes(Column[] sources, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    char[][] sourceCodes = collectCodes(sources);
    char[] gathered = new char[rowCount];
    for (int row = 0; row < rowCount; row++) {
      gathered[row] = sourceCodes[sourceIndexes[row]][rowIndexes[row]];
    }
    return gathered;
  }

  /** Requires that {@code sources}, which have {@code rowCount} rows, have a common dictionary. */
  public static char[] concatenateCodes(Column[] sources, int rowCount) {
    char[] concatenated = new char[rowCount];
    int firstRow = 0;
    for (char[] codes : collectCodes(sources)) {
      if (codes != null) {
        System.arraycopy(codes, 0, concatenated, firstRow, codes.length);
        firstRow += codes.length;
      }
    }
    return concatenated;
  }
}
