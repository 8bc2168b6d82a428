package io.foldlake.table.prepare;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.RowBatch;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The merge rule: from a key's old row and its incoming rows it derives the changes and the new
 * row. The last row of a key replaces the old one. Disjoint key ranges can be resolved
 * concurrently.
 */
final class ChangeResolver {
  /** The new row of a key that the chunk leaves as it is. */
  static final int UNCHANGED = -1;

  private final ChangeBatch incoming;
  private final int[] commitIndexes;
  private final SortedKeys keys;
  private final int[] newRows;

  ChangeResolver(SortedChanges changes) {
    incoming = changes.rows();
    commitIndexes = changes.commitIndexes();
    keys = changes.keys();
    newRows = new int[keys.getKeyCount()];
  }

  /**
   * Returns the batch that {@link #getNewRows} refers to; a delete there stands for a tombstone.
   */
  ChangeBatch getNewRowSource() {
    return incoming;
  }

  /** Returns for each resolved key the row that supersedes its old row, or {@link #UNCHANGED}. */
  int[] getNewRows() {
    return newRows;
  }

  /**
   * Resolves the keys of {@code oldRows}, appends each commit's net change to {@code changelog},
   * and returns the change count.
   */
  int resolveKeys(FetchedRows oldRows, ChangelogWriter changelog) {
    int[] groupStarts = keys.groupStarts();
    BitSet deletes = incoming.deletes();
    int incomingSource = oldRows.sources().size();
    Changes changes =
        new Changes(2 * (groupStarts[oldRows.toKey()] - groupStarts[oldRows.fromKey()]));
    for (int key = oldRows.fromKey(); key < oldRows.toKey(); key++) {
      int source = oldRows.sourceIndexes()[key - oldRows.fromKey()];
      int row = oldRows.rowIndexes()[key - oldRows.fromKey()];
      boolean hasOldRow = source != FetchedRows.ABSENT;
      int bucket = keys.buckets()[key];
      int end = groupStarts[key + 1];
      for (int incomingRow = groupStarts[key]; incomingRow < end; incomingRow++) {
        int commitIndex = commitIndexes[incomingRow];
        if (incomingRow + 1 < end && commitIndexes[incomingRow + 1] == commitIndex) {
          continue;
        }
        boolean isDelete = deletes.get(incomingRow);
        if (source != FetchedRows.ABSENT) {
          changes.addChange(
              isDelete ? ChangelogWriter.DELETE : ChangelogWriter.UPDATE_BEFORE,
              source,
              row,
              commitIndex,
              bucket);
        }
        if (!isDelete) {
          changes.addChange(
              source == FetchedRows.ABSENT ? ChangelogWriter.INSERT : ChangelogWriter.UPDATE_AFTER,
              incomingSource,
              incomingRow,
              commitIndex,
              bucket);
        }
        source = isDelete ? FetchedRows.ABSENT : incomingSource;
        row = incomingRow;
      }
      newRows[key] = hasOldRow || source != FetchedRows.ABSENT ? row : UNCHANGED;
    }
    if (changes.count > 0) {
      List<RowBatch> sources = new ArrayList<>(oldRows.sources());
      sources.add(incoming.rows());
      changelog.appendChanges(
          sources,
          changes.sourceIndexes,
          changes.rowIndexes,
          changes.kinds,
          changes.commitIndexes,
          changes.buckets,
          changes.count);
    }
    return changes.count;
  }

  private static final class Changes {
    final byte[] kinds;
    final int[] sourceIndexes;
    final int[] rowIndexes;
    final int[] commitIndexes;
    final int[] buckets;
    int count;

    Changes(int capacity) {
      kinds = new byte[capacity];
      sourceIndexes = new int[capacity];
      rowIndexes = new int[capacity];
      commitIndexes = new int[capacity];
      buckets = new int[capacity];
    }

    void addChange(byte kind, int sourceIndex, int rowIndex, int commitIndex, int bucket) {
      kinds[count] = kind;
      sourceIndexes[count] = sourceIndex;
      rowIndexes[count] = rowIndex;
      commitIndexes[count] = commitIndex;
      buckets[count++] = bucket;
    }
  }
}
