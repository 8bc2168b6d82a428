package io.foldlake.benchmarks.paimon;

import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.peers.ChangeRouter;
import io.foldlake.benchmarks.peers.PeerMeasurements;
import io.foldlake.benchmarks.peers.PeerRunner;
import io.foldlake.benchmarks.peers.PeerSystem;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.apache.paimon.bucket.BucketFunction;
import org.apache.paimon.catalog.Catalog;
import org.apache.paimon.catalog.FileSystemCatalog;
import org.apache.paimon.catalog.Identifier;
import org.apache.paimon.data.BinaryRow;
import org.apache.paimon.disk.IOManager;
import org.apache.paimon.fs.local.LocalFileIO;
import org.apache.paimon.table.FileStoreTable;
import org.apache.paimon.table.sink.BatchTableCommit;
import org.apache.paimon.table.sink.BatchTableWrite;
import org.apache.paimon.table.sink.BatchWriteBuilder;
import org.apache.paimon.table.sink.CommitMessage;
import org.apache.paimon.table.sink.StreamTableCommit;
import org.apache.paimon.table.sink.StreamTableWrite;
import org.apache.paimon.table.sink.StreamWriteBuilder;
import org.apache.paimon.table.source.DataSplit;
import org.apache.paimon.table.source.ReadBuilder;
import org.apache.paimon.table.source.Split;
import org.apache.paimon.table.source.StreamTableScan;
import org.apache.paimon.table.source.TableRead;
import org.apache.paimon.types.DataTypes;
import org.apache.paimon.types.RowType;

/**
 * Apache Paimon through its Java API, driven as a Flink sink drives it: writers that own buckets,
 * and one checkpoint in flight, triggered every second. No Flink runtime, network, replication or
 * fsync is involved.
 */
public final class PaimonSystem implements PeerSystem {
  private static final int MAX_WRITER_COUNT = 16;
  private static final long CHECKPOINT_INTERVAL_MICROS = 1_000_000;
  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final long[] BARRIER = new long[0];

  /**
   * The fastest configuration found that gives before-images: Avro below the top level and for the
   * changelog.
   */
  private static final Map<String, String> TUNED_OPTIONS =
      Map.ofEntries(
          Map.entry("changelog-producer", "lookup"),
          Map.entry("changelog-file.format", "avro"),
          Map.entry("file.format.per.level", "0:avro,1:avro,2:avro,3:avro,4:avro"),
          Map.entry("metadata.stats-mode", "none"),
          Map.entry("parquet.enable.dictionary", "false"),
          Map.entry("lookup.cache-max-memory-size", "768mb"),
          Map.entry("lookup.cache-spill-compression", "lz4"),
          Map.entry("cache-page-size", "8kb"),
          Map.entry("snapshot.num-retained.min", "2"),
          Map.entry("snapshot.num-retained.max", "12"),
          Map.entry("snapshot.expire.execution-mode", "async"));

  /**
   * A writer's part of a checkpoint; {@code ended} says that it holds the writer's last changes.
   */
  private record PreparedPart(List<CommitMessage> messages, long changeCount, boolean ended) {}

  private final Traffic traffic;
  private final int bucketCount;
  private final Path directory;
  private final FileStoreTable table;
  private final BlockingQueue<PreparedPart> preparedParts = new LinkedBlockingQueue<>();
  private volatile long readerCpuNanos;

  private PaimonSystem(Workload workload, Path directory) throws Exception {
    traffic = workload.traffic();
    bucketCount = workload.bucketCount();
    this.directory = directory;
    Map<String, String> options = new HashMap<>(TUNED_OPTIONS);
    options.put("bucket", Integer.toString(bucketCount));
    Catalog catalog =
        new FileSystemCatalog(
            LocalFileIO.create(),
            new org.apache.paimon.fs.Path(directory.resolve("warehouse").toString()));
    Identifier identifier = Identifier.create("benchmark", "shipments");
    catalog.createDatabase(identifier.getDatabaseName(), false);
    catalog.createTable(identifier, PaimonRows.createSchema(options), false);
    table = (FileStoreTable) catalog.getTable(identifier);
  }

  public static void main(String[] arguments) {
    PeerRunner.runAndExit(Path.of(arguments[0]), PaimonSystem::new);
  }

  @Override
  public int getWriterCount() {
    return Math.min(MAX_WRITER_COUNT, bucketCount);
  }

  @Override
  public LongToIntFunction createPartitioner() {
    BucketFunction function =
        BucketFunction.create(table.coreOptions(), RowType.of(DataTypes.BIGINT()));
    BinaryRow keyRow = BinaryRow.singleColumn(0);
    return key -> {
      keyRow.setLong(0, key);
      return function.bucket(keyRow, bucketCount) % getWriterCount();
    };
  }

  /** Writes one Parquet run per bucket at the top level, without a changelog. */
  @Override
  public void preloadTable() throws Exception {
    Map<String, String> overrides = new HashMap<>(Map.of("changelog-producer", "none"));
    overrides.put("file.format.per.level", null);
    BatchWriteBuilder builder = table.copy(overrides).newBatchWriteBuilder();
    List<List<CommitMessage>> parts =
        TaskGroup.runInParallel(
            "preload", listWriterIndexes(), STEP_TIMEOUT, index -> preloadBuckets(builder, index));
    try (BatchTableCommit commit = builder.newCommit()) {
      commit.commit(parts.stream().flatMap(List::stream).toList());
    }
  }

  private List<CommitMessage> preloadBuckets(BatchWriteBuilder builder, int writerIndex)
      throws Exception {
    LongToIntFunction partitioner = createPartitioner();
    PaimonRows rows = new PaimonRows(traffic.seed());
    try (IOManager ioManager = createIoManager();
        BatchTableWrite write = builder.newWrite()) {
      write.withIOManager(ioManager);
      for (long key = 0; key < traffic.rowCount(); key++) {
        if (partitioner.applyAsInt(key) == writerIndex) {
          write.write(rows.createRow(key, Shipment.getPreloadVersion(traffic.seed(), key)));
        }
      }
      for (int bucket = writerIndex; bucket < bucketCount; bucket += getWriterCount()) {
        write.compact(BinaryRow.EMPTY_ROW, bucket, true);
      }
      return write.prepareCommit();
    }
  }

  @Override
  public void writeChanges(ChangeRouter router, RunClock clock, PeerMeasurements measurements)
      throws Exception {
    StreamWriteBuilder builder = table.newStreamWriteBuilder();
    try (TaskGroup tasks = new TaskGroup()) {
      for (int index : listWriterIndexes()) {
        var _ =
            tasks.startTask("writer-" + index, () -> runWriter(builder, router.getQueue(index)));
      }
      var _ = tasks.startTask("reader", () -> runStreamReader(clock, measurements));
      tasks.awaitTasks(
          "the checkpoints",
          List.of(
              tasks.startTask(
                  "committer", () -> runCheckpoints(builder, router, clock, measurements))),
          Duration.ofDays(1));
    }
  }

  /** Runs until it is interrupted. */
  @SuppressWarnings("ReferenceEquality") // END and BARRIER are sentinels.
  private void runWriter(StreamWriteBuilder builder, BlockingQueue<long[]> queue) throws Exception {
    PaimonRows rows = new PaimonRows(traffic.seed());
    try (IOManager ioManager = createIoManager();
        StreamTableWrite write = builder.newWrite()) {
      write.withIOManager(ioManager);
      long changeCount = 0;
      long checkpointId = 0;
      boolean ended = false;
      while (true) {
        long[] changes = queue.take();
        for (int i = 0; i < changes.length; i += 2) {
          write.write(rows.createRow(changes[i], changes[i + 1]));
        }
        changeCount += changes.length / 2;
        ended |= changes == ChangeRouter.END;
        if (changes == BARRIER) {
          preparedParts.add(
              new PreparedPart(
                  write.prepareCommit(
                      table.coreOptions().prepareCommitWaitCompaction(), ++checkpointId),
                  changeCount,
                  ended));
        }
      }
    }
  }

  private void runCheckpoints(
      StreamWriteBuilder builder,
      ChangeRouter router,
      RunClock clock,
      PeerMeasurements measurements)
      throws Exception {
    measurements.recordProgress(clock, 0, ProcessHandle.current(), 0);
    try (StreamTableCommit commit = builder.newCommit()) {
      long triggerMicros = 0;
      boolean ended = false;
      for (long checkpointId = 1; !ended; checkpointId++) {
        triggerMicros =
            Math.max(triggerMicros + CHECKPOINT_INTERVAL_MICROS, clock.getElapsedMicros());
        clock.waitUntil(triggerMicros);
        for (int index : listWriterIndexes()) {
          router.getQueue(index).put(BARRIER);
        }
        List<PreparedPart> parts = new ArrayList<>();
        while (parts.size() < getWriterCount()) {
          parts.add(preparedParts.take());
        }
        commit.commit(
            checkpointId, parts.stream().flatMap(part -> part.messages().stream()).toList());
        ended = parts.stream().allMatch(PreparedPart::ended);
        long changeCount = parts.stream().mapToLong(PreparedPart::changeCount).sum();
        measurements.recordProgress(
            clock,
            changeCount,
            ProcessHandle.current(),
            router.getCpuSeconds() + (double) readerCpuNanos / 1e9);
      }
    }
  }

  /**
   * Counts a change as delivered when a stream scan returns its split, before any decoding, and
   * samples one bucket of each snapshot. Runs until it is interrupted.
   */
  private void runStreamReader(RunClock clock, PeerMeasurements measurements) throws Exception {
    ReadBuilder builder =
        table
            .copy(Map.of("scan.mode", "latest"))
            .newReadBuilder()
            .withProjection(new int[] {PaimonRows.VERSION_INDEX});
    StreamTableScan scan = builder.newStreamScan();
    TableRead read = builder.newRead();
    int sampledBucket = 0;
    while (true) {
      List<Split> splits = scan.plan().splits();
      long receivedMicros = clock.getElapsedMicros();
      for (Split split : splits) {
        if (((DataSplit) split).bucket() == sampledBucket) {
          read.createReader(split)
              .forEachRemaining(row -> {
                if (row.getRowKind().isAdd()) {
                  measurements.recordDelivery(
                      clock,
                      row.getTimestamp(0, PaimonRows.TIMESTAMP_PRECISION).toMicros(),
                      receivedMicros);
                }
              });
        }
      }
      readerCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (splits.isEmpty()) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
      } else {
        sampledBucket = (sampledBucket + 1) % bucketCount;
      }
    }
  }

  @Override
  public Map<Long, Long> readVersions(Set<Long> keys) throws Exception {
    ReadBuilder builder =
        table.newReadBuilder().withProjection(new int[] {0, PaimonRows.VERSION_INDEX});
    List<Split> splits = builder.newScan().plan().splits();
    Map<Long, Long> versions = new ConcurrentHashMap<>();
    TaskGroup.runInParallel(
        "verify",
        listWriterIndexes(),
        STEP_TIMEOUT,
        index -> {
          for (int i = index; i < splits.size(); i += getWriterCount()) {
            builder
                .newRead()
                .createReader(splits.get(i))
                .forEachRemaining(row -> {
                  if (keys.contains(row.getLong(0))) {
                    versions.put(
                        row.getLong(0),
                        row.getTimestamp(1, PaimonRows.TIMESTAMP_PRECISION).toMicros());
                  }
                });
          }
          return index;
        });
    return versions;
  }

  private List<Integer> listWriterIndexes() {
    return IntStream.range(0, getWriterCount()).boxed().toList();
  }

  private IOManager createIoManager() throws IOException {
    return IOManager.create(Files.createDirectories(directory.resolve("local")).toString());
  }
}
