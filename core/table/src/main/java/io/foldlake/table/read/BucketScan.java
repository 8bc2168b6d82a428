package io.foldlake.table.read;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowSizes;
import io.foldlake.format.StringNumbering;
import io.foldlake.format.TableSchema;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceKeys;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The live, matching rows of one bucket. Each slice is read by itself, with its deletion vector.
 */
public final class BucketScan implements Iterator<RowBatch> {
  /** The number of upcoming slices whose files are opened together. */
  private static final int OPEN_AHEAD_SLICE_COUNT = 32;

  private final SliceStore store;
  private final TableSchema schema;
  private final List<Integer> columnIndexes;
  private final long structBytes;
  private List<ColumnFilter> filters;
  private final List<DeletedPositions> positions;
  private final List<Slice> slices = new ArrayList<>();
  private Map<Integer, ? extends StringNumbering> numberings = Map.of();
  private int nextSliceIndex;
  private long nextSliceRow;
  private int skippedRowCount;
  private @Nullable SliceScan sliceScan;
  private @Nullable RowBatch nextBatch;

  public BucketScan(
      SliceStore store,
      PositionStore positionStore,
      TableSchema schema,
      BucketState bucket,
      List<Integer> columnIndexes,
      List<ColumnFilter> filters) {
    this.store = store;
    this.schema = schema;
    this.columnIndexes = columnIndexes;
    this.filters = filters;
    structBytes =
        RowSizes.computeStructBytes(columnIndexes.stream().map(schema.columns()::get).toList());
    positions = positionStore.loadPositions(bucket.runs());
    // Young runs come first: they are in memory now, and their files are the first to expire.
    bucket.runs().reversed().forEach(run -> slices.addAll(run.slices()));
  }

  /** Returns the distinct columns that a scan decodes. */
  public static List<ColumnDefinition> listReadColumns(
      TableSchema schema, List<Integer> columnIndexes, List<ColumnFilter> filters) {
    BitSet indexes = new BitSet();
    columnIndexes.forEach(indexes::set);
    filters.forEach(filter -> indexes.set(schema.getColumnIndex(filter.column().name())));
    return indexes.stream().mapToObj(schema.columns()::get).toList();
  }

  /**
   * Returns the number of stored rows, deleted ones included, up to the end of the last batch. Call
   * it directly after {@link #next}.
   */
  public long getStoredRow() {
    return nextSliceRow - requireNonNull(sliceScan).getRemainingRowCount();
  }

  /** Makes a new scan start at a {@link #getStoredRow} of the same bucket version. */
  public void skipRows(long storedRow) {
    while (nextSliceIndex < slices.size()
        && nextSliceRow + slices.get(nextSliceIndex).rowCount() <= storedRow) {
      nextSliceRow += slices.get(nextSliceIndex++).rowCount();
    }
    skippedRowCount = Math.toIntExact(storedRow - nextSliceRow);
  }

  /** Makes the next batches have numbers in the columns at the given indexes of a batch. */
  public void setNumberings(Map<Integer, ? extends StringNumbering> newNumberings) {
    numberings = newNumberings;
  }

  /** Replaces the filters, from the next slice on. */
  public void narrowFilters(List<ColumnFilter> newFilters) {
    filters = newFilters;
  }

  @Override
  public boolean hasNext() {
    if (nextBatch == null) {
      nextBatch = readCoalescedBatch();
    }
    return nextBatch != null;
  }

  @Override
  public RowBatch next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    RowBatch batch = requireNonNull(nextBatch);
    nextBatch = null;
    return batch;
  }

  /**
   * Joins the few rows of young slices and selective filters, since a batch has a fixed cost
   * downstream.
   */
  private @Nullable RowBatch readCoalescedBatch() {
    List<RowBatch> batches = new ArrayList<>();
    int rowCount = 0;
    long sizeBytes = 0;
    while (rowCount <= store.getLimits().batchRowCount() / 4
        && sizeBytes <= store.getLimits().getBatchBytes() / 4) {
      RowBatch batch = readBatch();
      if (batch == null) {
        break;
      }
      batches.add(batch);
      rowCount += batch.rowCount();
      sizeBytes += RowSizes.measureRows(batch, structBytes);
      // The numberings grow by the strings of each batch, which its size does not show.
      if (!numberings.isEmpty()) {
        break;
      }
    }
    return batches.isEmpty() ? null : RowBatch.concatenateBatches(batches);
  }

  private @Nullable RowBatch readBatch() {
    while (true) {
      RowBatch batch = sliceScan == null ? null : sliceScan.readBatch(numberings);
      if (batch != null || nextSliceIndex == slices.size()) {
        return batch;
      }
      if (nextSliceIndex % OPEN_AHEAD_SLICE_COUNT == 0) {
        store.openFiles(
            schema,
            slices.subList(
                nextSliceIndex, Math.min(slices.size(), nextSliceIndex + OPEN_AHEAD_SLICE_COUNT)));
      }
      Slice slice = slices.get(nextSliceIndex);
      RoaringBitmap deletedRows =
          SliceKeys.addForeignRows(
              store,
              schema,
              slice,
              DeletedPositions.computeDeletionVector(positions, SliceId.of(slice)));
      sliceScan =
          new SliceScan(
              store,
              schema,
              slice,
              new DeletionVector(deletedRows),
              columnIndexes,
              filters,
              skippedRowCount,
              Math.clamp(
                  store.getLimits().getBatchBytes() / Math.max(1, structBytes),
                  1,
                  Integer.MAX_VALUE));
      skippedRowCount = 0;
      nextSliceRow += slice.rowCount();
      nextSliceIndex++;
    }
  }
}
