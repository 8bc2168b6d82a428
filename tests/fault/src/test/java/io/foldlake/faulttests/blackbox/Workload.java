package io.foldlake.faulttests.blackbox;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.faulttests.blackbox.StreamClient.Behavior;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Runs writers and readers on a new table through the public interface, and records a history. */
final class Workload implements AutoCloseable {
  /** The writers whose acknowledgements measure outages: they retry and never crash. */
  static final List<Integer> STEADY_WRITER_INDEXES = List.of(1, 2, 3);

  static final int BUCKET_COUNT = 16;
  static final String FOLLOWING_READER = "following";
  static final String LAGGING_READER = "lagging";
  static final String UNREGISTERED_READER = "unregistered";
  private static final int CRASHING_WRITER_INDEX = 4;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

  private final History history;
  private final FoldlakeClient client;
  private final ClientContext context;
  private final List<Thread> trafficThreads = new ArrayList<>();
  private final List<Thread> streamThreads = new ArrayList<>();

  /** Creates and preloads the table, and starts the traffic. */
  Workload(WorkloadOptions options, Path historyFile) throws IOException {
    history = new History(historyFile);
    client = FoldlakeClient.connectTo(ClientOptions.forEndpoints(options.endpoints));
    String retention = options.retentionSeconds + "s";
    Map<String, String> tableOptions = new HashMap<>(options.createTraffic().createMergeOptions());
    tableOptions.put("snapshot_retention", retention);
    tableOptions.put("changelog_retention", retention);
    tableOptions.put("max_sorted_runs", "" + options.maxSortedRuns);
    Table table =
        client.createTable(
            "fault_test_" + System.currentTimeMillis(),
            ArrowRows.TABLE_SCHEMA,
            List.of("id"),
            BUCKET_COUNT,
            tableOptions);
    context = new ClientContext(options, history, table);
    // Loaded before any fault, since the stock writers read it.
    var _ = table.getSchema();
    history.recordEvent(
        new Event.Started(history.getTimeMicros(), context.traffic, options.maxSortedRuns));
    startStreamClients(FOLLOWING_READER, 1, Behavior.FOLLOWING, false);
    startStreamClients("split", 3, Behavior.CRASHING, true);
    startStreamClients(LAGGING_READER, 1, Behavior.LAGGING, false);
    startStreamClients(UNREGISTERED_READER, 1, Behavior.UNREGISTERED, false);
    streamThreads.add(startThread(RescalingJob.NAME, new RescalingJob(context)::runJob));
    startLoop("filtered stream", 0, new FilteredStreamClient(context)::foldChanges);
    new RetryingWriter(context, Traffic.PRELOAD_WRITER_INDEX, 1, false)
        .preloadTable(context.traffic.getPreloadCommitCount());
    startTraffic();
  }

  Table getTable() {
    return context.table;
  }

  FoldlakeClient getClient() {
    return client;
  }

  long getAcknowledgedSnapshotId() {
    return context.getAcknowledgedSnapshotId();
  }

  /**
   * Stops the traffic, lets every consumer reach the last snapshot, and checks the final state. The
   * faults must have ended.
   */
  void finishWorkload() throws InterruptedException {
    context.stopTraffic();
    awaitThreads(trafficThreads);
    SnapshotClients reader = new SnapshotClients(context, "final");
    awaitCondition(
        "a scan of the last snapshot",
        () -> {
          reader.scanRows(null, Traffic.AMOUNT_BOUND, false);
          context.setFinalSnapshotId(reader.describeTable().snapshotId());
          return true;
        });
    awaitThreads(streamThreads);
    awaitCondition(
        "verify_table",
        () -> {
          context
              .table
              .verifyTable(null, null)
              .violations()
              .forEach(
                  violation -> history.recordEvent(new Event.Failed("verify_table", violation)));
          return true;
        });
    awaitCondition(
        "full replication",
        () -> {
          ClusterDescription cluster = client.describeCluster();
          return cluster.underReplicatedCount() == 0 && !cluster.isRebalancing();
        });
  }

  /** Ends the clients, without waiting for the answers to their commits. */
  @Override
  public void close() throws IOException {
    context.abortClients();
    try (history) {
      List<Thread> threads =
          Stream.concat(trafficThreads.stream(), streamThreads.stream()).toList();
      threads.forEach(Thread::interrupt);
      awaitThreads(threads);
      context.inheritedValues.flushValues();
      client.close();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void startStreamClients(
      String name, int splitCount, Behavior behavior, boolean isProjected) {
    for (int splitIndex = 0; splitIndex < splitCount; splitIndex++) {
      StreamClient reader =
          new StreamClient(
              context, new Event.ReaderId(name, splitIndex, splitCount), behavior, isProjected);
      streamThreads.add(startThread(reader.getName(), reader::runReader));
    }
  }

  private void startTraffic() {
    for (int steadyIndex : STEADY_WRITER_INDEXES) {
      trafficThreads.add(
          startThread(
              "steady writer", new RetryingWriter(context, steadyIndex, 0.25, false)::runWriter));
    }
    RetryingWriter crashingWriter = new RetryingWriter(context, CRASHING_WRITER_INDEX, 0.15, true);
    trafficThreads.add(startThread("crashing writer", crashingWriter::runWriter));
    startLoop("describe writer", 100, crashingWriter::describeWriter);
    for (int count = 0; count < 4; count++) {
      trafficThreads.add(
          startThread(
              "raw writer",
              new RawWriter(context, Traffic.FIRST_RAW_WRITER_INDEX + count, 0.025)::runWriter));
    }
    startLoop(SchemaClient.NAME, 700, new SchemaClient(context)::alterTable);
    startLoop("scan", 300, new SnapshotClients(context, "scan")::runRandomScan);
    startLoop("lookup", 0, new SnapshotClients(context, "lookup")::runRandomLookups);
    startLoop("recent lookup", 0, new SnapshotClients(context, "recent lookup")::runRecentLookups);
    startLoop("describe", 50, new SnapshotClients(context, "describe")::describeTable);
    if (context.options.hasRestores) {
      startLoop("restore", 0, new RestoreClient(context)::restoreTable);
    }
    if (context.options.endpoints.getFirst().startsWith("grpc+tls:")) {
      startLoop("token", 1000, new TokenClient(context, client)::cycleToken);
    }
    if (context.options.hasMaintenance) {
      startLoop("expire", 1000, context.table::expireSnapshots);
      startLoop("compact", 13_000, context.table::compactTable);
    }
  }

  private void startLoop(String name, long intervalMillis, Runnable operation) {
    trafficThreads.add(
        startThread(
            name,
            () -> {
              while (!context.isStopping()) {
                context.tryOperation(name, operation);
                for (long millis = intervalMillis;
                    millis > 0 && !context.isStopping();
                    millis -= 100) {
                  ClientContext.sleepMillis(Math.min(millis, 100));
                }
              }
            }));
  }

  private Thread startThread(String name, Runnable task) {
    return Thread.ofPlatform().name(name).daemon().start(() -> context.tryOperation(name, task));
  }

  private void awaitThreads(List<Thread> threads) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofNanos(deadlineNanos - System.nanoTime()))) {
        recordTimeout(thread.getName() + " at " + List.of(thread.getStackTrace()));
      }
    }
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    AtomicBoolean isMet = new AtomicBoolean();
    while (!context.tryOperation(description, () -> isMet.set(condition.getAsBoolean()))
        || !isMet.get()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        recordTimeout(description);
        return;
      }
      ClientContext.sleepMillis(200);
    }
  }

  private void recordTimeout(String description) {
    history.recordEvent(
        new Event.Failed(
            "recovery", "timeout=" + RECOVERY_TIMEOUT + " passed waiting for " + description));
  }
}
