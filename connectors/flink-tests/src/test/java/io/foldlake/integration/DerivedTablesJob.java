package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/**
 * A job that derives three tables from one: a copy, totals by group in Flink's state, and the
 * number of changes of each key in an aggregation table, where any lost or repeated row shows.
 */
final class DerivedTablesJob implements AutoCloseable {
  /** The rows that pass before a task throws. Negative for never. */
  static final AtomicLong ROWS_UNTIL_FAILURE = new AtomicLong(-1);

  /** The rows that pass at full speed; later ones wait. Negative for all. */
  static final AtomicLong ROWS_UNTIL_SLOWDOWN = new AtomicLong(-1);

  private static final int KEY_COUNT = 30_000;

  private final FlinkTestCluster cluster;
  private final String prefix;
  private final Table source;
  private final TableWriter writer;
  private final Random random = new Random(7);
  private final long loadedSnapshotId;
  private final boolean isCopyOnly;
  private JobClient running;

  /**
   * @param isCopyOnly whether the job writes only the copy, whose sink then allows replays
   */
  DerivedTablesJob(FlinkTestCluster cluster, String prefix, boolean isCopyOnly) {
    this.isCopyOnly = isCopyOnly;
    this.cluster = cluster;
    this.prefix = prefix;
    StreamTableEnvironment tables = cluster.createEnvironment("batch", Map.of());
    for (String definition :
        List.of(
            "source (id INT PRIMARY KEY NOT ENFORCED, amount BIGINT) WITH ('bucket_count' = '7')",
            "copy (id INT PRIMARY KEY NOT ENFORCED, amount BIGINT)",
            "totals (group_id INT PRIMARY KEY NOT ENFORCED, amount BIGINT)",
            "counts (id INT PRIMARY KEY NOT ENFORCED, change_count BIGINT)"
                + " WITH ('merge_rule' = 'aggregation', 'aggregate.change_count' = 'sum')")) {
      tables.executeSql("CREATE TABLE " + prefix + definition);
    }
    source = cluster.client.openTable(prefix + "source");
    writer = source.openWriter();
    loadedSnapshotId =
        commitChanges(
            IntStream.range(0, KEY_COUNT).<List<?>>mapToObj(id -> List.of(id, id, "U")).toList());
  }

  private long commitChanges(List<List<?>> changes) {
    List<Field> fields = new ArrayList<>(source.getSchema().getFields());
    fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    try (VectorSchemaRoot rows =
        ArrowValues.createBatch(new Schema(fields), changes, cluster.client.getAllocator())) {
      return writer.commitRows(rows).snapshotId();
    }
  }

  /** Commits upserts and deletes, half of them to a few hot keys. */
  synchronized long commitRandomChanges() {
    return commitChanges(
        IntStream.range(0, 300)
            .<List<?>>mapToObj(index ->
                List.of(
                    random.nextInt(index % 2 == 0 ? 20 : KEY_COUNT),
                    random.nextInt(1_000_000),
                    random.nextInt(5) == 0 ? "D" : "U"))
            .toList());
  }

  void startJob(int parallelism, @Nullable String restorePath) {
    Map<String, String> settings = new HashMap<>();
    settings.put("parallelism.default", "" + parallelism);
    settings.put("execution.checkpointing.interval", "200 ms");
    settings.put(
        "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    settings.put("restart-strategy.type", "fixed-delay");
    settings.put("restart-strategy.fixed-delay.attempts", "1000");
    settings.put("restart-strategy.fixed-delay.delay", "100 ms");
    if (restorePath != null) {
      settings.put("execution.state-recovery.path", restorePath);
    }
    StreamTableEnvironment tables = cluster.createEnvironment("streaming", settings);
    for (String consumer : listConsumers()) {
      tables.executeSql(
          ("CREATE TEMPORARY VIEW %s_input AS SELECT * FROM %ssource"
                  + " /*+ OPTIONS('scan.snapshot-id' = '%d', 'scan.consumer' = '%s') */")
              .formatted(consumer, prefix, loadedSnapshotId, consumer));
    }
    var statements = tables.createStatementSet();
    statements.addInsertSql(
        "INSERT INTO %scopy /*+ OPTIONS('sink.allow-replay' = '%b') */ SELECT * FROM copy_input"
            .formatted(prefix, isCopyOnly));
    if (!isCopyOnly) {
      tables.createTemporaryView(
          "changes",
          tables
              .toChangelogStream(tables.from("counts_input"))
              .map(DerivedTablesJob::countChange, Types.ROW(Types.INT, Types.LONG)));
      statements
          .addInsertSql("INSERT INTO " + prefix + "counts SELECT * FROM changes")
          .addInsertSql(
              "INSERT INTO %stotals SELECT MOD(id, 5000), SUM(amount) FROM totals_input GROUP BY MOD(id, 5000)"
                  .formatted(prefix));
    }
    running = statements.execute().getJobClient().orElseThrow();
  }

  /** Each derived table has its own source, and so its own failover regions. */
  private List<String> listConsumers() {
    return isCopyOnly ? List.of("copy") : List.of("copy", "totals", "counts");
  }

  private static Row countChange(Row change) throws InterruptedException {
    if (ROWS_UNTIL_FAILURE.getAndUpdate(count -> Math.max(-1, count - 1)) == 0) {
      throw new IllegalStateException("An injected task failure");
    }
    if (ROWS_UNTIL_SLOWDOWN.getAndUpdate(count -> count > 0 ? count - 1 : count) == 0) {
      Thread.sleep(1);
    }
    return Row.ofKind(RowKind.INSERT, change.getField(0), 1L);
  }

  /** Waits until a completed checkpoint has every change committed so far. */
  void awaitCheckpointedChanges() throws InterruptedException {
    long snapshotId = commitRandomChanges();
    ProcessCluster.waitUntil(() -> {
      checkRunning();
      return source.listConsumers().stream()
              .filter(consumer -> consumer.snapshotId() >= snapshotId)
              .count()
          == listConsumers().size();
    });
  }

  private void checkRunning() {
    if (running.getJobStatus().join().isGloballyTerminalState()) {
      running.getJobExecutionResult().join();
    }
  }

  String triggerSavepoint() {
    return running
        .triggerSavepoint(cluster.getSavepointDirectory(), SavepointFormatType.CANONICAL)
        .join();
  }

  String stopWithSavepoint() {
    return cluster.stopWithSavepoint(running);
  }

  /** Cancels the job, which cuts off its commits, and returns its last checkpoint. */
  String cancelJob() throws InterruptedException {
    close();
    return cluster
        .flink
        .getArchivedExecutionGraph(running.getJobID())
        .join()
        .getCheckpointStatsSnapshot()
        .getHistory()
        .getLatestCompletedCheckpoint()
        .getExternalPath();
  }

  void awaitResult() {
    running.getJobExecutionResult().join();
  }

  Table openTable(String suffix) {
    return cluster.client.openTable(prefix + suffix);
  }

  /** Compares the derived tables with what the Java client reads from the idle source. */
  void verifyTables() {
    Map<Object, Object> rows = readTable("source");
    assertThat(readTable("copy")).isEqualTo(rows);
    if (!isCopyOnly) {
      assertThat(readTable("totals"))
          .isEqualTo(
              rows.entrySet().stream()
                  .collect(
                      Collectors.toMap(
                          row -> (int) row.getKey() % 5000,
                          row -> (long) row.getValue(),
                          Long::sum)));
      assertThat(readTable("counts")).isEqualTo(countChanges());
    }
  }

  private Map<Object, Object> readTable(String suffix) {
    return cluster.scanRows(prefix + suffix).stream()
        .collect(Collectors.toMap(List::getFirst, List::getLast));
  }

  private Map<Object, Long> countChanges() {
    Map<Object, Long> counts = new HashMap<>();
    try (ChangelogReader reader =
        source.openChangelogReader(
            ChangelogRequest.startAfter(0)
                .withEndSnapshotId(source.describeTable().snapshotId()))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        for (int index = 0; index < batch.rows().getRowCount(); index++) {
          counts.merge(batch.rows().getVector("id").getObject(index), 1L, Long::sum);
        }
      }
    }
    return counts;
  }

  @Override
  public void close() throws InterruptedException {
    if (running != null && !running.getJobStatus().join().isGloballyTerminalState()) {
      running.cancel().join();
      ProcessCluster.waitUntil(() -> running.getJobStatus().join() == JobStatus.CANCELED);
    }
  }
}
