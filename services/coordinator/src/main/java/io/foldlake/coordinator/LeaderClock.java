package io.foldlake.coordinator;

import static io.foldlake.runtime.ClockSteps.TOLERANCE_MILLIS;

import io.foldlake.runtime.ClockSteps;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time during one term. It continues from the previous term with the leader's monotonic
 * clock, and follows the wall clocks only within {@link ClockSteps#TOLERANCE_MILLIS}, so no age
 * grows faster than real time. Thread-safe.
 */
final class LeaderClock {
  /** How long one clock that has not jumped outvotes a majority that has. */
  private static final long MAX_VETO_MILLIS = Duration.ofMinutes(10).toMillis();

  /**
   * A node's wall clock minus the leader's monotonic clock. A delay only lowers a sample, so the
   * estimate is the maximum of the last two windows. Not thread-safe.
   */
  static final class OffsetEstimate {
    private static final long WINDOW_MILLIS = 1000;

    private long currentMillis = Long.MIN_VALUE;
    private long previousMillis = Long.MIN_VALUE;
    private long windowIndex;

    void addSample(long wallClockMillis, long monotonicMillis) {
      long sampleWindowIndex = Math.floorDiv(monotonicMillis, WINDOW_MILLIS);
      if (sampleWindowIndex != windowIndex) {
        windowIndex = sampleWindowIndex;
        previousMillis = currentMillis;
        currentMillis = Long.MIN_VALUE;
      }
      currentMillis = Math.max(currentMillis, wallClockMillis - monotonicMillis);
    }

    long getOffsetMillis() {
      return Math.max(currentMillis, previousMillis);
    }
  }

  private final LongSupplier nanoClock;
  private long baseOffsetMillis;
  private long correctionMillis;

  /** The last time at which the stored steps converted cluster time into the median wall clock. */
  private long agreedTimeMillis;

  /** Whether a step of this term took for an outage what a node's inherited time then covered. */
  private boolean isLastStepTooLarge;

  private boolean hasAddedStep;

  LeaderClock(LongSupplier nanoClock, long startTimeMillis) {
    this.nanoClock = nanoClock;
    setTime(startTimeMillis);
  }

  long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
  }

  synchronized long getTimeMillis() {
    return getMonotonicMillis() + baseOffsetMillis + correctionMillis;
  }

  synchronized void setTime(long timeMillis) {
    baseOffsetMillis = timeMillis - getMonotonicMillis();
    correctionMillis = 0;
    agreedTimeMillis = timeMillis;
  }

  /** Continues from the time that a node has kept since an earlier term, if that is later. */
  synchronized void observeInheritedTime(@Nullable Long timeMillis) {
    if (timeMillis != null && timeMillis > getTimeMillis()) {
      setTime(timeMillis);
      isLastStepTooLarge = hasAddedStep;
    }
  }

  /**
   * Follows the median wall clock, and returns the steps that must replace {@code steps} for that.
   *
   * @param offsetsMillis the running nodes' {@link OffsetEstimate}s, ascending
   * @param allowsVeto false for a cluster without tables, whose time may be that of one wrong clock
   */
  synchronized ClockSteps followWallClocks(
      long[] offsetsMillis, ClockSteps steps, boolean allowsVeto) {
    long expectedMillis = baseOffsetMillis + steps.getOffsetMillis();
    long deviationMillis = offsetsMillis[(offsetsMillis.length - 1) / 2] - expectedMillis;
    if (Math.abs(deviationMillis) <= TOLERANCE_MILLIS) {
      correctionMillis = deviationMillis;
      agreedTimeMillis = getTimeMillis();
      isLastStepTooLarge = false;
      return steps;
    }
    if (Math.abs(deviationMillis - correctionMillis) <= TOLERANCE_MILLIS) {
      // The clocks have drifted, and the correction becomes part of the step.
      correctionMillis = 0;
      return steps.appendStep(new ClockSteps.Step(getTimeMillis(), deviationMillis));
    }
    if (allowsVeto
        && getTimeMillis() - agreedTimeMillis < MAX_VETO_MILLIS
        && Arrays.stream(offsetsMillis)
            .anyMatch(offset -> Math.abs(offset - expectedMillis) <= TOLERANCE_MILLIS)) {
      return steps;
    }
    var step = new ClockSteps.Step(agreedTimeMillis + 1, deviationMillis - correctionMillis);
    hasAddedStep = true;
    return isLastStepTooLarge ? steps.appendStep(step) : steps.applyClockJump(step);
  }
}
