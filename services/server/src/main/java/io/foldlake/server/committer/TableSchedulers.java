package io.foldlake.server.committer;

import io.foldlake.runtime.Scheduler;

/** The threads that the committers of one node share. No task waits for a task of its own kind. */
record TableSchedulers(
    TableScheduler termChanges, TableScheduler rounds, TableScheduler maintenance) {
  /** Bounds the calls to the coordinator, and the heads that are being loaded. */
  private static final int TERM_CHANGE_THREAD_COUNT = 8;

  /** A small round mostly waits for three syncs, which concurrent rounds share. */
  private static final int ROUND_SLOTS_PER_CORE = 4;

  private static final int MAINTENANCE_SLOT_COUNT = 4;
  private static final int THREADS_PER_SLOT = 4;

  static TableSchedulers createSchedulers(Scheduler scheduler, int coreCount) {
    int roundSlotCount = ROUND_SLOTS_PER_CORE * coreCount;
    return new TableSchedulers(
        new TableScheduler(scheduler, TERM_CHANGE_THREAD_COUNT, TERM_CHANGE_THREAD_COUNT),
        new TableScheduler(scheduler, roundSlotCount, THREADS_PER_SLOT * roundSlotCount),
        new TableScheduler(
            scheduler, MAINTENANCE_SLOT_COUNT, THREADS_PER_SLOT * MAINTENANCE_SLOT_COUNT));
  }
}
