package io.foldlake.table.files;

import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.table.metadata.Slice;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a slice in batches of bounded size, without filling the page cache. Not
 * thread-safe.
 */
public final class SliceReader {
  /**
   * Rows of the slice with their keys, of which {@code [from, to)} belong to the batch. Row {@code
   * i} is row {@code firstRow + i} of the slice.
   */
  public record Batch(
      int firstRow, RowBatch rows, KeyColumn keys, BitSet tombstones, int from, int to) {}

  private final SliceStore store;
  private final TableSchema schema;
  private final Slice slice;
  private @Nullable RowReader reader;
  private int nextRow;

  public SliceReader(SliceStore store, TableSchema schema, Slice slice) {
    this.store = store;
    this.schema = schema;
    this.slice = slice;
  }

  /** Returns the next batch, or null at the end. */
  public @Nullable Batch readBatch() {
    if (nextRow == slice.rowCount()) {
      return null;
    }
    if (reader == null) {
      ResidentFile resident = store.findResidentFile(schema, slice);
      if (resident != null) {
        nextRow = slice.rowCount();
        return new Batch(
            -slice.firstRow(),
            resident.getRows(),
            resident.getKeys(),
            resident.getTombstones(),
            slice.firstRow(),
            slice.firstRow() + slice.rowCount());
      }
      reader =
          store
              .openFile(slice.file())
              .createReader(schema.columns(), slice.firstRow() + slice.rowCount(), false);
    }
    int firstRow = nextRow;
    nextRow = Math.min(slice.rowCount(), firstRow + store.getBatchRowCount(schema, slice));
    int fromRow = slice.firstRow() + firstRow;
    int toRow = slice.firstRow() + nextRow;
    RowBatch rows = reader.readRows(fromRow, toRow);
    return new Batch(
        firstRow,
        rows,
        KeyColumn.encodeKeys(schema, rows.selectColumns(schema.keyIndexes())),
        reader.readTombstones(fromRow, toRow),
        0,
        rows.rowCount());
  }
}
