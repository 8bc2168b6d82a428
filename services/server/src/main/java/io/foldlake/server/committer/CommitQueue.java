package io.foldlake.server.committer;

import io.foldlake.server.ServerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Receives submitted commits and decides when the next group closes. A group closes at once on an
 * idle table, when arrivals pause (the writers are waiting for their answers), and otherwise once
 * per {@link #GROUP_INTERVAL_NANOS}.
 */
final class CommitQueue {
  static final long GROUP_INTERVAL_NANOS = ServerSettings.GROUP_INTERVAL.toNanos();

  private static final long QUIET_NANOS = Duration.ofMillis(12).toNanos();
  private static final long LOADED_QUIET_NANOS = Duration.ofMillis(80).toNanos();
  private static final int LINGER_MILLIS = 2;
  private static final int LOADED_LINGER_MILLIS = 50;
  private static final int LOADED_COMMIT_COUNT = 8;

  private final long overlapIntervalNanos;
  private final long minFullGroupBytes;
  private List<PendingCommit> arrivals = new ArrayList<>();
  private long arrivedBytes;
  private long lastArrivalNanos;
  private long lastCloseNanos;
  private int lastArrivalCount;
  private boolean isLoaded;
  private boolean isClosed;

  /** What a submission means for the committer, which sleeps until the group closes. */
  enum Arrival {
    REFUSED,
    JOINS_GROUP,
    ADVANCES_CLOSE
  }

  /** No {@code maxGroupBytes} of a later call is below {@code minFullGroupBytes}. */
  CommitQueue(long nowNanos, Duration overlapInterval, long minFullGroupBytes) {
    this.minFullGroupBytes = minFullGroupBytes;
    overlapIntervalNanos = overlapInterval.toNanos();
    lastCloseNanos = nowNanos - GROUP_INTERVAL_NANOS;
  }

  /** Adds nothing after {@link #closeQueue}. */
  synchronized Arrival addCommits(List<PendingCommit> commits, long nowNanos) {
    if (isClosed) {
      return Arrival.REFUSED;
    }
    boolean wasEmpty = arrivals.isEmpty();
    arrivals.addAll(commits);
    commits.forEach(commit -> arrivedBytes += commit.getDescriptor().sizeBytes());
    lastArrivalNanos = nowNanos;
    return wasEmpty || arrivedBytes >= minFullGroupBytes
        ? Arrival.ADVANCES_CLOSE
        : Arrival.JOINS_GROUP;
  }

  /**
   * Returns how long a gateway can wait before its next submission. Under load it submits just
   * before the group closes.
   */
  synchronized int getLingerMillis(long nowNanos) {
    long remainingMillis =
        Duration.ofNanos(lastCloseNanos + GROUP_INTERVAL_NANOS - nowNanos).toMillis() - 4;
    if (!isLoaded) {
      return LINGER_MILLIS;
    }
    return remainingMillis < LINGER_MILLIS
        ? LOADED_LINGER_MILLIS / 2
        : (int) Math.min(remainingMillis, LOADED_LINGER_MILLIS);
  }

  /**
   * Returns the time until the arrivals should be taken, or {@code Long.MAX_VALUE} if there are
   * none.
   */
  synchronized long getNanosUntilClose(long nowNanos, long maxGroupBytes) {
    if (arrivals.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (lastArrivalCount <= 1 || arrivedBytes >= maxGroupBytes) {
      return 0;
    }
    return Math.min(
        lastCloseNanos + GROUP_INTERVAL_NANOS - nowNanos,
        lastArrivalNanos + (isLoaded ? LOADED_QUIET_NANOS : QUIET_NANOS) - nowNanos);
  }

  /**
   * As {@link #getNanosUntilClose}, while rounds are in flight: only a whole interval is worth
   * another.
   */
  synchronized long getNanosUntilOverlap(long nowNanos, long maxGroupBytes) {
    if (arrivals.isEmpty()) {
      return Long.MAX_VALUE;
    }
    return arrivedBytes >= maxGroupBytes ? 0 : lastCloseNanos + overlapIntervalNanos - nowNanos;
  }

  synchronized List<PendingCommit> takeArrivals(long nowNanos) {
    List<PendingCommit> commits = arrivals;
    if (!commits.isEmpty()) {
      isLoaded =
          commits.size() >= LOADED_COMMIT_COUNT
              && nowNanos - lastCloseNanos >= GROUP_INTERVAL_NANOS;
      lastArrivalCount = commits.size();
      lastCloseNanos = nowNanos;
      arrivals = new ArrayList<>();
      arrivedBytes = 0;
    }
    return commits;
  }

  /** Returns the commits that were never taken. */
  synchronized List<PendingCommit> closeQueue() {
    isClosed = true;
    return arrivals;
  }

  synchronized boolean isLoaded(long nowNanos) {
    return isLoaded && nowNanos - lastCloseNanos < 2 * GROUP_INTERVAL_NANOS;
  }

  synchronized long getLastCloseNanos() {
    return lastCloseNanos;
  }
}
