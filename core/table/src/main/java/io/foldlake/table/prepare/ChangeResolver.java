package io.foldlake.table.prepare;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.RowBatch;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * Derives the changes and the new row of each key from its old row and its writes, of which the
 * last replaces the old row. Other merge rules first compute the writes with a {@link RowMerger}.
 * Disjoint key ranges can be resolved concurrently.
 */
final class ChangeResolver {
  /** The new row of a key that the chunk leaves as it is. */
  static final int UNCHANGED = -1;

  private final Writes incomingWrites;
  private final SortedKeys keys;
  private final boolean keepsTombstones;

  /** For each resolved key the write that supersedes its old row, or {@link #UNCHANGED}. */
  private final int[] newRows;

  /**
   * Complete rows and deletes in (key, commit) order. Those of key {@code k}, which can have none,
   * start at {@code groupStarts[k - firstKey]}.
   */
  record Writes(ChangeBatch rows, int[] commitIndexes, int[] groupStarts, int firstKey) {}

  /** With {@code keepsTombstones}, the delete of an absent key leaves a tombstone too. */
  ChangeResolver(SortedChanges changes, boolean keepsTombstones) {
    keys = changes.keys();
    incomingWrites = new Writes(changes.rows(), changes.commitIndexes(), keys.groupStarts(), 0);
    this.keepsTombstones = keepsTombstones;
    newRows = new int[keys.getKeyCount()];
  }

  /** Resolves the keys of {@code oldRows} with the incoming rows as their writes. */
  int resolveKeys(FetchedRows oldRows, ChangelogWriter changelog) {
    return resolveKeys(oldRows, incomingWrites, changelog);
  }

  /**
   * Resolves the keys of {@code oldRows}, appends each commit's net change to {@code changelog},
   * and returns the change count.
   */
  int resolveKeys(FetchedRows oldRows, Writes writes, ChangelogWriter changelog) {
    ChangeBatch incoming = writes.rows();
    int[] commitIndexes = writes.commitIndexes();
    int[] groupStarts = writes.groupStarts();
    int firstKey = writes.firstKey();
    BitSet deletes = incoming.deletes();
    int incomingSource = oldRows.sources().size();
    Changes changes =
        new Changes(
            2
                * (groupStarts[oldRows.toKey() - firstKey]
                    - groupStarts[oldRows.fromKey() - firstKey]));
    for (int key = oldRows.fromKey(); key < oldRows.toKey(); key++) {
      int source = oldRows.sourceIndexes()[key - oldRows.fromKey()];
      int row = oldRows.rowIndexes()[key - oldRows.fromKey()];
      boolean hasOldRow = source != FetchedRows.ABSENT;
      int bucket = keys.buckets()[key];
      int start = groupStarts[key - firstKey];
      int end = groupStarts[key - firstKey + 1];
      for (int incomingRow = start; incomingRow < end; incomingRow++) {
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
      newRows[key] =
          start < end && (hasOldRow || source != FetchedRows.ABSENT || keepsTombstones)
              ? row
              : UNCHANGED;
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

  /** Returns the write that supersedes the old row of a resolved key, or {@link #UNCHANGED}. */
  int getNewRow(int key) {
    return newRows[key];
  }

  /** Describes the new {@code slices} of a bucket; {@code tombstones} index their concatenation. */
  ChunkOutput.BucketChange describeChange(
      BucketState base, List<SliceMatches> oldRows, List<Slice> slices, BitSet tombstones) {
    Map<SliceId, RoaringBitmap> positions = new LinkedHashMap<>();
    int liveRowCountChange = 0;
    for (SliceMatches matches : oldRows) {
      int[] supersededRows = new int[matches.rows().length];
      int supersededCount = 0;
      for (int index = 0; index < supersededRows.length; index++) {
        if (newRows[matches.keyIndexes()[index]] != UNCHANGED) {
          supersededRows[supersededCount++] = matches.rows()[index];
        }
      }
      if (supersededCount > 0) {
        RoaringBitmap bitmap = new RoaringBitmap();
        bitmap.addN(supersededRows, 0, supersededCount);
        positions.put(SliceId.of(matches.slice()), bitmap);
        liveRowCountChange -= supersededCount;
      }
    }
    int firstRow = 0;
    for (Slice slice : slices) {
      if (slice.tombstoneCount() > 0) {
        positions.put(
            SliceId.of(slice),
            RoaringBitmap.bitmapOf(
                tombstones.get(firstRow, firstRow + slice.rowCount()).stream().toArray()));
      }
      firstRow += slice.rowCount();
      liveRowCountChange += slice.rowCount() - slice.tombstoneCount();
    }
    return new ChunkOutput.BucketChange(
        base.bucket(),
        base.version(),
        List.copyOf(slices),
        new DeletedPositions(positions),
        liveRowCountChange,
        0);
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
