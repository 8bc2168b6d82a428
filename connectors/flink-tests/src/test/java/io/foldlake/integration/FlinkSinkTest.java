package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements and jobs that must not damage the table that they write. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkSinkTest {
  private final FlinkTestCluster cluster;
  private final TableEnvironment batch;
  private final TableEnvironment streaming;

  FlinkSinkTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    batch = cluster.createEnvironment("batch", Map.of());
    streaming =
        cluster.createEnvironment(
            "streaming",
            Map.of("execution.checkpointing.interval", "100 ms", "restart-strategy.type", "none"));
  }

  private JobClient startJob(String insert) {
    return streaming.executeSql(insert).getJobClient().orElseThrow();
  }

  @Test
  void writesTargetColumnsThatFollowComputedColumn() throws Exception {
    batch.executeSql(
        "CREATE TABLE charged_parcels (id INT PRIMARY KEY NOT ENFORCED, weight INT, charge INT)"
            + " WITH ('merge_rule' = 'partial_update')");
    cluster.commitRows("charged_parcels", List.of(1, 10, 20));
    batch.executeSql(
        """
        CREATE TEMPORARY TABLE labelled (id INT PRIMARY KEY NOT ENFORCED, label AS id + 1, weight INT, charge INT)
        WITH ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = 'charged_parcels')
        """
            .formatted(cluster.getEndpoints()));
    batch.executeSql("INSERT INTO labelled (id, weight) VALUES (1, 11)").await();
    assertThat(cluster.scanRows("charged_parcels")).containsExactly(List.of(1, 11, 20));
  }

  @Test
  void keepsTableWhoseReplacementIsRefused() throws Exception {
    String key = " rates (PRIMARY KEY (id) NOT ENFORCED)";
    batch.executeSql("CREATE OR REPLACE TABLE" + key + " AS SELECT 1 AS id").await();
    for (String statement :
        List.of(
            "CREATE OR REPLACE TABLE rates AS SELECT 2 AS id",
            "REPLACE TABLE" + key + " AS SELECT * FROM rates")) {
      assertThatThrownBy(() -> batch.executeSql(statement).await())
          .hasStackTraceContaining("run DROP TABLE first");
      assertThat(cluster.scanRows("rates")).containsExactly(List.of(1));
    }
  }

  @Test
  void refusesNegativeTimeBeforeItIsCheckpointed() {
    batch.executeSql("CREATE TABLE births (id INT PRIMARY KEY NOT ENFORCED, born_at TIMESTAMP(3))");
    batch.executeSql("CREATE TABLE birth_times (id INT PRIMARY KEY NOT ENFORCED, born_at TIME(3))");
    cluster.commitRows("births", List.of(1, LocalDateTime.parse("1969-12-31T23:59:59")));
    assertThatThrownBy(() ->
            streaming
                .executeSql(
                    "INSERT INTO birth_times SELECT id, CAST(born_at AS TIME(3)) FROM births")
                .await())
        .hasStackTraceContaining("column=born_at has a TIME of milliseconds=-1000")
        .hasStackTraceContaining("SinkOperator.processElement");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void allowsNoSpeculativeAttemptOfWriter(String isChainingEnabled) {
    String name = "speculated_" + isChainingEnabled;
    var tables =
        cluster.createEnvironment(
            "batch", Map.of("pipeline.operator-chaining.enabled", isChainingEnabled));
    tables.executeSql("CREATE TABLE " + name + " (id INT PRIMARY KEY NOT ENFORCED)");
    tables
        .createStatementSet()
        .addInsertSql("INSERT INTO " + name + " VALUES (1)")
        .attachAsDataStream();
    assertThat(
            ((StreamTableEnvironmentImpl) tables)
                .execEnv()
                .getStreamGraph()
                .getJobGraph()
                .getVertices())
        .filteredOn(vertex -> vertex.getName().contains("Foldlake("))
        .map(JobVertex::isSupportsConcurrentExecutionAttempts)
        .containsExactly(false);
  }

  @Test
  void addsRowColumnWithAnyFieldNames() {
    String column = "detail ROW<`geo:lat` INT, `a: int32, b` ROW<`\"x>` INT, ` y` INT>>";
    batch.executeSql(
        "CREATE TABLE created_fields (id INT PRIMARY KEY NOT ENFORCED, " + column + ")");
    batch.executeSql("CREATE TABLE added_fields (id INT PRIMARY KEY NOT ENFORCED)");
    batch.executeSql("ALTER TABLE added_fields ADD " + column);
    assertThat(batch.from("added_fields").getResolvedSchema().getColumns())
        .isEqualTo(batch.from("created_fields").getResolvedSchema().getColumns());
  }

  /** Flink sends the only key to subtask 1 of 2, so the jobs use different writer ids. */
  @Test
  void failsSecondJobFromSameSavepointAtOtherParallelism() throws Exception {
    batch.executeSql("CREATE TABLE forked (id INT PRIMARY KEY NOT ENFORCED, customer BIGINT)");
    batch.executeSql(
        "CREATE TABLE forked_counts (customer BIGINT PRIMARY KEY NOT ENFORCED, row_count BIGINT)");
    String insert =
        "INSERT INTO forked_counts SELECT customer, COUNT(*)"
            + " FROM forked /*+ OPTIONS('scan.consumer' = '%s') */ GROUP BY customer";
    streaming.getConfig().set("parallelism.default", "1");
    JobClient original = startJob(insert.formatted("original"));
    cluster.awaitConsumer(original, "forked", "original");
    streaming.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(original));
    JobClient first = startJob(insert.formatted("first"));
    cluster.awaitConsumer(first, "forked", "first");
    streaming.getConfig().set("parallelism.default", "2");
    JobClient second = startJob(insert.formatted("second"));
    cluster.awaitConsumer(second, "forked", "second");

    cluster.commitRows("forked", List.of(1, 1));
    List<Throwable> failures = new ArrayList<>();
    for (var job : Map.of("first", first, "second", second).entrySet()) {
      try {
        cluster.awaitConsumer(job.getValue(), "forked", job.getKey());
        // A later checkpoint completes only after the commits of the earlier one.
        cluster.commitRows("forked", List.of(2, 1));
        cluster.awaitConsumer(job.getValue(), "forked", job.getKey());
        cluster.stopWithSavepoint(job.getValue());
      } catch (CompletionException e) {
        failures.add(e);
      }
    }
    assertThat(failures).hasSize(1);
    assertThat(failures.getFirst())
        .hasStackTraceContaining("does not match the restored checkpoint");
    assertThat(cluster.scanRows("forked_counts")).containsExactly(List.of(1L, 2L));
  }
}
