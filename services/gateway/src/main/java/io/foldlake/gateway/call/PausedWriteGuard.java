package io.foldlake.gateway.call;

import io.foldlake.runtime.PauseDetector;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.RequestStaleness;
import java.time.Duration;

/**
 * Finds the writes that can have waited through a pause of this gateway, in its memory or in its
 * sockets. Their callers can have given them up, and sent later requests through another gateway.
 */
public final class PausedWriteGuard implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** With {@link #TICK_INTERVAL}, every pause of 1 s counts. */
  private static final Duration MIN_DELAY = Duration.ofMillis(900);

  /** The time in which the requests that waited in sockets are read. */
  private static final long DRAIN_NANOS = Duration.ofSeconds(1).toNanos();

  private final Scheduler scheduler;
  private final PauseDetector detector;

  /** A request that was read before this time can have waited through a pause. */
  private volatile long drainedNanos;

  public PausedWriteGuard(Scheduler scheduler) {
    this.scheduler = scheduler;
    drainedNanos = scheduler.getNanoTime();
    detector = new PauseDetector(scheduler, TICK_INTERVAL, MIN_DELAY);
    detector.start((_, endNanos) -> drainedNanos = endNanos + DRAIN_NANOS);
  }

  /** Returns the staleness of a request that has just been read. */
  public RequestStaleness trackRequest() {
    long arrivalNanos = scheduler.getNanoTime();
    return new RequestStaleness(
        () -> detector.hasUnreportedPause() || arrivalNanos - drainedNanos < 0);
  }

  @Override
  public void close() {
    detector.close();
  }
}
