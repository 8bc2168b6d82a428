package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.TableSchema;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableService;
import io.foldlake.storage.ObjectStore;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import io.foldlake.table.retention.GarbageCollector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * One seeded run: a cluster and a table of random shape, traffic under faults, a phase without
 * faults, and the checks.
 */
final class Simulation {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(8);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration TIME_LIMIT = Duration.ofMinutes(10);

  private final long seed;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedProcess client;
  private final FaultInjector faults;
  private final History history = new History();
  private boolean isStopping;

  /** The size of a run, and a digest that identifies its schedule. */
  record Summary(int snapshotCount, int commitCount, int faultCount, long traceHash) {}

  Simulation(long seed) {
    this.seed = seed;
    loop = new EventLoop(seed);
    random = loop.getRandom();
    cluster = new SimulatedCluster(loop, random.nextInt(3, 6), generateSettings());
    client = cluster.getClient();
    faults = new FaultInjector(cluster);
  }

  private ServerSettings generateSettings() {
    long chunkBytes = chooseValue(512L, 4096L, 1L << 20);
    return new ServerSettings(
        random.nextInt(1, 4),
        chooseValue(16L << 10, 64L << 20),
        1 << 20,
        1 << 20,
        chunkBytes,
        chunkBytes,
        chooseValue(64L, 1L << 20),
        chooseValue(new SizeLimits(1024, 8), new SizeLimits(8192, 64), SizeLimits.DEFAULT),
        Duration.ofMillis(chooseValue(700, 3000)),
        Duration.ofMillis(chooseValue(0, 0, 0, 300)));
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }

  Summary runSimulation() {
    try {
      loop.runUntil(
          client.submit(() -> {
            runScenario();
            return null;
          }),
          TIME_LIMIT);
      new HistoryChecker(history).checkHistory();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed=%d failed: %s; faults=%s".formatted(seed, e.getMessage(), faults.getLog()), e);
    }
    return new Summary(
        history.changesBySnapshot.size() - 1,
        history.commits.size(),
        faults.getLog().size(),
        loop.getTraceHash());
  }

  private void runScenario() {
    createTable();
    int keyCount = chooseValue(8, 60, 600);
    SimulatedReaders readers = new SimulatedReaders(cluster, history, keyCount);
    List<CompletableFuture<?>> tasks = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      SimulatedWriter writer = new SimulatedWriter(cluster, history, index, index > 0, keyCount);
      tasks.add(startTask(() -> writer.runWriter(() -> isStopping)));
    }
    tasks.add(startTask(() -> repeatAction(readers::advanceConsumer, chooseValue(300, 5000))));
    tasks.add(startTask(() -> repeatAction(readers::runRandomRequest, 300)));
    tasks.add(startTask(() -> repeatAction(readers::runRandomRequest, 300)));
    faults.injectFaults(FAULT_DURATION);
    isStopping = true;
    waitUntil(
        "every commit with a writer id is acknowledged",
        () -> tasks.stream().allMatch(CompletableFuture::isDone));
    waitUntil(
        "every node runs",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.isServing() && !node.getProcess().isPaused()));
    waitUntil("the latest snapshot is readable", () -> readers.scanSnapshot(null, false));
    if (readers.getTaggedSnapshotId() != null) {
      waitUntil(
          "the tag is readable", () -> readers.scanSnapshot(readers.getTaggedSnapshotId(), false));
    }
    waitUntil("the table verifies", () -> queryTable((_, table) -> verifyTable(table)));
    waitUntil(
        "the consumer reaches the head",
        () -> {
          readers.advanceConsumer();
          return queryTable((_, table) ->
              table.readHead().snapshot().getSnapshotId() == history.changesBySnapshot.size() - 1);
        });
    waitUntil(
        "the store holds the live objects and no others",
        () -> queryTable(this::holdsExactlyLiveObjects));
    waitUntil(
        "every object has its replicas",
        () ->
            queryTable((service, _) ->
                service.getCoordinator().getClusterStatus().storage().values().stream()
                    .allMatch(status -> status.underReplicatedCount() == 0)));
  }

  private void createTable() {
    TableOptions options =
        TableOptions.parseOptions(
            Map.of(
                "snapshot_retention",
                chooseValue("1s", "3s", "1h"),
                "changelog_retention",
                chooseValue("1s", "3s", "1h"),
                "max_sorted_runs",
                chooseValue("4", "8", "32")));
    TableDefinition definition =
        new TableDefinition(
            new TableSchema(SimulatedTable.COLUMNS, List.of(0)), chooseValue(1, 2, 5), options);
    waitUntil(
        "every node runs", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isServing));
    cluster.callGateway(
        cluster.chooseNode(),
        service -> {
          service
              .getCoordinator()
              .setConsumer(
                  service.createTable(SimulatedTable.NAME, definition).getTableId(),
                  SimulatedReaders.CONSUMER,
                  0);
          return true;
        });
    waitUntil(
        "the cluster has a placement map",
        () ->
            queryTable((service, _) ->
                service.getCoordinator().getClusterStatus().view().placement().version() > 0));
  }

  private static boolean verifyTable(TableHandle table) {
    try (SnapshotReader reader = table.openSnapshot(null)) {
      for (BucketState bucket : reader.getSnapshot().getBuckets()) {
        assertThat(reader.verifyBucket(bucket.bucket()))
            .as("the violations in bucket=%d", bucket.bucket())
            .isEmpty();
      }
    }
    return true;
  }

  private boolean holdsExactlyLiveObjects(TableService service, TableHandle table) {
    table.expireSnapshots();
    ObjectStore store =
        cluster.getNodes().stream()
            .filter(node -> node.getTableService().equals(service))
            .findFirst()
            .orElseThrow()
            .getStore();
    TableState state = table.readHead().state();
    SnapshotLog log =
        new SnapshotLog(
            state.tableId(), table.getDefinition(), state.createdAtMillis(), store, client);
    SortedSet<String> liveNames = new TreeSet<>();
    new GarbageCollector(state.tableId(), log, store)
        .visitLiveObjects(
            new GarbageCollector.Retention(
                log.loadSnapshot(state.headManifest()),
                state.snapshotFloor(),
                state.changelogFloor(),
                List.copyOf(new TreeSet<>(state.tags().values()))),
            object -> liveNames.add(object.getName(state.tableId())));
    return store.list(state.tableId()).equals(List.copyOf(liveNames));
  }

  private boolean queryTable(BiFunction<TableService, TableHandle, Boolean> query) {
    return cluster.callGateway(
        cluster.chooseNode(),
        service -> query.apply(service, service.openTable(SimulatedTable.NAME, null)));
  }

  private CompletableFuture<?> startTask(Runnable task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    client.execute(() -> {
      task.run();
      completion.complete(null);
    });
    return completion;
  }

  private void repeatAction(Runnable action, int maxPauseMillis) {
    while (!isStopping) {
      action.run();
      client.sleep(Duration.ofMillis(random.nextInt(maxPauseMillis)));
    }
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = loop.getNowNanos() + RECOVERY_TIMEOUT.toNanos();
    FoldlakeException lastFailure = null;
    for (long pauseMillis = 20;
        loop.getNowNanos() < deadlineNanos;
        pauseMillis = Math.min(2 * pauseMillis, 1000)) {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (FoldlakeException e) {
        if (!e.getCode().isRetryable() && e.getCode() != ErrorCode.DATA_UNAVAILABLE) {
          throw e;
        }
        lastFailure = e;
      }
      client.sleep(Duration.ofMillis(pauseMillis));
    }
    throw new AssertionError(
        "timeout="
            + RECOVERY_TIMEOUT
            + " passed until "
            + description
            + "; last error: "
            + lastFailure,
        lastFailure);
  }
}
