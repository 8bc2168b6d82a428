package io.foldlake.benchmarks.metrics;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums cumulative counters over server processes that come and go. A process that ends keeps its
 * last reported values in the totals, and a restarted node counts from zero. Not thread-safe.
 */
public final class ProcessCounters {
  private record Counter(String nodeId, long pid, String name) {}

  private final Map<Counter, Double> values = new HashMap<>();
  private final Map<String, Double> totals = new TreeMap<>();

  public void setCounter(String nodeId, long pid, String name, double value) {
    Double previous = values.put(new Counter(nodeId, pid, name), value);
    totals.merge(name, value - (previous == null ? 0 : previous), Double::sum);
  }

  public Map<String, Double> getTotals() {
    return totals;
  }
}
