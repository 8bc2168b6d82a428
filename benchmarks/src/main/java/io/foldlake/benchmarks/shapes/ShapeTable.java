package io.foldlake.benchmarks.shapes;

import io.foldlake.benchmarks.driver.TaskGroup;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Hashing;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * A table and the model of its content: for every key, the version that the acknowledged commit
 * with the highest (snapshot id, commit index) wrote. Thread-safe.
 */
final class ShapeTable {
  static final int BATCH_ROW_COUNT = 65_536;

  private static final String CONSUMER = "verification";
  private static final int VERIFICATION_THREAD_COUNT = 8;
  private static final Duration VERIFICATION_TIMEOUT = Duration.ofMinutes(30);
  private static final long ABSENT = 0;

  private final Table table;
  private final BufferAllocator allocator;
  private final RowShape rowShape;
  private final int columnCount;
  private final AtomicLong lastVersion;
  private long[] commitOrders = new long[0];
  private long[] versions = new long[0];

  ShapeTable(FoldlakeClient client, String name, RowShape rowShape, int bucketCount, long seed) {
    this.rowShape = rowShape;
    allocator = client.getAllocator();
    columnCount = rowShape.getSchema().getFields().size();
    lastVersion = new AtomicLong(seed >>> 1);
    table =
        client.createTable(
            name,
            rowShape.getSchema(),
            rowShape.getPrimaryKey(),
            bucketCount,
            Map.of("snapshot_retention", "5s"));
    table.setConsumer(CONSUMER, table.createPosition(0));
  }

  Table getTable() {
    return table;
  }

  VectorSchemaRoot createBatch(int maxRowCount) {
    return rowShape.createBatch(allocator, Math.min(maxRowCount, BATCH_ROW_COUNT));
  }

  /**
   * Commits a new version of {@code keys} through {@code batch}; see {@link RowShape#fillBatch}.
   * The future gives the time of the acknowledgement, as a value of {@link
   * RunClock#getLocalMicros}.
   */
  CompletableFuture<Long> commitKeys(TableWriter writer, VectorSchemaRoot batch, int[] keys) {
    long version = lastVersion.incrementAndGet();
    Iterator<VectorSchemaRoot> batches =
        IntStream.iterate(0, from -> from < keys.length, from -> from + BATCH_ROW_COUNT)
            .mapToObj(from -> {
              rowShape.fillBatch(
                  batch, keys, from, Math.min(keys.length, from + BATCH_ROW_COUNT), _ -> version);
              return batch;
            })
            .iterator();
    return writer
        .commitBatchesAsync(() -> batches)
        .thenApply(result -> {
          long nowMicros = RunClock.getLocalMicros();
          recordCommit(keys, version, result);
          return nowMicros;
        });
  }

  private synchronized void recordCommit(int[] keys, long version, CommitResult result) {
    long order = result.snapshotId() << Integer.SIZE | result.commitIndex();
    for (int element : keys) {
      int key = element < 0 ? ~element : element;
      if (key >= versions.length) {
        versions = Arrays.copyOf(versions, key + key / 2 + 1);
        commitOrders = Arrays.copyOf(commitOrders, versions.length);
      }
      if (order >= commitOrders[key]) {
        commitOrders[key] = order;
        versions[key] = element < 0 ? ABSENT : version;
      }
    }
  }

  /**
   * Compares the model with a scan and with the fold of the whole changelog. Writers have stopped.
   */
  void verifyContent(Violations violations) throws InterruptedException {
    long snapshotId = table.describeTable().snapshotId();
    Digest expected = sumDigests(this::digestModel);
    violations.checkEqual(
        "The scan of table=" + table.getName(), expected, sumDigests(this::digestScan));
    violations.checkEqual(
        "The folded changelog of table=" + table.getName(),
        expected,
        sumDigests(threadIndex -> digestChanges(threadIndex, snapshotId, violations)));
  }

  private static Digest sumDigests(TaskGroup.IndexedTask<Digest> task) throws InterruptedException {
    return TaskGroup.runInParallel(
            "verification",
            IntStream.range(0, VERIFICATION_THREAD_COUNT).boxed().toList(),
            VERIFICATION_TIMEOUT,
            task)
        .stream()
        .reduce(Digest.EMPTY, Digest::addDigest);
  }

  private synchronized long[] getVersions() {
    return versions;
  }

  private Digest digestModel(int threadIndex) {
    long[] finalVersions = getVersions();
    int[] keys =
        IntStream.iterate(
                threadIndex,
                key -> key < finalVersions.length,
                key -> key + VERIFICATION_THREAD_COUNT)
            .filter(key -> finalVersions[key] != ABSENT)
            .toArray();
    Digest digest = Digest.EMPTY;
    try (VectorSchemaRoot batch = createBatch(BATCH_ROW_COUNT)) {
      for (int from = 0; from < keys.length; from += BATCH_ROW_COUNT) {
        rowShape.fillBatch(
            batch,
            keys,
            from,
            Math.min(keys.length, from + BATCH_ROW_COUNT),
            key -> finalVersions[key]);
        digest = digest.addDigest(digestRows(batch));
      }
    }
    return digest;
  }

  private Digest digestScan(int threadIndex) {
    Digest digest = Digest.EMPTY;
    for (int bucket : selectBuckets(threadIndex)) {
      try (TableScanner scanner =
          table.openScanner(ScanRequest.ALL_ROWS.withBuckets(List.of(bucket)))) {
        for (VectorSchemaRoot rows = scanner.readBatch();
            rows != null;
            rows = scanner.readBatch()) {
          digest = digest.addDigest(digestRows(rows));
        }
      }
    }
    return digest;
  }

  private List<Integer> selectBuckets(int threadIndex) {
    return IntStream.range(0, table.getBucketCount())
        .filter(bucket -> bucket % VERIFICATION_THREAD_COUNT == threadIndex)
        .boxed()
        .toList();
  }

  /** Each thread reads a range of snapshots. */
  private Digest digestChanges(int threadIndex, long snapshotId, Violations violations) {
    ChangelogRequest request =
        ChangelogRequest.startAfter(
                table.createPosition(snapshotId * threadIndex / VERIFICATION_THREAD_COUNT))
            .withEndSnapshotId(snapshotId * (threadIndex + 1) / VERIFICATION_THREAD_COUNT);
    Digest digest = Digest.EMPTY;
    try (ChangelogReader reader = table.openChangelogReader(request)) {
      for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        digest = digest.addDigest(digestRows(batch.rows()));
        if (batch.rows().getRowCount() > 0) {
          violations.checkEqual(
              "The column _snapshot_id",
              batch.snapshotId(),
              ((BigIntVector) batch.rows().getVector("_snapshot_id")).get(0));
        }
      }
    }
    return digest;
  }

  /** With a {@code _kind} column, the rows of kind -U and -D count negatively. */
  private Digest digestRows(VectorSchemaRoot rows) {
    long[] hashes = new long[rows.getRowCount()];
    for (FieldVector vector : rows.getFieldVectors().subList(0, columnCount)) {
      for (int row = 0; row < hashes.length; row++) {
        long value =
            vector.isNull(row)
                ? -1
                : vector instanceof BigIntVector integers
                    ? integers.get(row)
                    : vector.hashCode(row);
        hashes[row] = Hashing.mixBits(hashes[row] ^ value);
      }
    }
    VarCharVector kinds = (VarCharVector) rows.getVector("_kind");
    long rowCount = 0;
    long hashSum = 0;
    for (int row = 0; row < hashes.length; row++) {
      int sign =
          kinds != null && kinds.getDataBuffer().getByte(kinds.getStartOffset(row)) == '-' ? -1 : 1;
      rowCount += sign;
      hashSum += sign * hashes[row];
    }
    return new Digest(rowCount, hashSum, 0);
  }
}
