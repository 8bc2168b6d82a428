package io.foldlake.table.prepare;

import io.foldlake.format.KeyColumn;
import io.foldlake.format.TableSchema;
import io.foldlake.format.parquet.DataFile;
import io.foldlake.table.files.KeyBounds;
import io.foldlake.table.files.SliceKeys;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.read.KeySearch;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Finds the keys that two slices of one bucket share, in time proportional to the smaller one. */
final class SliceIntersection {
  private SliceIntersection() {}

  /**
   * Calls {@code visitor} with each row of {@code slice} whose key {@code other} holds too. Deleted
   * rows and tombstones count.
   */
  static void visitCommonRows(
      SliceStore store, TableSchema schema, Slice slice, Slice other, IntConsumer visitor) {
    if (slice.lastKey().compareTo(other.firstKey()) < 0
        || other.lastKey().compareTo(slice.firstKey()) < 0) {
      return;
    }
    if (other.rowCount() <= slice.rowCount()) {
      DataFile file = store.openFile(slice.file());
      SliceKeys.visitKeys(
          store, schema, other, (keys, _) -> visitRowsOfKeys(file, slice, keys, visitor));
      return;
    }
    List<SortedRun> otherRuns = List.of(new SortedRun(0, List.of(other), List.of()));
    SliceKeys.visitKeys(
        store,
        schema,
        slice,
        (keys, firstRow) -> {
          boolean[] isStored = KeySearch.findStoredKeys(store, schema, keys, otherRuns);
          for (int index = 0; index < isStored.length; index++) {
            if (isStored[index]) {
              visitor.accept(firstRow + index);
            }
          }
        });
  }

  private static void visitRowsOfKeys(
      DataFile file, Slice slice, KeyColumn keys, IntConsumer visitor) {
    int[] keyIndexes = IntStream.range(0, keys.rowCount()).toArray();
    int from = KeyBounds.findRangeStart(slice, keys, keyIndexes, 0, keyIndexes.length);
    int to = KeyBounds.findRangeEnd(slice, keys, keyIndexes, from, keyIndexes.length);
    if (from == to) {
      return;
    }
    int[] foundRows = new int[to - from];
    int foundCount =
        file.findKeys(
            keys,
            keys.computeHashes(),
            keyIndexes,
            from,
            to,
            slice.firstRow(),
            slice.firstRow() + slice.rowCount(),
            new int[to - from],
            foundRows);
    for (int index = 0; index < foundCount; index++) {
      visitor.accept(foundRows[index] - slice.firstRow());
    }
  }
}
