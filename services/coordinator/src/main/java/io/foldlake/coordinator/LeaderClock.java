package io.foldlake.coordinator;

import static io.foldlake.runtime.ClockSteps.TOLERANCE_MILLIS;

import io.foldlake.runtime.ClockSteps;
import io.foldlake.runtime.ClockSteps.Cause;
import io.foldlake.runtime.ClockSteps.Change;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The cluster time during one term. It continues from the previous term with the leader's monotonic
 * clock, and follows the wall clocks only within {@link ClockSteps#TOLERANCE_MILLIS}, so no age
 * grows faster than real time. Thread-safe.
 */
final class LeaderClock {
  /** How long one clock that has not jumped outvotes a majority that has. */
  private static final long MAX_VETO_MILLIS = Duration.ofMinutes(10).toMillis();

  /** How long a minority must run alone before the time follows it provisionally. */
  private static final long MINORITY_DELAY_MILLIS = 3000;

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

    boolean hasSample() {
      return currentMillis != Long.MIN_VALUE;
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

  /** Whether the time has run since an earlier term, or has matched the clocks of most nodes. */
  private boolean isContinuous;

  /** Whether the time has matched the clocks of the nodes that run, which can be a minority. */
  private boolean hasAgreed;

  /** Whether an entry or a step depends on the time of this term. */
  private boolean isInUse;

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

  /** Continues the time of lost entries. The wall clocks lead it by an outage, not by a jump. */
  synchronized void importTime(long timeMillis) {
    setTime(timeMillis);
    isContinuous = false;
    hasAgreed = false;
    isInUse = true;
  }

  private void setTime(long timeMillis) {
    baseOffsetMillis = timeMillis - getMonotonicMillis();
    correctionMillis = 0;
    agreedTimeMillis = timeMillis;
  }

  /**
   * Continues from the time that a node has kept since an earlier term, if that is later and the
   * time of this term is not yet in use.
   */
  synchronized void observeInheritedTime(long timeMillis, boolean isTimeContinuous) {
    if (isInUse) {
      return;
    }
    isContinuous |= isTimeContinuous;
    if (timeMillis > getTimeMillis()) {
      setTime(timeMillis);
    }
  }

  /** Returns whether the last outage is stored, so that any further step is a jump. */
  synchronized boolean isContinuous() {
    return isContinuous || hasAgreed;
  }

  /** Called before anything that expires gets a time of this term. A later jump would age it. */
  synchronized void beginUse() {
    isInUse = true;
  }

  /**
   * Follows the median wall clock, and returns the steps that must replace {@code steps} for that.
   *
   * @param offsetsMillis the running nodes' {@link OffsetEstimate}s, ascending
   * @param nodeCount the number of registered nodes, running or not
   * @param allowsVeto false for a cluster without tables, whose time may be that of one wrong clock
   */
  synchronized ClockSteps followWallClocks(
      long[] offsetsMillis, int nodeCount, ClockSteps steps, boolean allowsVeto) {
    long expectedMillis = baseOffsetMillis + steps.getOffsetMillis();
    long medianMillis = getMedian(offsetsMillis);
    boolean isConfirmed =
        offsetsMillis.length == nodeCount
            || 2 * countClocks(offsetsMillis, medianMillis) > nodeCount;
    if (!isConfirmed && medianMillis < expectedMillis - TOLERANCE_MILLIS) {
      // No outage is negative, so a clock that is behind the stored time is the less likely one.
      long[] plausibleMillis =
          Arrays.stream(offsetsMillis)
              .filter(offset -> offset >= expectedMillis - TOLERANCE_MILLIS)
              .toArray();
      medianMillis = plausibleMillis.length == 0 ? medianMillis : getMedian(plausibleMillis);
    }
    long deviationMillis = medianMillis - expectedMillis;
    boolean confirmsChange = isConfirmed && steps.hasUnconfirmedChange();
    if (Math.abs(deviationMillis) <= TOLERANCE_MILLIS) {
      correctionMillis = deviationMillis;
      agreedTimeMillis = getTimeMillis();
      hasAgreed = true;
      isContinuous |= isConfirmed;
      return confirmsChange ? steps.confirmChanges(0) : steps;
    }
    long deltaMillis = deviationMillis - correctionMillis;
    if (Math.abs(deltaMillis) <= TOLERANCE_MILLIS) {
      // The clocks have drifted, and the correction becomes part of the step.
      correctionMillis = 0;
      return steps.appendChange(new Change(getTimeMillis(), deviationMillis, Cause.ADJUSTMENT));
    }
    isInUse = true;
    boolean hasSteadyClock = countClocks(offsetsMillis, expectedMillis) > 0;
    Cause cause;
    if (confirmsChange) {
      return steps.confirmChanges(deltaMillis);
    } else if ((!isContinuous && !hasAgreed) || (!allowsVeto && hasSteadyClock)) {
      cause = isConfirmed ? Cause.OUTAGE : Cause.UNCONFIRMED_OUTAGE;
    } else if (allowsVeto && isVetoed(isConfirmed, hasSteadyClock)) {
      return steps;
    } else {
      cause = isConfirmed ? Cause.JUMP : Cause.UNCONFIRMED_JUMP;
    }
    return steps.appendChange(new Change(agreedTimeMillis + 1, deltaMillis, cause));
  }

  /** A time that no majority has confirmed has no veto against one. */
  private boolean isVetoed(boolean isConfirmed, boolean hasSteadyClock) {
    long durationMillis = getTimeMillis() - agreedTimeMillis;
    return hasSteadyClock
        ? (isContinuous || !isConfirmed) && durationMillis < MAX_VETO_MILLIS
        : !isConfirmed && durationMillis < MINORITY_DELAY_MILLIS;
  }

  private static long getMedian(long[] ascendingValues) {
    return ascendingValues[(ascendingValues.length - 1) / 2];
  }

  private static long countClocks(long[] offsetsMillis, long matchedMillis) {
    return Arrays.stream(offsetsMillis)
        .filter(offset -> Math.abs(offset - matchedMillis) <= TOLERANCE_MILLIS)
        .count();
  }
}
