package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRuleBatches;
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
  /** One lookup in this many, and every lookup of a sampled key, has all its columns recomputed. */
  private static final int ROW_CHECK_INTERVAL = 16;

  /**
   * A lookup that is this late is dropped, which lowers the reported rate and bounds the backlog.
   */
  private static final long MAX_LOOKUP_DELAY_MICROS = 10_000_000;

  private static final int SCAN_PARALLELISM = 8;

  /** A finished scan, scheduled {@code scheduledMicros} into the run. */
  record Scan(long scheduledMicros, long latencyMicros, long snapshotId, Digest digest) {}

  private final TrafficContext context;
  private final Schedule schedule;
  private final KeySample sample;
  private final LatencySeries lookupLatencies = new LatencySeries();
  private final Queue<KeyEvent> sampledLookups = new ConcurrentLinkedQueue<>();
  private final Queue<Scan> scans = new ConcurrentLinkedQueue<>();

  Analysts(TrafficContext context) {
    this.context = context;
    schedule = context.workload().schedule();
    sample = context.workload().createKeySample();
  }

  LatencySeries getLookupLatencies() {
    return lookupLatencies;
  }

  List<KeyEvent> getSampledLookups() {
    return List.copyOf(sampledLookups);
  }

  List<Scan> getScans() {
    return List.copyOf(scans);
  }

  /** Sends one connection's lookups, one key each, from the distribution of the updates. */
  void runLookups(FoldlakeClient client, Table table, int connectionIndex, RunClock clock)
      throws InterruptedException, ExecutionException {
    Workload.Analysts load = requireNonNull(context.workload().analysts());
    ChangeGenerator generator =
        context.createGenerator(context.workload().writerCount() + connectionIndex);
    RowChecker checker =
        new RowChecker(client.getAllocator(), context.workload().traffic(), context.violations());
    Deque<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
    try (LookupSession session = table.openLookupSession();
        VectorSchemaRoot keys =
            VectorSchemaRoot.create(ShipmentSchema.KEYS, client.getAllocator())) {
      keys.allocateNew();
      keys.setRowCount(1);
      for (long requestIndex = 0; ; requestIndex++) {
        long sendMicros =
            (requestIndex * load.connectionCount() + connectionIndex)
                * 1_000_000
                / load.lookupsPerSecond();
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
        long key = generator.drawKey();
        ((BigIntVector) keys.getVector(0)).set(0, key);
        long minSnapshotId = context.acknowledgedSnapshotId().get();
        RowChecker rowChecker =
            requestIndex % ROW_CHECK_INTERVAL == 0 || sample.containsKey(key) ? checker : null;
        inFlight.addLast(
            session
                .lookUpRowsAsync(keys)
                .thenAccept(result -> {
                  lookupLatencies.recordLatency(sendMicros, clock.getElapsedMicros() - sendMicros);
                  try (result) {
                    checkLookup(key, minSnapshotId, result, rowChecker);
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

  private void checkLookup(
      long key, long minSnapshotId, LookupResult result, @Nullable RowChecker checker) {
    VectorSchemaRoot rows = result.rows();
    boolean found = rows.getRowCount() > 0;
    checkFreshness("A lookup", minSnapshotId, result.snapshotId());
    if (rows.getRowCount() > 1
        || (found && ((BigIntVector) rows.getVector(ShipmentSchema.KEY)).get(0) != key)) {
      context
          .violations()
          .addViolation(
              "A lookup returned another row: key=%d snapshot_id=%d row_count=%d"
                  .formatted(key, result.snapshotId(), rows.getRowCount()));
    }
    if (checker != null) {
      // Callbacks of one session can run on two threads at once.
      synchronized (checker) {
        checker.checkRows("A lookup", rows);
      }
    }
    if (sample.containsKey(key)) {
      long version =
          found ? MergeRuleBatches.readState(sample.mergeRule(), rows, 0) : KeyEvent.ABSENT;
      sampledLookups.add(new KeyEvent(key, result.snapshotId(), KeyEvent.END_OF_SNAPSHOT, version));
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
    if (context.workload().getScanProjection() == Projection.FILTERED_CHARGES) {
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
                  .withColumns(Projection.CHARGES.getColumns())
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
