package io.foldlake.benchmarks.peers;

import io.foldlake.benchmarks.metrics.RunClock;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToIntFunction;

/**
 * Another table store under the {@code peer} or {@code host} workload. Each runs in a process with
 * its own class path.
 */
public interface PeerSystem {
  /** The time that any one step of a peer's run may take, beyond the schedule. */
  Duration STEP_TIMEOUT = Duration.ofMinutes(30);

  int getWriterCount();

  /** Returns a function, for use by one thread, from a key to the writer that owns its bucket. */
  LongToIntFunction createPartitioner();

  /** Writes the keys below the workload's row count, each with its preload version. */
  void preloadTable() throws Exception;

  /**
   * Writes the router's changes until its queues end, reporting progress to {@code measurements}.
   */
  void writeChanges(ChangeRouter router, RunClock clock, PeerMeasurements measurements)
      throws Exception;

  /** Returns the {@code updated_at} of those of the keys that the table has. */
  Map<Long, Long> readVersions(Set<Long> keys) throws Exception;
}
