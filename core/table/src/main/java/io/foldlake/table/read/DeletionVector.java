package io.foldlake.table.read;

import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** The deleted rows of one slice as an uncompressed bitmap, for a pass over its rows. */
public final class DeletionVector {
  private final long[] words;

  public DeletionVector(RoaringBitmap deletedRows) {
    words = BitSetUtil.toLongArray(deletedRows);
  }

  public boolean isDeleted(int row) {
    return row >>> 6 < words.length && (words[row >>> 6] & (1L << row)) != 0;
  }

  /** Makes {@link #selectLiveRows} include {@code row}. */
  public void restoreRow(int row) {
    if (row >>> 6 < words.length) {
      words[row >>> 6] &= ~(1L << row);
    }
  }

  /**
   * Writes {@code row - from} for each live row of {@code [from, to)} into {@code output}, and
   * returns their number.
   */
  public int selectLiveRows(int from, int to, int[] output) {
    int liveCount = 0;
    for (int row = from; row < to; ) {
      int end = Math.min(to, (row | 63) + 1);
      long liveBits = row >>> 6 < words.length ? ~words[row >>> 6] : -1L;
      for (; row < end; row++) {
        output[liveCount] = row - from;
        liveCount += (int) (liveBits >>> row) & 1;
      }
    }
    return liveCount;
  }
}
