package io.foldlake.runtime;

import java.time.Duration;

/** The deadline of one operation, and the growing, random delays between its attempts. */
public final class Backoff {
  private static final long FIRST_DELAY_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final Scheduler scheduler;
  private final long deadlineNanos;
  private long delayNanos = FIRST_DELAY_NANOS;

  public Backoff(Scheduler scheduler, Duration timeout) {
    this.scheduler = scheduler;
    deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
  }

  public boolean hasTimeLeft() {
    return scheduler.getNanoTime() - deadlineNanos < 0;
  }

  /** Returns between half and all of a delay that doubles with each call. */
  public Duration takeDelay() {
    long nanos = delayNanos - Math.floorMod(scheduler.generateRandomLong(), delayNanos / 2);
    delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    return Duration.ofNanos(nanos);
  }
}
