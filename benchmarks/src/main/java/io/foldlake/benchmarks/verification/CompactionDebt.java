package io.foldlake.benchmarks.verification;

import io.foldlake.benchmarks.metrics.SampleSeries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Decides whether compaction kept up, by comparing the last third of a measurement with its middle
 * third. Tiered merging makes both quantities rise and fall, and rise slowly after a preload, so
 * some growth is allowed while they are low.
 */
public final class CompactionDebt {
  /** Three quarters of the default {@code max_sorted_runs}, where commits start to be delayed. */
  private static final double THROTTLING_RUN_COUNT = 24;

  private static final double MAX_DELETED_FRACTION = 0.5;

  /** In a shorter measurement a third is less than a merge cycle, so only the level is checked. */
  private static final int MIN_TREND_SECONDS = 30;

  private CompactionDebt() {}

  /** Returns the reasons to say that debt grew between the two seconds; none if it is stable. */
  public static List<String> findGrowth(
      SampleSeries meanRunCount,
      SampleSeries maxRunCount,
      SampleSeries deletedFraction,
      int startSecond,
      int endSecond) {
    double middleStart = startSecond + (endSecond - startSecond) / 3.0;
    double lastStart = endSecond - (endSecond - startSecond) / 3.0;
    double middleRuns = meanRunCount.getMean(middleStart, lastStart);
    double lastRuns = meanRunCount.getMean(lastStart, endSecond);
    double middleDeleted = deletedFraction.getMean(middleStart, lastStart);
    double lastDeleted = deletedFraction.getMean(lastStart, endSecond);
    boolean hasTrend = endSecond - startSecond >= MIN_TREND_SECONDS;
    List<String> reasons = new ArrayList<>();
    if (Double.isNaN(lastRuns)
        || (hasTrend && lastRuns > middleRuns * 1.25 + 2)
        || lastRuns >= THROTTLING_RUN_COUNT) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "Sorted runs per bucket are not stable: middle_third=%.1f last_third=%.1f",
              middleRuns,
              lastRuns));
    }
    // Admission bounds the runs by delaying commits, so that debt shows in the worst bucket first.
    double lastMaxRuns = maxRunCount.getMean(lastStart, endSecond);
    if (hasTrend && reasons.isEmpty() && lastMaxRuns >= THROTTLING_RUN_COUNT) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "Commits to the bucket with the most sorted runs are delayed: last_third=%.1f",
              lastMaxRuns));
    }
    if (hasTrend && lastDeleted > MAX_DELETED_FRACTION && lastDeleted > middleDeleted + 0.05) {
      reasons.add(
          String.format(
              Locale.ROOT,
              "The deleted fraction is not stable: middle_third=%.2f last_third=%.2f",
              middleDeleted,
              lastDeleted));
    }
    return reasons;
  }
}
