package io.foldlake.table.compaction;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;

/**
 * What one compaction does.
 *
 * @param inputs adjacent runs, which one run replaces
 * @param selector which slices to rewrite even if no other input overlaps them
 * @param sizeBytes about how much it reads
 */
record CompactionPlan(
    BucketState state, List<SortedRun> inputs, SliceSelector selector, long sizeBytes) {
  /** A decision about one input slice. */
  @FunctionalInterface
  interface SliceSelector {
    /** {@code deletedRowCount} includes the tombstones. */
    boolean mustRewrite(Slice slice, int deletedRowCount);
  }

  CompactionPlan {
    inputs = List.copyOf(inputs);
  }
}
