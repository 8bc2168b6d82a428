package io.foldlake.client;

import java.util.concurrent.TimeUnit;

/**
 * How long a client waits for a silent gateway. Several that fall silent together show overload, of
 * the client or the cluster, which new connections would increase. So each suspicion doubles the
 * timeout for a while. Thread-safe.
 */
final class SuspicionTimeout {
  private static final long MIN_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int MAX_DOUBLING_COUNT = 3;

  private int doublingCount;
  private long lastSuspicionNanos;

  synchronized long getTimeoutNanos(long nowNanos) {
    return MIN_NANOS << countDoublings(nowNanos);
  }

  /** Returns the part of the timeout that recent suspicions have added. */
  long getExtensionNanos(long nowNanos) {
    return getTimeoutNanos(nowNanos) - MIN_NANOS;
  }

  synchronized void recordSuspicion(long nowNanos) {
    doublingCount = Math.min(MAX_DOUBLING_COUNT, countDoublings(nowNanos) + 1);
    lastSuspicionNanos = nowNanos;
  }

  /** The timeout halves after every {@link #RECOVERY_NANOS} without a suspicion. */
  private int countDoublings(long nowNanos) {
    return doublingCount == 0
        ? 0
        : (int) Math.max(0, doublingCount - (nowNanos - lastSuspicionNanos) / RECOVERY_NANOS);
  }
}
