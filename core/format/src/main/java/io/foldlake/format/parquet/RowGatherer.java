package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.RowBatch;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows at given positions. Each column takes several short passes over all rows, whose
 * loads are independent, so that the processor overlaps their cache misses.
 */
final class RowGatherer {
  /** More rows load one column at a time, so that they do not hold most of a file at once. */
  private static final int MAX_WHOLE_ROW_COUNT = 16;

  private static final int MAX_PREFETCHED_ROW_COUNT = 16;

  private final BlockStore store;
  private final Projection projection;
  private final BlockSource blocks;
  private final int[] rows;
  private final int from;
  private final int rowCount;

  // The page and value index of each non-null row of the column being decoded.
  private final DataPage[] pages;
  private final int[] valueIndexes;
  private int valueCount;
  private @Nullable ColumnLayout currentLayout;
  private final long[] scratch;

  RowGatherer(BlockStore store, Projection projection, int[] rows, int from, int to) {
    for (int index = from; index < to; index++) {
      Objects.checkIndex(rows[index], store.directory.rowCount());
    }
    this.store = store;
    this.rows = rows;
    this.from = from;
    rowCount = to - from;
    this.projection = projection;
    blocks = new BlockSource(store, true, this::planReads);
    pages = new DataPage[rowCount];
    valueIndexes = new int[rowCount];
    scratch = new long[rowCount];
  }

  RowBatch gatherRows() {
    if (rowCount <= MAX_PREFETCHED_ROW_COUNT && projection.getLayouts().length > 1) {
      prefetchRows();
    }
    return projection.decodeRows(rowCount, this::gatherColumn);
  }

  /**
   * A few rows give one column too few misses to overlap, so those of all columns are taken first.
   */
  private void prefetchRows() {
    long sum = 0;
    for (int pass = 0; pass < 2; pass++) {
      for (ColumnLayout layout : projection.getLayouts()) {
        for (int index = from; layout != null && index < from + rowCount; index++) {
          if (store.getCachedBlock(layout.getPageBlock(rows[index])) instanceof DataPage page) {
            sum +=
                pass == 0
                    ? page.bitWidth
                    : page.prefetchRow(rows[index] & ((1 << layout.pageShift()) - 1));
          }
        }
      }
    }
    blocks.prefetchSink = sum;
  }

  private void planReads(BitSet indexes) {
    for (ColumnLayout column :
        rowCount > MAX_WHOLE_ROW_COUNT
            ? List.of(requireNonNull(currentLayout))
            : projection.getStoredColumns()) {
      for (int index = 0; index < rowCount; index++) {
        column.addBlocks(rows[from + index], rows[from + index] + 1, indexes);
      }
    }
  }

  private Column gatherColumn(ColumnLayout layout) {
    currentLayout = layout;
    long[] validity = locateValues(layout);
    if (layout.physicalType().isStoredAsLong()) {
      long[] values = new long[rowCount];
      if (layout.encoding() == Encoding.DELTA) {
        gatherDeltaValues(values);
      } else {
        gatherPackedValues(values);
      }
      return Projection.insertNulls(values, valueCount, validity);
    }
    if (!layout.needsDictionary()) {
      return Projection.insertNulls(gatherByteArrays(), rowCount, validity);
    }
    gatherPackedValues(scratch);
    return Projection.insertNulls(
        projection.decodeCodes(blocks, layout, scratch, valueCount), rowCount, validity);
  }

  /** Finds the page and value index of each row, and returns the validity. */
  private long @Nullable [] locateValues(ColumnLayout layout) {
    int rowMask = (1 << layout.pageShift()) - 1;
    int nullFlags = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rows[from + index];
      DataPage page = blocks.getPage(layout.getPageBlock(row));
      pages[index] = page;
      valueIndexes[index] = row & rowMask;
      nullFlags |= page.validityStart ^ DataPage.ALL_VALID;
    }
    valueCount = rowCount;
    if (nullFlags == 0) {
      return null;
    }
    long[] validity = Bitmaps.allocateBits(rowCount);
    for (int index = 0; index < rowCount; index++) {
      validity[index >>> 6] |= (long) pages[index].getValidityBit(valueIndexes[index]) << index;
    }
    int count = 0;
    for (int index = 0; index < rowCount; index++) {
      DataPage page = pages[index];
      pages[count] = page;
      valueIndexes[count] = page.countValues(valueIndexes[index]);
      count += (int) Bitmaps.getBit(validity, index);
    }
    valueCount = count;
    return validity;
  }

  private void gatherPackedValues(long[] values) {
    for (int index = 0; index < valueCount; index++) {
      values[index] = pages[index].getPackedValue(valueIndexes[index]);
    }
  }

  private void gatherDeltaValues(long[] values) {
    for (int index = 0; index < valueCount; index++) {
      scratch[index] = pages[index].prefetchDeltaValue(valueIndexes[index]);
    }
    for (int index = 0; index < valueCount; index++) {
      values[index] = pages[index].getDeltaValue(valueIndexes[index]);
    }
  }

  private BytesColumn gatherByteArrays() {
    int[] offsets = new int[valueCount + 1];
    long sizeBytes = 0;
    for (int index = 0; index < valueCount; index++) {
      DataPage page = pages[index];
      int start = page.getValueOffset(valueIndexes[index]);
      int end = page.getValueOffset(valueIndexes[index] + 1);
      valueIndexes[index] = start;
      sizeBytes += end - start;
      offsets[index + 1] = (int) sizeBytes;
      scratch[index] = page.data[start] ^ page.data[end]; // A prefetch.
    }
    byte[] data = Bytes.allocatePadded(sizeBytes);
    for (int index = 0; index < valueCount; index++) {
      Bytes.copyValue(
          pages[index].data,
          valueIndexes[index],
          data,
          offsets[index],
          offsets[index + 1] - offsets[index]);
    }
    return new BytesColumn(valueCount, offsets, data, null);
  }
}
