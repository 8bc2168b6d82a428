package io.foldlake.monitoring;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The recent work of the whole cluster.
 *
 * @param points oldest first
 * @param classes the names for the arrays of {@code usage}
 * @param usage by node id, in the latest interval
 * @param commitWaits the nodes that commits recently waited for, the longest wait first
 */
record Activity(
    long intervalMillis,
    List<Point> points,
    List<String> classes,
    Map<String, NodeUsage> usage,
    List<NodeWait> commitWaits) {
  static final Activity EMPTY = new Activity(0, List.of(), NodeUsage.CLASSES, Map.of(), List.of());

  Activity {
    commitWaits = Objects.requireNonNullElse(commitWaits, List.of());
  }

  /** Returns this activity without the parts that have no time of their own. */
  Activity retainPoints() {
    return new Activity(intervalMillis, points, classes, Map.of(), List.of());
  }

  /**
   * The interval that ends at {@code timeMillis}. Rates are per second.
   *
   * @param gatewayPauseMillis the longest pause of a gateway with writers. {@code commitLatency}
   *     omits it for the commits that waited in the gateway's sockets
   */
  record Point(
      long timeMillis,
      double committedRowRate,
      double commitRate,
      double sentChangeRate,
      double lookupKeyRate,
      double scannedRowRate,
      long backpressureCount,
      @Nullable Quantiles commitLatency,
      @Nullable Quantiles lookupLatency,
      @Nullable Quantiles deliveryLatency,
      long gatewayPauseMillis) {}

  record Quantiles(double p50Millis, double p99Millis) {}

  /** {@code pausedMillis} is the part of {@code waitMillis} in which the process did not run. */
  record NodeWait(String nodeId, long waitMillis, long pausedMillis, List<StageWait> stages) {}

  record StageWait(String stage, String role, long waitMillis) {}
}
