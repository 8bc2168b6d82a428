package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/** Operations on bitmaps held in {@code long[]}, least significant bit first. */
public final class Bitmaps {
  private Bitmaps() {}

  public static int getWordCount(int bitCount) {
    return (bitCount + 63) >>> 6;
  }

  public static long[] allocateBits(int bitCount) {
    return new long[getWordCount(bitCount)];
  }

  /** Returns bit {@code index} as 0 or 1; a null bitmap has all bits set. */
  public static long getBit(long @Nullable [] bits, int index) {
    return bits == null ? 1 : (bits[index >>> 6] >>> index) & 1;
  }

  /** Copies bits into a cleared range of {@code target}; a null {@code source} has all bits set. */
  public static void copyBits(
      long @Nullable [] source, int sourceIndex, long[] target, int targetIndex, int bitCount) {
    for (int copied = 0; copied < bitCount; ) {
      int from = sourceIndex + copied;
      int to = targetIndex + copied;
      int stepCount = Math.min(bitCount - copied, 64 - Math.max(from & 63, to & 63));
      long word = source == null ? -1L : source[from >>> 6] >>> from;
      target[to >>> 6] |= (word & (-1L >>> -stepCount)) << to;
      copied += stepCount;
    }
  }

  /** Returns the number of set bits among the first {@code bitCount}. */
  public static int countBits(long[] bits, int bitCount) {
    int count = 0;
    for (int word = 0; word < bitCount >>> 6; word++) {
      count += Long.bitCount(bits[word]);
    }
    return (bitCount & 63) == 0 ? count : count + Long.bitCount(bits[bitCount >>> 6] << -bitCount);
  }

  /** Writes the index of each set bit into {@code output}, and returns their number. */
  public static int listSetBits(long[] bits, int[] output) {
    int count = 0;
    for (int word = 0; word < bits.length; word++) {
      long remaining = bits[word];
      for (int end = count + Long.bitCount(remaining); count < end; count++) {
        output[count] = word * Long.SIZE + Long.numberOfTrailingZeros(remaining);
        remaining &= remaining - 1;
      }
    }
    return count;
  }

  /** Returns {@code validity}, or null if none of its {@code rowCount} rows is null. */
  public static long @Nullable [] normalizeValidity(long @Nullable [] validity, int rowCount) {
    return validity == null || countBits(validity, rowCount) == rowCount ? null : validity;
  }
}
