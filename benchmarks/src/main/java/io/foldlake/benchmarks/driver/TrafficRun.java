package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.metrics.ClientCpuMeter;
import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.metrics.SampleSeries;
import io.foldlake.benchmarks.verification.ChangelogAudit;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.SubtaskAssignment;
import io.foldlake.client.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One driver's writers, readers and analysts, from the start of the traffic until its readers have
 * caught up.
 */
final class TrafficRun implements AutoCloseable {
  /** Exceeds the client's retry timeout, so that a request fails with its own error first. */
  private static final Duration REQUEST_DRAIN_TIMEOUT = Duration.ofMinutes(2);

  static final String LIVE_CONSUMER_PREFIX = "live_readers_";
  static final String PAUSED_CONSUMER_PREFIX = "paused_reader";

  private static final int MIN_READER_CHANGES_PER_SECOND = 500_000;
  private static final int CONSUMER_INTERVAL_SECONDS = 5;

  private record LookupConnection(Workload.Lookups load, int index, FoldlakeClient client) {}

  private final TrafficContext context;
  private final Workload workload;
  private final DriverId driverId;
  private final Table table;
  private final List<ChangelogAudit> audits = new ArrayList<>();
  private final ChangeWriter.Statistics writeStatistics;
  private final List<ChangeWriter> writers;
  private final Analysts analysts;
  private final List<StreamReader> liveReaders = new ArrayList<>();
  private final List<StreamReader> pausedReaders = new ArrayList<>();
  private final Map<String, List<StreamReader>> consumers = new LinkedHashMap<>();
  private final Map<StreamReader, Table> readerTables = new HashMap<>();
  private final List<LookupConnection> lookupConnections = new ArrayList<>();
  private final FoldlakeClient writerClient;
  private final FoldlakeClient scanClient;
  private final SqlGateway sqlGateway;
  private final TaskGroup tasks = new TaskGroup();
  private final List<CompletableFuture<Void>> requestTasks = new ArrayList<>();
  private final List<CompletableFuture<Void>> readerTasks = new ArrayList<>();
  private final SampleSeries cpuSeconds = new SampleSeries();
  private final SampleSeries clientCpuSeconds = new SampleSeries();
  private volatile double catchUpSecond = Double.NaN;

  /** Opens the clients and registers the consumers. */
  TrafficRun(
      TrafficContext context,
      DriverId driverId,
      Table table,
      Connections connections,
      SubtaskAssignment assignment)
      throws InterruptedException {
    this.context = context;
    this.driverId = driverId;
    this.table = table;
    workload = context.workload();
    ChangeWriter.Statistics statistics =
        new ChangeWriter.Statistics(workload.schedule().getTotalSeconds());
    writeStatistics = statistics;
    writers =
        driverId.selectIndexes(workload.writerCount()).stream()
            .map(index -> new ChangeWriter(context, statistics, index))
            .toList();
    analysts = new Analysts(context, /* sendsMinSnapshot= */ false);
    createReaders(connections, assignment);
    consumers.put(LIVE_CONSUMER_PREFIX + driverId.index(), liveReaders);
    consumers.put(PAUSED_CONSUMER_PREFIX + "_" + driverId.index(), pausedReaders);
    consumers.values().removeIf(List::isEmpty);
    consumers
        .keySet()
        .forEach(name -> table.setConsumer(name, table.createPosition(context.baseSnapshotId())));
    writerClient = connections.openTrafficClient(Connections.Traffic.WRITERS);
    scanClient = connections.openClient();
    sqlGateway = connections.openSqlGateway(scanClient);
    if (workload.getScanProjection().isFiltered()) {
      // The first query starts the gateway's SQL process.
      sqlGateway.readRow("SELECT 1::BIGINT");
    }
    Workload.Analysts load = workload.analysts();
    if (load != null) {
      for (Workload.Lookups lookups : List.of(load.singleLookups(), load.batchedLookups())) {
        for (int index : selectStreams(lookups.connectionCount())) {
          lookupConnections.add(
              new LookupConnection(
                  lookups, index, connections.openTrafficClient(Connections.Traffic.LOOKUPS)));
        }
      }
    }
  }

  private void createReaders(Connections connections, SubtaskAssignment assignment) {
    Workload.Readers readers = workload.readers();
    List<Subtask> liveSubtasks = Subtask.listSubtasks(readers.liveJobs(), 0, assignment);
    for (int index : selectStreams(liveSubtasks.size())) {
      Subtask subtask = liveSubtasks.get(index);
      liveReaders.add(
          createReader(subtask, connections.openReaderClient(index, subtask.buckets() != null)));
    }
    List<Subtask> pausedSubtasks =
        Subtask.listSubtasks(
            Stream.ofNullable(readers.pausedJob()).toList(), readers.liveJobs().size(), assignment);
    for (int index : driverId.selectIndexes(pausedSubtasks.size())) {
      pausedReaders.add(
          createReader(
              pausedSubtasks.get(index),
              connections.openTrafficClient(Connections.Traffic.PAUSED_READER)));
    }
  }

  private StreamReader createReader(Subtask subtask, FoldlakeClient client) {
    ChangelogAudit audit = null;
    if (subtask.readerIndex() == 0) {
      audit =
          new ChangelogAudit(
              workload.createKeySample(),
              context.base(),
              context.baseSnapshotId(),
              workload.getScanProjection(),
              context.violations());
      audits.add(audit);
    }
    StreamReader reader = new StreamReader(context, subtask, audit);
    readerTables.put(reader, client.openTable(table.getName()));
    return reader;
  }

  /**
   * Selects live subtasks or lookup connections. If driver 0 has the whole paused reader, it gets
   * only the first.
   */
  private List<Integer> selectStreams(int streamCount) {
    Workload.Job pausedJob = workload.readers().pausedJob();
    if (pausedJob == null || pausedJob.parallelism() > 1 || driverId.count() == 1) {
      return driverId.selectIndexes(streamCount);
    }
    return IntStream.range(0, streamCount)
        .filter(index -> driverId.index() == (index == 0 ? 0 : 1 + index % (driverId.count() - 1)))
        .boxed()
        .toList();
  }

  /** Starts every thread. {@code monitor} is null except in driver 0. */
  void startTraffic(RunClock clock, @Nullable ClusterMonitor monitor, RunListener listener) {
    Table writerTable = writerClient.openTable(table.getName());
    for (StreamReader reader : liveReaders) {
      Table readerTable = requireNonNull(readerTables.get(reader));
      readerTasks.add(tasks.startTask("reader", () -> reader.readChanges(readerTable, clock)));
    }
    for (StreamReader reader : pausedReaders) {
      readerTasks.add(
          tasks.startTask(
              "paused-reader",
              () -> {
                clock.waitUntil(workload.readers().pauseSeconds() * 1_000_000L);
                reader.readChanges(requireNonNull(readerTables.get(reader)), clock);
              }));
    }
    for (ChangeWriter writer : writers) {
      requestTasks.add(
          tasks.startTask(
              "writer",
              () -> writer.writeChanges(writerTable, writerClient.getAllocator(), clock)));
    }
    for (LookupConnection connection : lookupConnections) {
      requestTasks.add(
          tasks.startTask(
              "lookups",
              () ->
                  analysts.runLookups(
                      connection.client(),
                      connection.client().openTable(table.getName()),
                      connection.load(),
                      connection.index(),
                      clock)));
    }
    if (workload.analysts() != null) {
      requestTasks.add(
          tasks.startTask(
              "scans",
              () ->
                  analysts.runScans(
                      scanClient.openTable(table.getName()), sqlGateway, driverId, clock)));
    }
    if (monitor != null) {
      requestTasks.addAll(monitor.startSampling(tasks, clock, workload.schedule()));
    }
    requestTasks.add(tasks.startTask("progress", () -> trackProgress(clock, listener)));
    var _ = tasks.startTask("consumers", () -> advanceConsumers(clock));
  }

  /** Waits for the end of the schedule and for the last commit, lookup and scan. */
  void awaitRequests() throws InterruptedException {
    tasks.awaitTasks(
        "commits, lookups and scans",
        requestTasks,
        REQUEST_DRAIN_TIMEOUT.plusSeconds(workload.schedule().getTotalSeconds()));
  }

  /**
   * Waits until every reader has finished a snapshot, for at most a margin and the time that a slow
   * reader needs for the whole run.
   */
  void awaitReaders(long endSnapshotId) throws InterruptedException {
    listReaders().forEach(reader -> reader.setEndSnapshotId(endSnapshotId));
    tasks.awaitTasks(
        "the readers",
        readerTasks,
        REQUEST_DRAIN_TIMEOUT.plusSeconds(
            workload.schedule().getTotalSeconds()
                * Math.ceilDiv(
                    workload.traffic().changesPerSecond(), MIN_READER_CHANGES_PER_SECOND)));
  }

  /** Stops every thread. */
  @Override
  public void close() {
    tasks.close();
  }

  void deleteConsumers() {
    consumers.keySet().forEach(table::deleteConsumer);
  }

  /**
   * Returns by snapshot when the slowest live subtask had decoded it, or {@code nowMicros} if it
   * never did.
   */
  long[] getDeliveredMicros(long endSnapshotId, long nowMicros) {
    return IntStream.range(
            0, liveReaders.isEmpty() ? 0 : (int) (endSnapshotId - context.baseSnapshotId()))
        .mapToLong(index ->
            liveReaders.stream()
                .mapToLong(reader -> reader.getDecodedMicros(index, nowMicros))
                .max()
                .orElseThrow())
        .toArray();
  }

  /** {@code deliveredMicros} covers the live readers of all drivers. */
  DriverResult createResult(
      long[] deliveredMicros,
      LatencySeries sideDeliveries,
      boolean isComplete,
      @Nullable RowSummary finalRows,
      long clockDriftMicros) {
    // Read before the acknowledged writes, so that a late acknowledgement is in at least one of
    // them.
    Map<Long, Long> lastKnownSnapshotIds = writeStatistics.getLastKnownSnapshotIds();
    LatencySeries deliveries = new LatencySeries();
    writers.forEach(writer -> writer.recordDeliveries(deliveredMicros, deliveries));
    writers.forEach(writer -> writer.recordUnsentCommits(writeStatistics.latencies));
    return new DriverResult(
        writeStatistics.getChangeCounts(),
        writeStatistics.getGapMicros(),
        writeStatistics.latencies,
        deliveries,
        sideDeliveries,
        analysts.getLookupLatencies(),
        analysts.getBatchLatencies(),
        analysts.getScans(),
        writeStatistics.getSampledWrites(),
        lastKnownSnapshotIds,
        analysts.getSampledLookups(),
        listReaders().stream().map(StreamReader::getPosition).toList(),
        audits.stream().map(ChangelogAudit::getFindings).toList(),
        pausedReaders.isEmpty() ? List.of() : List.of(catchUpSecond),
        isComplete,
        finalRows,
        cpuSeconds.getIncrease(
            workload.schedule().warmupSeconds(), workload.schedule().getEndSecond()),
        clientCpuSeconds.getIncrease(
            workload.schedule().warmupSeconds(), workload.schedule().getEndSecond()),
        clockDriftMicros,
        context.violations().getMessages());
  }

  private void trackProgress(RunClock clock, RunListener listener)
      throws InterruptedException, IOException {
    long previousSnapshotId = Long.MAX_VALUE;
    for (int second = 0; second <= workload.schedule().getTotalSeconds(); second++) {
      clock.waitUntil(second * 1_000_000L);
      cpuSeconds.addSample(
          (double) clock.getElapsedMicros() / 1e6,
          (double)
                  ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
              / 1000);
      clientCpuSeconds.addSample(
          (double) clock.getElapsedMicros() / 1e6, ClientCpuMeter.INSTANCE.sampleCpuSeconds());
      if (!pausedReaders.isEmpty()
          && second > workload.readers().pauseSeconds()
          && Double.isNaN(catchUpSecond)
          && findSlowest(pausedReaders).snapshotId() >= previousSnapshotId) {
        catchUpSecond = second;
      }
      previousSnapshotId = context.acknowledgedSnapshotId().get();
      StreamReader.Position slowest = findSlowest(liveReaders);
      listener.reportProgress(
          new RunListener.Progress(
              table,
              second,
              LongStream.of(writeStatistics.getChangeCounts()).sum(),
              previousSnapshotId,
              slowest.snapshotId(),
              slowest.fold()));
    }
  }

  /** Runs until it is interrupted. */
  private void advanceConsumers(RunClock clock) throws InterruptedException {
    for (long second = CONSUMER_INTERVAL_SECONDS; ; second += CONSUMER_INTERVAL_SECONDS) {
      clock.waitUntil(second * 1_000_000);
      consumers.forEach((name, readers) ->
          table.setConsumer(name, table.createPosition(findSlowest(readers).snapshotId())));
    }
  }

  private StreamReader.Position findSlowest(List<StreamReader> readers) {
    return readers.stream()
        .map(StreamReader::getPosition)
        .min(Comparator.comparingLong(StreamReader.Position::snapshotId))
        .orElse(
            new StreamReader.Position(
                0, Projection.FULL_ROW, context.baseSnapshotId(), Digest.EMPTY));
  }

  private List<StreamReader> listReaders() {
    return Stream.concat(liveReaders.stream(), pausedReaders.stream()).toList();
  }
}
