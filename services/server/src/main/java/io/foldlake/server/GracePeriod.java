package io.foldlake.server;

import java.time.Duration;

/**
 * Delays giving up on a peer that seems to have failed, in proportion to the work that would be
 * lost. Large prepares saturate small machines, whose answers then come late. Not thread-safe.
 */
public final class GracePeriod {
  /** For the gateway of a large commit, as long as no other commit waits for it. */
  public static final Duration LARGE_COMMIT_GRACE = Duration.ofSeconds(5);

  private static final long NANOS_PER_BYTE = 150;

  /** A prepare of up to this size is repeated at once. */
  private static final long FREE_BYTES = 4L << 20;

  private static final long MAX_NANOS = Duration.ofSeconds(5).toNanos();

  private final long durationNanos;
  private boolean isRunning;
  private long startNanos;

  /** {@code workBytes} is the staged size of one owner's prepare. */
  public GracePeriod(long workBytes) {
    this(workBytes, Duration.ZERO);
  }

  public GracePeriod(long workBytes, Duration minimum) {
    durationNanos = Math.max(minimum.toNanos(), computeNanos(workBytes));
  }

  public static long computeNanos(long workBytes) {
    return Math.clamp((workBytes - FREE_BYTES) * NANOS_PER_BYTE, 0, MAX_NANOS);
  }

  /**
   * Records an observation, and returns whether the peer has seemed failed for the whole period.
   */
  public boolean hasExpired(boolean seemsFailed, long nowNanos) {
    startNanos = isRunning ? startNanos : nowNanos;
    isRunning = seemsFailed;
    return seemsFailed && nowNanos - startNanos >= durationNanos;
  }
}
