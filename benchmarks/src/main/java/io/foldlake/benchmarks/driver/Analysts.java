package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.LookupChecker;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableScanner;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** The open-loop lookups and the periodic scans of one driver. Thread-safe. */
final class Analysts {
  /**
   * One lookup in this many, and every single lookup of a sampled key, has all its columns
   * recomputed.
   */
  private static final int ROW_CHECK_INTERVAL = 16;

  /**
   * A lookup that is this late is dropped, which lowers the reported rate and bounds the backlog.
   */
  private static final long MAX_LOOKUP_DELAY_MICROS = 10_000_000;

  private static final int SCAN_PARALLELISM = 8;

  /** A finished scan, scheduled {@code scheduledMicros} into the run. */
  record Scan(long scheduledMicros, long latencyMicros, long snapshotId, Digest digest) {}

  private final TrafficContext context;
  private final boolean sendsMinSnapshot;
  private final Schedule schedule;
  private final KeySample sample;
  private final LatencySeries lookupLatencies = new LatencySeries();
  private final LatencySeries batchLatencies = new LatencySeries();
  private final LookupChecker lookupChecker;
  private final Queue<Scan> scans = new ConcurrentLinkedQueue<>();

  Analysts(TrafficContext context, boolean sendsMinSnapshot) {
    this.sendsMinSnapshot = sendsMinSnapshot;
    this.context = context;
    schedule = context.workload().schedule();
    sample = context.workload().createKeySample();
    lookupChecker = new LookupChecker(sample, context.violations());
  }

  LatencySeries getLookupLatencies() {
    return lookupLatencies;
  }

  LatencySeries getBatchLatencies() {
    return batchLatencies;
  }

  List<KeyEvent> getSampledLookups() {
    return lookupChecker.getSampledLookups();
  }

  List<Scan> getScans() {
    return List.copyOf(scans);
  }

  /** Sends one connection's lookups, from the distribution of the updates. */
  void runLookups(
      FoldlakeClient client,
      Table table,
      Workload.Lookups load,
      int connectionIndex,
      RunClock clock)
      throws InterruptedException, ExecutionException {
    boolean isSingle = load.batchKeyCount() == 1;
    LatencySeries latencies = isSingle ? lookupLatencies : batchLatencies;
    ChangeGenerator generator =
        context.createGenerator(
            isSingle ? context.workload().writerCount() + connectionIndex : -1 - connectionIndex);
    RowChecker checker =
        new RowChecker(client.getAllocator(), context.workload().traffic(), context.violations());
    Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    try (LookupSession session = table.openLookupSession();
        VectorSchemaRoot request =
            VectorSchemaRoot.create(ShipmentSchema.KEYS, client.getAllocator())) {
      for (long requestIndex = 0; ; requestIndex++) {
        long sendMicros =
            (requestIndex * load.connectionCount() + connectionIndex)
                * 1_000_000
                * load.batchKeyCount()
                / load.keysPerSecond();
        if (Math.max(sendMicros, clock.getElapsedMicros()) >= schedule.getTotalMicros()) {
          break;
        }
        long nowMicros = Math.max(sendMicros, clock.getElapsedMicros());
        if (nowMicros - sendMicros > MAX_LOOKUP_DELAY_MICROS
            || !schedule.areAnalystsActive(sendMicros)
            || !schedule.areAnalystsActive(nowMicros)) {
          continue;
        }
        clock.waitUntil(sendMicros);
        generator.setElapsedMicros(sendMicros);
        long[] keys = drawKeys(generator, load.batchKeyCount(), request);
        long minSnapshotId = context.acknowledgedSnapshotId().get();
        RowChecker rowChecker =
            requestIndex % ROW_CHECK_INTERVAL == 0 || (isSingle && sample.containsKey(keys[0]))
                ? checker
                : null;
        inFlight.addLast(
            session
                .lookUpRowsAsync(
                    request, sendsMinSnapshot ? table.createPosition(minSnapshotId) : null)
                .thenAccept(result -> {
                  latencies.recordLatency(sendMicros, clock.getElapsedMicros() - sendMicros);
                  try (result) {
                    checkLookup(keys, minSnapshotId, result, rowChecker);
                  }
                }));
        while (!inFlight.isEmpty() && inFlight.getFirst().isDone()) {
          inFlight.removeFirst().get();
        }
      }
      for (CompletableFuture<Void> lookup : inFlight) {
        lookup.get();
      }
    }
  }

  /** Draws {@code keyCount} keys, and also stores them in {@code request}. */
  static long[] drawKeys(ChangeGenerator generator, int keyCount, VectorSchemaRoot request) {
    long[] keys = new long[keyCount];
    BigIntVector vector = (BigIntVector) request.getVector(0);
    for (int index = 0; index < keyCount; index++) {
      keys[index] = generator.drawKey();
      vector.setSafe(index, keys[index]);
    }
    request.setRowCount(keyCount);
    return keys;
  }

  private void checkLookup(
      long[] keys, long minSnapshotId, LookupResult result, @Nullable RowChecker checker) {
    checkFreshness("A lookup", minSnapshotId, result.snapshotId());
    lookupChecker.checkResult(keys, result.snapshotId(), result.rows());
    if (checker != null) {
      // Callbacks of one session can run on two threads at once.
      synchronized (checker) {
        checker.checkRows("A lookup", result.rows());
      }
    }
  }

  /**
   * Runs this driver's turns of the periodic scan. A turn that passes during an earlier scan is
   * skipped.
   */
  void runScans(Table table, SqlGateway sql, DriverId driverId, RunClock clock)
      throws InterruptedException {
    // Aligned with the end of the measurement, and so with every attribution phase.
    int firstSecond = schedule.getEndSecond() % schedule.scanIntervalSeconds();
    for (int scanIndex :
        driverId.selectIndexes(
            Math.ceilDiv(
                schedule.getTotalSeconds() - firstSecond, schedule.scanIntervalSeconds()))) {
      long intervalMicros = schedule.scanIntervalSeconds() * 1_000_000L;
      long startMicros = firstSecond * 1_000_000L + scanIndex * intervalMicros;
      if (schedule.areAnalystsActive(startMicros)
          && clock.getElapsedMicros() < startMicros + intervalMicros) {
        clock.waitUntil(startMicros);
        scanTable(table, sql, startMicros, clock);
      }
    }
  }

  private void scanTable(Table table, SqlGateway sql, long startMicros, RunClock clock)
      throws InterruptedException {
    long minSnapshotId = context.acknowledgedSnapshotId().get();
    long snapshotId;
    Digest digest;
    if (context.workload().getScanProjection().isFiltered()) {
      // A query reads one snapshot, so the last column is that of the aggregate.
      long[] row =
          sql.readRow(
              """
              FROM (SELECT count(*), coalesce(sum(charge) * 100, 0)::BIGINT FROM "%1$s" WHERE status = '%2$s'),
                (SELECT max(snapshot_id) FROM snapshots('%1$s'))\
              """
                  .formatted(table.getName(), Projection.FILTER_STATUS));
      digest = new Digest(row[0], 0, row[1]);
      snapshotId = row[2];
    } else {
      try (TableScanner scanner =
          table.openScanner(
              ScanRequest.ALL_ROWS
                  .withColumns(Projection.CHARGES.columns())
                  .withParallelism(SCAN_PARALLELISM))) {
        digest = computeDigest(scanner, Projection.CHARGES);
        snapshotId = scanner.getSnapshotId();
      }
    }
    checkFreshness("A scan", minSnapshotId, snapshotId);
    scans.add(new Scan(startMicros, clock.getElapsedMicros() - startMicros, snapshotId, digest));
  }

  /** Reads the remaining rows of a scan. */
  static Digest computeDigest(TableScanner scanner, Projection projection) {
    AtomicReference<Digest> digest = new AtomicReference<>(Digest.EMPTY);
    scanner.readBatchesInParallel(batch ->
        digest.accumulateAndGet(new RowHasher(projection).computeDigest(batch), Digest::addDigest));
    return requireNonNull(digest.get());
  }

  private void checkFreshness(String source, long minSnapshotId, long snapshotId) {
    if (snapshotId < minSnapshotId) {
      context
          .violations()
          .addViolation(
              "%s missed an acknowledged commit: snapshot_id=%d acknowledged_snapshot_id=%d"
                  .formatted(source, snapshotId, minSnapshotId));
    }
  }
}
