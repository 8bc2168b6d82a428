package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.Report;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.KeyHistory;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.MergeRule;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.SubtaskAssignment;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The profile {@code reads}: while writers run, measures one kind of read after another, each as
 * the CPU time above that of the writers alone.
 */
public final class ReadBenchmark {
  private static final int BATCHED_SESSION_COUNT = 4;
  private static final int SCAN_PARALLELISM = 4;
  private static final int SETTLING_SECONDS = 1;
  private static final String CONSUMER = "verification";

  /** The writers are stopped earlier; this only sizes their statistics . */
  private static final int MAX_INGEST_PHASE_COUNT = 30;

  /** What a read returned for the changes after one snapshot up to another; a scan starts at 0. */
  private record Observation(
      Projection projection, long afterSnapshotId, long snapshotId, Digest digest) {}

  private final Connections connections;
  private final FoldlakeClient client;
  private final Workload workload;
  private final Set<ReadPhase> phases;
  private final RunListener listener;
  private final ReadMeter meter;
  private final Report report = Report.createReport();
  private final Violations violations = new Violations();
  private final List<Observation> observations = new ArrayList<>();
  private final List<KeyEvent> sampledLookups = new ArrayList<>();

  public ReadBenchmark(
      Connections connections, Workload workload, Set<ReadPhase> phases, RunListener listener) {
    this.connections = connections;
    this.phases = phases;
    this.listener = listener;
    this.workload = workload;
    client = connections.openClient();
    meter = new ReadMeter(client, workload.schedule());
  }

  /** Creates, measures and drops the table. */
  public Report runPhases() throws InterruptedException {
    Table table =
        client.createTable(
            workload.getTableName(),
            ShipmentSchema.TABLE,
            List.of(ShipmentSchema.KEY),
            workload.bucketCount(),
            Driver.TABLE_OPTIONS);
    try {
      measureTable(table);
    } finally {
      table.dropTable();
    }
    report.putValue("violations", violations.getMessages());
    report.putValue("verified", violations.getMessages().isEmpty());
    return report;
  }

  private void measureTable(Table table) throws InterruptedException {
    int phaseSeconds = workload.schedule().getTotalSeconds();
    int maxIngestSeconds = MAX_INGEST_PHASE_COUNT * Math.max(10, phaseSeconds);
    listener.reportStep("Loading table " + table.getName());
    RowSummary base =
        new TableLoader(table, connections, workload, DriverId.ONLY)
            .preloadRows(false, listener::reportStep);
    TrafficContext context =
        new TrafficContext(workload, table.describeTable().snapshotId(), base, violations);
    table.setConsumer(CONSUMER, table.createPosition(context.baseSnapshotId()));
    report.putValue("profile", workload.profile());
    report.putValue("seed", workload.traffic().seed());
    report.putValue("rows", workload.traffic().rowCount());
    report.putValue("buckets", workload.bucketCount());
    report.putValue("nodes", client.describeCluster().nodes().size());

    ChangeWriter.Statistics statistics = new ChangeWriter.Statistics(maxIngestSeconds);
    List<ChangeWriter> writers =
        IntStream.range(0, workload.writerCount())
            .mapToObj(index -> new ChangeWriter(context, statistics, index))
            .toList();
    try (TaskGroup tasks = new TaskGroup()) {
      Table writerTable = connections.openClient().openTable(table.getName());
      RunClock clock = startClock();
      List<CompletableFuture<Void>> writerTasks = new ArrayList<>();
      for (ChangeWriter writer : writers) {
        writer.setEndMicros(maxIngestSeconds * 1_000_000L);
        writerTasks.add(
            tasks.startTask(
                "writer", () -> writer.writeChanges(writerTable, client.getAllocator(), clock)));
      }
      measureDuringIngest(table, context, () -> LongStream.of(statistics.getChangeCounts()).sum());
      if (writerTasks.stream().anyMatch(CompletableFuture::isDone)) {
        violations.addViolation("The reads outlasted the writers; raise --duration");
      }
      writers.forEach(writer -> writer.setEndMicros(0));
      tasks.awaitTasks("the writers", writerTasks, workload.getStepTimeout());
    }
    if (phases.contains(ReadPhase.COMPACTED_SCAN)) {
      listener.reportStep("Phase compacted_scan");
      table.compactTable();
      putUsage("compacted_full_scan", "row", measureScans(table, Projection.FULL_ROW));
      putUsage("compacted_narrow_scan", "row", measureScans(table, Projection.CHARGES));
    }
    listener.reportStep("Folding the changelog to verify the reads");
    verifyObservations(table, context);
    new KeyHistory(
            base.sampledVersions(),
            statistics.getSampledWrites(),
            statistics.getLastKnownSnapshotIds(),
            MergeRule.LAST_WRITE,
            violations)
        .checkLookups(sampledLookups);
    report.putValue("checked_lookup_count", sampledLookups.size());
    report.putValue("checked_digest_count", observations.size());
  }

  private void measureDuringIngest(Table table, TrafficContext context, LongSupplier changeCounter)
      throws InterruptedException {
    listener.reportStep("Phase ingest");
    ReadMeter.Usage before = meter.measureInterval(changeCounter);
    Map<ReadPhase, ReadMeter.Usage> usages = new EnumMap<>(ReadPhase.class);
    for (ReadPhase phase : phases) {
      if (phase == ReadPhase.COMPACTED_SCAN) {
        continue;
      }
      listener.reportStep("Phase " + phase.getFieldPrefix());
      usages.put(
          phase,
          switch (phase) {
            case SINGLE_LOOKUP, RECENT_LOOKUP -> measureSingleLookups(table, context, phase);
            case BATCHED_LOOKUP -> measureBatchedLookups(table, context);
            case FULL_SCAN -> measureScans(table, Projection.FULL_ROW);
            case NARROW_SCAN -> measureScans(table, Projection.CHARGES);
            case LIVE_READERS -> measureLiveReaders(table, changeCounter);
            default -> meter.measureRead(() -> catchUp(table, context.baseSnapshotId()));
          });
    }
    listener.reportStep("Phase ingest");
    ReadMeter.Usage after = meter.measureInterval(SETTLING_SECONDS, changeCounter);
    // The lower baseline charges the reads more.
    ReadMeter.Usage baseline =
        before.serverCpuSeconds() < after.serverCpuSeconds() ? before : after;
    putUsage("ingest", "change", baseline);
    report.putNumber(
        "ingest_server_cores_spread",
        Math.abs(before.serverCpuSeconds() - after.serverCpuSeconds()) / baseline.seconds());
    usages.forEach((phase, usage) ->
        putUsage(
            phase.getFieldPrefix(),
            switch (phase) {
              case SINGLE_LOOKUP, RECENT_LOOKUP, BATCHED_LOOKUP -> "key";
              case LIVE_READERS -> "change";
              default -> "row";
            },
            usage.subtractBaseline(baseline)));
    report.putValue("max_sorted_run_count", table.describeTable().maxSortedRunCount());
  }

  private void putUsage(String prefix, String itemName, ReadMeter.Usage usage) {
    double itemCount = (double) usage.itemCount();
    String items = prefix + "_" + itemName + "s";
    report.putNumber(items + "_per_second", itemCount / usage.seconds());
    report.putNumber(items + "_per_cpu_second", divideByCpu(itemCount, usage.serverCpuSeconds()));
    report.putNumber(
        items + "_per_driver_cpu_second", divideByCpu(itemCount, usage.driverCpuSeconds()));
    report.putNumber(prefix + "_server_cores", usage.serverCpuSeconds() / usage.seconds());
  }

  /** Returns NaN for a cost that is below the noise of the baseline. */
  private static double divideByCpu(double itemCount, double cpuSeconds) {
    return cpuSeconds > 0 ? itemCount / cpuSeconds : Double.NaN;
  }

  private ReadMeter.Usage measureSingleLookups(Table table, TrafficContext context, ReadPhase phase)
      throws InterruptedException {
    Analysts analysts = new Analysts(context, phase == ReadPhase.RECENT_LOOKUP);
    Workload.Lookups load = requireNonNull(workload.analysts()).singleLookups();
    List<FoldlakeClient> clients =
        IntStream.range(0, load.connectionCount())
            .mapToObj(_ -> connections.openTrafficClient(Connections.Traffic.LOOKUPS))
            .toList();
    List<Table> tables = clients.stream().map(each -> each.openTable(table.getName())).toList();
    Schedule schedule = workload.schedule();
    LatencySeries latencies = analysts.getLookupLatencies();
    try (TaskGroup tasks = new TaskGroup()) {
      RunClock clock = startClock();
      List<CompletableFuture<Void>> sessions =
          IntStream.range(0, clients.size())
              .mapToObj(index ->
                  tasks.startTask(
                      "lookups",
                      () ->
                          analysts.runLookups(
                              clients.get(index), tables.get(index), load, index, clock)))
              .toList();
      ReadMeter.Usage usage =
          meter.measureInterval(
              () -> latencies.sumSeconds(0, schedule.getTotalSeconds()).getTotalCount());
      tasks.awaitTasks("the lookups", sessions, workload.getStepTimeout());
      report.putLatencies(
          phase.getFieldPrefix(),
          latencies.sumSeconds(schedule.warmupSeconds(), schedule.getEndSecond()));
      sampledLookups.addAll(analysts.getSampledLookups());
      return usage;
    }
  }

  private ReadMeter.Usage measureBatchedLookups(Table table, TrafficContext context)
      throws InterruptedException {
    BatchedLookups lookups = new BatchedLookups(context);
    try (TaskGroup tasks = new TaskGroup()) {
      List<CompletableFuture<Void>> sessions =
          IntStream.range(0, BATCHED_SESSION_COUNT)
              .mapToObj(index ->
                  tasks.startTask(
                      "lookups", () -> lookups.runLookups(table, client.getAllocator(), index)))
              .toList();
      ReadMeter.Usage usage = meter.measureInterval(lookups::getKeyCount);
      lookups.stopLookups();
      tasks.awaitTasks("the batched lookups", sessions, workload.getStepTimeout());
      sampledLookups.addAll(lookups.getSampledLookups());
      return usage;
    }
  }

  private ReadMeter.Usage measureScans(Table table, Projection projection) {
    ScanRequest request =
        ScanRequest.ALL_ROWS.withColumns(projection.columns()).withParallelism(SCAN_PARALLELISM);
    return meter.measureRepetitions(() -> {
      try (TableScanner scanner = table.openScanner(request)) {
        Digest digest = Analysts.computeDigest(scanner, projection);
        observations.add(new Observation(projection, 0, scanner.getSnapshotId(), digest));
        return digest.rowCount();
      }
    });
  }

  private ReadMeter.Usage measureLiveReaders(Table table, LongSupplier changeCounter)
      throws InterruptedException {
    long firstSnapshotId = table.describeTable().snapshotId();
    TrafficContext context =
        new TrafficContext(
            workload, firstSnapshotId, RowSummary.mergeSummaries(List.of()), violations);
    List<StreamReader> readers =
        Subtask.listSubtasks(
                workload.readers().liveJobs(), 0, SubtaskAssignment.readAssignment(table))
            .stream()
            .map(subtask -> new StreamReader(context, subtask, null))
            .toList();
    try (TaskGroup tasks = new TaskGroup()) {
      RunClock clock = startClock();
      List<CompletableFuture<Void>> readerTasks =
          readers.stream()
              .map(reader -> tasks.startTask("reader", () -> reader.readChanges(table, clock)))
              .toList();
      ReadMeter.Usage usage = meter.measureInterval(changeCounter);
      long endSnapshotId = table.describeTable().snapshotId();
      long endMicros = clock.getElapsedMicros();
      readers.forEach(reader -> reader.setEndSnapshotId(endSnapshotId));
      tasks.awaitTasks("the readers", readerTasks, workload.getStepTimeout());
      report.putNumber(
          "live_readers_final_lag_ms", (double) (clock.getElapsedMicros() - endMicros) / 1000);
      for (StreamReader reader : readers) {
        StreamReader.Position position = reader.getPosition();
        observations.add(
            new Observation(
                position.projection(), firstSnapshotId, position.snapshotId(), position.fold()));
      }
      return usage;
    }
  }

  /** Reads all changes up to the latest snapshot with one reader, and returns their row count. */
  private long catchUp(Table table, long afterSnapshotId) {
    RowHasher hasher = new RowHasher(Projection.FULL_ROW);
    Digest fold = Digest.EMPTY;
    long rowCount = 0;
    try (ChangelogReader reader = openReader(table, afterSnapshotId)) {
      for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        fold = fold.addDigest(hasher.computeDigest(batch.rows()));
        rowCount += batch.rows().getRowCount();
      }
      observations.add(
          new Observation(Projection.FULL_ROW, afterSnapshotId, reader.getPosition(), fold));
    }
    return rowCount;
  }

  /** Compares every scan and stream with the generated preload plus one fold of the changelog. */
  private void verifyObservations(Table table, TrafficContext context) {
    Map<Long, Map<Projection, Digest>> folds = new HashMap<>();
    Map<Projection, Digest> fold = new HashMap<>(context.base().digests());
    folds.put(0L, Map.of());
    folds.put(context.baseSnapshotId(), Map.copyOf(fold));
    try (ChangelogReader reader = openReader(table, context.baseSnapshotId())) {
      for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        var rows = batch.rows();
        fold.replaceAll((projection, digest) ->
            digest.addDigest(new RowHasher(projection).computeDigest(rows)));
        folds.put(batch.snapshotId(), Map.copyOf(fold));
      }
    }
    for (Observation observed : observations) {
      violations.checkEqual(
          "A read differs from the fold, " + observed,
          requireNonNull(folds.get(observed.snapshotId())).get(observed.projection()),
          requireNonNull(folds.get(observed.afterSnapshotId()))
              .getOrDefault(observed.projection(), Digest.EMPTY)
              .addDigest(observed.digest()));
    }
  }

  private static ChangelogReader openReader(Table table, long afterSnapshotId) {
    return table.openChangelogReader(
        ChangelogRequest.startAfter(table.createPosition(afterSnapshotId))
            .withEndSnapshotId(table.describeTable().snapshotId()));
  }

  private static RunClock startClock() {
    return new RunClock(System.currentTimeMillis() * 1000, RunClock.getLocalMicros());
  }
}
