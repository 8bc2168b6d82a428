package io.foldlake.table.compaction;

import io.foldlake.runtime.RetryDelay;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;

/**
 * After a large merge has filled the disks, postpones the merges of over half its size. Smaller
 * ones continue, since they bound the run count and reclaim space. Thread-safe.
 */
final class MergeSizeLimit {
  private static final Duration FIRST_DELAY = Duration.ofMinutes(2);
  private static final Duration MAX_DELAY = Duration.ofMinutes(30);

  private final RetryDelay delay;
  private final long smallMergeBytes;
  private long maxBytes;

  MergeSizeLimit(Scheduler scheduler, long smallMergeBytes) {
    delay = new RetryDelay(scheduler, FIRST_DELAY, MAX_DELAY);
    this.smallMergeBytes = smallMergeBytes;
  }

  synchronized void recordFullDisks(long sizeBytes) {
    // A further failure during the delay only lowers the limit.
    if (!delay.isWaiting()) {
      delay.recordFailure();
      maxBytes = Long.MAX_VALUE;
    }
    maxBytes = Math.max(smallMergeBytes, Math.min(sizeBytes, maxBytes) / 2);
  }

  synchronized void recordSuccess(long sizeBytes) {
    if (sizeBytes > maxBytes && !delay.isWaiting()) {
      delay.recordSuccess();
    }
  }

  /** Returns the largest {@link CompactionPlan#sizeBytes} that can be planned now. */
  synchronized long getMaxBytes() {
    return delay.isWaiting() ? maxBytes : Long.MAX_VALUE;
  }
}
