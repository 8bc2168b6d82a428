package io.foldlake.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * Converts cluster time into wall-clock time. Cluster time never jumps, so the two diverge by a
 * step whenever the cluster was stopped or its clocks were set.
 *
 * @param initialOffsetMillis wall-clock time minus cluster time before the first step
 * @param steps by ascending {@code timeMillis}
 */
public record ClockSteps(long initialOffsetMillis, List<Step> steps) {
  public static final ClockSteps NONE = new ClockSteps(0, List.of());

  /** A smaller difference from the wall clocks is corrected in the cluster time, without a step. */
  public static final long TOLERANCE_MILLIS = 1000;

  static final int MAX_STEP_COUNT = 1000;

  /** The wall clocks moved by {@code deltaMillis} just before cluster time {@code timeMillis}. */
  public record Step(long timeMillis, long deltaMillis) {}

  /** Returns wall-clock time minus cluster time after the last step. */
  public long getOffsetMillis() {
    return initialOffsetMillis + steps.stream().mapToLong(Step::deltaMillis).sum();
  }

  /**
   * Never decreases with {@code clusterTimeMillis}: a time before a backward step is at most the
   * time to which the clocks were set.
   */
  public long convertToWallTime(long clusterTimeMillis) {
    long offsetMillis = initialOffsetMillis;
    long wallTimeMillis = clusterTimeMillis + offsetMillis;
    for (Step step : steps) {
      offsetMillis += step.deltaMillis();
      wallTimeMillis =
          step.timeMillis() <= clusterTimeMillis
              ? clusterTimeMillis + offsetMillis
              : Math.min(wallTimeMillis, step.timeMillis() + offsetMillis);
    }
    return wallTimeMillis;
  }

  /** Returns a copy that ends with {@code added}, or with its delta at the last step's time. */
  public ClockSteps appendStep(Step added) {
    List<Step> result = new ArrayList<>(steps);
    long lastTimeMillis = steps.isEmpty() ? Long.MIN_VALUE : steps.getLast().timeMillis();
    result.add(new Step(Math.max(added.timeMillis(), lastTimeMillis), added.deltaMillis()));
    long evictedMillis = result.size() > MAX_STEP_COUNT ? result.removeFirst().deltaMillis() : 0;
    return new ClockSteps(initialOffsetMillis + evictedMillis, List.copyOf(result));
  }

  /**
   * Like {@link #appendStep}, except for a step that reverses an earlier one to within 1%. The
   * clocks were then wrong between the two, so the earlier step is removed, which corrects the
   * wall-clock times of that period.
   */
  public ClockSteps applyClockJump(Step jump) {
    for (int index = steps.size() - 1; index >= 0; index--) {
      long remainderMillis = steps.get(index).deltaMillis() + jump.deltaMillis();
      if (Math.abs(remainderMillis) <= TOLERANCE_MILLIS + Math.abs(jump.deltaMillis()) / 100) {
        List<Step> others = new ArrayList<>(steps);
        others.remove(index);
        var corrected = new ClockSteps(initialOffsetMillis, List.copyOf(others));
        return Math.abs(remainderMillis) <= TOLERANCE_MILLIS
            ? corrected
            : corrected.appendStep(new Step(jump.timeMillis(), remainderMillis));
      }
    }
    return appendStep(jump);
  }
}
