package io.foldlake.storage;

import io.foldlake.runtime.Scheduler;
import java.time.Duration;

/** Bounds the bytes per second of background work, shared among tasks. */
final class RateLimiter {
  /** The minimum charge of a call, which also bounds the rate of small objects. */
  static final int MIN_CHARGE_BYTES = 32 << 10;

  /**
   * Tasks run ahead by this much, so that they sleep a few times a second and not once an object.
   */
  private static final long BURST_NANOS = Duration.ofMillis(50).toNanos();

  private final Scheduler scheduler;
  private final long bytesPerSecond;
  private long nextFreeNanos;

  RateLimiter(Scheduler scheduler, long bytesPerSecond) {
    this.scheduler = scheduler;
    this.bytesPerSecond = bytesPerSecond;
    nextFreeNanos = scheduler.getNanoTime();
  }

  /** Blocks until {@code sizeBytes} more can be processed. */
  void acquireBytes(int sizeBytes) {
    long delayNanos;
    synchronized (this) {
      long nowNanos = scheduler.getNanoTime();
      delayNanos = Math.max(0, nextFreeNanos - nowNanos);
      nextFreeNanos =
          nowNanos
              + delayNanos
              + Math.max(sizeBytes, MIN_CHARGE_BYTES) * 1_000_000_000L / bytesPerSecond;
    }
    if (delayNanos > BURST_NANOS) {
      scheduler.sleep(Duration.ofNanos(delayNanos));
    }
    if (scheduler.getWorkClass().isElastic()) {
      scheduler.getCommitGate().awaitTurn();
    }
  }
}
