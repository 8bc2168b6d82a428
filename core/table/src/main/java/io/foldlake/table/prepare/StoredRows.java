package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ChangeBatch;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One incoming row for each of an early chunk's {@code keys}, in data files.
 *
 * @param deletes the keys whose row is a delete
 */
record StoredRows(
    SliceStore store,
    TableDefinition definition,
    List<BucketSlice> slices,
    BitSet keys,
    BitSet deletes) {
  /** The rows of one bucket, which follow {@code firstIndex} rows of other buckets. */
  record BucketSlice(int bucket, int firstIndex, Slice slice) {}

  /** Starts to write each key's row at {@code offsetFromEnd}, which is 1 for its last row. */
  static StoredRows writeRows(
      SliceStore store,
      TableDefinition definition,
      long epoch,
      SortedChanges incoming,
      int offsetFromEnd,
      UploadQueue uploads) {
    SortedKeys keys = incoming.keys();
    BitSet storedKeys = new BitSet();
    BitSet deletes = new BitSet();
    SliceWriter writer = new SliceWriter(store, definition, epoch, uploads);
    Map<Integer, SliceWriter.Segment> segments = new TreeMap<>();
    int[] rows = new int[keys.getKeyCount()];
    for (int index = 0; index < keys.getBucketCount(); index++) {
      BitSet rowDeletes = new BitSet();
      int rowCount = 0;
      for (int key = keys.bucketStarts()[index]; key < keys.bucketStarts()[index + 1]; key++) {
        int row = keys.groupStarts()[key + 1] - offsetFromEnd;
        if (row >= keys.groupStarts()[key]) {
          storedKeys.set(key);
          if (incoming.rows().deletes().get(row)) {
            deletes.set(key);
            rowDeletes.set(rowCount);
          }
          rows[rowCount++] = row;
        }
      }
      if (rowCount > 0) {
        SliceWriter.Segment segment = writer.startSegment(keys.getBucket(index), false);
        segment.appendRows(
            rowCount == incoming.rows().rows().rowCount()
                ? incoming.rows()
                : new ChangeBatch(
                    incoming.rows().rows().selectRows(rows, 0, rowCount), rowDeletes));
        segments.put(keys.getBucket(index), segment);
      }
    }
    writer.flushFile();
    List<BucketSlice> slices = new ArrayList<>();
    int firstIndex = 0;
    for (Map.Entry<Integer, SliceWriter.Segment> entry : segments.entrySet()) {
      // Each segment got one batch, which a writer never divides.
      Slice slice = entry.getValue().getSlices().getFirst();
      slices.add(new BucketSlice(entry.getKey(), firstIndex, slice));
      firstIndex += slice.rowCount();
    }
    return new StoredRows(store, definition, slices, storedKeys, deletes);
  }

  long getSizeBytes() {
    return slices.stream().mapToLong(stored -> stored.slice().decodedBytes()).sum();
  }

  /** Returns the states of the buckets that have rows. */
  SortedMap<Integer, BucketState> selectStates(SortedMap<Integer, BucketState> states) {
    SortedMap<Integer, BucketState> selected = new TreeMap<>();
    slices.forEach(
        stored -> selected.put(stored.bucket(), requireNonNull(states.get(stored.bucket()))));
    return selected;
  }

  /**
   * Returns the keys that occur in an added slice or whose old row was in a removed one. No other
   * key can have changed: a row in a live slice is superseded only by a newer row or tombstone, and
   * a merge keeps that tombstone for as long as the slice lives. Requires a row for every key.
   */
  BitSet findStaleKeys(
      SortedMap<Integer, BucketState> baseStates,
      SortedMap<Integer, BucketState> states,
      List<OldRows> oldRows) {
    BitSet staleKeys = new BitSet();
    // Of two buckets that share a slice, one can have replaced it.
    Map<Integer, Set<SliceId>> liveIdsByBucket = new HashMap<>();
    for (BucketSlice newSlice : slices) {
      Set<SliceId> liveIds =
          liveIdsByBucket.computeIfAbsent(newSlice.bucket(), _ -> new HashSet<>());
      Set<SliceId> baseIds =
          SliceId.collectIds(requireNonNull(baseStates.get(newSlice.bucket())).runs());
      for (SortedRun run : requireNonNull(states.get(newSlice.bucket())).runs()) {
        for (Slice slice : run.slices()) {
          liveIds.add(SliceId.of(slice));
          if (!baseIds.contains(SliceId.of(slice))) {
            SliceIntersection.visitCommonRows(
                store,
                definition.schema(),
                newSlice.slice(),
                slice,
                row -> staleKeys.set(newSlice.firstIndex() + row));
          }
        }
      }
    }
    for (OldRows rows : oldRows) {
      if (!requireNonNull(liveIdsByBucket.get(rows.bucket())).contains(rows.target())) {
        rows.keyIndexes().forEach((int keyIndex) -> staleKeys.set(keyIndex));
      }
    }
    return staleKeys;
  }

  /** Returns the rows of those {@code selectedKeys} that have one, in key order. */
  List<ChangeBatch> readRows(BitSet selectedKeys) {
    List<ChangeBatch> batches = new ArrayList<>();
    int key = keys.nextSetBit(0);
    for (BucketSlice stored : slices) {
      Slice slice = stored.slice();
      int[] rows = new int[slice.rowCount()];
      BitSet rowDeletes = new BitSet();
      int rowCount = 0;
      for (int row = 0; row < rows.length; row++, key = keys.nextSetBit(key + 1)) {
        if (selectedKeys.get(key)) {
          rowDeletes.set(rowCount, deletes.get(key));
          rows[rowCount++] = slice.firstRow() + row;
        }
      }
      if (rowCount > 0) {
        batches.add(
            new ChangeBatch(
                store
                    .openFile(slice.file())
                    .gatherRows(definition.schema().columns(), rows, 0, rowCount),
                rowDeletes));
      }
    }
    return batches;
  }
}
