package io.foldlake.gateway.eventloop;

import java.util.function.LongSupplier;

/**
 * Interrupt moderation for one event loop: while sockets become ready several times in each poll
 * interval, the thread wakes once an interval and not for each message. See journal/event-loops.md.
 *
 * <p>Confined to the event loop, except for {@link #isBusy}.
 */
final class PollModerator {
  static final long POLL_INTERVAL_NANOS = 800_000;
  static final long WINDOW_NANOS = 100_000_000;

  /** Callers that wait for their replies slow down under moderation, which then ends this long. */
  static final long BACKOFF_NANOS = 1_000_000_000;

  private static final int MIN_EVENTS_PER_INTERVAL = 2;
  private static final double MAX_IDLE_UTILIZATION = 0.6;

  private final LongSupplier threadCpuNanos;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long windowEventCount;
  private long lastWakeNanos;
  private long backoffEndNanos;
  private boolean isModerating;
  private volatile long busyEndNanos;

  PollModerator(long nowNanos, LongSupplier threadCpuNanos) {
    this.threadCpuNanos = threadCpuNanos;
    windowStartNanos = nowNanos;
    lastWakeNanos = nowNanos;
    backoffEndNanos = nowNanos;
    busyEndNanos = nowNanos;
  }

  /** Returns how long an event loop without tasks sleeps before it polls. */
  long takeDelayNanos(long nowNanos) {
    long delayNanos =
        isModerating ? Math.max(0, lastWakeNanos + POLL_INTERVAL_NANOS - nowNanos) : 0;
    lastWakeNanos = nowNanos + delayNanos;
    return delayNanos;
  }

  /** Records a poll that found {@code eventCount} ready sockets. */
  void recordEvents(int eventCount, long nowNanos) {
    windowEventCount += eventCount;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    boolean isRateHigh =
        windowEventCount * POLL_INTERVAL_NANOS >= MIN_EVENTS_PER_INTERVAL * elapsedNanos;
    if (isModerating && !isRateHigh) {
      backoffEndNanos = nowNanos + BACKOFF_NANOS;
    }
    isModerating = isRateHigh && nowNanos - backoffEndNanos >= 0;
    long cpuNanos = threadCpuNanos.getAsLong();
    if (cpuNanos - windowStartCpuNanos > MAX_IDLE_UTILIZATION * elapsedNanos) {
      busyEndNanos = nowNanos + 2 * WINDOW_NANOS;
    }
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpuNanos;
    windowEventCount = 0;
  }

  /** Returns whether the thread used most of a core in its last window, if that is recent. */
  boolean isBusy(long nowNanos) {
    return nowNanos - busyEndNanos < 0;
  }
}
