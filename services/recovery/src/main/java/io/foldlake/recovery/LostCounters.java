package io.foldlake.recovery;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Scheduler;

/**
 * Raises versions, terms and epochs above those that only missing nodes hold. A constant step would
 * not, since the lost history can have taken that step too. The wall clock orders the two.
 */
final class LostCounters {
  /** Exceeds the increase of any counter in a second. */
  private static final long STEP = TableState.RECOVERY_TERM_GAP;

  private LostCounters() {}

  /** Returns a value that no counter has reached, unless a clock was ahead of this node's. */
  static long computeFloor(Scheduler scheduler) {
    return scheduler.getCurrentTimeMillis() / 1000 * STEP;
  }

  static long skipLostValues(Scheduler scheduler, long knownValue) {
    return Math.max(knownValue + STEP, computeFloor(scheduler));
  }
}
