package io.foldlake.server.committer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Gives a worker its buckets back in steps after an exclusion. Every snapshot waits for its slowest
 * owner, and a restarted one has cold caches and no compiled code.
 */
final class ReturningWorkers {
  private static final long STEP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int STEP_COUNT = 8;

  private final SortedMap<String, Long> returnNanos = new TreeMap<>();

  void recordReturn(String nodeId, long nowNanos) {
    returnNanos.put(nodeId, nowNanos);
  }

  /** Returns the current step, from 1, of each worker that has not reached the last one. */
  SortedMap<String, Integer> updateSteps(long nowNanos) {
    returnNanos.values().removeIf(nanos -> nowNanos - nanos >= (STEP_COUNT - 1) * STEP_NANOS);
    SortedMap<String, Integer> steps = new TreeMap<>();
    returnNanos.forEach(
        (nodeId, nanos) -> steps.put(nodeId, (int) ((nowNanos - nanos) / STEP_NANOS) + 1));
    return steps;
  }

  /**
   * Returns {@code targetOwners}, except that the buckets beyond a returning worker's step stay
   * with their current owner if it is available. The share grows with the square of the step.
   */
  static List<String> limitMoves(
      List<String> currentOwners,
      List<String> targetOwners,
      Map<String, Integer> steps,
      Predicate<String> isAvailable) {
    List<String> owners = new ArrayList<>(targetOwners);
    steps.forEach((nodeId, step) -> {
      int remainingCount =
          Math.ceilDiv(
              Collections.frequency(targetOwners, nodeId) * step * step, STEP_COUNT * STEP_COUNT);
      for (int bucket = 0; bucket < currentOwners.size(); bucket++) {
        if (targetOwners.get(bucket).equals(nodeId)
            && remainingCount-- <= 0
            && isAvailable.test(currentOwners.get(bucket))) {
          owners.set(bucket, currentOwners.get(bucket));
        }
      }
    });
    return List.copyOf(owners);
  }
}
