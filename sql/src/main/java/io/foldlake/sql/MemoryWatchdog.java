package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Fails queries before the process reaches its memory limit. DuckDB's own limit does not cover the
 * values inside expressions.
 */
final class MemoryWatchdog {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Scheduler scheduler;
  private final SqlLimits limits;

  MemoryWatchdog(Scheduler scheduler, SqlLimits limits) {
    this.scheduler = scheduler;
    this.limits = limits;
  }

  /**
   * Watches a query that starts now. The threshold is below the limit by half of the SQL memory,
   * since a query stops only after its current vector. It is above the present size, so that a
   * query is not failed for memory that an earlier one has yet to return.
   */
  void watchQuery(CompletableFuture<?> outcome) {
    ProcessMemory process = limits.processMemory();
    long thresholdBytes =
        Math.max(
            process.limitBytes() - limits.memoryBytes() / 2,
            process.residentBytes().getAsLong() + limits.memoryBytes() / 4);
    scheduler.schedule(POLL_INTERVAL, () -> checkQuery(outcome, thresholdBytes));
  }

  private void checkQuery(CompletableFuture<?> outcome, long thresholdBytes) {
    if (outcome.isDone()) {
      return;
    }
    ProcessMemory process = limits.processMemory();
    long residentBytes = process.residentBytes().getAsLong();
    if (residentBytes > thresholdBytes) {
      outcome.completeExceptionally(
          FoldlakeException.limitExceeded(
              "the SQL memory of this gateway is exhausted: its process grew to resident_bytes=%d during the query; limit_bytes=%d",
              residentBytes, process.limitBytes()));
    } else {
      scheduler.schedule(POLL_INTERVAL, () -> checkQuery(outcome, thresholdBytes));
    }
  }
}
