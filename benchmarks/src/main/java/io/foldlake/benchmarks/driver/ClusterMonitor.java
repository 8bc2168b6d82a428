package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.ProcessCounters;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.metrics.SampleSeries;
import io.foldlake.benchmarks.metrics.ServerCounters;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.NodeStatistics;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.DoubleConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples the servers and the table during a run. A failed sample is skipped, since nodes may fail.
 */
final class ClusterMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterMonitor.class);

  /**
   * The interval grows with the cluster, so that sampling asks at most this many nodes a second.
   */
  private static final int MAX_NODES_PER_SECOND = 64;

  private static final String CPU_MILLIS = "cpu_ms";

  final SampleSeries cpuSeconds = new SampleSeries();
  final SampleSeries totalRssBytes = new SampleSeries();
  final SampleSeries maxNodeRssBytes = new SampleSeries();
  final SampleSeries nodeCount = new SampleSeries();
  final SampleSeries usedDiskBytes = new SampleSeries();
  final SampleSeries maxSortedRunCount = new SampleSeries();
  final SampleSeries meanSortedRunCount = new SampleSeries();
  final SampleSeries deletedFraction = new SampleSeries();
  final SampleSeries rowCount = new SampleSeries();
  final SampleSeries dataBytes = new SampleSeries();
  final SampleSeries snapshotId = new SampleSeries();

  private final Map<String, SampleSeries> counters = new ConcurrentSkipListMap<>();
  private final ProcessCounters processCounters = new ProcessCounters();
  private final FoldlakeClient client;
  private final Table table;
  private final int intervalSeconds;

  ClusterMonitor(FoldlakeClient client, Table table, int clusterNodeCount) {
    this.client = client;
    this.table = table;
    intervalSeconds = Math.max(1, Math.ceilDiv(clusterNodeCount, MAX_NODES_PER_SECOND));
  }

  /** Starts the samplers, which end with the schedule. */
  List<CompletableFuture<Void>> startSampling(TaskGroup tasks, RunClock clock, Schedule schedule) {
    return List.of(
        tasks.startTask("node-monitor", () -> repeatSampling(clock, schedule, this::sampleNodes)),
        tasks.startTask("table-monitor", () -> repeatSampling(clock, schedule, this::sampleTable)));
  }

  ServerCounters getCounters(double startSecond, double endSecond) {
    Map<String, Double> increases = new TreeMap<>();
    counters.forEach(
        (name, series) -> increases.put(name, series.getIncrease(startSecond, endSecond)));
    return new ServerCounters(increases);
  }

  private void repeatSampling(RunClock clock, Schedule schedule, DoubleConsumer takeSample)
      throws InterruptedException {
    for (long second = 0;
        ;
        second =
            Math.min(
                clock.getElapsedMicros() / 1_000_000 + intervalSeconds,
                schedule.getTotalSeconds())) {
      clock.waitUntil(second * 1_000_000);
      try {
        takeSample.accept((double) clock.getElapsedMicros() / 1e6);
      } catch (FoldlakeException failure) {
        LOG.warn("A sample failed: second={} cause={}", second, failure.getMessage());
      }
      if (second == schedule.getTotalSeconds()) {
        return;
      }
    }
  }

  private void sampleNodes(double second) {
    List<NodeStatistics> nodes = client.describeNodes();
    for (NodeStatistics node : nodes) {
      processCounters.setCounter(node.id(), node.pid(), CPU_MILLIS, (double) node.cpuMillis());
      node.counters()
          .forEach((name, value) ->
              processCounters.setCounter(node.id(), node.pid(), name, value.doubleValue()));
    }
    processCounters
        .getTotals()
        .forEach((name, total) ->
            counters.computeIfAbsent(name, _ -> new SampleSeries()).addSample(second, total));
    Map<String, Double> totals = processCounters.getTotals();
    cpuSeconds.addSample(
        second,
        (totals.getOrDefault(CPU_MILLIS, 0.0) + totals.getOrDefault("sql_process_cpu_ms", 0.0))
            / 1000);
    totalRssBytes.addSample(
        second, (double) nodes.stream().mapToLong(NodeStatistics::rssBytes).sum());
    maxNodeRssBytes.addSample(
        second, (double) nodes.stream().mapToLong(NodeStatistics::rssBytes).max().orElse(0));
    nodeCount.addSample(second, nodes.size());
  }

  private void sampleTable(double second) {
    TableDescription description = table.describeTable();
    maxSortedRunCount.addSample(second, description.maxSortedRunCount());
    meanSortedRunCount.addSample(
        second, (double) description.sortedRunCount() / description.bucketCount());
    deletedFraction.addSample(
        second,
        1 - (double) description.rowCount() / (double) Math.max(1, description.storedRowCount()));
    snapshotId.addSample(second, (double) description.snapshotId());
    rowCount.addSample(second, (double) description.rowCount());
    dataBytes.addSample(second, (double) description.dataBytes());
    usedDiskBytes.addSample(
        second,
        (double)
            client.describeCluster().nodes().stream()
                .mapToLong(ClusterDescription.Node::usedBytes)
                .sum());
  }
}
