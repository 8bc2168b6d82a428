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
  /** The rows of a slice from its row {@code firstRow} on, with their keys. */
  public record Batch(int firstRow, RowBatch rows, KeyColumn keys, BitSet tombstones) {}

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
      ResidentSlice resident = store.findResidentSlice(schema, slice);
      if (resident != null) {
        nextRow = slice.rowCount();
        return new Batch(0, resident.getRows(), resident.getKeys(), resident.getTombstones());
      }
      reader =
          store
              .openFile(slice.file())
              .createReader(schema.columns(), slice.firstRow() + slice.rowCount(), false);
    }
    int firstRow = nextRow;
    nextRow = Math.min(slice.rowCount(), firstRow + store.getBatchRowCount(slice));
    int fromRow = slice.firstRow() + firstRow;
    int toRow = slice.firstRow() + nextRow;
    RowBatch rows = reader.readRows(fromRow, toRow);
    return new Batch(
        firstRow,
        rows,
        KeyColumn.encodeKeys(schema, rows.selectColumns(schema.keyIndexes())),
        reader.readTombstones(fromRow, toRow));
  }
}
