package io.foldlake.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.monitoring.ActivityHistory.TimedSample;
import io.foldlake.server.LatencyHistogram;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ActivityHistoryTest {
  private final ActivityHistory history = new ActivityHistory();

  private static TimedSample createSample(
      long seconds, long pid, long rowCount, LatencyHistogram latency) {
    return new TimedSample(
        seconds * 1_000_000_000,
        new NodeSample(
            pid,
            500 * seconds,
            1 << 20,
            new TreeMap<>(Map.of("committed_rows", rowCount)),
            new TreeMap<>(Map.of("commit", latency.getCounts())),
            null));
  }

  @Test
  void addsRatesAndMergesHistogramsOfNodes() {
    var fastLatency = new LatencyHistogram();
    var slowLatency = new LatencyHistogram();
    slowLatency.recordDuration(60_000_000_000L);
    history.addRound(
        0,
        2000,
        Map.of("a", createSample(0, 1, 100, fastLatency), "b", createSample(0, 2, 0, slowLatency)));
    for (int index = 0; index < 98; index++) {
      fastLatency.recordDuration(12_000_000);
    }
    slowLatency.recordDuration(600_000_000);
    slowLatency.recordDuration(700_000_000);
    history.addRound(
        2000,
        2000,
        Map.of(
            "a", createSample(2, 1, 300, fastLatency), "b", createSample(4, 2, 40, slowLatency)));

    Activity.Point point = history.getActivity().points().getFirst();
    assertThat(point.committedRowRate()).isEqualTo(100 + 10);
    assertThat(point.commitLatency()).isEqualTo(new Activity.Quantiles(12.55, 600));
    assertThat(point.lookupLatency()).isNull();
    assertThat(history.getActivity().usage().get("a").cpuCores()).isEqualTo(0.5);
  }

  @Test
  void ignoresTheTotalsOfJoinedAndRestartedNodes() {
    var latency = new LatencyHistogram();
    history.addRound(
        0, 2000, Map.of("a", createSample(0, 1, 0, latency), "b", createSample(0, 2, 5, latency)));
    history.addRound(
        2000,
        2000,
        Map.of(
            "a", createSample(2, 1, 20, latency),
            "b", createSample(2, 3, 1000, latency),
            "c", createSample(2, 4, 1_000_000, latency)));

    assertThat(history.getActivity().points())
        .extracting(Activity.Point::committedRowRate)
        .containsExactly(10.0);
  }

  private static TimedSample createTrimmedSample(long seconds, Map<String, Long> counters) {
    return new TimedSample(
        seconds * 1_000_000_000,
        ActivityHistory.trimSample(
            new NodeSample(1, 500 * seconds, 0, new TreeMap<>(counters), new TreeMap<>(), null)));
  }

  @Test
  void dividesTheUsageOfANodeIntoClasses() {
    TimedSample sample =
        createTrimmedSample(
            2,
            Map.of(
                "commit_cpu_ms", 700L,
                "gc_cpu_ms", 100L,
                "sql_process_cpu_ms", 2000L,
                "transport_bulk_sent_bytes", 200L,
                "gateway_bulk_sent_bytes", 40L,
                "gateway_commit_received_bytes", 8L,
                "disk_rows_background_written_bytes", 6L,
                "disk_storage_background_written_bytes", 60L,
                "call_storage_write_bytes", 1000L,
                "bulk_cpu_ms", 0L));
    history.addRound(0, 2000, Map.of("a", createTrimmedSample(0, Map.of("commit_cpu_ms", 100L))));
    history.addRound(2000, 2000, Map.of("a", sample));

    assertThat(sample.sample().counters())
        .doesNotContainKeys("call_storage_write_bytes", "bulk_cpu_ms");
    NodeUsage usage = history.getActivity().usage().get("a");
    assertThat(String.join(" ", history.getActivity().classes()))
        .isEqualTo(
            "control commit interactive bulk background transport flight sql sql_process gc compiler other");
    assertThat(usage.cpuCores()).isEqualTo(1.5);
    assertThat(usage.classCpuCores()).containsExactly(0, 0.3, 0, 0, 0, 0, 0, 0, 1, 0.05, 0, 0.15);
    assertThat(usage.sentByteRates()).containsExactly(0, 0, 0, 120, 0);
    assertThat(usage.receivedByteRates()).containsExactly(0, 4, 0, 0, 0);
    assertThat(usage.writtenByteRates()).containsExactly(0, 0, 0, 0, 33);
  }

  @Test
  void keepsOnlyTheLatestPoints() {
    var latency = new LatencyHistogram();
    for (int round = 0; round <= 1000; round++) {
      history.addRound(round, 2000, Map.of("a", createSample(round, 1, 0, latency)));
    }
    assertThat(history.getActivity().points()).hasSize(ActivityHistory.MAX_POINT_COUNT);
    assertThat(history.getActivity().points().getLast().timeMillis()).isEqualTo(1000);
  }
}
