package io.foldlake.runtime;

import java.time.Duration;

/**
 * Notices when this process has not run. A late wake-up shows a stopped process, a garbage
 * collection, swapping or a lack of CPU. Thread-safe.
 */
public final class PauseDetector implements AutoCloseable {
  /** Is told of each pause after its end, with times of {@link Scheduler#getNanoTime}. */
  public interface Listener {
    void recordPause(long startNanos, long endNanos);
  }

  private final Scheduler scheduler;
  private final Duration tickInterval;
  private final long minGapNanos;
  private volatile long tickNanos;
  private volatile boolean isClosed;

  /** A pause is a wake-up that is at least {@code minDelay} late. */
  public PauseDetector(Scheduler scheduler, Duration tickInterval, Duration minDelay) {
    this.scheduler = scheduler;
    this.tickInterval = tickInterval;
    minGapNanos = tickInterval.plus(minDelay).toNanos();
    tickNanos = scheduler.getNanoTime();
  }

  public void start(Listener listener) {
    tickNanos = scheduler.getNanoTime();
    scheduler.execute(() -> {
      while (!isClosed) {
        scheduler.sleep(tickInterval);
        long nowNanos = scheduler.getNanoTime();
        if (nowNanos - tickNanos >= minGapNanos) {
          listener.recordPause(tickNanos, nowNanos);
        }
        tickNanos = nowNanos;
      }
    });
  }

  /** Returns whether a pause is over, but the listener has yet to be told of it. */
  public boolean hasUnreportedPause() {
    return scheduler.getNanoTime() - tickNanos >= minGapNanos;
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
