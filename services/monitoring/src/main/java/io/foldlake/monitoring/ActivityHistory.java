package io.foldlake.monitoring;

import io.foldlake.server.LatencyHistogram;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns rounds of cumulative node samples into a bounded series of cluster rates. Thread-safe. */
final class ActivityHistory {
  static final int MAX_POINT_COUNT = 300;

  /** A node that misses rounds for less than this time loses none of its counts. */
  private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final String COMMITTED_ROWS = "committed_rows";
  private static final String COMMITS = "acknowledged_commits";
  private static final String SENT_CHANGES = "gateway_sent_changes";
  private static final String LOOKED_UP_KEYS = "gateway_looked_up_keys";
  private static final String SCANNED_ROWS = "gateway_scanned_rows";
  private static final String BACKPRESSURE_CALLS = "gateway_backpressure_calls";
  private static final Set<String> USED_COUNTERS =
      Stream.of(
              NodeUsage.listUsedCounters(),
              WaitHistory.STAGE_COUNTERS.values(),
              List.of(
                  COMMITTED_ROWS,
                  COMMITS,
                  SENT_CHANGES,
                  LOOKED_UP_KEYS,
                  SCANNED_ROWS,
                  BACKPRESSURE_CALLS))
          .flatMap(Collection::stream)
          .collect(Collectors.toSet());

  /** A sample and the collector's monotonic time at its arrival. */
  record TimedSample(long arrivalNanos, NodeSample sample) {
    long getArrivalMillis() {
      return Math.floorDiv(arrivalNanos, 1_000_000);
    }
  }

  /** The change of one node between two rounds. */
  private record Delta(String nodeId, NodeSample before, NodeSample after, double seconds) {
    long getIncrease(String counter) {
      return Math.max(
          0,
          after.counters().getOrDefault(counter, 0L) - before.counters().getOrDefault(counter, 0L));
    }

    double getRate(String counter) {
      return getIncrease(counter) / seconds;
    }

    long getLatencyIncrease(String operation, int bucket) {
      LatencyHistogram.Counts earlier = before.latencies().get(operation);
      LatencyHistogram.Counts later = after.latencies().get(operation);
      return earlier == null || later == null
          ? 0
          : Math.max(0, later.bucketCounts()[bucket] - earlier.bucketCounts()[bucket]);
    }
  }

  private final Deque<Activity.Point> points = new ArrayDeque<>();
  private final Map<String, TimedSample> previousSamples = new HashMap<>();
  private final Map<String, WaitHistory> waitsByNodeId = new HashMap<>();
  private int replicaCount;
  private Activity activity = Activity.EMPTY;

  /** Returns {@code sample} without the counters that are 0 or that no rate needs. */
  static NodeSample trimSample(NodeSample sample) {
    SortedMap<String, Long> counters = new TreeMap<>(sample.counters());
    counters
        .entrySet()
        .removeIf(entry -> entry.getValue() == 0 || !USED_COUNTERS.contains(entry.getKey()));
    return new NodeSample(
        sample.pid(),
        sample.cpuMillis(),
        sample.residentBytes(),
        counters,
        sample.latencies(),
        sample.waits());
  }

  synchronized Activity getActivity() {
    return activity;
  }

  synchronized void setReplicaCount(int count) {
    replicaCount = count;
  }

  /** Forgets the nodes that have not answered for long, and returns the ids of the others. */
  synchronized Set<String> retainRecentNodes(long nowNanos) {
    previousSamples
        .values()
        .removeIf(sample -> nowNanos - sample.arrivalNanos() > MAX_SAMPLE_AGE_NANOS);
    waitsByNodeId.keySet().retainAll(previousSamples.keySet());
    if (previousSamples.isEmpty()) {
      points.clear();
      activity = Activity.EMPTY;
    }
    return Set.copyOf(previousSamples.keySet());
  }

  /** Adds a point from the nodes whose same process also answered in an earlier round. */
  synchronized void addRound(
      long timeMillis, long intervalMillis, Map<String, TimedSample> samples) {
    List<Delta> deltas =
        samples.entrySet().stream()
            .<Delta>mapMulti((entry, output) -> {
              TimedSample before = previousSamples.get(entry.getKey());
              TimedSample after = entry.getValue();
              if (before != null
                  && before.sample().pid() == after.sample().pid()
                  && before.sample().cpuMillis() <= after.sample().cpuMillis()) {
                double seconds = (after.arrivalNanos() - before.arrivalNanos()) / 1e9;
                output.accept(new Delta(entry.getKey(), before.sample(), after.sample(), seconds));
              }
            })
            .toList();
    previousSamples.putAll(samples);
    long gatewayPauseMillis = addWaits(samples, deltas);
    if (deltas.isEmpty()) {
      return;
    }
    if (points.size() == MAX_POINT_COUNT) {
      points.removeFirst();
    }
    points.addLast(
        new Activity.Point(
            timeMillis,
            sumRates(deltas, COMMITTED_ROWS),
            sumRates(deltas, COMMITS),
            sumRates(deltas, SENT_CHANGES),
            sumRates(deltas, LOOKED_UP_KEYS),
            sumRates(deltas, SCANNED_ROWS),
            deltas.stream().mapToLong(delta -> delta.getIncrease(BACKPRESSURE_CALLS)).sum(),
            computeQuantiles(deltas, "commit"),
            computeQuantiles(deltas, "lookup"),
            computeQuantiles(deltas, "delivery"),
            gatewayPauseMillis));
    Map<String, NodeUsage> usage = new TreeMap<>();
    for (Delta delta : deltas) {
      double cpuSeconds = (delta.after().cpuMillis() - delta.before().cpuMillis()) / 1e3;
      usage.put(
          delta.nodeId(),
          NodeUsage.computeUsage(cpuSeconds / delta.seconds(), delta.after(), delta::getRate));
    }
    List<Activity.NodeWait> commitWaits =
        WaitAttribution.attributeWaits(
            waitsByNodeId.entrySet().stream()
                .map(entry -> entry.getValue().createObservation(entry.getKey()))
                .toList(),
            samples.values().stream().mapToLong(TimedSample::getArrivalMillis).max().orElseThrow(),
            replicaCount);
    activity =
        new Activity(intervalMillis, List.copyOf(points), NodeUsage.CLASSES, usage, commitWaits);
  }

  /** Returns {@link Activity.Point#gatewayPauseMillis}. A node without a delta starts again. */
  private long addWaits(Map<String, TimedSample> samples, List<Delta> deltas) {
    Map<String, Delta> deltasByNodeId =
        deltas.stream().collect(Collectors.toMap(Delta::nodeId, delta -> delta));
    long pauseMillis = 0;
    for (Map.Entry<String, TimedSample> entry : samples.entrySet()) {
      WaitSample sample = entry.getValue().sample().waits();
      if (sample == null) {
        continue;
      }
      long arrivalMillis = entry.getValue().getArrivalMillis();
      WaitHistory history = waitsByNodeId.get(entry.getKey());
      Delta delta = deltasByNodeId.get(entry.getKey());
      if (history == null || delta == null) {
        waitsByNodeId.put(entry.getKey(), new WaitHistory(sample, arrivalMillis));
      } else {
        history.addSample(sample, arrivalMillis, delta::getIncrease);
        pauseMillis = Math.max(pauseMillis, history.computeGatewayPauseMillis());
      }
    }
    return pauseMillis;
  }

  private static double sumRates(List<Delta> deltas, String counter) {
    return roundValue(deltas.stream().mapToDouble(delta -> delta.getRate(counter)).sum());
  }

  private static Activity.@Nullable Quantiles computeQuantiles(
      List<Delta> deltas, String operation) {
    long[] counts = new long[LatencyHistogram.BUCKET_COUNT];
    Arrays.setAll(
        counts,
        bucket ->
            deltas.stream().mapToLong(delta -> delta.getLatencyIncrease(operation, bucket)).sum());
    long totalCount = Arrays.stream(counts).sum();
    return totalCount == 0
        ? null
        : new Activity.Quantiles(
            interpolateMillis(counts, 0.5 * totalCount),
            interpolateMillis(counts, 0.99 * totalCount));
  }

  /** Interpolates linearly within the bucket of {@code rank}; the last bucket gives its start. */
  private static double interpolateMillis(long[] counts, double rank) {
    int bucket = 0;
    double remainingRank = rank;
    while (remainingRank > counts[bucket]) {
      remainingRank -= counts[bucket++];
    }
    double lower = bucket == 0 ? 0 : LatencyHistogram.getUpperBoundSeconds(bucket - 1);
    double upper = LatencyHistogram.getUpperBoundSeconds(bucket);
    double width = Double.isInfinite(upper) ? 0 : upper - lower;
    return roundValue(1e3 * (lower + width * remainingRank / counts[bucket]));
  }

  /** Two decimals keep the JSON short. */
  private static double roundValue(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
