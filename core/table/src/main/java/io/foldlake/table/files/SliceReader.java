package io.foldlake.table.files;

import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowEncoder;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.metadata.Slice;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a slice in batches of bounded size, without filling the page cache. Not
 * thread-safe.
 */
public final class SliceReader {
  /**
   * Rows of the slice with their keys, of which {@code [from, to)} belong to the batch. Row {@code
   * i} is row {@code firstRow + i} of the slice.
   *
   * @param rowLoader returns the rows; for large ones, each call reads them
   * @param sizeBytes about the size of the rows {@code [from, to)}
   */
  public record Batch(
      int firstRow,
      Supplier<RowBatch> rowLoader,
      long sizeBytes,
      KeyColumn keys,
      BitSet tombstones,
      int from,
      int to) {
    public RowBatch loadRows() {
      return rowLoader.get();
    }
  }

  private static final int KEY_READ_AHEAD_BATCH_COUNT = 4;

  private final SliceStore store;
  private final TableSchema schema;
  private final Slice slice;
  private final boolean readsOnlyKeys;
  private final int batchRowCount;
  private boolean keepsPages = true;
  private @Nullable RowReader reader;
  private int nextRow;

  public SliceReader(SliceStore store, TableSchema schema, Slice slice) {
    this(store, schema, slice, false, store.getBatchRowCount(schema, slice));
  }

  /**
   * Returns a reader that holds only keys, and shares the size of one batch with the others of
   * {@code readerCount}.
   */
  public static SliceReader createKeyReader(
      SliceStore store, TableSchema schema, Slice slice, int readerCount) {
    return new SliceReader(
        store,
        schema,
        slice,
        true,
        Math.ceilDiv(store.getBatchRowCount(schema, slice), readerCount));
  }

  private SliceReader(
      SliceStore store, TableSchema schema, Slice slice, boolean readsOnlyKeys, int batchRowCount) {
    this.readsOnlyKeys = readsOnlyKeys;
    this.batchRowCount = batchRowCount;
    this.store = store;
    this.schema = schema;
    this.slice = slice;
  }

  /** Makes each batch read its pages again, so that the reader holds none between two batches. */
  public void disableReadAhead() {
    keepsPages = false;
  }

  /** Returns the next batch, or null at the end. */
  public @Nullable Batch readBatch() {
    if (nextRow == slice.rowCount()) {
      return null;
    }
    // A merge has a reader for each run, and cannot hold a large row of each.
    long meanRowBytes = slice.decodedBytes() / slice.rowCount();
    boolean defersValues = readsOnlyKeys || meanRowBytes > store.getLimits().getBatchBytes();
    if (reader == null) {
      ResidentFile resident = nextRow == 0 ? store.findResidentFile(schema, slice) : null;
      if (resident != null) {
        nextRow = slice.rowCount();
        return new Batch(
            -slice.firstRow(),
            resident::getRows,
            resident.getRows().getSizeBytes(slice.firstRow(), slice.firstRow() + slice.rowCount()),
            resident.getKeys(),
            resident.getTombstones(),
            slice.firstRow(),
            slice.firstRow() + slice.rowCount());
      }
      reader =
          store
              .openFile(slice.file())
              .createReader(
                  defersValues ? schema.getKeyColumns() : schema.columns(),
                  defersValues ? RowEncoder.NONE : store.getDictionaries().getEncoder(schema),
                  slice.firstRow() + slice.rowCount(),
                  false);
      if (readsOnlyKeys || !keepsPages) {
        reader.limitReadAhead(keepsPages ? KEY_READ_AHEAD_BATCH_COUNT * batchRowCount : 0);
      }
    }
    int firstRow = nextRow;
    nextRow = Math.min(slice.rowCount(), firstRow + batchRowCount);
    int fromRow = slice.firstRow() + firstRow;
    int toRow = slice.firstRow() + nextRow;
    RowBatch rows = reader.readRows(fromRow, toRow);
    BitSet tombstones = reader.readTombstones(fromRow, toRow);
    if (!keepsPages || nextRow == slice.rowCount()) {
      reader = null;
    }
    return new Batch(
        firstRow,
        defersValues ? () -> readLargeRows(fromRow, toRow, meanRowBytes) : () -> rows,
        defersValues ? meanRowBytes : rows.getSizeBytes(),
        KeyColumn.encodeKeys(schema, defersValues ? rows : rows.selectColumns(schema.keyIndexes())),
        tombstones,
        0,
        rows.rowCount());
  }

  private RowBatch readLargeRows(int fromRow, int toRow, long sizeBytes) {
    // The stored page, the decompressed one and the row.
    return HeapGuard.callWithMemory(
        3 * sizeBytes,
        () ->
            store
                .openFile(slice.file())
                .createReader(schema.columns(), toRow, false)
                .readRows(fromRow, toRow));
  }
}
