package io.foldlake.benchmarks.shapes;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.driver.Connections;
import io.foldlake.benchmarks.driver.RunListener;
import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.faults.Fault;
import io.foldlake.benchmarks.faults.NodeControl;
import io.foldlake.benchmarks.faults.NodeRoles;
import io.foldlake.benchmarks.metrics.ProcessCounters;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.metrics.ServerCounters;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.NodeStatistics;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Runs each shape on a table of its own: a bulk load, the shape's traffic, and the verification.
 */
public final class ShapeBenchmark {
  private static final long LARGE_COMMIT_BYTES = 1_000_000_000;
  private static final int BULK_LOAD_ROW_FACTOR = 4;
  private static final Duration OUTAGE_DURATION = Duration.ofSeconds(5);
  private static final long LATE_COMMIT_MICROS = 1_000_000;
  private static final long MICROS_PER_SECOND = 1_000_000;

  private final Connections connections;
  private final FoldlakeClient client;
  private final Workload workload;
  private final @Nullable NodeControl nodeControl;
  private final RunListener listener;
  private final Violations violations = new Violations();
  private final ProcessCounters counters = new ProcessCounters();
  private final Report report = Report.createReport();

  /** {@code nodeControl} is needed only for the shapes that are faults. */
  public ShapeBenchmark(
      Connections connections,
      Workload workload,
      @Nullable NodeControl nodeControl,
      RunListener listener) {
    this.connections = connections;
    this.workload = workload;
    this.nodeControl = nodeControl;
    this.listener = listener;
    client = connections.openClient();
  }

  public Report runShapes(Collection<Shape> shapes) throws IOException, InterruptedException {
    report.putValue("profile", workload.profile());
    report.putValue("seed", workload.traffic().seed());
    for (Shape shape : shapes) {
      listener.reportStep("Running the shape " + shape.getName());
      ShapeTable table =
          new ShapeTable(
              client,
              shape.getName() + "_" + workload.traffic().seed(),
              shape.getRowShape(),
              shape.getBucketCount(workload.bucketCount()),
              workload.traffic().seed());
      try {
        runShape(shape, table);
        table.verifyContent(violations);
      } finally {
        table.getTable().dropTable();
      }
    }
    report.putValue("verified", violations.getMessages().isEmpty());
    report.putValue("violations", violations.getMessages());
    return report;
  }

  private void runShape(Shape shape, ShapeTable table) throws IOException, InterruptedException {
    int keyCount =
        shape.scaleRowCount(
            workload.traffic().rowCount() * (shape == Shape.BULK_LOAD ? BULK_LOAD_ROW_FACTOR : 1));
    int commitRowCount = shape.scaleRowCount(ShapeTable.BATCH_ROW_COUNT);
    ShapeTraffic load =
        new ShapeTraffic(
            table,
            Shape.BULK_LOAD,
            new Shape.Load(workload.writerCount(), 0, 2, commitRowCount, commitRowCount),
            keyCount,
            0);
    try (TaskGroup tasks = new TaskGroup()) {
      Map<String, Double> startCounters = sampleCounters();
      tasks.awaitTasks("the load", load.startWriters(tasks), workload.getStepTimeout());
      if (shape == Shape.BULK_LOAD) {
        addFigures(
            shape, load, 0, load.getClock().getElapsedMicros(), startCounters, sampleCounters());
      } else {
        runTraffic(shape, table, keyCount, tasks);
      }
    }
  }

  private void runTraffic(Shape shape, ShapeTable table, int keyCount, TaskGroup tasks)
      throws IOException, InterruptedException {
    ShapeTraffic traffic =
        new ShapeTraffic(
            table,
            shape,
            shape.getLoad(workload.writerCount(), workload.traffic().changesPerSecond()),
            keyCount,
            workload.traffic().seed());
    List<CompletableFuture<Void>> writers = traffic.startWriters(tasks);
    RunClock clock = traffic.getClock();
    long startMicros = workload.schedule().warmupSeconds() * MICROS_PER_SECOND;
    clock.waitUntil(startMicros);
    Map<String, Double> startCounters = sampleCounters();
    if (shape == Shape.LARGE_COMMIT) {
      commitLargeUpdate(table);
      report.putNumber(
          "large_commit_seconds",
          (double) (clock.getElapsedMicros() - startMicros) / MICROS_PER_SECOND);
    } else {
      long measuredFromMicros = startMicros;
      if (shape.isFault()) {
        injectFault(shape, table.getTable());
        measuredFromMicros = clock.getElapsedMicros();
      }
      clock.waitUntil(
          measuredFromMicros + workload.schedule().durationSeconds() * MICROS_PER_SECOND);
    }
    long endMicros = clock.getElapsedMicros();
    Map<String, Double> endCounters = sampleCounters();
    traffic.stopWriters();
    tasks.awaitTasks("the writers", writers, workload.getStepTimeout());
    addFigures(shape, traffic, startMicros, endMicros, startCounters, endCounters);
  }

  /** Writes every key of the table and, as far as the size allows, new keys. */
  private void commitLargeUpdate(ShapeTable table) {
    int rowCount =
        (int)
            Math.min(
                LARGE_COMMIT_BYTES / RowShape.INTEGER_KEY.getRowBytes(),
                2 * workload.traffic().rowCount());
    try (TableWriter writer =
            connections.openClient().openTable(table.getTable().getName()).openWriter();
        VectorSchemaRoot batch = table.createBatch(rowCount)) {
      table.commitKeys(writer, batch, IntStream.range(0, rowCount).toArray()).join();
    }
    report.putValue("large_commit_bytes", (long) rowCount * RowShape.INTEGER_KEY.getRowBytes());
  }

  /** Returns when the node runs again. */
  private void injectFault(Shape shape, Table table) throws IOException, InterruptedException {
    Fault fault = new Fault.Converter().convert(shape.getName());
    NodeRoles roles = NodeRoles.readRoles(client, table, Duration.ZERO);
    String nodeId = roles.selectNode(fault.role());
    report.putValue(shape.getName() + "_node", roles.describeNode(nodeId));
    fault.injectFault(requireNonNull(nodeControl), nodeId, OUTAGE_DURATION);
  }

  private Map<String, Double> sampleCounters() {
    for (NodeStatistics node : client.describeNodes()) {
      counters.setCounter(node.id(), node.pid(), "cpu_ms", (double) node.cpuMillis());
      node.counters()
          .forEach((name, value) ->
              counters.setCounter(node.id(), node.pid(), name, value.doubleValue()));
    }
    return Map.copyOf(counters.getTotals());
  }

  /** Rates count acknowledgements in the period, and latencies the commits scheduled in it. */
  private void addFigures(
      Shape shape,
      ShapeTraffic traffic,
      long startMicros,
      long endMicros,
      Map<String, Double> startCounters,
      Map<String, Double> endCounters) {
    Histogram latencies = new Histogram(2);
    Map<Integer, Long> lastAcknowledgedMicros = new HashMap<>();
    double commitCount = 0;
    double changeCount = 0;
    long maxGapMicros = 0;
    long lastLateMicros = startMicros;
    for (ShapeTraffic.Sample sample : traffic.getSamples()) {
      long acknowledgedMicros = sample.acknowledgedMicros();
      Long previousMicros = lastAcknowledgedMicros.put(sample.writerIndex(), acknowledgedMicros);
      if (acknowledgedMicros < startMicros || sample.scheduledMicros() > endMicros) {
        continue;
      }
      if (acknowledgedMicros <= endMicros) {
        commitCount++;
        changeCount += sample.rowCount();
      }
      if (sample.scheduledMicros() >= startMicros) {
        latencies.recordValue(sample.getLatencyMicros());
      }
      maxGapMicros =
          Math.max(
              maxGapMicros,
              acknowledgedMicros - Objects.requireNonNullElse(previousMicros, startMicros));
      lastLateMicros =
          sample.getLatencyMicros() > LATE_COMMIT_MICROS ? acknowledgedMicros : lastLateMicros;
    }
    Map<String, Double> increases = new HashMap<>(endCounters);
    increases.replaceAll((name, total) -> total - startCounters.getOrDefault(name, 0.0));
    String prefix = shape.getName();
    double seconds = (double) (endMicros - startMicros) / MICROS_PER_SECOND;
    report.putNumber(prefix + "_commits_per_second", commitCount / seconds);
    report.putNumber(prefix + "_changes_per_second", changeCount / seconds);
    report.putNumber(
        prefix + "_changes_per_cpu_second",
        changeCount * 1000 / increases.getOrDefault("cpu_ms", 0.0));
    report.putNumber(
        prefix + "_written_bytes_per_change",
        new ServerCounters(increases).getWrittenBytes() / changeCount);
    report.putPercentile(prefix + "_commit_p50_ms", latencies, 50);
    report.putPercentile(prefix + "_commit_p99_ms", latencies, 99);
    report.putNumber(prefix + "_max_commit_gap_ms", (double) maxGapMicros / 1000);
    if (shape.isFault()) {
      report.putNumber(
          prefix + "_recovery_seconds",
          (double) (lastLateMicros - startMicros) / MICROS_PER_SECOND);
    }
  }
}
