package io.foldlake.table.read;

import io.foldlake.format.Bitmaps;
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
    return Bitmaps.listSetBits(computeLiveBits(from, to), output);
  }

  /** Returns a bitmap of the live rows of {@code [from, to)}, whose bit 0 is {@code from}. */
  long[] computeLiveBits(int from, int to) {
    long[] bits = Bitmaps.allocateBits(to - from);
    Bitmaps.copyBits(words, from, bits, 0, Math.min(to, words.length * Long.SIZE) - from);
    for (int word = 0; word < bits.length; word++) {
      bits[word] ^= -1L >>> Math.max(0, (word + 1) * Long.SIZE - (to - from));
    }
    return bits;
  }
}
