package io.foldlake.server.owner;

import io.foldlake.runtime.Scheduler;
import io.foldlake.server.protocol.OwnerProtocol;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures the stages of one prepare, from its construction. Its chunks can record concurrently.
 */
final class PrepareTimer {
  private final Scheduler scheduler;
  private final long startNanos;
  private final AtomicLong maxFetchNanos = new AtomicLong();
  private long storeStartNanos;

  PrepareTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
    startNanos = scheduler.getNanoTime();
  }

  void recordFetch(long fetchStartNanos) {
    maxFetchNanos.accumulateAndGet(scheduler.getNanoTime() - fetchStartNanos, Math::max);
  }

  void startStoring() {
    storeStartNanos = scheduler.getNanoTime();
  }

  OwnerProtocol.StageTimes finishStages() {
    return new OwnerProtocol.StageTimes(
        maxFetchNanos.get() / 1000,
        (storeStartNanos - startNanos - maxFetchNanos.get()) / 1000,
        (scheduler.getNanoTime() - storeStartNanos) / 1000);
  }
}
