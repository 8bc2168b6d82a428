package io.foldlake.table.files;

import io.foldlake.format.KeyColumn;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.RowReader;
import io.foldlake.table.metadata.HashRange;
import io.foldlake.table.metadata.Slice;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/** Reads only the key columns of a slice. */
public final class SliceKeys {
  private SliceKeys() {}

  /** Returns the rows of a shared slice that belong to other buckets; none for any other slice. */
  public static RoaringBitmap readForeignRows(SliceStore store, TableSchema schema, Slice slice) {
    HashRange range = slice.ownRange();
    if (range == null) {
      return new RoaringBitmap();
    }
    RoaringBitmapWriter<RoaringBitmap> rows = RoaringBitmapWriter.writer().constantMemory().get();
    visitKeys(
        store,
        schema,
        slice,
        (keys, firstRow) -> {
          long[] hashes = keys.computeHashes();
          for (int index = 0; index < keys.rowCount(); index++) {
            if (!range.containsHash(hashes[index])) {
              rows.add(firstRow + index);
            }
          }
        });
    return rows.get();
  }

  /** Returns {@code deletedRows}, which it does not modify, with the foreign rows of the slice. */
  public static RoaringBitmap addForeignRows(
      SliceStore store, TableSchema schema, Slice slice, RoaringBitmap deletedRows) {
    return slice.hasForeignRows()
        ? RoaringBitmap.or(deletedRows, readForeignRows(store, schema, slice))
        : deletedRows;
  }

  /** Passes the keys of {@code slice} in batches, each with the index of its first row. */
  public static void visitKeys(
      SliceStore store, TableSchema schema, Slice slice, ObjIntConsumer<KeyColumn> visitor) {
    ResidentFile resident = store.findResidentFile(schema, slice);
    if (resident != null) {
      int[] rows = IntStream.range(slice.firstRow(), slice.firstRow() + slice.rowCount()).toArray();
      visitor.accept(resident.getKeys().selectRows(rows, 0, rows.length), 0);
      return;
    }
    int endRow = slice.firstRow() + slice.rowCount();
    RowReader reader =
        store.openFile(slice.file()).createReader(schema.getKeyColumns(), endRow, false);
    int batchRowCount = store.getBatchRowCount(schema, slice);
    for (int row = slice.firstRow(); row < endRow; row += batchRowCount) {
      visitor.accept(
          KeyColumn.encodeKeys(schema, reader.readRows(row, Math.min(endRow, row + batchRowCount))),
          row - slice.firstRow());
    }
  }
}
