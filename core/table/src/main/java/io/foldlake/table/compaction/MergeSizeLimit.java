package io.foldlake.table.compaction;

import io.foldlake.runtime.RetryDelay;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;

/**
 * After a large merge has filled the disks, postpones the merges of over half its size. Smaller
 * ones continue, since they bound the run count and reclaim space. The smallest merge of a bucket
 * that delays commits has only a short delay. Thread-safe.
 */
final class MergeSizeLimit {
  private static final Duration FIRST_DELAY = Duration.ofMinutes(2);
  private static final Duration MAX_DELAY = Duration.ofMinutes(30);
  private static final Duration FIRST_URGENT_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_URGENT_DELAY = Duration.ofSeconds(15);

  private final RetryDelay delay;
  private final RetryDelay urgentDelay;
  private final long smallMergeBytes;
  private long maxBytes;

  MergeSizeLimit(Scheduler scheduler, long smallMergeBytes) {
    delay = new RetryDelay(scheduler, FIRST_DELAY, MAX_DELAY);
    urgentDelay = new RetryDelay(scheduler, FIRST_URGENT_DELAY, MAX_URGENT_DELAY);
    this.smallMergeBytes = smallMergeBytes;
  }

  synchronized void recordFullDisks(long sizeBytes) {
    urgentDelay.recordFailure();
    // A further failure during the delay only lowers the limit.
    if (!delay.isWaiting()) {
      delay.recordFailure();
      maxBytes = Long.MAX_VALUE;
    }
    maxBytes = Math.max(smallMergeBytes, Math.min(sizeBytes, maxBytes) / 2);
  }

  synchronized void recordSuccess(long sizeBytes) {
    if (sizeBytes > maxBytes) {
      urgentDelay.recordSuccess();
      if (!delay.isWaiting()) {
        delay.recordSuccess();
      }
    }
  }

  /** Returns whether a bucket that delays commits can exceed {@link #getMaxBytes} now. */
  boolean allowsUrgentMerge() {
    return !urgentDelay.isWaiting();
  }

  /** Returns the largest {@link CompactionPlan#sizeBytes} that can be planned now. */
  synchronized long getMaxBytes() {
    return delay.isWaiting() ? maxBytes : Long.MAX_VALUE;
  }
}
