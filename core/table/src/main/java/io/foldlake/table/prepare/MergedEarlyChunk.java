package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.ChangeBatch;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.positions.DeletedPositions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.SortedMap;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/**
 * An early chunk whose new rows depend on the table, through its merge rule or omitted columns.
 * Each base adds a run with the stale keys merged again, which supersedes their rows in the earlier
 * runs. The incoming rows are in files that no snapshot names.
 */
public final class MergedEarlyChunk implements EarlyChunk {
  private final SliceStore store;
  private final TableDefinition definition;
  private final Input input;
  private final SortedMap<Integer, BucketState> baseStates;
  private final List<OldRows> oldRows = new ArrayList<>();

  /** A merge can remove a tombstone together with a newer one that has no version. */
  private final List<OldRows> oldTombstones = new ArrayList<>();

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  /** The commit's rows, reduced to at most two for each key. */
  private record Input(WriteMode mode, StoredRows precedingRows, StoredRows lastRows) {}

  /**
   * The result of merging {@code changes.keys()} with one base.
   *
   * @param slicesByBucket one row for each of {@code writtenKeys}, in key order
   */
  private record Run(
      EarlyChanges changes,
      BitSet writtenKeys,
      BitSet tombstoneKeys,
      SortedMap<Integer, List<Slice>> slicesByBucket) {}

  private MergedEarlyChunk(
      SliceStore store,
      TableDefinition definition,
      Input input,
      SortedMap<Integer, BucketState> states) {
    this.store = store;
    this.definition = definition;
    this.input = input;
    baseStates = input.lastRows().selectStates(states);
  }

  /**
   * Stores {@code rows} and merges them with {@code states}. Throws {@link CommitRefusedException}.
   */
  public static MergedEarlyChunk prepareChunk(
      SliceStore store,
      TableDefinition definition,
      SortedMap<Integer, BucketState> states,
      long epoch,
      SortedChanges rows,
      WriteMode mode) {
    // In a verbatim commit, the last two rows of a key have the effect of all.
    SortedChanges incoming =
        mode.isVerbatim() || rows.keys().getKeyCount() == rows.rows().rows().rowCount()
            ? rows
            : SortedChanges.sortCommit(
                definition, List.of(RowMerger.reduceRows(definition, mode, rows)));
    UploadQueue uploads = new UploadQueue();
    Input input =
        new Input(
            mode,
            StoredRows.writeRows(store, definition, epoch, incoming, 2, uploads),
            StoredRows.writeRows(store, definition, epoch, incoming, 1, uploads));
    // The chunk's memory budget does not cover these files beside those of the merge.
    uploads.awaitUploads();
    MergedEarlyChunk chunk = new MergedEarlyChunk(store, definition, input, states);
    chunk.addRun(input.lastRows().keys(), incoming, epoch);
    return chunk;
  }

  @Override
  public long getSizeBytes() {
    return input.precedingRows().getSizeBytes() + input.lastRows().getSizeBytes();
  }

  @Override
  public EarlyChunk advanceBase(SortedMap<Integer, BucketState> states, long epoch) {
    List<OldRows> matches = new ArrayList<>(oldRows);
    matches.addAll(oldTombstones);
    BitSet staleKeys = input.lastRows().findStaleKeys(baseStates, states, matches);
    MergedEarlyChunk advanced = new MergedEarlyChunk(store, definition, input, states);
    advanced.runs.addAll(runs);
    while (!advanced.runs.isEmpty() && advanced.shouldReplaceLastRun(staleKeys)) {
      staleKeys.or(advanced.runs.removeLast().changes().keys());
    }
    oldRows.forEach(rows -> advanced.oldRows.add(rows.removeKeys(staleKeys)));
    oldTombstones.forEach(rows -> advanced.oldTombstones.add(rows.removeKeys(staleKeys)));
    if (!staleKeys.isEmpty()) {
      advanced.addRun(staleKeys, readInput(staleKeys), epoch);
    }
    return advanced;
  }

  /**
   * Returns whether a bucket would exceed max_sorted_runs, or the run has under twice as many keys.
   */
  private boolean shouldReplaceLastRun(BitSet staleKeys) {
    int baseRunCount =
        baseStates.values().stream().mapToInt(state -> state.runs().size()).max().orElse(0);
    return baseRunCount + runs.size() + (staleKeys.isEmpty() ? 0 : 1)
            > Math.max(definition.options().maxSortedRuns(), baseRunCount + 1)
        || staleKeys.cardinality() > runs.getLast().changes().keys().cardinality() / 2;
  }

  private SortedChanges readInput(BitSet keys) {
    List<ChangeBatch> batches = new ArrayList<>(input.precedingRows().readRows(keys));
    batches.addAll(input.lastRows().readRows(keys));
    return SortedChanges.sortCommit(definition, batches);
  }

  /** Merges {@code keys}, whose rows are {@code incoming}, with the base. */
  private void addRun(BitSet keys, SortedChanges incoming, long epoch) {
    // A search by key takes the newest run's row, so a deleted position alone cannot withdraw it.
    BitSet requiredKeys = new BitSet();
    runs.forEach(run -> requiredKeys.or(run.writtenKeys()));
    requiredKeys.and(keys);
    ChunkPreparer.EarlyRun merged =
        new ChunkPreparer(store, definition, epoch, baseStates, incoming)
            .mergeEarly(keys, requiredKeys, input.mode());
    oldRows.addAll(merged.resolution().oldRows());
    oldTombstones.addAll(merged.resolution().oldTombstones());
    runs.add(
        new Run(
            merged.resolution().changes(),
            merged.writtenKeys(),
            merged.tombstoneKeys(),
            merged.slicesByBucket()));
  }

  /** Gives each run the positions that it would have if the runs were consecutive snapshots. */
  @Override
  public List<ChunkOutput.BucketChange> describeBucketChanges() {
    Map<Integer, List<OldRows>> liveRowsByBucket = new TreeMap<>();
    baseStates.keySet().forEach(bucket -> liveRowsByBucket.put(bucket, new ArrayList<>()));
    oldRows.forEach(rows -> requireNonNull(liveRowsByBucket.get(rows.bucket())).add(rows));
    List<ChunkOutput.BucketChange> changes = new ArrayList<>();
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      Run run = runs.get(runIndex);
      PrimitiveIterator.OfInt keys = run.writtenKeys().stream().iterator();
      for (int bucket : run.slicesByBucket().keySet()) {
        changes.add(applyRun(runIndex, bucket, keys, requireNonNull(liveRowsByBucket.get(bucket))));
      }
    }
    return changes;
  }

  /** Updates a bucket's {@code liveRows} with a run's rows, and consumes their {@code keys}. */
  private ChunkOutput.BucketChange applyRun(
      int runIndex, int bucket, PrimitiveIterator.OfInt keys, List<OldRows> liveRows) {
    Run run = runs.get(runIndex);
    List<DeletedPositions> positions = new ArrayList<>();
    int liveRowCountChange = 0;
    for (int index = 0; index < liveRows.size(); index++) {
      OldRows rows = liveRows.get(index);
      liveRows.set(index, rows.removeKeys(run.writtenKeys()));
      RoaringBitmap supersededRows = RoaringBitmap.andNot(rows.rows(), liveRows.get(index).rows());
      positions.add(new DeletedPositions(Map.of(rows.target(), supersededRows)));
      liveRowCountChange -= supersededRows.getCardinality();
    }
    List<Slice> slices = requireNonNull(run.slicesByBucket().get(bucket));
    for (Slice slice : slices) {
      OldRows newRows =
          new OldRows(bucket, SliceId.of(slice), new RoaringBitmap(), new RoaringBitmap());
      RoaringBitmap tombstones = new RoaringBitmap();
      for (int row = 0; row < slice.rowCount(); row++) {
        int key = keys.nextInt();
        if (run.tombstoneKeys().get(key)) {
          tombstones.add(row);
        } else {
          newRows.keyIndexes().add(key);
          newRows.rows().add(row);
          liveRowCountChange++;
        }
      }
      liveRows.add(newRows);
      positions.add(new DeletedPositions(Map.of(newRows.target(), tombstones)));
    }
    return new ChunkOutput.BucketChange(
        bucket,
        requireNonNull(baseStates.get(bucket)).version(),
        slices,
        DeletedPositions.computeUnion(positions, _ -> true),
        liveRowCountChange,
        runIndex);
  }

  @Override
  public Map<ChangelogFile, RoaringBitmap> findSkippedChanges() {
    return EarlyChanges.findSkippedChanges(runs.stream().map(Run::changes).toList());
  }
}
