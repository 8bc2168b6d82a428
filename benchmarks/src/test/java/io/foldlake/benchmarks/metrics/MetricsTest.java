package io.foldlake.benchmarks.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricsTest {
  @Test
  void keepsTheCpuTimeOfNodesThatAreRestartedOrUnreachable() {
    ProcessCounters counters = new ProcessCounters();
    counters.setCounter("n0", 10, "cpu_ms", 500);
    counters.setCounter("n1", 11, "cpu_ms", 700);
    counters.setCounter("n0", 10, "cpu_ms", 600);
    counters.setCounter("n1", 12, "cpu_ms", 30);
    counters.setCounter("n1", 12, "cpu_ms", 50);
    assertThat(counters.getTotals()).containsExactly(Map.entry("cpu_ms", 1350.0));
  }

  @Test
  void interpolatesAcrossMissingSamples() {
    SampleSeries series = new SampleSeries();
    series.addSample(0, 10);
    series.addSample(4, 18);
    assertThat(series.getIncrease(1, 3)).isEqualTo(4);
    assertThat(series.getValue(9)).isEqualTo(18);
  }

  @Test
  void mergesLatenciesOfSeveralProcessesBySecond() throws IOException {
    LatencySeries first = new LatencySeries();
    LatencySeries second = new LatencySeries();
    first.recordLatency(500_000, 90_000_000);
    first.recordLatency(1_500_000, 1000);
    second.recordLatency(1_600_000, 3_000_000);
    LatencySeries received =
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(second), LatencySeries.class);
    LatencySeries merged = LatencySeries.mergeSeries(List.of(first, received));
    assertThat(merged.sumSeconds(1, 2).getTotalCount()).isEqualTo(2);
    assertThat(merged.sumSeconds(1, 2).getMaxValue()).isCloseTo(3_000_000, withinPercentage(1));
  }
}
