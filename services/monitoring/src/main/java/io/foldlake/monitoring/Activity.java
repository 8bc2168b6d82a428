package io.foldlake.monitoring;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recent work of the whole cluster.
 *
 * @param points oldest first
 * @param classes the names for the arrays of {@code usage}
 * @param usage by node id, in the latest interval
 */
record Activity(
    long intervalMillis, List<Point> points, List<String> classes, Map<String, NodeUsage> usage) {
  static final Activity EMPTY = new Activity(0, List.of(), NodeUsage.CLASSES, Map.of());

  /** The interval that ends at {@code timeMillis}. Rates are per second. */
  record Point(
      long timeMillis,
      double committedRowRate,
      double commitRate,
      double sentChangeRate,
      double lookupKeyRate,
      double scannedRowRate,
      long backpressureCount,
      @Nullable Quantiles commitLatency,
      @Nullable Quantiles lookupLatency) {}

  record Quantiles(double p50Millis, double p99Millis) {}
}
