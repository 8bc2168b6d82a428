package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.PreloadPart;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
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
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Writes or reads one driver's share of a whole table in parallel, and summarizes the rows. */
final class TableLoader {
  private static final int MAX_THREAD_COUNT = 32;
  private static final int RESUME_BATCH_KEY_COUNT = 1024;

  private final Table table;
  private final Connections connections;
  private final BufferAllocator allocator;
  private final Workload workload;
  private final DriverId driverId;
  private final List<String> gateways;
  private final int threadCount;
  private final LongAdder rowCount = new LongAdder();

  TableLoader(Table table, Connections connections, Workload workload, DriverId driverId) {
    this.table = table;
    this.connections = connections;
    this.workload = workload;
    this.driverId = driverId;
    FoldlakeClient client = connections.openClient();
    allocator = client.getAllocator();
    gateways = Driver.listGateways(client.describeCluster());
    // A thread waits for one gateway at a time, so a large cluster needs one for each of them.
    threadCount =
        Math.clamp(
            Math.max(
                Math.min(Runtime.getRuntime().availableProcessors(), 16),
                Math.ceilDiv(gateways.size(), driverId.count())),
            2,
            MAX_THREAD_COUNT);
  }

  /**
   * Commits the initial rows. The summary is of the generated rows, not of what the table returns.
   *
   * @param isByBucket whether each commit has the keys of one bucket
   */
  RowSummary preloadRows(boolean isByBucket, Consumer<String> log) throws InterruptedException {
    return writeParts(listParts(isByBucket), isByBucket, log);
  }

  /** Commits what an interrupted preload left out. A commit is atomic, so one key stands for it. */
  void resumePreload(boolean isByBucket, Consumer<String> log) throws InterruptedException {
    List<PreloadPart> parts = listParts(isByBucket);
    List<PreloadPart> missingParts = new ArrayList<>();
    try (LookupSession session = table.openLookupSession();
        VectorSchemaRoot keys = VectorSchemaRoot.create(ShipmentSchema.KEYS, allocator)) {
      for (int from = 0; from < parts.size(); from += RESUME_BATCH_KEY_COUNT) {
        Map<Long, PreloadPart> partsByKey = new LinkedHashMap<>();
        for (PreloadPart part :
            parts.subList(from, Math.min(from + RESUME_BATCH_KEY_COUNT, parts.size()))) {
          long key = part.findNextKey(part.fromKey());
          ((BigIntVector) keys.getVector(0)).setSafe(partsByKey.size(), key);
          partsByKey.put(key, part);
        }
        keys.setRowCount(partsByKey.size());
        try (LookupResult result = session.lookUpRows(keys)) {
          for (int row = 0; row < result.rows().getRowCount(); row++) {
            partsByKey.remove(
                ((BigIntVector) result.rows().getVector(ShipmentSchema.KEY)).get(row));
          }
        }
        missingParts.addAll(partsByKey.values());
      }
    }
    var _ = writeParts(missingParts, isByBucket, log);
  }

  private List<PreloadPart> listParts(boolean isByBucket) {
    List<PreloadPart> parts =
        PreloadPart.listParts(
            workload.traffic().rowCount(), isByBucket ? table.getBucketCount() : 1);
    return driverId.selectIndexes(parts.size()).stream()
        .map(parts::get)
        .filter(part -> part.findNextKey(part.fromKey()) < part.toKey())
        .toList();
  }

  private RowSummary writeParts(List<PreloadPart> parts, boolean isByBucket, Consumer<String> log)
      throws InterruptedException {
    Queue<PreloadPart> queue = new ConcurrentLinkedQueue<>(parts);
    AtomicInteger nextWriterIndex = new AtomicInteger(driverId.index() * threadCount);
    // By bucket, a snapshot keeps all owners busy only if it has a commit for most buckets.
    int maxInFlightCount =
        isByBucket
            ? Math.clamp(
                Math.ceilDiv(3 * table.getBucketCount() / 2, threadCount * driverId.count()), 2, 8)
            : 2;
    return runThreads(
        "preload",
        log,
        summary -> {
          try (FoldlakeClient client =
                  connections.connectToGateway(gateways, nextWriterIndex.getAndIncrement());
              TableWriter writer = client.openTable(table.getName()).openWriter()) {
            writeCommits(writer, queue, maxInFlightCount, summary);
          }
        });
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

  private void writeCommits(
      TableWriter writer,
      Queue<PreloadPart> parts,
      int maxInFlightCount,
      RowSummary.Builder summary) {
    long seed = workload.traffic().seed();
    Deque<CompletableFuture<CommitResult>> inFlight = new ArrayDeque<>();
    for (PreloadPart part = parts.poll(); part != null; part = parts.poll()) {
      long[] keys = part.listKeys();
      ShipmentBatchBuilder builder = new ShipmentBatchBuilder(allocator, seed, keys.length);
      for (long key : keys) {
        builder.appendChange(key, Shipment.getPreloadVersion(seed, key), false);
      }
      try (VectorSchemaRoot batch = builder.buildBatch()) {
        summary.addBatch(batch);
        if (inFlight.size() == maxInFlightCount) {
          inFlight.removeFirst().join();
        }
        inFlight.addLast(writer.commitRowsAsync(batch));
      }
      rowCount.add(keys.length);
    }
    inFlight.forEach(CompletableFuture::join);
  }

  /**
   * Each bucket is read at the then latest snapshot: they differ only by compactions, and an
   * earlier one would expire.
   */
  private void scanBuckets(
      Queue<Integer> buckets, Violations violations, RowSummary.Builder summary) {
    RowChecker checker = new RowChecker(allocator, workload.traffic(), violations);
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
