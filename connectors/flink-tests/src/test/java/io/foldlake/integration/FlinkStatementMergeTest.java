package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements of one job that write the same key. */
class FlinkStatementMergeTest extends StoppedJobFixture {
  private final String otherName = sourceName + "_other";
  private final String targetName = sourceName + "_target";

  FlinkStatementMergeTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.executeSql(
        "CREATE TABLE " + otherName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(otherName, List.of(1, 20), List.of(2, 20));
    String alias = "CREATE TEMPORARY TABLE %s WITH ('scan.consumer' = 'job') LIKE %s";
    tables.executeSql(alias.formatted("kept", sourceName));
    tables.executeSql(alias.formatted("deleted", otherName));
  }

  /** Runs the queries, and again from their savepoint after {@code deleted} became empty. */
  private void runAcrossDelete(String tableOptions, String... queries) throws Exception {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT) WITH (%s)"
            .formatted(targetName, tableOptions));
    runStatements(queries);
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(queries);
  }

  private void runStatements(String... queries) throws Exception {
    var statements = tables.createStatementSet();
    for (String query : queries) {
      statements.addInsertSql("INSERT INTO " + targetName + " " + query);
    }
    JobClient job = statements.execute().getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    cluster.awaitConsumer(job, otherName, "job");
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | (id, weight, price) | 'merge_rule' = 'last_write'
          true  | /*+ OPTIONS('sink.before-images' = 'false') */ | 'merge_rule' = 'last_write'
          false | ""                  | 'merge_rule' = 'version', 'version_column' = 'weight'
          true  | (id, weight, price) | 'merge_rule' = 'partial_update', 'version_column' = 'weight'
          """)
  void keepsRowOfSinkThatFlinkDoesNotMerge(String reusesSinks, String clause, String tableOptions)
      throws Exception {
    tables.getConfig().set("table.optimizer.reuse-sink-enabled", reusesSinks);
    runAcrossDelete(
        tableOptions,
        "SELECT id, weight, 1 FROM deleted",
        clause + " SELECT id, weight, 2 FROM kept",
        "SELECT id, weight + 1, 3 FROM deleted");
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "true, weight, 1, 0",
    "false, weight, 1, 0",
    "true, weight + 1, 1, 0",
    "false, weight + 1, 1, 0",
    "true, weight + 1, 0, 1"
  })
  void deletesRowsAfterRestoreOfEditedStatements(
      boolean hasBeforeImages, String restoredValue, int firstRemainder, int secondRemainder)
      throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    String hint = "/*+ OPTIONS('sink.before-images' = '%b') */ ".formatted(hasBeforeImages);
    String unchanged = hint + "SELECT * FROM kept WHERE MOD(id, 2) = 0";
    String query = hint + "SELECT id, %s FROM deleted WHERE MOD(id, 2) = %d";
    runStatements(unchanged, query.formatted("weight", 0), query.formatted("weight", 1));
    cluster.commitRows(otherName, List.of(1, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(
        unchanged,
        query.formatted(restoredValue, firstRemainder),
        query.formatted(restoredValue, secondRemainder));
    assertThat(cluster.scanRows(targetName)).isEmpty();
  }

  /** Edits the filter of a statement that shares key 1 with one whose row is then deleted. */
  private void runAcrossFilterEdit(String restoredFilter) throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    runStatements("SELECT * FROM deleted", "SELECT * FROM kept WHERE MOD(id, 2) = 1");
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements("SELECT * FROM deleted", "SELECT * FROM kept WHERE " + restoredFilter);
  }

  @Test
  void keepsSharedKeyThatEditedFilterIncludes() throws Exception {
    runAcrossFilterEdit("MOD(id, 3) = 1");
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10));
  }

  @Test
  @ExpectedToFail(
      value = "a restore does not apply an edited filter to earlier rows",
      withExceptions = AssertionError.class)
  void deletesSharedKeyThatEditedFilterExcludes() throws Exception {
    runAcrossFilterEdit("MOD(id, 3) = 2");
    assertThat(cluster.scanRows(targetName)).isEmpty();
  }

  @Test
  void keepsRowOfInsertOnlyStatement() throws Exception {
    var streams = (StreamTableEnvironment) tables;
    streams.createTemporaryView("inserts", streams.toChangelogStream(streams.from("kept")));
    runAcrossDelete(
        "'merge_rule' = 'last_write'",
        "SELECT id, weight, 2 FROM inserts",
        "SELECT id, weight, 1 FROM deleted");
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10, 2));
  }

  @Test
  void keepsOtherColumnsUnderPartialUpdate() throws Exception {
    runAcrossDelete(
        "'merge_rule' = 'partial_update'",
        "(id, price) SELECT * FROM deleted",
        "(id, weight) SELECT * FROM kept");
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, null));
  }

  @Test
  @ExpectedToFail(
      value = "statements of different columns have separate writers",
      withExceptions = AssertionError.class)
  void keepsSharedColumnUnderPartialUpdate() throws Exception {
    runAcrossDelete(
        "'merge_rule' = 'partial_update'",
        "SELECT id, weight, 1 FROM deleted",
        "(id, weight) SELECT * FROM kept");
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, null));
  }

  @Test
  void runsCompiledPlanOfSeveralSinks() throws Exception {
    String insert = "INSERT INTO " + sinkName;
    JobClient job =
        tables
            .createStatementSet()
            .addInsertSql(insert + " SELECT * FROM kept")
            .addInsertSql(insert + " SELECT id, weight - 10 FROM deleted")
            .addInsertSql(insert + " (id, weight) SELECT * FROM kept")
            .addInsertSql(insert + " (weight, id) SELECT weight, id FROM kept")
            .compilePlan()
            .execute()
            .getJobClient()
            .orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    cluster.awaitConsumer(job, otherName, "job");
    cluster.client.openTable(otherName).restoreTable(0);
    cluster.awaitConsumer(job, otherName, "job");
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }

  @Test
  void addsNoOperatorForDisjointKeys() {
    for (boolean hasDisjointKeys : List.of(false, true)) {
      String insert =
          "INSERT INTO %s /*+ OPTIONS('sink.disjoint-keys' = '%b') */ SELECT * FROM "
              .formatted(sinkName, hasDisjointKeys);
      String plan =
          tables
              .createStatementSet()
              .addInsertSql(insert + "kept")
              .addInsertSql(insert + "deleted WHERE id > 1")
              .explain(ExplainDetail.JSON_EXECUTION_PLAN);
      assertThat(plan.contains("StatementMerge")).isEqualTo(!hasDisjointKeys);
    }
  }
}
