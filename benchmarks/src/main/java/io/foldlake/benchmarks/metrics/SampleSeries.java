package io.foldlake.benchmarks.metrics;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Samples of one quantity over the seconds of a run. Thread-safe. */
public final class SampleSeries {
  private final NavigableMap<Double, Double> samples = new TreeMap<>();

  public synchronized void addSample(double second, double value) {
    samples.put(second, value);
  }

  /** Interpolates linearly between samples, and is constant outside them. NaN without samples. */
  public synchronized double getValue(double second) {
    Map.Entry<Double, Double> before = samples.floorEntry(second);
    Map.Entry<Double, Double> after = samples.higherEntry(second);
    if (before == null) {
      return after == null ? Double.NaN : after.getValue();
    }
    if (after == null) {
      return before.getValue();
    }
    double fraction = (second - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue() + fraction * (after.getValue() - before.getValue());
  }

  /** Returns the increase of a cumulative quantity. */
  public double getIncrease(double startSecond, double endSecond) {
    return getValue(endSecond) - getValue(startSecond);
  }

  public double getMean(double startSecond, double endSecond) {
    return listValues(startSecond, endSecond).stream()
        .mapToDouble(Double::doubleValue)
        .average()
        .orElseThrow();
  }

  public double getMax(double startSecond, double endSecond) {
    return Collections.max(listValues(startSecond, endSecond));
  }

  /** Returns the samples of an interval, or its middle value if it has none. */
  private synchronized List<Double> listValues(double startSecond, double endSecond) {
    Collection<Double> values = samples.subMap(startSecond, true, endSecond, true).values();
    return values.isEmpty()
        ? List.of(getValue((startSecond + endSecond) / 2))
        : List.copyOf(values);
  }
}
