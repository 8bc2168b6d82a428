package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs in which the changes of one key can take different paths to the sink. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkChangeOrderTest {
  private static final int KEY_COUNT = 100;

  private final FlinkTestCluster cluster;
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of("restart-strategy.type", "none", "execution.checkpointing.interval", "200 ms"));

  FlinkChangeOrderTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  private void createTable(String name, String options) {
    cluster
        .createEnvironment("streaming", settings)
        .executeSql(
            "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT) WITH (%s)"
                .formatted(name, options));
  }

  /** Moves every weight between the ranges below and above 10 in each round. */
  private void commitRound(String table, int round) {
    cluster.commitRows(
        table,
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> List.of(key, round + (key + round) % 2 * 20))
            .toArray(List<?>[]::new));
  }

  @Test
  void keepsOrderInDataStreamWithIdleTimeoutAcrossRescaling() throws Exception {
    createTable("idle_source", "'bucket_count' = '5'");
    createTable("idle_copy", "'bucket_count' = '5'");
    commitRound("idle_source", 0);
    for (int parallelism : List.of(3, 2)) {
      settings.put("parallelism.default", "" + parallelism);
      settings.put("table.exec.source.idle-timeout", "100 ms");
      StreamTableEnvironment tables = cluster.createEnvironment("streaming", settings);
      tables.executeSql(
          "CREATE TEMPORARY TABLE events (weighed_at AS TO_TIMESTAMP_LTZ(weight, 3), WATERMARK FOR"
              + " weighed_at AS weighed_at) WITH ('scan.consumer' = 'job') LIKE idle_source");
      DataStream<Row> changes =
          tables.toChangelogStream(tables.sqlQuery("SELECT id, weight FROM events"));
      JobClient job =
          tables
              .fromChangelogStream(
                  changes.map(row -> row, changes.getType()),
                  Schema.newBuilder().primaryKey("id").build())
              .executeInsert("idle_copy")
              .getJobClient()
              .orElseThrow();
      cluster.awaitConsumer(job, "idle_source", "job");
      commitRound("idle_source", parallelism);
      cluster.awaitConsumer(job, "idle_source", "job");
      settings.put("execution.state-recovery.path", cluster.stopWithSavepoint(job));
      assertThat(cluster.scanRows("idle_copy")).hasSameElementsAs(cluster.scanRows("idle_source"));
    }
  }

  @Test
  void keepsKeyThatMovesWithoutBeforeImages() throws Exception {
    List.of("open_rows", "closed_rows", "all_rows")
        .forEach(name -> createTable(name, "'bucket_count' = '2'"));
    var statements = cluster.createEnvironment("streaming", settings).createStatementSet();
    for (String source : List.of("open_rows", "closed_rows")) {
      cluster.commitRows(source, List.of(1, 1));
      statements.addInsertSql(
          "INSERT INTO all_rows /*+ OPTIONS('sink.before-images' = 'false') */ SELECT * FROM "
              + source
              + " /*+ OPTIONS('scan.consumer' = 'job') */");
    }
    JobClient job = statements.execute().getJobClient().orElseThrow();
    cluster.awaitConsumer(job, "closed_rows", "job");
    cluster.awaitConsumer(job, "open_rows", "job");
    cluster.client.openTable("open_rows").restoreTable(0);
    cluster.awaitConsumer(job, "open_rows", "job");
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows("all_rows")).containsExactly(List.of(1, 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsKeyThatMovesBetweenTwoStatements(boolean hasVersion) throws Exception {
    String source = "moving_source_" + hasVersion;
    String target = "moving_target_" + hasVersion;
    createTable(source, "'bucket_count' = '2'");
    createTable(
        target,
        hasVersion
            ? "'merge_rule' = 'version', 'version_column' = 'weight'"
            : "'bucket_count' = '2'");
    commitRound(source, 0);
    Map<String, String> conditions = Map.of("low", "weight < 10", "high", "weight >= 10");
    var statements = cluster.createEnvironment("streaming", settings).createStatementSet();
    conditions.forEach((consumer, condition) ->
        statements.addInsertSql(
            "INSERT INTO %s SELECT * FROM %s /*+ OPTIONS('scan.consumer' = '%s') */ WHERE %s"
                .formatted(target, source, consumer, condition)));
    JobClient job = statements.execute().getJobClient().orElseThrow();
    for (int round = 0; round < 3; round++) {
      commitRound(source, round);
      for (String consumer : conditions.keySet()) {
        cluster.awaitConsumer(job, source, consumer);
      }
    }
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows(target)).hasSameElementsAs(cluster.scanRows(source));
  }
}
