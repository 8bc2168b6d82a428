package io.foldlake.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.runtime.ClockSteps;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderClockTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;

  private long elapsedMillis;
  private int stoppedNodeCount;
  private final LeaderClock clock = new LeaderClock(() -> elapsedMillis * 1_000_000, START_MILLIS);
  private ClockSteps steps = ClockSteps.NONE;

  /** Lets time pass, and returns the error of the converted time against real time. */
  private long advanceTime(long durationMillis, long... clockErrorsMillis) {
    elapsedMillis += durationMillis;
    long[] offsets =
        Arrays.stream(clockErrorsMillis).map(error -> START_MILLIS + error).sorted().toArray();
    for (int tick = 0; tick < 2; tick++) {
      steps = clock.followWallClocks(offsets, offsets.length + stoppedNodeCount, steps, true);
    }
    return steps.convertToWallTime(clock.getTimeMillis()) - START_MILLIS - elapsedMillis;
  }

  @Test
  void followsAMajorityAgainstOneSteadyClockOnlyAfterTenMinutes() {
    assertThat(advanceTime(50, 0, 0, 0)).isZero();
    assertThat(advanceTime(599_000, 0, HOUR_MILLIS, HOUR_MILLIS)).isZero();
    assertThat(advanceTime(1000, 0, HOUR_MILLIS, HOUR_MILLIS)).isEqualTo(HOUR_MILLIS);
  }

  @Test
  void staysWithinASecondOfRealTimeWhateverTheWallClocksDo() {
    SplittableRandom random = new SplittableRandom(1);
    long errorMillis = 0;
    for (int round = 0; round < 3000; round++) {
      errorMillis += random.nextLong(-HOUR_MILLIS, 2 * HOUR_MILLIS) >> random.nextInt(24);
      advanceTime(2500, errorMillis);
      assertThat(advanceTime(2500, errorMillis)).isEqualTo(errorMillis);
      assertThat(clock.getTimeMillis() - START_MILLIS - elapsedMillis).isBetween(-1000L, 1000L);
    }
    long[] wallTimes = new long[3000];
    Arrays.setAll(wallTimes, index -> steps.convertToWallTime(START_MILLIS + index * 2500L));
    assertThat(wallTimes).isSorted();
  }

  @Test
  void keepsTheTimesOfAnOutageThatANodeReportsLate() {
    advanceTime(50, HOUR_MILLIS);
    advanceTime(5000, HOUR_MILLIS);
    long timeMillis = clock.getTimeMillis();
    long expectedMillis = steps.convertToWallTime(timeMillis);
    clock.observeInheritedTime(timeMillis + HOUR_MILLIS, true);
    assertThat(clock.getTimeMillis()).isEqualTo(timeMillis);
    assertThat(advanceTime(50, HOUR_MILLIS)).isEqualTo(HOUR_MILLIS);
    assertThat(steps.convertToWallTime(timeMillis)).isEqualTo(expectedMillis);
  }

  @Test
  void distrustsAJumpOfTwoClocksWhileTheThirdNodeIsStopped() {
    advanceTime(50, 0, 0, 0);
    stoppedNodeCount = 1;
    advanceTime(8000, HOUR_MILLIS, HOUR_MILLIS + 5000);
    stoppedNodeCount = 0;
    advanceTime(50, 0, HOUR_MILLIS, HOUR_MILLIS + 5000);
    assertThat(steps.computeUnconfirmedJumpMillis()).isEqualTo(HOUR_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheOutageThatThePreviousLeaderHadNotStored(boolean isContinuous) {
    clock.observeInheritedTime(START_MILLIS, isContinuous);
    advanceTime(50, HOUR_MILLIS, HOUR_MILLIS, HOUR_MILLIS);
    assertThat(steps.getOffsetMillis()).isEqualTo(HOUR_MILLIS);
    assertThat(steps.computeUnconfirmedJumpMillis()).isEqualTo(isContinuous ? HOUR_MILLIS : 0);
  }

  @Test
  void ignoresTheDelayOfAHeartbeat() {
    var estimate = new LeaderClock.OffsetEstimate();
    estimate.addSample(START_MILLIS, 0);
    estimate.addSample(START_MILLIS + 200, 5000);
    assertThat(estimate.getOffsetMillis()).isEqualTo(START_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, -20_000, HOUR_MILLIS})
  void correctsAnOutageThatTwoWrongClocksOfFiveMeasured(long errorMillis) {
    long outageMillis = 60_000;
    long wrongMillis = outageMillis + errorMillis;
    stoppedNodeCount = 2;
    advanceTime(50, wrongMillis, wrongMillis, outageMillis);
    advanceTime(5000, wrongMillis, wrongMillis, outageMillis);
    stoppedNodeCount = 0;
    advanceTime(50, wrongMillis, wrongMillis, outageMillis, outageMillis, outageMillis);
    assertThat(steps.steps()).containsExactly(new ClockSteps.Step(START_MILLIS + 1, outageMillis));
  }

  @Test
  void followsAMinorityThatRunsAloneOnlyUntilTheOthersReturn() {
    advanceTime(50, 0, 0, 0, HOUR_MILLIS, HOUR_MILLIS);
    stoppedNodeCount = 3;
    assertThat(advanceTime(2000, HOUR_MILLIS, HOUR_MILLIS)).isZero();
    advanceTime(5000, HOUR_MILLIS, HOUR_MILLIS);
    stoppedNodeCount = 0;
    assertThat(advanceTime(50, 0, 0, 0, HOUR_MILLIS, HOUR_MILLIS)).isZero();
    assertThat(steps.steps()).isEmpty();
  }

  @Test
  void followsTheReturnOfAllRunningClocksWhileHalfOfTheNodesAreStopped() {
    advanceTime(50, 0, 0);
    advanceTime(50, HOUR_MILLIS, HOUR_MILLIS);
    stoppedNodeCount = 1;
    assertThat(advanceTime(4000, 0)).isZero();
    assertThat(steps.steps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -100_000, 70_000})
  void keepsAnOutageThatATemporaryJumpMatches(long secondErrorMillis) {
    advanceTime(50, 35_000);
    advanceTime(10_000, 35_000);
    advanceTime(4000, 0);
    advanceTime(4000, secondErrorMillis);
    advanceTime(50, 35_000);
    assertThat(steps.steps()).containsExactly(new ClockSteps.Step(START_MILLIS + 1, 35_000));
  }
}
