package io.foldlake.coordinator;

import io.foldlake.coordinator.CoordinatorProtocol.ViewUpdate;
import io.foldlake.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's copy of the cluster time, which its monotonic clock advances. Thread-safe. */
final class FollowerClock {
  /** {@code offsetMillis} is the cluster time minus the monotonic clock. */
  private record Reading(long term, long stateVersion, long offsetMillis) {}

  private final Scheduler scheduler;
  private volatile @Nullable Reading reading;

  FollowerClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Ignores an update that a concurrent response has overtaken. */
  synchronized void applyUpdate(ViewUpdate update) {
    Reading last = reading;
    if (last == null
        || update.term() != last.term()
        || update.stateVersion() >= last.stateVersion()) {
      reading =
          new Reading(
              update.term(),
              update.stateVersion(),
              update.clusterTimeMillis() - getMonotonicMillis());
    }
  }

  /** Returns 0, at which nothing has expired, before the first update. */
  long getTimeMillis() {
    Reading last = reading;
    return last == null ? 0 : getMonotonicMillis() + last.offsetMillis();
  }

  /** Returns the time if it came from the leader of another term than {@code term}. */
  @Nullable Long findInheritedTimeMillis(long term) {
    Reading last = reading;
    return last == null || last.term() == term ? null : getTimeMillis();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(scheduler.getNanoTime());
  }
}
