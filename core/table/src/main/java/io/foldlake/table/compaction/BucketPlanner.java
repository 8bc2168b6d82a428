package io.foldlake.table.compaction;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.DeletedPositions;
import io.foldlake.table.positions.PositionStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Chooses the next compactions of one bucket in one published state. */
final class BucketPlanner {
  /** Above this fraction of a bucket's rows, superseded rows or tombstones are reclaimed. */
  private static final double MAX_DEAD_FRACTION = 0.25;

  /**
   * Bounds the time for which the rewrite of shared slices keeps a run busy, and a failure's loss.
   */
  private static final int MAX_SHARED_SLICE_COUNT = 4;

  private final TableDefinition definition;

  /** If set, tombstones count as live rows, since a slice does not tell how many have a version. */
  private final boolean keepsTombstones;

  private final BucketState state;
  private final SizeLimits limits;
  private final MergePolicy policy;
  private final long maxMergeBytes;
  private final boolean allowsUrgentMerge;
  private final long[] runBytes;
  private final boolean[] isBusy;
  private final List<CompactionPlan> plans = new ArrayList<>();

  /** The run count once the small merges, which are about to finish, are installed. */
  private int expectedRunCount;

  private boolean hasCompaction;
  private boolean hasLargeMerge;
  private long rowCount;
  private long tombstoneCount;
  private long sizeBytes;

  BucketPlanner(
      TableDefinition definition,
      BucketState state,
      List<Compaction> pendingCompactions,
      SizeLimits limits,
      MergePolicy policy,
      MergeSizeLimit sizeLimit) {
    maxMergeBytes = sizeLimit.getMaxBytes();
    allowsUrgentMerge = sizeLimit.allowsUrgentMerge();
    this.definition = definition;
    keepsTombstones = definition.options().merge().keepsTombstones();
    this.state = state;
    this.limits = limits;
    this.policy = policy;
    expectedRunCount = state.runs().size();
    runBytes = new long[expectedRunCount];
    isBusy = new boolean[expectedRunCount];
    for (int index = 0; index < runBytes.length; index++) {
      for (Slice slice : state.runs().get(index).slices()) {
        runBytes[index] += slice.decodedBytes();
        rowCount += slice.rowCount();
        tombstoneCount += slice.tombstoneCount();
      }
      sizeBytes += runBytes[index];
    }
    for (Compaction compaction : pendingCompactions) {
      reserveRuns(
          compaction.findInputs(state.runs()),
          compaction.getPlan().inputs().size(),
          compaction.isSmall());
    }
  }

  /** Returns the compactions that the other methods chose. */
  List<CompactionPlan> getPlans() {
    return plans;
  }

  /**
   * Keeps the run count within its bound. A large merge needs {@code allowsLarge}, unless commits
   * are delayed. While the bucket {@code needsFullMerge}, these merges can complete that request,
   * so they keep no slice with a deleted row.
   */
  void planMerges(boolean allowsLarge, boolean needsFullMerge) {
    if (isMergeDue()) {
      planConcatenations(needsFullMerge);
    }
    double maxDeadFraction = needsFullMerge ? 0 : MAX_DEAD_FRACTION;
    boolean isUrgent = policy.isUrgent(runBytes.length);
    if (isUrgent || !allowsLarge) {
      planMerge(limits.getSmallMergeBytes(), maxDeadFraction);
    }
    if (isUrgent || allowsLarge) {
      planMerge(maxMergeBytes, maxDeadFraction);
    }
    if (isUrgent && !hasCompaction && allowsUrgentMerge) {
      // No two runs fit in maxMergeBytes, and only a merge shows whether space has been freed.
      planMerge(computeSmallestMergeBytes(), maxDeadFraction);
    }
  }

  private long computeSmallestMergeBytes() {
    long smallestBytes = Long.MAX_VALUE;
    for (int index = 1; index < runBytes.length; index++) {
      smallestBytes = Math.min(smallestBytes, runBytes[index - 1] + runBytes[index]);
    }
    return smallestBytes;
  }

  private boolean isMergeDue() {
    return expectedRunCount >= policy.getTriggerRunCount(state.bucket(), hasLargeMerge);
  }

  /**
   * Joins runs of large slices with disjoint keys, as a bulk load leaves them, without copying. A
   * merge chosen by size would include a young run that overlaps them all, and rewrite them.
   */
  private void planConcatenations(boolean needsFullMerge) {
    for (int from = 0; from < runBytes.length; ) {
      int to = from + 1;
      while (to < runBytes.length
          && isReusable(to - 1)
          && isReusable(to)
          && MergeLayout.areDisjoint(state.runs().subList(from, to + 1))) {
        to++;
      }
      if (to - from >= 2) {
        addPlan(
            from,
            to,
            (slice, deletedRowCount) ->
                needsFullMerge && countReclaimableRows(slice, deletedRowCount) > 0,
            0);
      }
      from = to;
    }
  }

  private boolean isReusable(int runIndex) {
    int sliceCount = state.runs().get(runIndex).slices().size();
    return !isBusy[runIndex]
        && sliceCount > 0
        && runBytes[runIndex] / sliceCount >= limits.getReusableSliceBytes();
  }

  private void planMerge(long maxBytes, double maxDeadFraction) {
    if (!isMergeDue()) {
      return;
    }
    MergePolicy.RunRange range =
        policy.chooseRange(runBytes, isBusy, maxBytes, limits.getSmallMergeBytes());
    if (range != null) {
      long reusableBytes = limits.getReusableSliceBytes();
      addPlan(
          range.from(),
          range.to(),
          (slice, deletedRowCount) ->
              slice.decodedBytes() < reusableBytes
                  || countReclaimableRows(slice, deletedRowCount)
                      > maxDeadFraction * slice.rowCount(),
          range.sizeBytes());
    }
  }

  private int countReclaimableRows(Slice slice, int deletedRowCount) {
    return deletedRowCount - (keepsTombstones ? slice.tombstoneCount() : 0);
  }

  /**
   * Merges all runs into one without deleted rows or outdated files. Returns false if that has to
   * wait.
   */
  boolean planFullMerge(boolean allowsLarge) {
    if (state.isFullyMerged(definition) && !state.hasOutdatedSlices(definition)) {
      return true;
    }
    if (hasCompaction
        || (!allowsLarge && sizeBytes > limits.getSmallMergeBytes())
        || !fitsFullMerge()) {
      return false;
    }
    long reusableBytes = limits.getReusableSliceBytes();
    long layoutSnapshotId = definition.history().findLayoutSnapshotId();
    addPlan(
        0,
        runBytes.length,
        (slice, deletedRowCount) ->
            slice.hasForeignRows()
                || slice.schemaSnapshotId() < layoutSnapshotId
                || slice.decodedBytes() < reusableBytes
                || deletedRowCount > 0,
        sizeBytes);
    return true;
  }

  /** Only the live rows take new space. */
  boolean fitsFullMerge() {
    return (double) sizeBytes * state.liveRowCount() / Math.max(1, rowCount) <= maxMergeBytes;
  }

  /**
   * Reclaims the space of tombstones by a full merge, or that of superseded rows by rewriting one
   * slice.
   */
  void planReclamation(PositionStore positionStore, boolean allowsLarge) {
    if (hasCompaction) {
      return;
    }
    if (!keepsTombstones
        && isWorthReclaiming(tombstoneCount, rowCount, sizeBytes)
        && fitsFullMerge()) {
      planFullMerge(allowsLarge);
      return;
    }
    if (!allowsLarge
        || !isWorthReclaiming(
            rowCount - tombstoneCount - state.liveRowCount(), rowCount, sizeBytes)) {
      return;
    }
    List<DeletedPositions> positions = positionStore.loadPositions(state.runs());
    Slice bestSlice = null;
    int bestRunIndex = 0;
    double bestScore = 0;
    for (int runIndex = 0; runIndex < runBytes.length; runIndex++) {
      for (Slice slice :
          runBytes[runIndex] < limits.getReclaimableBytes()
              ? List.<Slice>of()
              : state.runs().get(runIndex).slices()) {
        int deadCount =
            DeletedPositions.countDeletedRows(positions, SliceId.of(slice))
                - slice.tombstoneCount();
        double deadFraction = (double) deadCount / slice.rowCount();
        // The bytes reclaimed, discounted by the share of the slice that must be copied.
        double score = slice.decodedBytes() * deadFraction * deadFraction;
        if (score > bestScore
            && isWorthReclaiming(deadCount, slice.rowCount(), slice.decodedBytes())) {
          bestSlice = slice;
          bestRunIndex = runIndex;
          bestScore = score;
        }
      }
    }
    if (bestSlice != null) {
      planRewrite(bestRunIndex, List.of(bestSlice));
    }
  }

  private boolean isWorthReclaiming(long deadCount, long totalCount, long totalBytes) {
    return deadCount > MAX_DEAD_FRACTION * totalCount
        && (double) totalBytes * deadCount / totalCount >= limits.getReclaimableBytes();
  }

  /**
   * Plans at most one rewrite of shared slices without their foreign rows: a merge of small runs,
   * or else the first few slices of a large run.
   */
  void planSharedRewrite(boolean allowsSmall, boolean allowsLarge) {
    for (int last = runBytes.length - 1; last >= 0; last--) {
      boolean isSmall = runBytes[last] <= limits.getSmallMergeBytes();
      if (!(isSmall ? allowsSmall : allowsLarge) || !hasIdleSharedSlices(last)) {
        continue;
      }
      if (isSmall) {
        planSharedMerge(last);
      } else {
        planRewrite(
            last,
            state.runs().get(last).slices().stream()
                .filter(Slice::hasForeignRows)
                .limit(MAX_SHARED_SLICE_COUNT)
                .toList());
      }
      return;
    }
  }

  private void planSharedMerge(int lastRunIndex) {
    int from = lastRunIndex;
    long inputBytes = runBytes[from];
    while (from > 0
        && hasIdleSharedSlices(from - 1)
        && inputBytes + runBytes[from - 1] <= limits.getSmallMergeBytes()) {
      inputBytes += runBytes[--from];
    }
    addPlan(from, lastRunIndex + 1, (_, _) -> true, inputBytes);
  }

  private boolean hasIdleSharedSlices(int runIndex) {
    return !isBusy[runIndex]
        && state.runs().get(runIndex).slices().stream().anyMatch(Slice::hasForeignRows);
  }

  /** Moves the slices out of the files {@code fileIds}. */
  void planRelocations(Set<Long> fileIds) {
    for (int runIndex = 0; runIndex < runBytes.length && !fileIds.isEmpty(); runIndex++) {
      List<Slice> slices =
          state.runs().get(runIndex).slices().stream()
              .filter(slice -> fileIds.contains(slice.file().id()))
              .toList();
      if (!isBusy[runIndex] && !slices.isEmpty()) {
        planRewrite(runIndex, slices);
      }
    }
  }

  private void planRewrite(int runIndex, List<Slice> slices) {
    addPlan(
        runIndex,
        runIndex + 1,
        (slice, deletedRowCount) -> slices.contains(slice),
        slices.stream().mapToLong(Slice::decodedBytes).sum());
  }

  private void addPlan(int from, int to, CompactionPlan.SliceSelector selector, long inputBytes) {
    plans.add(new CompactionPlan(state, state.runs().subList(from, to), selector, inputBytes));
    reserveRuns(from, to - from, inputBytes <= limits.getSmallMergeBytes());
  }

  private void reserveRuns(int from, int runCount, boolean isSmall) {
    Arrays.fill(isBusy, from, from + runCount, true);
    hasCompaction = true;
    hasLargeMerge |= !isSmall && runCount > 1;
    expectedRunCount -= isSmall ? runCount - 1 : 0;
  }
}
