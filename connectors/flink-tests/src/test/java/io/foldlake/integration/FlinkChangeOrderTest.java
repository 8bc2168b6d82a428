package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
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

  /** Without chaining, every edge can connect two parallelisms. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsOrderWhenVerticesAreRescaledSeparately(boolean isChainingEnabled) throws Exception {
    String source = "rescaled_source_" + isChainingEnabled;
    String target = "rescaled_target_" + isChainingEnabled;
    createTable(source, "'bucket_count' = '2'");
    createTable(target, "'bucket_count' = '2'");
    settings.put("parallelism.default", "1");
    settings.put("pipeline.operator-chaining.enabled", String.valueOf(isChainingEnabled));
    String insert =
        "INSERT INTO %s /*+ OPTIONS('sink.disjoint-keys' = 'true') */ SELECT * FROM %s /*+"
            + " OPTIONS('scan.consumer' = 'half%3$d') */ WHERE MOD(id, 2) = %3$d";
    JobGraph graph =
        FlinkTestCluster.planJob(
            cluster.createEnvironment("streaming", settings),
            insert.formatted(target, source, 0),
            insert.formatted(target, source, 1));
    int index = 0;
    for (JobVertex vertex : graph.getVerticesSortedTopologicallyFromSources()) {
      if (!vertex.isInputVertex()) {
        vertex.setParallelism(2 + index++ % 3);
      }
    }
    JobClient job = cluster.submitJob(graph);
    for (int round = 0; round < 4; round++) {
      commitRound(source, round);
      cluster.awaitConsumer(job, source, "half0");
      cluster.awaitConsumer(job, source, "half1");
    }
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows(target)).hasSameElementsAs(cluster.scanRows(source));
    // Two subtasks that commit the halves of an update can also finish in the right order.
    assertThat(IntStream.range(0, 4).filter(writerIndex -> hasWriter(target, writerIndex)))
        .hasSizeLessThanOrEqualTo(1);
  }

  private boolean hasWriter(String tableName, int writerIndex) {
    Table table = cluster.client.openTable(tableName);
    List<String> writerIds = new ArrayList<>();
    table.visitWriters(
        table.describeTable().snapshotId(),
        writers -> writers.forEach(writer -> writerIds.add(writer.writerId())));
    return writerIds.stream().anyMatch(id -> id.endsWith("-" + writerIndex));
  }

  /** The remedies that the refusal of overlapping statements names. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsKeyThatMovesBetweenUnionBranches(boolean hasVersion) throws Exception {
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
    String union =
        conditions.keySet().stream()
            .map(consumer ->
                "SELECT * FROM %s /*+ OPTIONS('scan.consumer' = '%s') */ WHERE %s"
                    .formatted(source, consumer, conditions.get(consumer)))
            .collect(Collectors.joining(" UNION ALL "));
    String insert =
        hasVersion
            ? "INSERT INTO %s SELECT id, weight FROM (SELECT *, ROW_NUMBER() OVER"
                + " (PARTITION BY id ORDER BY weight DESC) AS row_index FROM (%s)) WHERE row_index = 1"
            : "INSERT INTO %s %s ON CONFLICT DO DEDUPLICATE";
    JobClient job =
        cluster
            .createEnvironment("streaming", settings)
            .executeSql(insert.formatted(target, union))
            .getJobClient()
            .orElseThrow();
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
