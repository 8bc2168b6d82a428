package io.foldlake.table.files;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.DictionaryCodes;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.Slice;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A young data file that stays decoded in memory, with an index of its keys. The slices of all
 * buckets share its arrays, so a batch of keys visits few objects. Rows are those of the file. A
 * filter of one word per probe rejects absent keys without a branch, so that the cache misses of a
 * batch overlap, and a hash table gives the row of the others.
 */
public final class ResidentFile {
  private static final int SLOTS_PER_ROW = 2;
  private static final int SLOTS_PER_FILTER_WORD_SHIFT = 3;
  private static final int COLUMN_OVERHEAD_BYTES = 112;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final TableSchema schema;
  private final ChangeBatch content;
  private final KeyColumn keys;
  private final int maxRowBytes;
  private final long[] filter;

  /** A used slot holds its row + 1 under {@code rowMask}, and bits of the key's hash above it. */
  private final int[] slots;

  private final int rowMask;

  private final AtomicInteger releasedRowCount = new AtomicInteger();

  /** No key occurs twice in {@code content}; its deletes are the tombstones. */
  ResidentFile(TableSchema schema, ChangeBatch content, List<Slice> slices) {
    this.schema = schema;
    this.content = content;
    RowBatch rows = content.rows();
    keys = KeyColumn.encodeKeys(schema, rows.selectColumns(schema.keyIndexes()));
    maxRowBytes = computeMaxRowBytes(rows);
    slots = new int[SLOTS_PER_ROW * rows.rowCount() + 1];
    filter = new long[(slots.length >>> SLOTS_PER_FILTER_WORD_SHIFT) + 1];
    rowMask = -1 >>> Integer.numberOfLeadingZeros(rows.rowCount());
    long[] hashes = keys.computeHashes();
    slices.forEach(slice -> indexSlice(slice, hashes));
  }

  private void indexSlice(Slice slice, long[] hashes) {
    for (int row = slice.firstRow(); row < slice.firstRow() + slice.rowCount(); row++) {
      long hash = hashes[row];
      int slot = getFirstSlot(hash, slice);
      filter[slot >>> SLOTS_PER_FILTER_WORD_SHIFT] |= computeFilterBits(hash);
      while (slots[slot] != 0) {
        slot = slot + 1 == slots.length ? 0 : slot + 1;
      }
      slots[slot] = computeTag(hash) | (row + 1);
    }
  }

  public RowBatch getRows() {
    return content.rows();
  }

  public BitSet getTombstones() {
    return content.deletes();
  }

  public KeyColumn getKeys() {
    return keys;
  }

  /** Returns an upper bound of the size of any one row. */
  public int getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Notes that {@code slice} is no longer live, and returns whether that holds for all slices. */
  boolean releaseSlice(Slice slice) {
    return releasedRowCount.addAndGet(slice.rowCount()) >= keys.rowCount();
  }

  TableSchema getSchema() {
    return schema;
  }

  long getSizeBytes() {
    BytesColumn encodings = keys.encodings();
    long codeBytes = 0;
    for (Column column : getRows().columns()) {
      // The file can be the last user of a dictionary, and a reader can decode the column.
      DictionaryCodes codes = column.codes();
      if (codes != null) {
        codeBytes += (long) Character.BYTES * column.rowCount() + codes.dictionary().getSizeBytes();
      }
    }
    return getRows().getSizeBytes()
        + codeBytes
        + (long) COLUMN_OVERHEAD_BYTES * (schema.columns().size() + 4)
        + (long) Long.BYTES * (keys.rowCount() + filter.length)
        + (long) Integer.BYTES * slots.length
        + (encodings == null ? 0 : encodings.getSizeBytes());
  }

  /**
   * Finds the keys {@code keyIndexes[from, to)} of {@code probes} in {@code slice}, tombstones
   * included. Writes the key indexes and rows of the matches, in order, from index 0, and returns
   * their number.
   */
  public int findKeys(
      Slice slice,
      KeyColumn probes,
      long[] hashes,
      int[] keyIndexes,
      int from,
      int to,
      int[] foundKeyIndexes,
      int[] foundRows) {
    int candidateCount = 0;
    for (int index = from; index < to; index++) {
      int keyIndex = keyIndexes[index];
      long hash = hashes[keyIndex];
      long missingBits =
          computeFilterBits(hash)
              & ~filter[getFirstSlot(hash, slice) >>> SLOTS_PER_FILTER_WORD_SHIFT];
      foundKeyIndexes[candidateCount] = keyIndex;
      candidateCount += Long.numberOfLeadingZeros(missingBits) >>> 6;
    }
    for (int index = 0; index < candidateCount; index++) {
      foundRows[index] = slots[getFirstSlot(hashes[foundKeyIndexes[index]], slice)];
    }
    int foundCount = 0;
    for (int index = 0; index < candidateCount; index++) {
      int keyIndex = foundKeyIndexes[index];
      int tag = computeTag(hashes[keyIndex]);
      int slot = getFirstSlot(hashes[keyIndex], slice);
      for (int entry = foundRows[index]; entry != 0; entry = slots[slot]) {
        int row = (entry & rowMask) - 1;
        if ((entry & ~rowMask) == tag && keys.compareKey(row, probes, keyIndex) == 0) {
          foundKeyIndexes[foundCount] = keyIndex;
          foundRows[foundCount] = row;
          foundCount +=
              row >= slice.firstRow() && row < slice.firstRow() + slice.rowCount() ? 1 : 0;
          break;
        }
        slot = slot + 1 == slots.length ? 0 : slot + 1;
      }
    }
    return foundCount;
  }

  /**
   * Maps a hash, by its high half, which does not determine the bucket, to the part of the index
   * that belongs to {@code slice}, so that the keys of one bucket share few cache lines.
   */
  private static int getFirstSlot(long hash, Slice slice) {
    return SLOTS_PER_ROW * slice.firstRow()
        + (int) (((hash >>> 32) * SLOTS_PER_ROW * slice.rowCount()) >>> 32);
  }

  private static long computeFilterBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 32));
  }

  private int computeTag(long hash) {
    return (int) ((hash * HASH_MULTIPLIER) >>> 32) & ~rowMask;
  }

  private static int computeMaxRowBytes(RowBatch rows) {
    long sizeBytes = 0;
    for (Column column : rows.columns()) {
      sizeBytes +=
          (column instanceof BytesColumn bytes ? bytes.computeMaxLength() : 0L) + Long.BYTES;
    }
    return Math.clamp(sizeBytes, 0, Integer.MAX_VALUE);
  }
}
