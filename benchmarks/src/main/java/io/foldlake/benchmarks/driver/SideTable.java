package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.CommitResult;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** A new table with an open-loop writer, which inserts 100 rows once a second, and one reader. */
final class SideTable {
  private static final int COMMIT_ROW_COUNT = 100;

  private final Table table;
  private final Workload workload;
  private final Violations violations;
  private final long offsetMicros;
  private final StreamReader reader;
  private final Map<Integer, CompletableFuture<CommitResult>> commitsBySecond =
      new ConcurrentHashMap<>();
  private Digest writtenRows = Digest.EMPTY;

  /** The commits of all side tables are staggered over a second, by {@code tableIndex}. */
  SideTable(Table table, int tableIndex, Workload workload, Violations violations) {
    this.table = table;
    this.workload = workload;
    this.violations = violations;
    offsetMicros = 1_000_000L * tableIndex / workload.sideTableCount();
    reader =
        new StreamReader(
            new TrafficContext(workload, 0, RowSummary.mergeSummaries(List.of()), violations),
            new Subtask(0, Projection.FULL_ROW, null),
            null);
  }

  /** Returns once the last commit of {@link #writeRows} is delivered. */
  void readChanges(RunClock clock) {
    reader.readChanges(table, clock);
  }

  /** Returns when the schedule has ended and every sent commit is acknowledged. */
  void writeRows(BufferAllocator allocator, RunClock clock)
      throws InterruptedException, ExecutionException {
    // Each table has other values, so that a change from another table is detected.
    long seed = workload.traffic().seed() + offsetMicros;
    RowHasher hasher = new RowHasher(Projection.FULL_ROW);
    int totalSeconds = workload.schedule().getTotalSeconds();
    try (TableWriter writer = table.openWriter();
        ShipmentBatchBuilder builder =
            new ShipmentBatchBuilder(allocator, seed, COMMIT_ROW_COUNT)) {
      for (int second = 0;
          second < totalSeconds && clock.getElapsedMicros() < getSendMicros(totalSeconds);
          second++) {
        clock.waitUntil(getSendMicros(second));
        for (int row = 0; row < COMMIT_ROW_COUNT; row++) {
          long key = (long) second * COMMIT_ROW_COUNT + row;
          builder.appendChange(key, Shipment.getPreloadVersion(seed, key), false);
        }
        VectorSchemaRoot batch = builder.buildBatch();
        writtenRows = writtenRows.addDigest(hasher.computeDigest(batch));
        commitsBySecond.put(second, writer.commitRowsAsync(batch));
      }
      long lastSnapshotId = 0;
      for (CompletableFuture<CommitResult> commit : commitsBySecond.values()) {
        lastSnapshotId = Math.max(lastSnapshotId, commit.get().snapshotId());
      }
      reader.setEndSnapshotId(lastSnapshotId);
    }
  }

  /** A commit that was not sent, acknowledged or delivered counts until {@code nowMicros}. */
  void recordDeliveries(LatencySeries deliveries, long nowMicros) {
    for (int second = 0; second < workload.schedule().getTotalSeconds(); second++) {
      CompletableFuture<CommitResult> commit = commitsBySecond.get(second);
      long deliveredMicros =
          commit != null && commit.state() == Future.State.SUCCESS
              ? reader.getDecodedMicros((int) commit.resultNow().snapshotId() - 1, nowMicros)
              : nowMicros;
      deliveries.recordLatency(getSendMicros(second), deliveredMicros - getSendMicros(second));
    }
  }

  int getCommitCount() {
    return commitsBySecond.size();
  }

  /** Call it after the writer and the reader have returned. */
  void verifyRows() {
    violations.checkEqual(
        "The changelog of table=" + table.getName() + " differs from its commits",
        writtenRows,
        reader.getPosition().fold());
    violations.checkEqual(
        "The row count of table=" + table.getName() + " differs from its commits",
        writtenRows.rowCount(),
        table.describeTable().rowCount());
  }

  void dropTable() {
    table.dropTable();
  }

  private long getSendMicros(int second) {
    return second * 1_000_000L + offsetMicros;
  }
}
