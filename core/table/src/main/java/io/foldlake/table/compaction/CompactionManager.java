package io.foldlake.table.compaction;

import io.foldlake.common.FoldlakeException;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.positions.PositionStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the compactions of one table on one node, and keeps them until they are published or
 * obsolete. Thread-safe.
 */
public final class CompactionManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionManager.class);

  /** Bounds the memory of finished large merges, and the buckets whose runs wait in a queue. */
  private static final int MAX_PENDING_LARGE_COUNT = 8;

  /** The number of plans between two searches for sparse files. */
  private static final int SPARSE_FILE_INTERVAL = 16;

  private final SliceStore store;
  private final PositionStore positionStore;
  private final ReentrantLock planningLock = new ReentrantLock();

  /** Makes the compactions of one batch finish at the same instant. */
  private final Object completionLock = new Object();

  private final List<Runnable> deferredReleases = new ArrayList<>();

  private volatile List<Compaction> pendingCompactions = List.of();
  private volatile boolean isFullMergeWaiting;
  private volatile boolean isFullMergePostponed;

  private volatile boolean hasDeferredReleases;

  private final LargeMergePacer pacer;
  private final MergeSizeLimit sizeLimit;
  private long planCount;
  private int plannedBucketCount;

  public CompactionManager(SliceStore store, PositionStore positionStore) {
    this.store = store;
    this.positionStore = positionStore;
    pacer = new LargeMergePacer(store.getLimits());
    sizeLimit = new MergeSizeLimit(store.getScheduler(), store.getLimits().getSmallMergeBytes());
  }

  /** Returns whether large merges wait, because one has recently filled the disks. */
  public boolean areMergesPostponed() {
    return sizeLimit.getMaxBytes() < Long.MAX_VALUE;
  }

  /** Forgets the obsolete compactions and returns new ones. */
  public List<CompactionBatch> planCompactions(
      TableDefinition definition,
      List<BucketState> buckets,
      long epoch,
      long orphanFloor,
      IntPredicate needsFullMerge,
      Set<Long> vacatedFileIds) {
    planningLock.lock();
    try {
      SortedMap<Integer, BucketState> states = new TreeMap<>();
      buckets.forEach(state -> states.put(state.bucket(), state));
      if (definition.bucketCount() != plannedBucketCount) {
        // After a split the inputs are live in other buckets, so their memory is not released.
        forgetCompactions();
        plannedBucketCount = definition.bucketCount();
      }
      forgetObsoleteCompactions(states, orphanFloor);
      List<Compaction> planned =
          planBuckets(
              definition, List.copyOf(states.values()), epoch, needsFullMerge, vacatedFileIds);
      pendingCompactions = Stream.concat(pendingCompactions.stream(), planned.stream()).toList();
      hasDeferredReleases = !deferredReleases.isEmpty();

      return groupCompactions(definition, planned);
    } finally {
      planningLock.unlock();
    }
  }

  /**
   * Returns the compactions whose output is durable. The caller installs or cancels each, since
   * expiry requires that all slices of a shared file enter the table in the same snapshot or never.
   */
  public List<Compaction> getFinishedCompactions() {
    synchronized (completionLock) {
      return pendingCompactions.stream()
          .filter(compaction -> compaction.getOutput() != null && !compaction.isCancelled())
          .toList();
    }
  }

  public boolean hasPendingCompactions() {
    return isFullMergeWaiting
        || pacer.isThrottling()
        || pendingCompactions.stream().anyMatch(compaction -> !compaction.isCancelled());
  }

  /** Returns whether only postponed merges remain of the full merges that were last requested. */
  public boolean isFullMergePostponed() {
    return isFullMergePostponed;
  }

  public long countPendingInputRuns() {
    return pendingCompactions.stream()
        .mapToLong(compaction -> compaction.getPlan().inputs().size())
        .sum();
  }

  public boolean hasDeferredReleases() {
    return hasDeferredReleases;
  }

  public void forgetCompactions() {
    planningLock.lock();
    try {
      pendingCompactions.forEach(Compaction::cancelMerge);
      pendingCompactions = List.of();
      deferredReleases.clear();

      pacer.startPlan(List.of());
      isFullMergeWaiting = false;
      hasDeferredReleases = false;
    } finally {
      planningLock.unlock();
    }
  }

  private void forgetObsoleteCompactions(Map<Integer, BucketState> states, long orphanFloor) {
    // Memory is released one plan late, since lookups of the previous snapshot are still running.
    deferredReleases.forEach(Runnable::run);
    deferredReleases.clear();
    List<Compaction> remaining = new ArrayList<>();
    for (Compaction compaction : pendingCompactions) {
      BucketState state = states.get(compaction.getBucket());
      if (state != null
          && !compaction.isCancelled()
          && compaction.getEpoch() >= orphanFloor
          && compaction.followState(state)) {
        remaining.add(compaction);
      } else {
        compaction.cancelMerge();
        deferRelease(compaction, state == null ? List.of() : state.runs());
      }
    }
    pendingCompactions = List.copyOf(remaining);
  }

  private void deferRelease(Compaction compaction, List<SortedRun> liveRuns) {
    Compaction.Output output = compaction.getOutput();
    List<Slice> slices = new ArrayList<>(output == null ? List.of() : output.writtenSlices());
    for (SortedRun input : compaction.getPlan().inputs()) {
      slices.addAll(input.slices());
      if (liveRuns.stream().noneMatch(run -> run.runId() == input.runId())) {
        deferredReleases.add(() -> positionStore.releasePositions(input));
      }
    }
    Set<SliceId> liveSlices = SliceId.collectIds(liveRuns);
    slices.removeIf(slice -> slice.hasForeignRows() || liveSlices.contains(SliceId.of(slice)));
    deferredReleases.add(() -> slices.forEach(store::releaseSlice));
  }

  private List<Compaction> planBuckets(
      TableDefinition definition,
      List<BucketState> states,
      long epoch,
      IntPredicate needsFullMerge,
      Set<Long> vacatedFileIds) {
    SizeLimits limits = store.getLimits();
    MergePolicy policy = new MergePolicy(definition.options().maxSortedRuns());
    Map<Integer, List<Compaction>> pendingByBucket =
        pendingCompactions.stream().collect(Collectors.groupingBy(Compaction::getBucket));
    Set<Long> sparseFileIds =
        planCount++ % SPARSE_FILE_INTERVAL == 0
            ? SparseFiles.findSparseFileIds(states, limits)
            : Collections.emptySet();
    long largeCount =
        pendingCompactions.stream().filter(compaction -> !compaction.isSmall()).count();
    List<Compaction> planned = new ArrayList<>();
    pacer.startPlan(states);
    boolean hasWaitingFullMerge = false;
    boolean hasPostponedFullMerge = false;
    boolean isRescaled = definition.bucketCount() > definition.getInitialBucketCount();
    var sharedBudget = new SharedRewriteBudget(limits);
    if (isRescaled) {
      pendingCompactions.forEach(sharedBudget::recordIfShared);
    }
    for (BucketState state : states) {
      boolean allowsLarge =
          largeCount < MAX_PENDING_LARGE_COUNT
              && (!pacer.isThrottling() || needsFullMerge.test(state.bucket()));
      BucketPlanner planner =
          new BucketPlanner(
              definition,
              state,
              pendingByBucket.getOrDefault(state.bucket(), List.of()),
              limits,
              policy,
              sizeLimit);
      if (needsFullMerge.test(state.bucket()) && !planner.planFullMerge(allowsLarge)) {
        hasWaitingFullMerge |= planner.fitsFullMerge();
        hasPostponedFullMerge |= !planner.fitsFullMerge();
      }
      planner.planMerges(allowsLarge, needsFullMerge.test(state.bucket()));
      if (largeCount < MAX_PENDING_LARGE_COUNT) {
        planner.planRelocations(vacatedFileIds);
      }
      planner.planRelocations(sparseFileIds);

      try {
        planner.planReclamation(positionStore, allowsLarge);
      } catch (FoldlakeException e) {
        LOGGER.warn("Cannot count the deleted rows of bucket={}", state.bucket(), e);
      }
      if (isRescaled) {
        planner.planSharedRewrite(sharedBudget.allowsSmall(), sharedBudget.allowsLarge());
      }
      for (CompactionPlan plan : planner.getPlans()) {
        boolean isSmall = plan.sizeBytes() <= limits.getSmallMergeBytes();
        planned.add(
            new Compaction(
                plan,
                epoch,
                isSmall,
                plan.sizeBytes() <= store.getMaxResidentRunBytes(states.size())));
        boolean isShared = isRescaled && sharedBudget.recordIfShared(planned.getLast());
        if (!isSmall) {
          largeCount++;
          pacer.recordMerge(isShared ? 0 : plan.sizeBytes());
        }
      }
    }
    isFullMergeWaiting = hasWaitingFullMerge;
    isFullMergePostponed = hasPostponedFullMerge && !hasWaitingFullMerge && largeCount == 0;
    return planned;
  }

  /** Small merges of a similar size share a file: their outputs live about equally long. */
  private List<CompactionBatch> groupCompactions(
      TableDefinition definition, List<Compaction> compactions) {
    List<List<Compaction>> groups = new ArrayList<>();
    Map<Integer, List<Compaction>> openGroups = new HashMap<>();
    for (Compaction compaction : compactions) {
      long sizeBytes = compaction.getPlan().sizeBytes();
      int sizeClass = Long.numberOfLeadingZeros(sizeBytes) / 3;
      List<Compaction> group = compaction.isSmall() ? openGroups.get(sizeClass) : null;
      if (group == null
          || group.getLast().getBucket() == compaction.getBucket()
          || group.stream().mapToLong(member -> member.getPlan().sizeBytes()).sum() + sizeBytes
              > store.getLimits().getSmallMergeBytes()) {
        group = new ArrayList<>();
        groups.add(group);
        if (compaction.isSmall()) {
          openGroups.put(sizeClass, group);
        }
      }
      group.add(compaction);
    }
    return groups.stream()
        .map(group ->
            new CompactionBatch(store, positionStore, definition, group, completionLock, sizeLimit))
        .toList();
  }
}
