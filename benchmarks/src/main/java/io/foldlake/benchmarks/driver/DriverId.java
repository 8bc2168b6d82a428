package io.foldlake.benchmarks.driver;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the {@code count} processes that share a run's writers, readers and analysts. Driver 0
 * leads and reports.
 */
public record DriverId(int index, int count) {
  public static final DriverId ONLY = new DriverId(0, 1);

  public boolean isLeader() {
    return index == 0;
  }

  /** Returns this driver's share of the indexes below {@code total}. */
  List<Integer> selectIndexes(int total) {
    return IntStream.range(0, total)
        .filter(candidate -> candidate % count == index)
        .boxed()
        .toList();
  }
}
