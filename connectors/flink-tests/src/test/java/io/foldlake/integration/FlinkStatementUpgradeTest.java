package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores stored jobs of two statements into one table; see docs/formats/flink-state.md. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkStatementUpgradeTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources");
  private static final Pattern COMMIT_POSITION =
      Pattern.compile("([0-9a-f]{8}(?:-[0-9a-f]+){4})/\\d+/\\d+");

  /** A fixture has the name of each table, at the length of an id, in place of its id. */
  private static final String KEPT_TABLE = "fixture_kept_000";

  private static final String DELETED_TABLE = "fixture_deleted0";
  private static final String TARGET_TABLE = "fixture_target00";
  private static final List<String> TABLE_NAMES = List.of(KEPT_TABLE, DELETED_TABLE, TARGET_TABLE);

  @TempDir private Path savepointDirectory;
  private final FlinkTestCluster cluster;
  private final TableEnvironment tables;

  FlinkStatementUpgradeTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "execution.checkpointing.interval", "100 ms",
                "parallelism.default", "1",
                "restart-strategy.type", "none"));
    for (String name : TABLE_NAMES) {
      tables.executeSql(
          "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, amount BIGINT) WITH ('bucket_count' = '2')"
              .formatted(name));
    }
    String alias = "CREATE TEMPORARY TABLE %s WITH ('scan.consumer' = 'job') LIKE %s";
    tables.executeSql(alias.formatted("kept", KEPT_TABLE));
    tables.executeSql(alias.formatted("deleted", DELETED_TABLE));
    tables.executeSql(
        "CREATE TEMPORARY TABLE generated (id INT, amount BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '10', 'fields.id.min' = '1')");
    cluster.commitRows(KEPT_TABLE, List.of(1, 10), List.of(2, 20));
    cluster.commitRows(DELETED_TABLE, List.of(3, 30));
    cluster.commitRows(DELETED_TABLE, List.of(1, 11), List.of(2, 21));
  }

  @AfterEach
  void dropTables() {
    TABLE_NAMES.forEach(name -> tables.executeSql("DROP TABLE " + name));
  }

  private void installSavepoint(String name) throws IOException {
    String metadata =
        Files.readString(FIXTURE_DIRECTORY.resolve("savepoint-" + name + ".bin"), ISO_8859_1);
    for (String tableName : TABLE_NAMES) {
      metadata = metadata.replace(tableName, cluster.client.openTable(tableName).getTableId());
    }
    Files.writeString(savepointDirectory.resolve("_metadata"), metadata, ISO_8859_1);
    for (MatchResult position : COMMIT_POSITION.matcher(metadata).results().toList()) {
      try (TableWriter writer =
          cluster.client.openTable(TARGET_TABLE).openWriter("flink-" + position.group(1) + "-0")) {
        writer.commitPosition(position.group());
      }
    }
    tables.getConfig().set("execution.state-recovery.path", savepointDirectory.toUri().toString());
  }

  private void stopAtLatestSnapshot(TableResult result, String sourceName) throws Exception {
    JobClient job = result.getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));
  }

  private TableResult executeStatements(int increment) {
    String insert =
        "INSERT INTO " + TARGET_TABLE + " /*+ OPTIONS('sink.before-images' = 'false') */ SELECT ";
    return tables
        .createStatementSet()
        .addInsertSql(insert + "* FROM kept")
        .addInsertSql(insert + "id, amount + " + increment + " FROM deleted")
        .execute();
  }

  /** The deletes have only keys, so only the statement ids identify their stored rows. */
  @ParameterizedTest
  @ValueSource(strings = {"9376b3e5-statements", "5b3a0a81-statements", "version3-statements"})
  void readsLiveRowsOfEachVersion(String name) throws Exception {
    installSavepoint(name);
    cluster.client.openTable(DELETED_TABLE).restoreTable(0);
    stopAtLatestSnapshot(executeStatements(100), DELETED_TABLE);
    assertThat(cluster.scanRows(TARGET_TABLE))
        .containsExactlyInAnyOrder(List.of(1, 10L), List.of(2, 20L));
  }

  @Test
  void readsStatementIdsOfVersion3() throws Exception {
    installSavepoint("version3-statements");
    cluster.commitRows(KEPT_TABLE, List.of(3, 50));
    cluster.client.openTable(KEPT_TABLE).restoreTable(1);
    stopAtLatestSnapshot(executeStatements(101), KEPT_TABLE);
    assertThat(cluster.scanRows(TARGET_TABLE)).contains(List.of(3, 130L));
  }

  @ParameterizedTest
  @CsvSource({"d310476, separate", "d310476, merged", "9376b3e5, separate"})
  void restoresCompiledPlanWithFinishedStatement(String commit, String sinks) throws Exception {
    installSavepoint(commit + "-values-" + sinks);
    PlanReference plan =
        PlanReference.fromFile(FIXTURE_DIRECTORY.resolve("plan-d310476-values-" + sinks + ".json"));
    for (int key : List.of(3, 4)) {
      cluster.commitRows(KEPT_TABLE, List.of(key, 50));
      stopAtLatestSnapshot(tables.executePlan(plan), KEPT_TABLE);
    }
    assertThat(cluster.scanRows(TARGET_TABLE))
        .containsExactlyInAnyOrder(List.of(3, 50L), List.of(4, 50L));
  }

  /** With {@code sink.disjoint-keys}, a plan has the operators that it had in d310476. */
  private void restoreFinishedStatements(boolean hasDisjointKeys) throws Exception {
    String insert = "INSERT INTO " + TARGET_TABLE + " VALUES ";
    String plan =
        tables
            .createStatementSet()
            .addInsertSql(insert + "(8, 80)")
            .addInsertSql(insert + "(9, 90)")
            .addInsertSql("INSERT INTO " + DELETED_TABLE + " SELECT * FROM kept")
            .compilePlan()
            .asJsonString();
    String disjointPlan =
        plan.replace("\"connector\" :", "\"sink.disjoint-keys\" : \"true\", \"connector\" :");
    TableResult result = tables.executePlan(PlanReference.fromJsonString(disjointPlan));
    JobClient job = result.getJobClient().orElseThrow();
    FlinkTestCluster.waitUntil(job, () -> isWriterFinished(job));
    stopAtLatestSnapshot(result, KEPT_TABLE);
    cluster.commitRows(KEPT_TABLE, List.of(4, 40));
    stopAtLatestSnapshot(
        tables.executePlan(PlanReference.fromJsonString(hasDisjointKeys ? disjointPlan : plan)),
        KEPT_TABLE);
    assertThat(cluster.scanRows(TARGET_TABLE))
        .containsExactlyInAnyOrder(List.of(8, 80L), List.of(9, 90L));
  }

  private boolean isWriterFinished(JobClient job) {
    return cluster.flink.getExecutionGraph(job.getJobID()).join().getAllVertices().values().stream()
        .anyMatch(vertex ->
            vertex.getName().contains("Foldlake(" + TARGET_TABLE)
                && vertex.getAggregateState() == ExecutionState.FINISHED);
  }

  @Test
  void restoresOnlyFinishedStatementsWithDisjointKeys() throws Exception {
    restoreFinishedStatements(/* hasDisjointKeys= */ true);
  }

  @Test
  @ExpectedToFail("Flink refuses a finished writer behind the new merge")
  void restoresOnlyFinishedStatements() throws Exception {
    restoreFinishedStatements(/* hasDisjointKeys= */ false);
  }
}
