package io.foldlake.benchmarks.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.benchmarks.metrics.SampleSeries;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

class CompactionDebtTest {
  @Test
  void acceptsOscillatingRunCounts() {
    assertThat(findGrowth(second -> 9 + second % 7, second -> second / 300)).isEmpty();
  }

  @Test
  void rejectsRisingOrThrottledRunCountsAndRisingDeletedFractions() {
    assertThat(findGrowth(second -> second / 3, _ -> 0))
        .singleElement()
        .asString()
        .contains("Sorted runs");
    assertThat(findGrowth(_ -> 30, _ -> 0)).singleElement().asString().contains("Sorted runs");
    assertThat(findGrowth(_ -> 5, second -> second / 70))
        .singleElement()
        .asString()
        .contains("deleted fraction");
  }

  @Test
  void rejectsOneDelayedBucketBehindLowMean() {
    assertThat(
            CompactionDebt.findGrowth(
                createConstantSeries(15), createConstantSeries(28), createConstantSeries(0), 0, 60))
        .singleElement()
        .asString()
        .contains("delayed");
  }

  private static List<String> findGrowth(
      DoubleUnaryOperator runCount, DoubleUnaryOperator deletedFraction) {
    SampleSeries runCounts = new SampleSeries();
    SampleSeries deletedFractions = new SampleSeries();
    for (int second = 0; second <= 60; second++) {
      runCounts.addSample(second, runCount.applyAsDouble(second));
      deletedFractions.addSample(second, deletedFraction.applyAsDouble(second));
    }
    return CompactionDebt.findGrowth(runCounts, runCounts, deletedFractions, 0, 60);
  }

  private static SampleSeries createConstantSeries(double value) {
    SampleSeries series = new SampleSeries();
    series.addSample(0, value);
    return series;
  }
}
