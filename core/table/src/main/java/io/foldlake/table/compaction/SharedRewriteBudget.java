package io.foldlake.table.compaction;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.Slice;

/**
 * Bounds the pending merges of shared slices in one plan. After a split all runs of all buckets are
 * due at once, and the merges that keep commits from being delayed would queue behind them.
 */
final class SharedRewriteBudget {
  private static final int MAX_LARGE_COUNT = 2;

  private final SizeLimits limits;
  private long smallBytes;
  private int largeCount;

  SharedRewriteBudget(SizeLimits limits) {
    this.limits = limits;
  }

  /** Counts {@code compaction} if an input has a shared slice, and returns whether it did. */
  boolean recordIfShared(Compaction compaction) {
    CompactionPlan plan = compaction.getPlan();
    boolean isShared =
        plan.inputs().stream()
            .flatMap(run -> run.slices().stream())
            .anyMatch(Slice::hasForeignRows);
    if (isShared && compaction.isSmall()) {
      smallBytes += plan.sizeBytes();
    } else if (isShared) {
      largeCount++;
    }
    return isShared;
  }

  boolean allowsSmall() {
    return smallBytes < limits.getSmallMergeBytes();
  }

  boolean allowsLarge() {
    return largeCount < MAX_LARGE_COUNT;
  }
}
