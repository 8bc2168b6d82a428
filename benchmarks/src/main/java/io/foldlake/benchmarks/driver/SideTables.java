package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.ShipmentSchema;
import io.foldlake.benchmarks.workload.Workload;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One driver's share of the small tables beside the main one. */
final class SideTables implements AutoCloseable {
  private final FoldlakeClient client;
  private final Workload workload;
  private final List<SideTable> tables = new ArrayList<>();
  private final TaskGroup tasks = new TaskGroup();
  private final List<CompletableFuture<Void>> trafficTasks = new ArrayList<>();
  private final LatencySeries deliveryLatencies = new LatencySeries();

  /** Creates the tables with the given indexes. */
  SideTables(
      FoldlakeClient client, Workload workload, List<Integer> indexes, Violations violations) {
    this.client = client;
    this.workload = workload;
    for (int index : indexes) {
      String name =
          "%s_side_%d_%d".formatted(workload.getTableName(), index, System.currentTimeMillis());
      Table table = client.createTable(name, ShipmentSchema.TABLE, List.of(ShipmentSchema.KEY));
      tables.add(new SideTable(table, index, workload, violations));
    }
  }

  void startTraffic(RunClock clock) {
    for (SideTable table : tables) {
      trafficTasks.add(tasks.startTask("side-reader", () -> table.readChanges(clock)));
      trafficTasks.add(
          tasks.startTask("side-writer", () -> table.writeRows(client.getAllocator(), clock)));
    }
  }

  /**
   * Waits for the writers and readers, verifies and drops the tables, and logs the commit count.
   */
  void finishTraffic(RunClock clock, Consumer<String> log) throws InterruptedException {
    try {
      tasks.awaitTasks("the side tables", trafficTasks, workload.getStepTimeout());
    } finally {
      tables.forEach(table -> table.recordDeliveries(deliveryLatencies, clock.getElapsedMicros()));
    }
    tables.forEach(SideTable::verifyRows);
    tables.forEach(SideTable::dropTable);
    if (!tables.isEmpty()) {
      log.accept(
          "%d side tables of this driver took %d commits"
              .formatted(tables.size(), tables.stream().mapToInt(SideTable::getCommitCount).sum()));
    }
  }

  LatencySeries getDeliveryLatencies() {
    return deliveryLatencies;
  }

  @Override
  public void close() {
    tasks.close();
  }
}
