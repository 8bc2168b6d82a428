package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job chooses the latest snapshot once, when it is submitted. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
public class FlinkStartSnapshotTest {
  private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();
  private static final List<Integer> PASSED_VALUES = new CopyOnWriteArrayList<>();

  /** Fails its task at the first call. */
  public static final class FailOnceFunction extends ScalarFunction {
    private static final long serialVersionUID = 1;

    public Integer eval(Integer value) {
      if (!HAS_FAILED.getAndSet(true)) {
        throw new IllegalStateException("An injected task failure");
      }
      PASSED_VALUES.add(value);
      return value;
    }
  }

  private final FlinkTestCluster cluster;

  FlinkStartSnapshotTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private static void createTable(TableEnvironment tables, String name) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, version INT) WITH ('bucket_count' = '2')"
            .formatted(name));
  }

  @Test
  void readsOneCurrentSnapshotInEachExecutionOfBatchQuery() throws Exception {
    TableEnvironment tables = cluster.createEnvironment("batch", Map.of());
    createTable(tables, "scanned_twice");
    AtomicInteger committedVersion = new AtomicInteger();
    cluster.commitRows("scanned_twice", List.of(1, 0), List.of(2, 0));
    AtomicBoolean isWriting = new AtomicBoolean(true);
    CompletableFuture<Void> traffic =
        CompletableFuture.runAsync(() -> {
          for (int version = 1; isWriting.get(); version++) {
            cluster.commitRows("scanned_twice", List.of(1, version), List.of(2, version));
            committedVersion.set(version);
          }
        });
    try {
      var query =
          tables.sqlQuery(
              "SELECT version FROM scanned_twice WHERE id = 1 UNION ALL SELECT version FROM scanned_twice WHERE id = 2");
      for (int executionCount = 0; executionCount < 6; executionCount++) {
        int minVersion = committedVersion.get();
        List<Row> rows = CollectionUtil.iteratorToList(query.execute().collect());
        assertThat(rows).hasSize(2).containsOnly(rows.getFirst());
        assertThat(rows.getFirst().<Integer>getFieldAs(0)).isGreaterThanOrEqualTo(minVersion);
      }
    } finally {
      isWriting.set(false);
      traffic.get();
    }
  }

  @Test
  void refusesLookupInSnapshotOfAnotherTable() {
    TableEnvironment tables = cluster.createEnvironment("batch", Map.of());
    createTable(tables, "looked_up");
    String query =
        """
        SELECT b.version FROM (SELECT id, PROCTIME() AS arrival FROM looked_up) AS a
        JOIN looked_up /*+ OPTIONS('scan.snapshot-id' = '0', 'scan.table-id' = '%s') */
        FOR SYSTEM_TIME AS OF a.arrival AS b ON a.id = b.id
        """
            .formatted(cluster.client.openTable("looked_up").getTableId());
    assertThat(tables.explainSql(query)).contains("LookupJoin(");
    tables.executeSql("DROP TABLE looked_up");
    createTable(tables, "looked_up");
    assertThatThrownBy(() -> tables.explainSql(query)).hasStackTraceContaining("TABLE_NOT_FOUND");
  }

  @Test
  void refusesSnapshotIdThatADroppedTableIssued() {
    TableEnvironment tables = cluster.createEnvironment("batch", Map.of());
    createTable(tables, "reissued");
    cluster.commitRows("reissued", List.of(1, 1));
    String query = "SELECT * FROM reissued /*+ OPTIONS('scan.snapshot-id' = '1') */";
    assertThat(tables.explainSql(query)).contains("TableSourceScan");
    tables.executeSql("DROP TABLE reissued");
    createTable(tables, "reissued");
    assertThatThrownBy(() -> tables.explainSql(query)).hasStackTraceContaining("TABLE_NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          reissued_lookup | 'scan.mode' = 'changes', 'scan.snapshot-id' = '1' | FOR SYSTEM_TIME AS OF a.arrival
          reissued_stop   | 'scan.stop-snapshot-id' = '1'                     | ""
          """)
  void refusesLookupOrStopAtSnapshotIdOfDroppedTable(String name, String options, String clause) {
    TableEnvironment tables = cluster.createEnvironment("streaming", Map.of());
    createTable(tables, name);
    cluster.commitRows(name, List.of(1, 1));
    String query =
        ("SELECT b.version FROM (SELECT id, PROCTIME() AS arrival FROM %s) AS a"
                + " JOIN %s /*+ OPTIONS(%s%%s) */ %s AS b ON a.id = b.id")
            .formatted(name, name, options, clause);
    ExplainDetail detail = ExplainDetail.JSON_EXECUTION_PLAN;
    assertThat(tables.explainSql(query.formatted(""), detail)).contains("Join(");
    tables.executeSql("DROP TABLE " + name);
    createTable(tables, name);
    assertThatThrownBy(() -> tables.explainSql(query.formatted(""), detail))
        .hasStackTraceContaining("TABLE_NOT_FOUND");
    String tableOption =
        ", 'scan.table-id' = '%s'".formatted(cluster.client.openTable(name).getTableId());
    assertThat(tables.explainSql(query.formatted(tableOption), detail)).contains("Join(");
  }

  /** The adaptive scheduler creates a new enumerator at each restart. */
  @Test
  void keepsStartOfChangesAcrossRestartBeforeFirstCheckpoint() throws Exception {
    TableEnvironment tables =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "jobmanager.scheduler", "adaptive",
                "execution.target", "local",
                "rest.bind-address", "127.0.0.1",
                "rest.bind-port", "0",
                "execution.checkpointing.interval", "1 h",
                "execution.checkpointing.min-pause", "1 h",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.delay", "100 ms"));
    createTable(tables, "restarted");
    cluster.commitRows("restarted", List.of(1, 0));
    tables.createTemporarySystemFunction("fail_once", FailOnceFunction.class);
    tables.executeSql(
        "CREATE TEMPORARY TABLE discarded (version INT) WITH ('connector' = 'blackhole')");
    JobClient job =
        tables
            .executeSql(
                "INSERT INTO discarded SELECT fail_once(version) FROM restarted /*+ OPTIONS('scan.mode' = 'changes') */")
            .getJobClient()
            .orElseThrow();
    try {
      AtomicInteger version = new AtomicInteger();
      FlinkTestCluster.waitUntil(
          job,
          () -> {
            cluster.commitRows("restarted", List.of(2, version.incrementAndGet()));
            return !PASSED_VALUES.isEmpty();
          });
      assertThat(PASSED_VALUES).startsWith(1);
    } finally {
      job.cancel().join();
    }
  }
}
