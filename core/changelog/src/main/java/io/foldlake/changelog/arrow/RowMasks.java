package io.foldlake.changelog.arrow;

import io.foldlake.format.Bitmaps;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Operations on row bitmaps. A null bitmap has every bit set; bits past the last row are clear. */
final class RowMasks {
  private RowMasks() {}

  static boolean isSet(long @Nullable [] bitmap, int row) {
    return bitmap == null || (bitmap[row >>> 6] & (1L << row)) != 0;
  }

  /** Returns the first row from {@code from} on whose bit is clear, or {@code rowCount}. */
  static int findClearBit(long @Nullable [] bitmap, int from, int rowCount) {
    if (bitmap == null) {
      return rowCount;
    }
    for (int row = from; row < rowCount; row = (row | 63) + 1) {
      long clearBits = ~bitmap[row >>> 6] >>> row;
      if (clearBits != 0) {
        return Math.min(rowCount, row + Long.numberOfTrailingZeros(clearBits));
      }
    }
    return rowCount;
  }

  /** Returns the bits {@code [from, from + rowCount)} of an Arrow bitmap. */
  static long[] readBitmap(ByteRange buffer, int from, int rowCount) {
    int shift = from & 7;
    long[] words = new long[((rowCount + 63) >>> 6) + 1];
    buffer.copyBytes(from >>> 3, MemorySegment.ofArray(words), 0, (shift + rowCount + 7) >>> 3);
    long[] bitmap = Bitmaps.allocateBits(rowCount);
    for (int index = 0; index < bitmap.length; index++) {
      bitmap[index] =
          shift == 0 ? words[index] : words[index] >>> shift | words[index + 1] << -shift;
    }
    clearUnusedBits(bitmap, rowCount);
    return bitmap;
  }

  static long @Nullable [] intersectBitmaps(long @Nullable [] left, long @Nullable [] right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    long[] result = new long[left.length];
    Arrays.setAll(result, index -> left[index] & right[index]);
    return result;
  }

  /**
   * Returns the validity in which the null rows are those in {@code usedRows} but not in {@code
   * presentRows}.
   */
  static long @Nullable [] computeValidity(
      long @Nullable [] presentRows, long @Nullable [] usedRows, int rowCount) {
    if (presentRows == null) {
      return null;
    }
    long[] validity = new long[presentRows.length];
    Arrays.setAll(
        validity,
        index -> usedRows == null ? presentRows[index] : presentRows[index] | ~usedRows[index]);
    clearUnusedBits(validity, rowCount);
    return findClearBit(validity, 0, rowCount) == rowCount ? null : validity;
  }

  private static void clearUnusedBits(long[] bitmap, int rowCount) {
    if (bitmap.length > 0) {
      bitmap[bitmap.length - 1] &= -1L >>> -rowCount;
    }
  }
}
