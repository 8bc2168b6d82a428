package io.foldlake.format.parquet;

import java.util.Arrays;

/**
 * Evaluates a filter on packed dictionary codes without unpacking them: one table lookup gives the
 * results of a group of narrow codes. Not thread-safe. See journal/scan-path.md.
 */
final class CodeFilter {
  private static final int MAX_GROUP_BITS = 12;
  private static final int MAX_GROUP_SIZE = 4;

  /** Marks a group with a code that the dictionary lacks. It stays negative in an OR. */
  private static final byte INVALID = -1;

  private final byte[] matches;
  private int bitWidth = -1;
  private int groupSize;

  /** By the packed bits of a group, a bit for each of its codes, or {@link #INVALID}. */
  private byte[] groupMatches = new byte[0];

  /** {@code matches} has, by code, 1 if the entry matches and else 0. */
  CodeFilter(byte[] matches) {
    this.matches = matches;
  }

  /**
   * Clears the bits {@code [from, to)} of {@code selection} whose codes, from {@code firstIndex} of
   * {@code page} on, do not match. Throws IndexOutOfBoundsException for an invalid code.
   */
  void filterCodes(DataPage page, int firstIndex, long[] selection, int from, int to) {
    if (page.bitWidth != bitWidth) {
      buildGroups(page.bitWidth);
    }
    for (int bit = from; bit < to; ) {
      int count = Math.min(to - bit, Long.SIZE - (bit & 63));
      long mismatches = ~matchCodes(page, firstIndex + bit - from, count) & (-1L >>> -count);
      selection[bit >>> 6] &= ~(mismatches << bit);
      bit += count;
    }
  }

  private void buildGroups(int newBitWidth) {
    bitWidth = newBitWidth;
    // A page of width 0 has its only code in its base.
    groupSize = bitWidth == 0 ? 0 : Math.min(MAX_GROUP_SIZE, MAX_GROUP_BITS / bitWidth);
    groupMatches = new byte[1 << (groupSize * bitWidth)];
    // Each pass extends the groups by a last code, and so overwrites the shorter groups last.
    for (int size = 0; size < groupSize; size++) {
      int groupCount = 1 << (size * bitWidth);
      int codeCount = Math.min(matches.length, 1 << bitWidth);
      for (int code = codeCount - 1; code >= 0; code--) {
        for (int group = 0; group < groupCount; group++) {
          groupMatches[code * groupCount + group] =
              (byte) (groupMatches[group] | (matches[code] << size));
        }
      }
      Arrays.fill(groupMatches, codeCount * groupCount, groupCount << bitWidth, INVALID);
    }
  }

  /** Returns a bit for each of at most 64 codes. */
  private long matchCodes(DataPage page, int firstIndex, int count) {
    byte[] table = groupMatches;
    int size = groupSize;
    int groupBits = size * bitWidth;
    int mask = table.length - 1;
    long result = 0;
    int index = 0;
    for (; size > 0 && index <= count - 4 * size; index += 4 * size) {
      long bits = BitPacking.getBits(page.data, page.valuesStart, (firstIndex + index) * bitWidth);
      long groups =
          table[(int) bits & mask]
              | (table[(int) (bits >>> groupBits) & mask] << size)
              | (table[(int) (bits >>> (2 * groupBits)) & mask] << (2 * size))
              | (table[(int) (bits >>> (3 * groupBits)) & mask] << (3 * size));
      if (groups < 0) {
        // The next loop throws for the invalid code.
        break;
      }
      result |= groups << index;
    }
    for (; index < count; index++) {
      result |= (long) matches[(int) page.getPackedValue(firstIndex + index)] << index;
    }
    return result;
  }
}
