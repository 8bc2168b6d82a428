package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Writes or reads one driver's share of a whole table in parallel, and summarizes the rows. */
final class TableLoader {
  private static final int COMMIT_ROW_COUNT = 65_536;
  private static final int MAX_IN_FLIGHT_COMMIT_COUNT = 2;
  private static final int MAX_THREAD_COUNT = 32;
  private static final int RESUME_BATCH_KEY_COUNT = 1024;

  private final Table table;
  private final BufferAllocator allocator;
  private final Workload workload;
  private final DriverId driverId;
  private final int threadCount;
  private final LongAdder rowCount = new LongAdder();

  TableLoader(Table table, FoldlakeClient client, Workload workload, DriverId driverId) {
    this.table = table;
    allocator = client.getAllocator();
    this.workload = workload;
    this.driverId = driverId;
    // A thread waits for one node at a time, so a large cluster needs one for each of its nodes.
    threadCount =
        Math.clamp(
            Math.max(
                Math.min(Runtime.getRuntime().availableProcessors(), 16),
                Math.ceilDiv(client.describeCluster().nodes().size(), driverId.count())),
            2,
            MAX_THREAD_COUNT);
  }

  /**
   * Commits the initial rows. The summary is of the generated rows, not of what the table returns.
   */
  RowSummary preloadRows(Consumer<String> log) throws InterruptedException {
    Queue<Long> firstKeys = new ConcurrentLinkedQueue<>(listFirstKeys());
    return runThreads("preload", log, summary -> writeCommits(firstKeys, summary));
  }

  /** Commits what an interrupted preload left out. A commit is atomic, so one key stands for it. */
  void resumePreload(Consumer<String> log) throws InterruptedException {
    Queue<Long> missingKeys = new ConcurrentLinkedQueue<>();
    try (LookupSession session = table.openLookupSession();
        VectorSchemaRoot keys = VectorSchemaRoot.create(ShipmentSchema.KEYS, allocator)) {
      List<Long> firstKeys = listFirstKeys();
      for (int from = 0; from < firstKeys.size(); from += RESUME_BATCH_KEY_COUNT) {
        List<Long> batch =
            firstKeys.subList(from, Math.min(from + RESUME_BATCH_KEY_COUNT, firstKeys.size()));
        for (int row = 0; row < batch.size(); row++) {
          ((BigIntVector) keys.getVector(0)).setSafe(row, batch.get(row));
        }
        keys.setRowCount(batch.size());
        Set<Long> absentKeys = new TreeSet<>(batch);
        try (LookupResult result = session.lookUpRows(keys)) {
          for (int row = 0; row < result.rows().getRowCount(); row++) {
            absentKeys.remove(
                ((BigIntVector) result.rows().getVector(ShipmentSchema.KEY)).get(row));
          }
        }
        missingKeys.addAll(absentKeys);
      }
    }
    var _ = runThreads("preload", log, summary -> writeCommits(missingKeys, summary));
  }

  /** Returns the first key of each of this driver's commits. */
  private List<Long> listFirstKeys() {
    return driverId
        .selectIndexes((int) Math.ceilDiv(workload.traffic().rowCount(), COMMIT_ROW_COUNT))
        .stream()
        .map(index -> (long) index * COMMIT_ROW_COUNT)
        .toList();
  }

  /**
   * Scans the table, which no writer may change meanwhile, and checks every row against the
   * generator.
   */
  RowSummary scanRows(Violations violations, Consumer<String> log) throws InterruptedException {
    Queue<Integer> buckets =
        new ConcurrentLinkedQueue<>(driverId.selectIndexes(table.getBucketCount()));
    return runThreads("scan", log, summary -> scanBuckets(buckets, violations, summary));
  }

  private RowSummary runThreads(
      String name, Consumer<String> log, Consumer<RowSummary.Builder> task)
      throws InterruptedException {
    rowCount.reset();
    try (TaskGroup progress = new TaskGroup()) {
      var _ =
          progress.startTask(
              "progress",
              () -> {
                while (true) {
                  Thread.sleep(Duration.ofSeconds(10));
                  log.accept(
                      String.format(
                          Locale.ROOT, "%s: %,d rows in this driver", name, rowCount.sum()));
                }
              });
      return RowSummary.mergeSummaries(
          TaskGroup.runInParallel(
              name,
              IntStream.range(0, threadCount).boxed().toList(),
              workload.getStepTimeout(),
              _ -> {
                RowSummary.Builder summary =
                    new RowSummary.Builder(workload.createKeySample(), workload.listProjections());
                task.accept(summary);
                return summary.buildSummary();
              }));
    }
  }

  private void writeCommits(Queue<Long> firstKeys, RowSummary.Builder summary) {
    Traffic traffic = workload.traffic();
    Deque<CompletableFuture<CommitResult>> inFlight = new ArrayDeque<>();
    try (TableWriter writer = table.openWriter()) {
      for (Long firstKey = firstKeys.poll(); firstKey != null; firstKey = firstKeys.poll()) {
        long endKey = Math.min(firstKey + COMMIT_ROW_COUNT, traffic.rowCount());
        ShipmentBatchBuilder builder =
            new ShipmentBatchBuilder(allocator, traffic.seed(), (int) (endKey - firstKey));
        for (long key = firstKey; key < endKey; key++) {
          builder.appendChange(key, Shipment.getPreloadVersion(traffic.seed(), key), false);
        }
        try (VectorSchemaRoot batch = builder.buildBatch()) {
          summary.addBatch(batch);
          if (inFlight.size() == MAX_IN_FLIGHT_COMMIT_COUNT) {
            inFlight.removeFirst().join();
          }
          inFlight.addLast(writer.commitRowsAsync(batch));
        }
        rowCount.add(endKey - firstKey);
      }
    }
  }

  /**
   * Each bucket is read at the then latest snapshot: they differ only by compactions, and an
   * earlier one would expire.
   */
  private void scanBuckets(
      Queue<Integer> buckets, Violations violations, RowSummary.Builder summary) {
    RowChecker checker = new RowChecker(allocator, workload.traffic().seed(), violations);
    for (Integer bucket = buckets.poll(); bucket != null; bucket = buckets.poll()) {
      try (TableScanner scanner =
          table.openScanner(ScanRequest.ALL_ROWS.withBuckets(List.of(bucket)))) {
        for (VectorSchemaRoot batch = scanner.readBatch();
            batch != null;
            batch = scanner.readBatch()) {
          summary.addBatch(batch);
          checker.checkRows("A scan of bucket=" + bucket, batch);
          rowCount.add(batch.getRowCount());
        }
      }
    }
  }
}
