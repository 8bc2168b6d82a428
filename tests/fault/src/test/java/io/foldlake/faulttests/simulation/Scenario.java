package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.changelog.ChangelogWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.KeyHash;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.TableState;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.runtime.Futures;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.TableEngine;
import io.foldlake.table.TableMemory;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.MergeOptions.Rule;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * One table on a simulated cluster without random faults, which a test drives step by step. Every
 * scenario ends with {@link #checkRetainedSnapshots}.
 */
final class Scenario {
  static final String WRITER_ID = "writer";
  static final SimulatedTable TABLE = new SimulatedTable(SimulatedTable.KeyShape.INTEGER);
  static final Map<String, String> SHORT_RETENTION =
      Map.of("snapshot_retention", "1s", "changelog_retention", "1s");

  /**
   * Decides the committer and the owners. Some scenarios need a committer that is a coordinator and
   * keeps a bucket when the table gets two owners. {@code -DtableId} runs the others with another
   * id.
   */
  static final String TABLE_ID = System.getProperty("tableId", "54820cd25c4ca867");

  private static final int MACHINE_COUNT = 4;
  private static final int LOOKUP_KEY_COUNT = 200;
  private static final long MEMORY_BYTES = 640 << 10;
  private static final List<String> KIND_NAMES = createKindNames();

  final SimulatedCluster cluster;
  final SimulatedTable simulatedTable;
  private final List<Map<Long, String>> states = new ArrayList<>(List.of(Map.of()));
  private final List<String> changes = new ArrayList<>();
  private final NavigableSet<Long> changedKeys = new TreeSet<>(List.of(-1L));

  private Scenario(SimulatedCluster cluster, SimulatedTable table) {
    simulatedTable = table;
    this.cluster = cluster;
  }

  private static List<String> createKindNames() {
    String[] names = new String[4];
    names[ChangelogWriter.INSERT] = "+I";
    names[ChangelogWriter.UPDATE_BEFORE] = "-U";
    names[ChangelogWriter.UPDATE_AFTER] = "+U";
    names[ChangelogWriter.DELETE] = "-D";
    return List.of(names);
  }

  static void runScenario(Map<String, String> options, Consumer<Scenario> steps) {
    runScenario(options, Duration.ZERO, steps);
  }

  static void runScenario(
      Map<String, String> options, Duration compactionDelay, Consumer<Scenario> steps) {
    runScenario(TABLE, options, compactionDelay, steps);
  }

  static void runScenario(Rule rule, Consumer<Scenario> steps) {
    runScenario(
        new SimulatedTable(SimulatedTable.KeyShape.INTEGER, rule), Map.of(), Duration.ZERO, steps);
  }

  static void runScenario(
      SimulatedTable table,
      Map<String, String> options,
      Duration compactionDelay,
      Consumer<Scenario> steps) {
    runScenario(
        table,
        table.createDefinition(2, options),
        createSettings(SizeLimits.DEFAULT, compactionDelay),
        steps);
  }

  static void runScenario(
      TableDefinition definition, Duration compactionDelay, Consumer<Scenario> steps) {
    runScenario(TABLE, definition, createSettings(SizeLimits.DEFAULT, compactionDelay), steps);
  }

  /** Runs a scenario whose table has many buckets, and large merges from 32 KiB. */
  static void runWideScenario(int bucketCount, Consumer<Scenario> steps) {
    runWideScenario(bucketCount, Map.of(), 64 << 10, steps);
  }

  static void runWideScenario(
      int bucketCount, Map<String, String> options, int sliceBytes, Consumer<Scenario> steps) {
    runScenario(
        TABLE,
        TABLE.createDefinition(bucketCount, options),
        createSettings(new SizeLimits(sliceBytes, 256), Duration.ZERO),
        steps);
  }

  /** Runs a scenario in which orphans are collected without a request. */
  static void runScenario(Duration orphanInterval, Consumer<Scenario> steps) {
    runScenario(
        TABLE,
        TABLE.createDefinition(2, Map.of()),
        createSettings(SizeLimits.DEFAULT, Duration.ZERO, orphanInterval),
        steps);
  }

  private static ServerSettings createSettings(SizeLimits sizeLimits, Duration compactionDelay) {
    return createSettings(sizeLimits, compactionDelay, Duration.ofHours(1));
  }

  private static ServerSettings createSettings(
      SizeLimits sizeLimits, Duration compactionDelay, Duration orphanInterval) {
    return new ServerSettings(
        2,
        MEMORY_BYTES,
        MEMORY_BYTES,
        MEMORY_BYTES,
        16 << 10,
        64 << 10,
        256 << 10,
        1 << 20,
        sizeLimits,
        orphanInterval,
        Duration.ofSeconds(30),
        ServerSettings.GROUP_INTERVAL,
        compactionDelay);
  }

  private static void runScenario(
      SimulatedTable table,
      TableDefinition definition,
      ServerSettings settings,
      Consumer<Scenario> steps) {
    EventLoop loop = new EventLoop(1);
    Scenario scenario = new Scenario(new SimulatedCluster(loop, MACHINE_COUNT, settings), table);
    loop.runUntil(
        scenario.cluster.startTask(() -> {
          scenario.cluster.awaitStart();
          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(),
              service -> service.createTable(SimulatedTable.NAME, TABLE_ID, definition, false));
          scenario.findCommitter();
          steps.accept(scenario);
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          scenario.checkRetainedSnapshots();
        }),
        Duration.ofMinutes(10));
  }

  static History.Operation put(long key, String value) {
    return new History.Operation(key, value);
  }

  static History.Operation delete(long key) {
    return new History.Operation(key, null);
  }

  static History.Operation[] putRange(long fromKey, long toKey, String value) {
    return LongStream.range(fromKey, toKey)
        .mapToObj(key -> put(key, value))
        .toArray(History.Operation[]::new);
  }

  /** Returns the bucket of a key in a table with two. */
  static int getBucket(long key) {
    return getBucket(key, 2);
  }

  static int getBucket(long key, int bucketCount) {
    TableDefinition definition = TABLE.createDefinition(bucketCount, Map.of());
    RowBatchBuilder keys = new RowBatchBuilder(definition.schema().getKeyColumns());
    keys.addRow(key);
    return KeyHash.getBucket(
        KeyColumn.encodeKeys(definition.schema(), keys.buildBatch()).computeHashes()[0],
        bucketCount);
  }

  static void assertFailure(ErrorCode expectedCode, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            FoldlakeException.class,
            failure ->
                assertThat(failure.getCode()).as(failure.getMessage()).isEqualTo(expectedCode));
  }

  void sleepSeconds(int seconds) {
    cluster.getClient().sleep(Duration.ofSeconds(seconds));
  }

  /** Starts the committer if the table is idle. */
  SimulatedNode findCommitter() {
    while (readState().committerNodeId() == null) {
      runTableTask(TableHandle::getBucketOwners);
      cluster.getClient().sleep(Duration.ofMillis(10));
    }
    String nodeId = readState().committerNodeId();
    if (nodeId == null) {
      // A draining committer has just released the table.
      return findCommitter();
    }
    return cluster.getNodes().stream()
        .filter(node -> node.getNodeId().equals(nodeId))
        .findFirst()
        .orElseThrow();
  }

  void growToTwoOwners() {
    commitRows(putRange(0, 150, "x".repeat(10_000)));
    cluster.waitUntil(
        "the table has two owners",
        () -> Set.copyOf(callTable(findCommitter(), TableHandle::getBucketOwners)).size() == 2);
  }

  SimulatedNode findOtherNode(SimulatedNode excluded) {
    return cluster.getNodes().reversed().stream()
        .filter(node -> !node.equals(excluded))
        .findFirst()
        .orElseThrow();
  }

  /** Blocks every link from and to a node. */
  void isolateNode(SimulatedNode isolated) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.equals(isolated)) {
        cluster.getNetwork().blockLink(node.getAddress(), isolated.getAddress());
        cluster.getNetwork().blockLink(isolated.getAddress(), node.getAddress());
      }
    }
  }

  /** Cuts a node off, and waits until another one is the committer. */
  void deposeCommitter(SimulatedNode committer) {
    isolateNode(committer);
    cluster.waitUntil("the table has another committer", () -> !findCommitter().equals(committer));
  }

  <T> T callTable(SimulatedNode node, Function<TableHandle, T> request) {
    return cluster.callGateway(
        node, service -> request.apply(service.openTable(SimulatedTable.NAME, null)));
  }

  /** Runs a request on some gateway, and repeats it after a retryable error. */
  <T> T queryTable(Function<TableHandle, T> request) {
    while (true) {
      try {
        return callTable(cluster.chooseNode(), request);
      } catch (FoldlakeException e) {
        if (!e.getCode().isRetryable()) {
          throw e;
        }
      }
    }
  }

  void runTableTask(Consumer<TableHandle> task) {
    queryTable(table -> {
      task.accept(table);
      return true;
    });
  }

  void callCoordinator(BiConsumer<Coordinator, String> request) {
    String tableId = readState().tableId();
    cluster.callGateway(
        cluster.chooseNode(),
        service -> {
          request.accept(service.getCoordinator(), tableId);
          return true;
        });
  }

  TableState readState() {
    return queryTable(table -> table.readHead().state());
  }

  /** Sends one commit once. */
  CommitResult sendCommit(
      SimulatedNode node, String writerId, long sequence, History.Operation... operations) {
    return callTable(
        node,
        table ->
            Futures.join(
                simulatedTable.submitCommit(table, writerId, sequence, List.of(operations))));
  }

  /** Sends one commit once, and returns whether it was acknowledged. */
  boolean tryCommit(SimulatedNode node, History.Operation... operations) {
    try {
      sendCommit(node, null, 0, operations);
      return true;
    } catch (FoldlakeException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      return false;
    }
  }

  /** Commits without a writer id, and folds the new changes. */
  long commitRows(History.Operation... operations) {
    long snapshotId = sendCommit(cluster.chooseNode(), null, 0, operations).snapshotId();
    readChanges();
    return snapshotId;
  }

  /** Commits as {@link #WRITER_ID}, retrying as a client does. */
  CommitResult commitSequence(long sequence, History.Operation... operations) {
    return queryTable(table ->
        Futures.join(simulatedTable.submitCommit(table, WRITER_ID, sequence, List.of(operations))));
  }

  /** Makes one attempt, through {@code gateway}. */
  CommitResult commitSequence(
      SimulatedNode gateway, long sequence, History.Operation... operations) {
    return callTable(
        gateway,
        table ->
            Futures.join(
                simulatedTable.submitCommit(table, WRITER_ID, sequence, List.of(operations))));
  }

  /**
   * Folds the changelog up to the head, checks each before-image, and returns all changes so far.
   */
  List<String> readChanges() {
    for (long headSnapshotId = readState().headSnapshotId(); states.size() <= headSnapshotId; ) {
      Map<Long, String> state = new TreeMap<>(states.getLast());
      for (History.Change change : readSnapshotChanges(states.size())) {
        foldChange(state, change);
        changedKeys.add(change.key());
        changes.add(KIND_NAMES.get(change.kind()) + " " + change.key() + "=" + change.value());
      }
      states.add(state);
    }
    return changes;
  }

  /** Applies {@code change} to {@code state}, and checks its before-image. */
  static void foldChange(Map<Long, String> state, History.Change change) {
    if (change.kind() == ChangelogWriter.DELETE || change.kind() == ChangelogWriter.UPDATE_BEFORE) {
      assertThat(state.remove(change.key()))
          .as("the folded value before %s", change)
          .isEqualTo(change.value());
    } else {
      assertThat(state.put(change.key(), change.value()))
          .as("the folded value before %s", change)
          .isNull();
    }
  }

  /** Reads the head first, as a gateway does before it serves changes. */
  List<History.Change> readSnapshotChanges(long snapshotId) {
    return queryTable(table -> {
      table.readHead();
      return simulatedTable.readChanges(table, snapshotId);
    });
  }

  Map<Long, String> scanRows(Long snapshotId) {
    return queryTable(table -> {
      try (SnapshotReader reader = table.openSnapshotLazily(snapshotId)) {
        return simulatedTable.scanRows(reader);
      }
    });
  }

  private static NavigableSet<Long> listRetainedIds(TableState state) {
    NavigableSet<Long> snapshotIds = new TreeSet<>(state.listKeptSnapshotIds());
    LongStream.rangeClosed(state.snapshotFloor(), state.headSnapshotId()).forEach(snapshotIds::add);
    return snapshotIds;
  }

  /** Reads everything that the coordinator advertises from the file service, past all caches. */
  void checkStoredObjects(SimulatedNode node) {
    TableHandle table = node.getTableService().openTable(SimulatedTable.NAME, null);
    TableState state = table.readHead().state();
    SnapshotLog log =
        new SnapshotLog(
            state.tableId(),
            TableDefinition.decodeDefinition(state.definition()),
            state.createdAtMillis(),
            node.getStore(),
            node.getProcess());
    TableEngine engine =
        new TableEngine(
            state.tableId(), node.getStore(), new TableMemory(MEMORY_BYTES), node.getProcess());
    Snapshot head = log.loadSnapshot(state.headManifest());
    for (long snapshotId : listRetainedIds(state)) {
      Snapshot snapshot = log.loadEarlierSnapshot(head, snapshotId);
      for (BucketState bucket : snapshot.getBuckets()) {
        assertThat(engine.verifyBucket(snapshot.getDefinition(), bucket)).isEmpty();
      }
    }
    for (long snapshotId = state.changelogFloor() + 1;
        snapshotId <= state.headSnapshotId();
        snapshotId++) {
      for (ChangelogFile changelog : log.getChangelogFiles(head, snapshotId)) {
        assertThat(
                (long)
                    node.getStore()
                        .readObject(changelog.file().getName(state.tableId()))
                        .remaining())
            .isEqualTo(changelog.file().sizeBytes());
      }
    }
  }

  /** Checks that the folded changelog, a scan and lookups agree at every retained snapshot. */
  private void checkRetainedSnapshots() {
    cluster.getNetwork().healLinks();
    // Snapshots that a short retention is about to expire must not do so during the check.
    sleepSeconds(4);
    TableState state = readState();
    readChanges();
    for (long snapshotId : listRetainedIds(state)) {
      Map<Long, String> expected = states.get((int) snapshotId);
      assertThat(scanRows(snapshotId))
          .as("a scan of snapshotId=%d", snapshotId)
          .isEqualTo(expected);
      Map<Long, String> foundRows = new TreeMap<>();
      for (List<Long> keys :
          changedKeys.stream().gather(Gatherers.windowFixed(LOOKUP_KEY_COUNT)).toList()) {
        foundRows.putAll(
            queryTable(table -> simulatedTable.lookUpRows(table, snapshotId, 0, keys)).rows());
      }
      assertThat(foundRows).as("lookups at snapshotId=%d", snapshotId).isEqualTo(expected);
    }
    checkStoredObjects(findCommitter());
  }

  /**
   * Blocks the next call of a method before it is made, until {@link HeldCall#release} completes.
   */
  HeldCall holdNextCall(String methodName) {
    HeldCall held = new HeldCall(new CompletableFuture<>(), new CompletableFuture<>());
    interceptNextCall(
        methodName,
        call -> {
          held.arrival().complete(null);
          held.release().join();
          return call.invokeMethod();
        });
    return held;
  }

  record HeldCall(CompletableFuture<Void> arrival, CompletableFuture<Void> release) {}

  void interceptNextCall(String methodName, CallInterceptor interceptor) {
    CallInterceptor previous = cluster.getInterceptor();
    AtomicBoolean isPending = new AtomicBoolean(true);
    cluster.setInterceptor(call ->
        (call.getMethodName().equals(methodName) && isPending.getAndSet(false)
                ? interceptor
                : previous)
            .interceptCall(call));
  }
}
