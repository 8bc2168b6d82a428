package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.DeletedPositions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * An early chunk under last write. Its data file does not depend on the table. Its changes and
 * deleted positions do, and {@link #advanceBase} resolves them again for only the stale keys.
 */
public final class LastWriteEarlyChunk implements EarlyChunk {
  private final SliceStore store;
  private final TableDefinition definition;
  private final StoredRows newRows;
  private final SortedMap<Integer, BucketState> baseStates;
  private final List<OldRows> oldRows = new ArrayList<>();
  private final List<EarlyChanges> resolutions = new ArrayList<>();

  private LastWriteEarlyChunk(
      SliceStore store,
      TableDefinition definition,
      StoredRows newRows,
      SortedMap<Integer, BucketState> states) {
    this.store = store;
    this.definition = definition;
    this.newRows = newRows;
    baseStates = newRows.selectStates(states);
  }

  /**
   * Writes the last row of each key and resolves all keys against {@code states}. A delete always
   * leaves a tombstone, since its key can be inserted before the commit is published.
   */
  public static LastWriteEarlyChunk prepareChunk(
      SliceStore store,
      TableDefinition definition,
      SortedMap<Integer, BucketState> states,
      long epoch,
      SortedChanges incoming) {
    UploadQueue uploads = new UploadQueue();
    StoredRows newRows = StoredRows.writeRows(store, definition, epoch, incoming, 1, uploads);
    uploads.startUploads();
    LastWriteEarlyChunk chunk = new LastWriteEarlyChunk(store, definition, newRows, states);
    BitSet allKeys = new BitSet();
    allKeys.set(0, incoming.keys().getKeyCount());
    chunk.resolveKeys(allKeys, incoming, epoch);
    uploads.awaitUploads();
    return chunk;
  }

  @Override
  public long getSizeBytes() {
    return newRows.getSizeBytes();
  }

  @Override
  public EarlyChunk advanceBase(SortedMap<Integer, BucketState> states, long epoch) {
    LastWriteEarlyChunk advanced = new LastWriteEarlyChunk(store, definition, newRows, states);
    BitSet staleKeys = newRows.findStaleKeys(baseStates, states, oldRows);
    extendToWholeSlices(staleKeys);
    oldRows.forEach(rows -> advanced.oldRows.add(rows.removeKeys(staleKeys)));
    advanced.resolutions.addAll(resolutions);
    if (!staleKeys.isEmpty()) {
      advanced.resolveKeys(
          staleKeys, SortedChanges.sortCommit(definition, newRows.readRows(staleKeys)), epoch);
    }
    return advanced;
  }

  /**
   * Adds all keys of the slices that are more than half stale, as after a merge of their old rows.
   * That at most doubles the work, and readers need not decode the earlier changes to find the few
   * that remain.
   */
  private void extendToWholeSlices(BitSet staleKeys) {
    for (StoredRows.BucketSlice newSlice : newRows.slices()) {
      int from = newSlice.firstIndex();
      int to = from + newSlice.slice().rowCount();
      if (staleKeys.get(from, to).cardinality() > (to - from) / 2) {
        staleKeys.set(from, to);
      }
    }
  }

  /** Writes the changes of {@code resolvedKeys}, whose new rows are {@code incoming}. */
  private void resolveKeys(BitSet resolvedKeys, SortedChanges incoming, long epoch) {
    ChunkPreparer.EarlyResolution resolution =
        new ChunkPreparer(store, definition, epoch, baseStates, incoming)
            .resolveEarly(resolvedKeys, newRows.deletes());
    oldRows.addAll(resolution.oldRows());
    resolutions.add(resolution.changes());
  }

  @Override
  public List<ChunkOutput.BucketChange> describeBucketChanges() {
    List<ChunkOutput.BucketChange> changes = new ArrayList<>();
    Map<Integer, List<OldRows>> oldRowsByBucket =
        oldRows.stream().collect(Collectors.groupingBy(OldRows::bucket));
    for (StoredRows.BucketSlice newSlice : newRows.slices()) {
      Slice slice = newSlice.slice();
      int from = newSlice.firstIndex();
      int liveRowCountChange = slice.rowCount() - slice.tombstoneCount();
      List<DeletedPositions> positions = new ArrayList<>();
      positions.add(
          new DeletedPositions(
              Map.of(
                  SliceId.of(slice),
                  RoaringBitmap.bitmapOf(
                      newRows.deletes().get(from, from + slice.rowCount()).stream().toArray()))));
      for (OldRows rows : oldRowsByBucket.getOrDefault(newSlice.bucket(), List.of())) {
        positions.add(new DeletedPositions(Map.of(rows.target(), rows.rows())));
        liveRowCountChange -= rows.rows().getCardinality();
      }
      changes.add(
          new ChunkOutput.BucketChange(
              newSlice.bucket(),
              requireNonNull(baseStates.get(newSlice.bucket())).version(),
              List.of(slice),
              DeletedPositions.computeUnion(positions, _ -> true),
              liveRowCountChange,
              0));
    }
    return changes;
  }

  @Override
  public Map<ChangelogFile, RoaringBitmap> findSkippedChanges() {
    return EarlyChanges.findSkippedChanges(resolutions);
  }
}
