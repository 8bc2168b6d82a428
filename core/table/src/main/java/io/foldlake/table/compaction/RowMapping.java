package io.foldlake.table.compaction;

import io.foldlake.table.files.SliceId;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where a merge puts the live rows of one input slice. A merge preserves their order, so the set of
 * their output positions describes the mapping, in at most 2 bytes a row.
 *
 * @param startVector the slice's deletion vector when the merge began, and its foreign rows
 * @param outputPositions positions among all rows that the merge writes
 */
record RowMapping(SliceId input, RoaringBitmap startVector, OutputPositions outputPositions) {
  /**
   * Adds to {@code output} the output positions of those {@code deletedRows} that the merge copied.
   */
  void translateRows(RoaringBitmap deletedRows, OutputPositions output) {
    RoaringBitmap.andNot(deletedRows, startVector)
        .forEach((int row) -> outputPositions.copyPosition(row - startVector.rank(row), output));
  }
}
