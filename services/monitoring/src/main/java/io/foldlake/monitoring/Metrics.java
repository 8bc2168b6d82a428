package io.foldlake.monitoring;

import io.foldlake.cluster.StorageStatus;
import io.foldlake.monitoring.ReadOnlyHandler.Response;
import io.foldlake.server.LatencyHistogram;
import io.foldlake.server.api.ConsumerLag;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Exemplars;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Formats one scrape in the Prometheus text format. Nothing is kept between scrapes. */
final class Metrics {
  private static final String PREFIX = "foldlake_";

  /** Matches the entries of {@link NodeSample#counters} that are not cumulative. */
  private static final Pattern GAUGE_NAME =
      Pattern.compile("_(used|capacity|open|cached)_|^row_file_bytes$|^(active|postponed)_");

  /** The members of a {@link CounterFamily} that are also metrics of their own. */
  private static final Set<String> UNLABELLED_NAMES =
      Set.of("compiler_cpu_ms", "sql_process_cpu_ms");

  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
  private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();

  private Metrics() {}

  static Response describeNode(NodeSample sample, boolean isReady) throws IOException {
    var metrics = new Metrics();
    metrics.addGauge("ready", "1 if /ready answers with 200", Labels.EMPTY, isReady ? 1 : 0);
    metrics.addGauge(
        "resident_bytes", "Resident memory of the process", Labels.EMPTY, sample.residentBytes());
    metrics.addCounter("cpu_ms", sample.cpuMillis());
    sample.counters().forEach(metrics::addCounter);
    sample.latencies().forEach(metrics::addHistogram);
    return metrics.encodeResponse();
  }

  static Response describeCluster(ClusterReport report) throws IOException {
    var metrics = new Metrics();
    List<Problem> problems = Diagnosis.findProblems(report);
    for (Problem.Code code : Problem.Code.values()) {
      metrics.addGauge(
          "problems",
          "Problems that 'foldlake cluster status' reports",
          Labels.of("code", code.getName(), "severity", code.severity.getName()),
          problems.stream().filter(problem -> problem.code() == code).count());
    }
    if (report.leader() != null) {
      metrics.addGauge(
          "under_replicated_objects",
          "Objects that lack a confirmed replica",
          Labels.EMPTY,
          report.underReplicatedCount());
      report.nodes().forEach(metrics::addNode);
      report.tables().forEach(metrics::addTable);
    }
    return metrics.encodeResponse();
  }

  private void addNode(ClusterReport.Node node) {
    Labels labels = Labels.of("node", node.id());
    addGauge(
        "node_up",
        "1 if the leader receives the node's heartbeats",
        labels,
        node.isAlive() ? 1 : 0);
    StorageStatus storage = node.storage();
    if (storage != null && node.isAlive()) {
      addGauge(
          "node_disk_capacity_bytes", "Size of the storage disk", labels, storage.capacityBytes());
      addGauge(
          "node_disk_free_bytes", "Free space of the storage disk", labels, storage.freeBytes());
      addGauge("node_stored_bytes", "Size of the node's replicas", labels, storage.usedBytes());
      addGauge("node_stored_objects", "Replicas on the node", labels, storage.objectCount());
    }
  }

  private void addTable(ClusterReport.Table table) {
    Labels labels = Labels.of("table", table.name());
    addGauge("table_snapshot_id", "Latest snapshot id", labels, table.snapshotId());
    ClusterReport.TableContent content = table.content();
    if (content == null) {
      return;
    }
    addGauge("table_rows", "Live rows", labels, content.rowCount());
    addGauge("table_data_bytes", "Size of one copy of the data files", labels, content.dataBytes());
    addGauge(
        "table_max_sorted_runs",
        "Sorted runs of the worst bucket",
        labels,
        content.maxSortedRunCount());
    for (ConsumerLag consumer : content.consumers()) {
      Labels consumerLabels = labels.add("consumer", consumer.consumer());
      addGauge(
          "consumer_lag_snapshots", "Unread snapshots", consumerLabels, consumer.lagSnapshots());
      addGauge(
          "consumer_lag_seconds",
          "Age of the first unread snapshot",
          consumerLabels,
          consumer.lagMillis() / 1e3);
      addGauge(
          "consumer_expired",
          "1 if unread changes are deleted",
          consumerLabels,
          consumer.isExpired() ? 1 : 0);
      if (consumer.expiresInMillis() != null) {
        addGauge(
            "consumer_expires_in_seconds",
            "Least time until the consumer expires",
            consumerLabels,
            consumer.expiresInMillis() / 1e3);
      }
    }
  }

  private void addGauge(String name, String help, Labels labels, long value) {
    addGauge(name, help, labels, (double) value);
  }

  private void addGauge(String name, String help, Labels labels, double value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(new GaugeSnapshot.GaugeDataPointSnapshot(value, labels, null));
  }

  /** Adds a counter of {@code describe_node}, to its family if it has one. */
  private void addCounter(String name, long value) {
    for (CounterFamily family : CounterFamily.ALL) {
      Labels labels = family.parseLabels(name);
      if (!labels.isEmpty()) {
        addCounter(family.name(), family.help(), labels, value);
        if (!UNLABELLED_NAMES.contains(name)) {
          return;
        }
      }
    }
    String help = name + " of describe_node";
    if (GAUGE_NAME.matcher(name).find()) {
      addGauge(name, help, Labels.EMPTY, value);
    } else {
      addCounter(name, help, Labels.EMPTY, value);
    }
  }

  /** Converts a time to seconds. */
  private void addCounter(String name, String help, Labels labels, long value) {
    double divisor = name.endsWith("_ms") ? 1e3 : name.endsWith("_us") ? 1e6 : 1;
    counters
        .computeIfAbsent(
            name.replaceFirst("_[mu]s$", "_seconds").replaceFirst("_count$", ""),
            metricName -> CounterSnapshot.builder().name(PREFIX + metricName).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value / divisor)
                .build());
  }

  private void addHistogram(String operation, LatencyHistogram.Counts counts) {
    double[] bounds =
        IntStream.range(0, LatencyHistogram.BUCKET_COUNT)
            .mapToDouble(LatencyHistogram::getUpperBoundSeconds)
            .toArray();
    snapshots.metricSnapshot(
        HistogramSnapshot.builder()
            .name(PREFIX + operation + "_duration_seconds")
            .help(
                operation.equals("delivery")
                    ? "Time from a snapshot's timestamp until this gateway has sent it to a reader that waited for it"
                    : "Time from the arrival of a whole "
                        + operation
                        + " at this gateway to its result")
            .dataPoint(
                new HistogramSnapshot.HistogramDataPointSnapshot(
                    ClassicHistogramBuckets.of(bounds, counts.bucketCounts()),
                    counts.sumNanos() / 1e9,
                    Labels.EMPTY,
                    Exemplars.EMPTY,
                    0))
            .build());
  }

  private Response encodeResponse() throws IOException {
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, snapshots.build());
    return Response.createContent(PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
