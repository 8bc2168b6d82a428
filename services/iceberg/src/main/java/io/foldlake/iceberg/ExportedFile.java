package io.foldlake.iceberg;

import io.foldlake.server.api.SnapshotReader;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import java.util.HexFormat;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** A data file, and those of its slices that a snapshot holds. */
record ExportedFile(ObjectRef object, int rowCount, List<LiveSlice> slices) {
  /** A slice of the run with index {@code runIndex} in {@code bucket}. */
  record LiveSlice(int bucket, int runIndex, Slice slice) {}

  String getDataName() {
    return HexFormat.of().toHexDigits(object.id()) + SnapshotLocation.DATA_SUFFIX;
  }

  String getVectorName() {
    return HexFormat.of().toHexDigits(object.id()) + SnapshotLocation.VECTOR_SUFFIX;
  }

  /**
   * Returns the file's superseded rows, its tombstones, and all rows of slices that compaction has
   * replaced. Several buckets can have rows in one slice.
   */
  RoaringBitmap computeMaskedRows(SnapshotReader reader) {
    RoaringBitmap maskedRows = RoaringBitmap.bitmapOfRange(0, rowCount);
    for (LiveSlice live : slices) {
      Slice slice = live.slice();
      RoaringBitmap deletedRows = reader.readDeletedRows(live.bucket(), live.runIndex(), slice);
      RoaringBitmap liveRows = RoaringBitmap.flip(deletedRows, 0L, slice.rowCount());
      maskedRows.andNot(RoaringBitmap.addOffset(liveRows, slice.firstRow()));
    }
    return maskedRows;
  }
}
