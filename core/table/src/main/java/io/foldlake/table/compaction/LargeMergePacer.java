package io.foldlake.table.compaction;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A token bucket that spreads large merges over time while commits arrive. Buckets grow alike, so
 * their large merges fall due together and would saturate the disks that commits wait for. See
 * journal/background-writes.md.
 *
 * <p>Guarded by the planning lock, except for {@link #isThrottling}.
 */
final class LargeMergePacer {
  /** The bytes that may be merged for each committed byte. */
  private static final int MERGED_BYTES_PER_COMMITTED_BYTE = 6;

  /** A larger debt would hold back the other buckets for the whole of one huge merge. */
  private static final int MAX_DEBT_SLICE_COUNT = 4;

  private final SizeLimits limits;
  private Set<Long> newestRunIds = Set.of();
  private boolean hasCommits;
  private volatile long debtBytes;

  LargeMergePacer(SizeLimits limits) {
    this.limits = limits;
  }

  /** Repays debt for the runs that are new since the previous plan, or all of it if none is. */
  void startPlan(List<BucketState> states) {
    Set<Long> runIds = new HashSet<>();
    long committedBytes = 0;
    for (BucketState state : states) {
      if (!state.runs().isEmpty()) {
        SortedRun newest = state.runs().getLast();
        runIds.add(newest.runId());
        if (!newestRunIds.contains(newest.runId())) {
          committedBytes += newest.slices().stream().mapToLong(Slice::decodedBytes).sum();
        }
      }
    }
    newestRunIds = runIds;
    hasCommits = committedBytes > 0;
    long repaidBytes =
        Math.max(MERGED_BYTES_PER_COMMITTED_BYTE * committedBytes, limits.sliceBytes() / 4);
    // Credit does not accumulate beyond one plan, since it would allow a burst.
    debtBytes = hasCommits ? Math.max(debtBytes, 0) - repaidBytes : 0;
  }

  /** Returns whether large merges that are not urgent wait for a later plan. */
  boolean isThrottling() {
    return debtBytes > 0;
  }

  void recordMerge(long sizeBytes) {
    if (hasCommits) {
      debtBytes = Math.min(debtBytes + sizeBytes, MAX_DEBT_SLICE_COUNT * limits.sliceBytes());
    }
  }
}
