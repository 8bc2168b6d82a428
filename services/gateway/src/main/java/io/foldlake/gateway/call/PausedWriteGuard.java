package io.foldlake.gateway.call;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.PauseDetector;
import io.foldlake.runtime.Scheduler;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Refuses the writes that can have waited through a pause of this gateway, in its memory or in its
 * sockets. Their callers can have given them up, and sent later requests through another gateway.
 */
public final class PausedWriteGuard implements AutoCloseable {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  /** With {@link #TICK_INTERVAL}, every pause of 1 s counts. */
  private static final Duration MIN_DELAY = Duration.ofMillis(900);

  /** The time in which the requests that waited in sockets are read. */
  private static final long DRAIN_NANOS = Duration.ofSeconds(1).toNanos();

  private static final ScopedValue<BooleanSupplier> ACTION_CHECK = ScopedValue.newInstance();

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

  /** For a request that has just been read, returns whether a pause has made it stale so far. */
  public BooleanSupplier createStalenessCheck() {
    long arrivalNanos = scheduler.getNanoTime();
    return () -> detector.hasUnreportedPause() || arrivalNanos - drainedNanos < 0;
  }

  /** Throws TEMPORARILY_REFUSED if {@code isStale}. */
  public static void checkRequest(BooleanSupplier isStale) {
    if (isStale.getAsBoolean()) {
      throw new FoldlakeException(
          ErrorCode.TEMPORARILY_REFUSED,
          "the gateway was paused for about 1 s or more, so the request can be older than its caller's later ones; send it again");
    }
  }

  /** Runs an action that writes. It is checked now, and by each {@link #checkCurrentAction}. */
  public <T> T runAction(Supplier<T> action) {
    BooleanSupplier isStale = createStalenessCheck();
    checkRequest(isStale);
    return ScopedValue.where(ACTION_CHECK, isStale).call(action::get);
  }

  /** Follows the resolution of a table's name, which a stale action must not act on. */
  static void checkCurrentAction() {
    checkRequest(ACTION_CHECK.orElse(() -> false));
  }

  @Override
  public void close() {
    detector.close();
  }
}
