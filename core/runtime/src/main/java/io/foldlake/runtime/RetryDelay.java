package io.foldlake.runtime;

import java.time.Duration;

/** The pause of a background job, which doubles with each consecutive failure. Thread-safe. */
public final class RetryDelay {
  private final Scheduler scheduler;
  private final Duration firstDelay;
  private final Duration maxDelay;
  private int failureCount;
  private long delayNanos;
  private long failureNanos;

  public RetryDelay(Scheduler scheduler, Duration firstDelay, Duration maxDelay) {
    this.scheduler = scheduler;
    this.firstDelay = firstDelay;
    this.maxDelay = maxDelay;
  }

  public synchronized void recordFailure() {
    failureCount++;
    delayNanos = Math.clamp(2 * delayNanos, firstDelay.toNanos(), maxDelay.toNanos());
    failureNanos = scheduler.getNanoTime();
  }

  public synchronized void recordSuccess() {
    failureCount = 0;
    delayNanos = 0;
  }

  /** Returns the number of failures since the last success. */
  public synchronized int getFailureCount() {
    return failureCount;
  }

  public synchronized boolean isWaiting() {
    return failureCount > 0 && scheduler.getNanoTime() - failureNanos < delayNanos;
  }
}
