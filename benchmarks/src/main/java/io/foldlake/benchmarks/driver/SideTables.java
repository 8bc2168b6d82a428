package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Small tables beside the main one, each with a writer that inserts 100 rows once a second. */
final class SideTables implements AutoCloseable {
  private static final int COMMIT_ROW_COUNT = 100;

  private final FoldlakeClient client;
  private final Workload workload;
  private final Violations violations;
  private final List<Table> tables = new ArrayList<>();
  private final TaskGroup tasks = new TaskGroup();
  private final List<CompletableFuture<Void>> writerTasks = new ArrayList<>();
  private final LongAdder commitCount = new LongAdder();

  /** Creates the tables with the given indexes. */
  SideTables(
      FoldlakeClient client, Workload workload, List<Integer> indexes, Violations violations) {
    this.client = client;
    this.workload = workload;
    this.violations = violations;
    for (int index : indexes) {
      String name =
          "%s_side_%d_%d".formatted(workload.getTableName(), index, System.currentTimeMillis());
      tables.add(client.createTable(name, ShipmentSchema.TABLE, List.of(ShipmentSchema.KEY)));
    }
  }

  void startWriters(RunClock clock) {
    for (Table table : tables) {
      long offsetMicros = 1_000_000L * writerTasks.size() / tables.size();
      writerTasks.add(tasks.startTask("side-writer", () -> writeRows(table, clock, offsetMicros)));
    }
  }

  /** A second that passes during a commit is skipped. */
  private void writeRows(Table table, RunClock clock, long offsetMicros)
      throws InterruptedException {
    long seed = workload.traffic().seed();
    long rowCount = 0;
    try (TableWriter writer = table.openWriter()) {
      for (long second = 0;
          second < workload.schedule().getTotalSeconds();
          second = Math.max(second + 1, clock.getElapsedMicros() / 1_000_000)) {
        clock.waitUntil(second * 1_000_000 + offsetMicros);
        ShipmentBatchBuilder builder =
            new ShipmentBatchBuilder(client.getAllocator(), seed, COMMIT_ROW_COUNT);
        for (int row = 0; row < COMMIT_ROW_COUNT; row++, rowCount++) {
          builder.appendChange(rowCount, Shipment.getPreloadVersion(seed, rowCount), false);
        }
        try (VectorSchemaRoot batch = builder.buildBatch()) {
          var _ = writer.commitRows(batch);
        }
        commitCount.increment();
      }
    }
    violations.checkEqual(
        "The row count of table=" + table.getName() + " differs from its commits",
        rowCount,
        table.describeTable().rowCount());
  }

  /** Waits for the writers, drops the tables and logs the number of commits. */
  void finishWriters(Consumer<String> log) throws InterruptedException {
    tasks.awaitTasks("the writers of the side tables", writerTasks, workload.getStepTimeout());
    tables.forEach(Table::dropTable);
    if (!tables.isEmpty()) {
      log.accept(
          "%d side tables of this driver took %d commits"
              .formatted(tables.size(), commitCount.sum()));
    }
  }

  @Override
  public void close() {
    tasks.close();
  }
}
