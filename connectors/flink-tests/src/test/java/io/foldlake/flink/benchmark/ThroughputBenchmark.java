package io.foldlake.flink.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Times jobs of one task slot against FOLDLAKE_ENDPOINT, from their submission to the checkpoint
 * that has their last row. docs/internals/fault-tests.md has the command.
 */
class ThroughputBenchmark {
  private static final String ENDPOINT = System.getenv("FOLDLAKE_ENDPOINT");
  private static final long ROW_COUNT = Long.getLong("rowCount", 4_000_000);
  private static final int RUN_COUNT = Integer.getInteger("runCount", 3);

  @TempDir private Path directory;

  @Test
  void measureThroughput() throws Exception {
    String name = "flink_" + UUID.randomUUID().toString().substring(0, 8);
    try (FoldlakeClient client = FoldlakeClient.connectTo(ENDPOINT.split(","));
        ShipmentTraffic traffic = new ShipmentTraffic(client, name, ROW_COUNT)) {
      Table source = traffic.getTable();
      traffic.loadRows();
      long loadedSnapshotId = traffic.awaitChanges();
      for (long count = 0; count < 2 * ROW_COUNT; count += ShipmentTraffic.MAX_COMMIT_ROW_COUNT) {
        traffic.submitChanges(ShipmentTraffic.MAX_COMMIT_ROW_COUNT);
      }
      long endSnapshotId = traffic.awaitChanges();
      long liveRowCount = source.describeTable().rowCount();
      long changeCount = countChanges(source, loadedSnapshotId, endSnapshotId);
      String changes = "'scan.mode' = 'changes', 'scan.snapshot-id' = '%d',";
      for (int run = 0; run < RUN_COUNT; run++) {
        String options = changes.formatted(loadedSnapshotId);
        timeJob("source, 14 columns", changeCount, source, options, "*", null);
        timeJob(
            "source, 4 columns",
            changeCount,
            source,
            options,
            "shipment_id, customer_id, status, charge",
            null);
        timeJob("source, snapshot", liveRowCount, source, "", "*", null);

        timeCopy(client, "copy of snapshot", liveRowCount, source, "");
        timeCopy(client, "copy of changes", ROW_COUNT + changeCount, source, changes.formatted(0));
        timeLookups(name);
      }
      source.dropTable();
    }
  }

  private void timeCopy(
      FoldlakeClient client, String label, long changeCount, Table source, String options)
      throws Exception {
    Table copy = ShipmentTraffic.createTable(client, source.getName() + "_copy");
    timeJob(label, changeCount, source, options, "*", copy.getName());
    assertThat(summarizeTable(copy.getName())).isEqualTo(summarizeTable(source.getName()));
    copy.dropTable();
  }

  /** Counts an update once, although it is two rows. */
  private static long countChanges(Table table, long afterSnapshotId, long endSnapshotId) {
    long changeCount = 0;
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(afterSnapshotId)
                .withEndSnapshotId(endSnapshotId)
                .withColumns(List.of()))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        for (int index = 0; index < batch.rows().getRowCount(); index++) {
          changeCount +=
              batch.rows().getVector("_kind").getObject(index).toString().equals("-U") ? 0 : 1;
        }
      }
    }
    return changeCount;
  }

  private TableEnvironment createEnvironment(String mode) {
    TableEnvironment tables =
        TableEnvironment.create(
            Configuration.fromMap(
                Map.of(
                    "execution.runtime-mode",
                    mode,
                    "pipeline.object-reuse",
                    System.getProperty("objectReuse", "false"),
                    "parallelism.default",
                    "1",
                    "execution.checkpointing.interval",
                    "1 s",
                    "execution.checkpointing.dir",
                    directory.toUri().toString())));
    tables.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'foldlake', 'endpoint' = '" + ENDPOINT + "')");
    tables.useCatalog("lake");
    return tables;
  }

  /** Without a target, the rows go to Flink's blackhole sink. */
  private void timeJob(
      String label, long changeCount, Table source, String options, String columns, String target)
      throws Exception {
    TableEnvironment tables = createEnvironment("streaming");
    long endSnapshotId = source.describeTable().snapshotId();
    source.deleteConsumer("benchmark");
    var query =
        tables.sqlQuery(
            "SELECT %s FROM %s /*+ OPTIONS(%s 'scan.consumer' = 'benchmark') */"
                .formatted(columns, source.getName(), options));
    var insert =
        target != null
            ? query.insertInto(target)
            : query.insertInto(TableDescriptor.forConnector("blackhole").build());
    Stopwatch stopwatch = new Stopwatch();
    JobClient job = insert.execute().getJobClient().orElseThrow();
    while (source
        .findConsumer("benchmark")
        .filter(c -> c.snapshotId() >= endSnapshotId)
        .isEmpty()) {
      assertThat(job.getJobStatus().get().isGloballyTerminalState()).isFalse();
      Thread.sleep(50);
    }
    job.stopWithSavepoint(false, directory.toUri().toString(), SavepointFormatType.NATIVE).get();
    stopwatch.printRate(label, changeCount);
  }

  private void timeLookups(String table) throws Exception {
    TableEnvironment tables = createEnvironment("streaming");
    tables.getConfig().set("table.exec.async-lookup.buffer-capacity", "2000");
    long lookupCount = ROW_COUNT / 4;
    tables.executeSql(
        """
        CREATE TEMPORARY TABLE probes (id BIGINT, arrival AS PROCTIME()) WITH (
          'connector' = 'datagen', 'rows-per-second' = '100000000', 'number-of-rows' = '%d',
          'fields.id.min' = '0', 'fields.id.max' = '%d')
        """
            .formatted(lookupCount, ROW_COUNT));
    var query =
        tables.sqlQuery(
            "SELECT id, status, charge FROM probes JOIN %s FOR SYSTEM_TIME AS OF arrival ON id = shipment_id"
                .formatted(table));
    Stopwatch stopwatch = new Stopwatch();
    query.executeInsert(TableDescriptor.forConnector("blackhole").build()).await();
    stopwatch.printRate("lookup join", lookupCount);
  }

  private Row summarizeTable(String table) throws Exception {
    try (var rows =
        createEnvironment("batch")
            .executeSql(
                "SELECT COUNT(*), SUM(charge * event_count), SUM(CAST(HASH_CODE(tracking_number || status) AS BIGINT)) FROM "
                    + table)
            .collect()) {
      return rows.next();
    }
  }

  private static final class Stopwatch {
    private final long startNanos = System.nanoTime();
    private final Duration startCpu = getCpuTime();

    private static Duration getCpuTime() {
      return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    void printRate(String label, long count) {
      System.out.printf(
          "%-20s %,12d a second %,12d a CPU-second of Flink%n",
          label,
          (long) (count * 1e9 / (double) (System.nanoTime() - startNanos)),
          count * 1000 / getCpuTime().minus(startCpu).toMillis());
    }
  }
}
