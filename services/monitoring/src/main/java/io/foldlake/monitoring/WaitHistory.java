package io.foldlake.monitoring;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** What the collector keeps of one node process for {@link WaitAttribution}. Not thread-safe. */
final class WaitHistory {
  /** The counters that rise while a node runs a stage for which nobody calls it. */
  static final Map<CommitStage, String> STAGE_COUNTERS =
      Map.of(CommitStage.RECEIVE, "acknowledged_commits", CommitStage.SEQUENCE, "snapshots");

  /** Lets the clock offset rise with each sample, faster than two clocks drift apart. */
  private static final long DRIFT_MILLIS = 2;

  /** A node is assumed to run a stage for this long after a sample that showed it. */
  private static final long STAGE_TIMEOUT_MILLIS = 2500;

  /** In the node's time. */
  private final Map<CommitStage, Long> endMillisByStage = new EnumMap<>(CommitStage.class);

  private WaitSample sample;
  private long previousSampleMillis;
  private long clockOffsetMillis;

  WaitHistory(WaitSample sample, long arrivalMillis) {
    this.sample = sample;
    previousSampleMillis = sample.timeMillis();
    clockOffsetMillis = arrivalMillis - sample.timeMillis();
  }

  /** {@code getIncrease} returns a counter's increase since the previous sample. */
  void addSample(WaitSample latest, long arrivalMillis, ToLongFunction<String> getIncrease) {
    previousSampleMillis = sample.timeMillis();
    sample = latest;
    // The sample with the least delay gives the best estimate.
    clockOffsetMillis =
        Math.min(clockOffsetMillis + DRIFT_MILLIS, arrivalMillis - latest.timeMillis());
    STAGE_COUNTERS.forEach((stage, counter) -> {
      if (getIncrease.applyAsLong(counter) > 0) {
        endMillisByStage.put(stage, latest.timeMillis() + STAGE_TIMEOUT_MILLIS);
      }
    });
  }

  /** Returns the longest pause between the last two samples in which the node had writers. */
  long computeGatewayPauseMillis() {
    Long endMillis = endMillisByStage.get(CommitStage.RECEIVE);
    return sample.pauses().stream()
        .filter(pause ->
            endMillis != null
                && pause.endMillis() >= previousSampleMillis
                && pause.startMillis() < endMillis)
        .mapToLong(WaitSample.Interval::computeDurationMillis)
        .max()
        .orElse(0);
  }

  WaitAttribution.Observation createObservation(String nodeId) {
    return new WaitAttribution.Observation(
        nodeId, clockOffsetMillis, Map.copyOf(endMillisByStage), sample);
  }
}
