package io.foldlake.benchmarks.fluss;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.peers.ChangeRouter;
import io.foldlake.benchmarks.peers.PeerMeasurements;
import io.foldlake.benchmarks.peers.PeerRunner;
import io.foldlake.benchmarks.peers.PeerSystem;
import io.foldlake.benchmarks.workload.Profile;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.apache.fluss.bucketing.BucketingFunction;
import org.apache.fluss.client.ConnectionFactory;
import org.apache.fluss.client.admin.Admin;
import org.apache.fluss.client.admin.OffsetSpec;
import org.apache.fluss.client.lookup.LookupResult;
import org.apache.fluss.client.lookup.Lookuper;
import org.apache.fluss.client.table.Table;
import org.apache.fluss.client.table.writer.UpsertWriter;
import org.apache.fluss.config.Configuration;
import org.apache.fluss.metadata.TableDescriptor;
import org.apache.fluss.metadata.TablePath;
import org.apache.fluss.row.GenericRow;
import org.apache.fluss.row.InternalRow;
import org.apache.fluss.row.encode.CompactedKeyEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Apache Fluss with the profile's nodes and replicas, without fsync, lake tiering or scans. It has
 * readers and lookups only in {@code host}. Only the server process's CPU time counts, although the
 * clients encode rows and assign buckets.
 */
public final class FlussSystem implements PeerSystem {
  private static final int MAX_CLIENT_COUNT = 8;
  private static final int MAX_IN_FLIGHT_ROW_COUNT = 100_000;
  private static final long SAMPLE_INTERVAL_MILLIS = 250;
  private static final long START_DELAY_MILLIS = 3000;

  /** Five times the default timeout, for larger batches, as delivery is not measured. */
  private static final Map<String, String> PEER_CLIENT_OPTIONS =
      Map.of("client.writer.batch-timeout", "500ms");

  /** By default, a lookup waits 100 ms for others, and a reader's poll returns 500 records. */
  private static final Map<String, String> HOST_CLIENT_OPTIONS =
      Map.of("client.lookup.batch-timeout", "1ms", "client.scanner.log.max-poll-records", "10000");

  private static final TablePath TABLE_PATH = TablePath.of("fluss", "shipments");

  private final Workload workload;
  private final Profile profile;
  private final Configuration configuration;
  private final Admin admin;
  private final Traffic traffic;
  private final int bucketCount;
  private final Process server;
  private final List<Table> tables = new ArrayList<>();
  private final LongAdder acknowledgedCount = new LongAdder();
  private @Nullable FlussReaders readers;
  private @Nullable FlussLookups lookups;

  private FlussSystem(Workload workload, Path directory) throws Exception {
    this.workload = workload;
    profile = Profile.valueOf(workload.profile().toUpperCase(Locale.ROOT));
    traffic = workload.traffic();
    bucketCount = workload.bucketCount();
    List<String> command =
        new ArrayList<>(
            List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xms8g",
            "-Xmx8g",
            "-cp",
            System.getProperty("java.class.path"),
            FlussServer.class.getName(),
            directory.toString(),
            Integer.toString(profile.getDefaultNodeCount())));
    server = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    String address =
        requireNonNull(
            server.inputReader(StandardCharsets.UTF_8).readLine(),
            "the Fluss server did not start");
    // Fluss registers the tablet server, and later elects bucket leaders, after the calls return.
    Thread.sleep(START_DELAY_MILLIS);
    configuration =
        Configuration.fromMap(profile == Profile.HOST ? HOST_CLIENT_OPTIONS : PEER_CLIENT_OPTIONS);
    configuration.setString("bootstrap.servers", address);
    TableDescriptor descriptor =
        TableDescriptor.builder()
            .schema(FlussRows.SCHEMA)
            .distributedBy(bucketCount, FlussRows.KEY)
            .property(
                "table.replication.factor", Integer.toString(profile.getDefaultReplicaCount()))
            .build();
    admin = ConnectionFactory.createConnection(configuration).getAdmin();
    admin.createTable(TABLE_PATH, descriptor, false).get();
    Thread.sleep(START_DELAY_MILLIS);
    for (int i = 0; i < Math.min(MAX_CLIENT_COUNT, bucketCount); i++) {
      tables.add(openTable());
    }
  }

  /** Returns the table on a new connection. */
  private Table openTable() {
    return ConnectionFactory.createConnection(configuration).getTable(TABLE_PATH);
  }

  private Map<Integer, Long> listEndOffsets() throws InterruptedException, ExecutionException {
    return admin
        .listOffsets(
            TABLE_PATH,
            IntStream.range(0, bucketCount).boxed().toList(),
            new OffsetSpec.LatestSpec())
        .all()
        .get();
  }

  public static void main(String[] arguments) {
    PeerRunner.runAndExit(Path.of(arguments[0]), FlussSystem::new);
  }

  @Override
  public int getWriterCount() {
    return tables.size();
  }

  /** Clients that own whole buckets send the largest batches. */
  @Override
  public LongToIntFunction createPartitioner() {
    CompactedKeyEncoder encoder =
        CompactedKeyEncoder.createKeyEncoder(FlussRows.SCHEMA.getRowType(), List.of(FlussRows.KEY));
    BucketingFunction function = BucketingFunction.of(null);
    return key ->
        function.bucketing(encoder.encodeKey(GenericRow.of(key)), bucketCount) % getWriterCount();
  }

  @Override
  public void preloadTable() throws Exception {
    TaskGroup.runInParallel(
        "preload",
        IntStream.range(0, getWriterCount()).boxed().toList(),
        STEP_TIMEOUT,
        index -> {
          LongToIntFunction partitioner = createPartitioner();
          try (BoundedWriter writer = new BoundedWriter(tables.get(index))) {
            for (long key = 0; key < traffic.rowCount(); key++) {
              if (partitioner.applyAsInt(key) == index) {
                writer.writeChange(key, Shipment.getPreloadVersion(traffic.seed(), key));
              }
            }
          }
          return index;
        });
    acknowledgedCount.reset();
    if (profile == Profile.HOST) {
      readers = new FlussReaders(workload, this::openTable, listEndOffsets());
      lookups = new FlussLookups(workload, this::openTable);
    }
  }

  @Override
  public void writeChanges(ChangeRouter router, RunClock clock, PeerMeasurements measurements)
      throws Exception {
    try (TaskGroup tasks = new TaskGroup()) {
      var _ =
          tasks.startTask(
              "monitor",
              () -> {
                while (true) {
                  measurements.recordProgress(clock, acknowledgedCount.sum(), server.toHandle(), 0);
                  Thread.sleep(SAMPLE_INTERVAL_MILLIS);
                }
              });
      Map<Integer, Map<Long, Long>> versionsByReader = new ConcurrentHashMap<>();
      List<CompletableFuture<Void>> readTasks = new ArrayList<>();
      for (int i = 0; readers != null && i < readers.getReaderCount(); i++) {
        int index = i;
        readTasks.add(
            tasks.startTask(
                "reader-" + index,
                () ->
                    versionsByReader.put(
                        index, requireNonNull(readers).readChanges(index, clock, measurements))));
      }
      for (int i = 0; lookups != null && i < lookups.getConnectionCount(); i++) {
        int index = i;
        readTasks.add(
            tasks.startTask(
                "lookups-" + index,
                () -> requireNonNull(lookups).runLookups(index, clock, measurements)));
      }
      tasks.awaitTasks(
          "the writers",
          IntStream.range(0, getWriterCount())
              .mapToObj(index ->
                  tasks.startTask(
                      "writer-" + index,
                      () -> runWriter(tables.get(index), router.getQueue(index))))
              .toList(),
          Duration.ofDays(1));
      measurements.recordProgress(clock, acknowledgedCount.sum(), server.toHandle(), 0);
      if (readers != null) {
        readers.setEndOffsets(listEndOffsets());
      }
      tasks.awaitTasks("the readers and lookups", readTasks, STEP_TIMEOUT);
      versionsByReader.forEach((index, versions) ->
          router.checkVersions("reader " + index, versions, measurements.getViolations()));
    }
  }

  private void runWriter(Table table, BlockingQueue<long[]> queue) throws Exception {
    try (BoundedWriter writer = new BoundedWriter(table)) {
      for (long[] changes = queue.take(); changes.length > 0; changes = queue.take()) {
        for (int i = 0; i < changes.length; i += 2) {
          writer.writeChange(changes[i], changes[i + 1]);
        }
      }
    }
  }

  @Override
  public Map<Long, Long> readVersions(Set<Long> keys) throws Exception {
    Lookuper lookuper = tables.getFirst().newLookup().createLookuper();
    Map<Long, CompletableFuture<LookupResult>> results = new HashMap<>();
    keys.forEach(key -> results.put(key, lookuper.lookup(GenericRow.of(key))));
    Map<Long, Long> versions = new HashMap<>();
    for (Map.Entry<Long, CompletableFuture<LookupResult>> result : results.entrySet()) {
      InternalRow row = result.getValue().get().getSingletonRow();
      if (row != null) {
        versions.put(result.getKey(), FlussRows.getVersion(row, FlussRows.VERSION_INDEX));
      }
    }
    return versions;
  }

  /** An asynchronous writer with a bounded number of rows in flight. Closing waits for them. */
  private final class BoundedWriter implements AutoCloseable {
    private final UpsertWriter writer;
    private final FlussRows rows = new FlussRows(traffic.seed());
    private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT_ROW_COUNT);
    private volatile @Nullable Throwable failure;

    BoundedWriter(Table table) {
      writer = table.newUpsert().createWriter();
    }

    void writeChange(long key, long signedVersion) throws InterruptedException {
      permits.acquire();
      GenericRow row = rows.createRow(key, Math.abs(signedVersion));
      CompletableFuture<?> result = signedVersion < 0 ? writer.delete(row) : writer.upsert(row);
      var _ =
          result.whenComplete((_, error) -> {
            if (error == null) {
              acknowledgedCount.increment();
            } else {
              failure = error;
            }
            permits.release();
          });
    }

    @Override
    public void close() {
      writer.flush();
      permits.acquireUninterruptibly(MAX_IN_FLIGHT_ROW_COUNT);
      if (failure != null) {
        throw new IllegalStateException("Fluss refused a write", failure);
      }
    }
  }
}
