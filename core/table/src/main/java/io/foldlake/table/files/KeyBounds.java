package io.foldlake.table.files;

import io.foldlake.format.KeyColumn;
import io.foldlake.table.metadata.Slice;
import java.util.Arrays;
import java.util.HexFormat;

/** Creates and compares the key bounds of slices. Their string order is the key order. */
public final class KeyBounds {
  private static final int MAX_BOUND_BYTES = 64;
  private static final int PREFIX_DIGIT_COUNT = 2 * Long.BYTES;

  private KeyBounds() {}

  public static String formatLowerBound(byte[] key) {
    return HexFormat.of().formatHex(key, 0, Math.min(key.length, MAX_BOUND_BYTES));
  }

  /** Returns {@code key}, or for a long key a short prefix with its last byte incremented. */
  public static String formatUpperBound(byte[] key) {
    if (key.length > MAX_BOUND_BYTES) {
      for (int index = MAX_BOUND_BYTES - 1; index >= 0; index--) {
        if (key[index] != (byte) 0xFF) {
          byte[] bound = Arrays.copyOf(key, index + 1);
          bound[index]++;
          return HexFormat.of().formatHex(bound);
        }
      }
    }
    return HexFormat.of().formatHex(key);
  }

  /**
   * Returns the first index in {@code [from, to)} of the ascending {@code keyIndexes} whose key is
   * not below the slice.
   */
  public static int findRangeStart(
      Slice slice, KeyColumn keys, int[] keyIndexes, int from, int to) {
    return findFirstAbove(slice.firstKey(), -1, keys, keyIndexes, from, to);
  }

  /**
   * Returns the first index in {@code [from, to)} of the ascending {@code keyIndexes} whose key is
   * above the slice.
   */
  public static int findRangeEnd(Slice slice, KeyColumn keys, int[] keyIndexes, int from, int to) {
    return findFirstAbove(slice.lastKey(), 0, keys, keyIndexes, from, to);
  }

  private static int findFirstAbove(
      String bound, int comparisonLimit, KeyColumn keys, int[] keyIndexes, int from, int to) {
    int digitCount = Math.min(bound.length(), PREFIX_DIGIT_COUNT);
    long prefix =
        HexFormat.fromHexDigitsToLong(bound, 0, digitCount)
            << (4 * (PREFIX_DIGIT_COUNT - digitCount));
    byte[] boundBytes = null;
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int comparison = Long.compareUnsigned(keys.prefixes()[keyIndexes[middle]], prefix);
      if (comparison == 0) {
        boundBytes = boundBytes == null ? HexFormat.of().parseHex(bound) : boundBytes;
        comparison = Integer.signum(keys.compareKey(keyIndexes[middle], boundBytes));
      }
      if (comparison > comparisonLimit) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
