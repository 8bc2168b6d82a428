package io.foldlake.table.prepare;

import static java.util.Objects.requireNonNull;

import io.foldlake.runtime.Scheduler;
import io.foldlake.table.compaction.Compaction;
import io.foldlake.table.files.UploadQueue;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.PositionList;
import io.foldlake.table.metadata.RunOrigin;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionStore;
import io.foldlake.table.positions.RunDraft;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Builds the next bucket states from prepared chunks and finished compactions, and stores their new
 * position lists.
 */
public final class BucketAssembler {
  private final Scheduler scheduler;
  private final PositionStore positionStore;
  private final SortedMap<Integer, BucketState> baseStates;
  private final long epoch;
  private final SortedMap<Integer, BucketDraft> drafts = new TreeMap<>();
  private final UploadQueue uploads = new UploadQueue();

  private record BucketDraft(long liveRowCount, long rowCountAdjustment, List<RunDraft> runs) {}

  private record RunLocation(int bucket, List<RunDraft> runs, int runIndex) {}

  public BucketAssembler(
      Scheduler scheduler,
      PositionStore positionStore,
      SortedMap<Integer, BucketState> baseStates,
      long epoch) {
    this.scheduler = scheduler;
    this.positionStore = positionStore;
    this.baseStates = baseStates;
    this.epoch = epoch;
  }

  /** Returns the changed buckets, once every object that they or {@code chunks} name is durable. */
  public List<BucketState> assembleBuckets(List<ChunkOutput> chunks, List<Compaction> compactions) {
    SortedMap<Integer, List<ChunkOutput.BucketChange>> changesByBucket = new TreeMap<>();
    for (ChunkOutput chunk : chunks) {
      chunk
          .buckets()
          .forEach(change ->
              changesByBucket
                  .computeIfAbsent(change.bucket(), bucket -> new ArrayList<>())
                  .add(change));
    }
    changesByBucket.forEach((bucket, changes) ->
        changes.stream()
            .collect(
                Collectors.groupingBy(
                    ChunkOutput.BucketChange::runIndex, TreeMap::new, Collectors.toList()))
            .values()
            .forEach(runChanges -> addRun(bucket, runChanges)));
    for (Compaction compaction : compactions) {
      installCompaction(compaction);
    }
    chunks.forEach(chunk -> uploads.takeUploads(chunk.uploads()));
    storePositions();
    uploads.awaitUploads();
    List<BucketState> states = new ArrayList<>();
    drafts.forEach((bucket, draft) ->
        // Version 0 is reserved for the initial state.
        states.add(
            new BucketState(
                bucket,
                scheduler.generateRandomLong() | Long.MIN_VALUE,
                draft.liveRowCount(),
                draft.rowCountAdjustment(),
                draft.runs().stream().map(RunDraft::run).toList())));
    return states;
  }

  /**
   * A compaction whose inputs are gone stays pending: an unpublished round can have installed it.
   * They never return in a descendant of this base, so the slices of a shared file still enter the
   * table together or never.
   */
  private void installCompaction(Compaction compaction) {
    BucketState base = baseStates.get(compaction.getBucket());
    if (base == null) {
      compaction.cancelMerge();
      return;
    }
    BucketDraft draft = getDraft(base);
    if (compaction.installOutput(draft.runs(), positionStore, scheduler.generateRandomLong())) {
      long droppedRowCount = compaction.getForeignRowCount();
      drafts.put(
          base.bucket(),
          new BucketDraft(
              draft.liveRowCount() - droppedRowCount,
              draft.rowCountAdjustment() + droppedRowCount,
              draft.runs()));
    }
  }

  private void addRun(int bucket, List<ChunkOutput.BucketChange> changes) {
    BucketState base = baseStates.get(bucket);
    if (base == null
        || changes.stream().anyMatch(change -> change.baseVersion() != base.version())) {
      throw new IllegalArgumentException(
          "a chunk of bucket=%d was prepared on another base state".formatted(bucket));
    }
    List<Slice> slices = new ArrayList<>();
    long liveRowCountChange = 0;
    for (ChunkOutput.BucketChange change : changes) {
      slices.addAll(change.slices());
      liveRowCountChange += change.liveRowCountChange();
    }
    DeletedPositions positions =
        changes.size() == 1
            ? changes.getFirst().positions()
            : DeletedPositions.computeUnion(
                changes.stream().map(ChunkOutput.BucketChange::positions).toList(), target -> true);
    BucketDraft draft = getDraft(base);
    draft
        .runs()
        .add(
            RunDraft.createRun(
                RunOrigin.COMMIT.createRunId(scheduler.generateRandomLong()),
                slices,
                positions,
                false));
    drafts.put(
        bucket,
        new BucketDraft(
            draft.liveRowCount() + liveRowCountChange, draft.rowCountAdjustment(), draft.runs()));
  }

  private BucketDraft getDraft(BucketState base) {
    BucketDraft draft = drafts.get(base.bucket());
    if (draft != null) {
      return draft;
    }
    List<RunDraft> runs = new ArrayList<>(base.runs().size() + 1);
    base.runs().forEach(run -> runs.add(RunDraft.wrapPublishedRun(run)));
    return new BucketDraft(base.liveRowCount(), base.rowCountAdjustment(), runs);
  }

  private void storePositions() {
    List<RunLocation> shortLivedRuns = new ArrayList<>();
    drafts.forEach((bucket, draft) -> {
      for (int runIndex = 0; runIndex < draft.runs().size(); runIndex++) {
        RunDraft run = draft.runs().get(runIndex);
        DeletedPositions positions = run.newPositions();
        if (positions == null || positions.isEmpty()) {
          continue;
        }
        RunLocation location = new RunLocation(bucket, draft.runs(), runIndex);
        if (run.isLongLived()) {
          storeInOneObject(List.of(location));
        } else {
          shortLivedRuns.add(location);
        }
      }
    });
    if (!shortLivedRuns.isEmpty()) {
      storeInOneObject(shortLivedRuns);
    }
  }

  private void storeInOneObject(List<RunLocation> locations) {
    List<DeletedPositions> positions = new ArrayList<>();
    locations.forEach(location ->
        positions.add(requireNonNull(location.runs().get(location.runIndex()).newPositions())));
    List<PositionList> lists =
        positionStore.writePositions(
            positions, locations.getFirst().bucket(), locations.getLast().bucket(), epoch, uploads);
    for (int index = 0; index < lists.size(); index++) {
      RunLocation location = locations.get(index);
      SortedRun run = location.runs().get(location.runIndex()).run();
      location
          .runs()
          .set(
              location.runIndex(),
              RunDraft.wrapPublishedRun(
                  new SortedRun(run.runId(), run.slices(), List.of(lists.get(index)))));
    }
  }
}
