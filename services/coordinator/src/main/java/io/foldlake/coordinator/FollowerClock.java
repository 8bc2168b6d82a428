package io.foldlake.coordinator;

import io.foldlake.coordinator.CoordinatorProtocol.InheritedTime;
import io.foldlake.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's copy of the cluster time, which its monotonic clock advances. Thread-safe. */
final class FollowerClock {
  /** {@code offsetMillis} is the cluster time minus the monotonic clock. */
  private record Reading(long term, long stateVersion, long offsetMillis, boolean isContinuous) {}

  private final Scheduler scheduler;
  private volatile @Nullable Reading reading;

  FollowerClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Ignores an update that a concurrent response has overtaken. */
  synchronized void applyUpdate(
      long term, long stateVersion, long clusterTimeMillis, boolean isContinuous) {
    Reading last = reading;
    if (last == null
        || term > last.term()
        || (term == last.term() && stateVersion >= last.stateVersion())) {
      reading =
          new Reading(term, stateVersion, clusterTimeMillis - getMonotonicMillis(), isContinuous);
    }
  }

  /**
   * Applies the time in the response to a write if it is later, or of a new term. The leader's time
   * can have jumped since the last heartbeat, but not after a write to a table.
   */
  synchronized void advanceTime(long term, long stateVersion, long clusterTimeMillis) {
    Reading last = reading;
    if (last == null || term > last.term() || clusterTimeMillis > getTimeMillis()) {
      applyUpdate(term, stateVersion, clusterTimeMillis, last != null && last.isContinuous());
    }
  }

  /** Returns 0, at which nothing has expired, before the first update. */
  long getTimeMillis() {
    Reading last = reading;
    return last == null ? 0 : getMonotonicMillis() + last.offsetMillis();
  }

  /** Returns the time if it came from the leader of another term than {@code term}. */
  @Nullable InheritedTime findInheritedTime(long term) {
    Reading last = reading;
    return last == null || last.term() == term
        ? null
        : new InheritedTime(last.term(), last.stateVersion(), getTimeMillis(), last.isContinuous());
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}
