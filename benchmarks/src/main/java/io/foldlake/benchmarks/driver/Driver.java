package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.benchmarks.faults.FaultSchedule;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.ConsumerDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.SubtaskAssignment;
import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The steps of a run in one driver: preload, traffic, final scan, verification and report. */
public final class Driver {
  static final Map<String, String> TABLE_OPTIONS =
      Map.of("snapshot_retention", "30s", "changelog_retention", "60s");

  /** The time that threads and streams get to start before the first change is due. */
  private static final long START_DELAY_MICROS = 1_500_000;

  /**
   * The options of driver 0 that are not part of the workload.
   *
   * @param keepTable whether the table stays, for a later run with the same seed
   * @param preloadByBucket whether each commit of the preload has the keys of one bucket
   * @param outputDirectory where the time series is written, or null
   */
  public record Options(
      boolean keepTable,
      boolean preloadByBucket,
      @Nullable Path outputDirectory,
      @Nullable FaultSchedule faults) {}

  private record Setup(
      Workload workload,
      boolean tableExisted,
      boolean isPreloadIncomplete,
      boolean isPreloadByBucket) {}

  private final Connections connections;
  private final FoldlakeClient client;
  private final Exchange exchange;
  private final DriverId driverId;
  private final Options options;
  private final RunListener listener;
  private final Violations violations = new Violations();
  private List<FaultSchedule.Period> faultPeriods = List.of();

  public Driver(Connections connections, Exchange exchange, Options options, RunListener listener) {
    this.connections = connections;
    this.exchange = exchange;
    this.options = options;
    this.listener = listener;
    client = connections.openClient();
    driverId = exchange.getDriverId();
  }

  /** Runs driver 0's workload together with the other drivers, and returns the merged report. */
  public Report runWorkload(Workload proposedWorkload) throws IOException, InterruptedException {
    try {
      Setup setup =
          exchange.broadcastValue("setup", Setup.class, () -> createTable(proposedWorkload));
      Table table = client.openTable(setup.workload().getTableName());
      Report report;
      try {
        report = measureTable(table, setup);
      } finally {
        if (driverId.isLeader() && !options.keepTable() && !setup.tableExisted()) {
          dropTable(table);
        }
      }
      exchange.finishExchange();
      return report;
    } catch (IOException | RuntimeException failure) {
      exchange.publishFailure(failure.toString());
      throw failure;
    }
  }

  private Setup createTable(Workload workload) {
    boolean exists =
        client.listTables().stream()
            .anyMatch(summary -> summary.table().equals(workload.getTableName()));
    if (!exists) {
      Map<String, String> tableOptions = new HashMap<>(TABLE_OPTIONS);
      tableOptions.putAll(workload.traffic().mergeRule().getTableOptions());
      client.createTable(
          workload.getTableName(),
          ShipmentSchema.TABLE,
          List.of(ShipmentSchema.KEY),
          workload.bucketCount(),
          tableOptions);
    }
    if (exists) {
      // Those of an interrupted run with more drivers would hold the changelog until disks fill.
      Table table = client.openTable(workload.getTableName());
      table.listConsumers().stream()
          .map(ConsumerDescription::consumer)
          .filter(name ->
              name.startsWith(TrafficRun.LIVE_CONSUMER_PREFIX)
                  || name.startsWith(TrafficRun.PAUSED_CONSUMER_PREFIX))
          .forEach(table::deleteConsumer);
    }
    return new Setup(
        workload,
        exists,
        exists
            && client.openTable(workload.getTableName()).describeTable().rowCount()
                < workload.traffic().rowCount(),
        options.preloadByBucket());
  }

  private void dropTable(Table table) {
    try {
      table.dropTable();
    } catch (FoldlakeException failure) {
      listener.reportStep(
          "Could not drop table=%s: %s".formatted(table.getName(), failure.getMessage()));
    }
  }

  private Report measureTable(Table table, Setup setup) throws IOException, InterruptedException {
    Workload workload = setup.workload();
    TableLoader loader = new TableLoader(table, connections, workload, driverId);
    exchange.awaitBarrier("created");
    if (setup.isPreloadIncomplete()) {
      listener.reportStep("Resuming the preload of table " + table.getName());
      loader.resumePreload(setup.isPreloadByBucket(), listener::reportStep);
      exchange.awaitBarrier("resumed");
    }
    listener.reportStep(
        setup.tableExisted()
            ? "Scanning the existing table " + table.getName()
            : String.format(
                Locale.ROOT,
                "Loading %,d rows into table %s",
                workload.traffic().rowCount(),
                table.getName()));
    long loadStartMicros = RunClock.getLocalMicros();
    exchange.publishValue(
        "base",
        setup.tableExisted()
            ? loader.scanRows(violations, listener::reportStep)
            : loader.preloadRows(setup.isPreloadByBucket(), listener::reportStep));
    RowSummary base = RowSummary.mergeSummaries(exchange.awaitValues("base", RowSummary.class));
    double preloadSeconds =
        setup.tableExisted()
            ? Double.NaN
            : (double) (RunClock.getLocalMicros() - loadStartMicros) / 1e6;
    if (workload.compactPreload() && driverId.isLeader()) {
      listener.reportStep("Compacting the table");
      table.compactTable();
    }
    long baseSnapshotId =
        exchange.broadcastValue(
            "base-snapshot", Long.class, () -> table.describeTable().snapshotId());
    ClusterDescription cluster = client.describeCluster();
    // The gateway that takes a sample connects to every node, so few gateways should.
    ClusterMonitor monitor =
        driverId.isLeader()
            ? new ClusterMonitor(connections.openEndpointClient(), table, cluster.nodes().size())
            : null;
    TrafficRun traffic =
        new TrafficRun(
            new TrafficContext(workload, baseSnapshotId, base, violations),
            driverId,
            table,
            connections,
            exchange.broadcastValue(
                "subtask-assignment",
                SubtaskAssignment.class,
                () -> SubtaskAssignment.readAssignment(table)));
    try (SideTables sideTables =
        new SideTables(
            client, workload, driverId.selectIndexes(workload.sideTableCount()), violations)) {
      exchange.publishValue(
          "result", runTraffic(traffic, sideTables, table, workload, loader, monitor));
    }
    if (monitor != null) {
      DriverResult result =
          DriverResult.mergeResults(exchange.awaitValues("result", DriverResult.class));
      RunAnalysis analysis = new RunAnalysis(workload, result, monitor, faultPeriods);
      Report report =
          analysis.createReport(
              cluster,
              driverId.count(),
              preloadSeconds,
              result.findWrongAnswers(
                  base, workload.getScanProjection(), workload.traffic().mergeRule()));
      if (options.outputDirectory() != null) {
        Files.writeString(
            options.outputDirectory().resolve("time-series.csv"), analysis.formatTimeSeries());
      }
      exchange.publishValue("report", report.fields());
    }
    return new Report(exchange.awaitValue("report", 0, ObjectNode.class));
  }

  /**
   * A failure of the traffic is a violation, not an exception, so that the run still reports what
   * it reached.
   */
  private DriverResult runTraffic(
      TrafficRun traffic,
      SideTables sideTables,
      Table table,
      Workload workload,
      TableLoader loader,
      @Nullable ClusterMonitor monitor)
      throws IOException, InterruptedException {
    long clockOffsetMicros = exchange.measureClockOffset("start-clock");
    RunClock leaderClock =
        exchange.broadcastValue(
            "start",
            RunClock.class,
            () ->
                new RunClock(
                    System.currentTimeMillis() * 1000 + START_DELAY_MICROS,
                    RunClock.getLocalMicros() + START_DELAY_MICROS));
    RunClock clock =
        new RunClock(
            leaderClock.startEpochMicros(), leaderClock.startLocalMicros() + clockOffsetMicros);
    long endSnapshotId;
    boolean isComplete;
    try (traffic) {
      listener.reportStep("Starting the traffic");
      traffic.startTraffic(clock, monitor, listener);
      sideTables.startTraffic(clock);
      if (options.faults() != null) {
        faultPeriods =
            options
                .faults()
                .injectFaults(client, table, workload.schedule(), clock, listener::reportStep);
      }
      isComplete = runStep(traffic::awaitRequests);
      runStep(() -> sideTables.finishTraffic(clock, listener::reportStep));
      if (!isComplete) {
        traffic.close();
      }
      exchange.awaitBarrier("requests-ended");
      long latestSnapshotId =
          exchange.broadcastValue(
              "end-snapshot", Long.class, () -> table.describeTable().snapshotId());
      endSnapshotId = latestSnapshotId;
      isComplete = isComplete && runStep(() -> traffic.awaitReaders(latestSnapshotId));
    }
    exchange.publishValue(
        "deliveries", traffic.getDeliveredMicros(endSnapshotId, clock.getElapsedMicros()));
    long[] deliveredMicros = computeMaxima(exchange.awaitValues("deliveries", long[].class));
    long clockDriftMicros = exchange.measureClockOffset("end-clock") - clockOffsetMicros;
    traffic.deleteConsumers();
    listener.reportStep("Scanning the final snapshot to verify the run");
    List<RowSummary> finalRows = new ArrayList<>();
    runStep(() -> finalRows.add(loader.scanRows(violations, listener::reportStep)));
    return traffic.createResult(
        deliveredMicros,
        sideTables.getDeliveryLatencies(),
        isComplete,
        finalRows.isEmpty() ? null : finalRows.getFirst(),
        clockDriftMicros);
  }

  private interface Step {
    void run() throws InterruptedException;
  }

  /** Returns false if one of the step's threads failed or timed out. */
  private boolean runStep(Step step) throws InterruptedException {
    try {
      step.run();
      return true;
    } catch (IllegalStateException failure) {
      String message = String.valueOf(failure.getMessage());
      listener.reportStep(message);
      violations.addViolation(message);
      return false;
    }
  }

  /** Returns the element-wise maximum of arrays that are empty or equally long. */
  private static long[] computeMaxima(List<long[]> arrays) {
    List<long[]> filled = arrays.stream().filter(array -> array.length > 0).toList();
    return IntStream.range(0, filled.isEmpty() ? 0 : filled.getFirst().length)
        .mapToLong(index -> filled.stream().mapToLong(array -> array[index]).max().orElseThrow())
        .toArray();
  }

  static List<String> listGateways(ClusterDescription cluster) {
    return cluster.nodes().stream()
        .filter(
            node -> node.isAlive() && node.roles().stream().anyMatch("gateway"::equalsIgnoreCase))
        .map(node -> requireNonNull(node.endpoint()))
        .toList();
  }
}
