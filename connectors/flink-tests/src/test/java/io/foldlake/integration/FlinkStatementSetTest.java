package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Several statements of one job into one table. */
class FlinkStatementSetTest extends StoppedJobFixture {
  private static final String EXPECTED_ERROR = "write the same columns of table=";
  private static final String DISJOINT_HINT = "/*+ OPTIONS('sink.disjoint-keys' = 'true') */ ";

  private final String otherName = sourceName + "_other";
  private final String targetName = sourceName + "_target";

  FlinkStatementSetTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.executeSql(
        "CREATE TABLE " + otherName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(otherName, List.of(1, 20), List.of(2, 20));
    String alias = "CREATE TEMPORARY TABLE %s WITH ('scan.consumer' = 'job') LIKE %s";
    tables.executeSql(alias.formatted("kept", sourceName));
    tables.executeSql(alias.formatted("deleted", otherName));
  }

  private void createTarget(String mergeRule) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT) WITH ('merge_rule' = '%s'%s)"
            .formatted(
                targetName,
                mergeRule,
                mergeRule.equals("version") ? ", 'version_column' = 'weight'" : ""));
  }

  private StatementSet createStatements(String... queries) {
    StatementSet statements = tables.createStatementSet();
    for (String query : queries) {
      statements.addInsertSql("INSERT INTO " + targetName + " " + query);
    }
    return statements;
  }

  private PlanReference compileStatements(String... queries) {
    return PlanReference.fromJsonString(createStatements(queries).compilePlan().asJsonString());
  }

  private void runStatements(String... queries) throws Exception {
    JobClient job = createStatements(queries).execute().getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    cluster.awaitConsumer(job, otherName, "job");
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));
  }

  private void clearOtherTable() {
    cluster.client.openTable(otherName).restoreTable(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          last_write     | SELECT id, weight, 2 FROM kept
          last_write     | (id, weight) SELECT * FROM kept
          last_write     | VALUES (1, 2, 3)
          last_write     | /*+ OPTIONS('sink.before-images' = 'false') */ SELECT id, weight, 2 FROM kept
          version        | SELECT id, weight, 2 FROM kept
          version        | /*+ OPTIONS('sink.before-images' = 'false') */ VALUES (1, 2, 3)
          partial_update | (id, weight) SELECT * FROM kept
          partial_update | (id) SELECT id FROM kept
          """)
  void refusesStatementThatOverlapsAnUpdatingOne(String mergeRule, String query) {
    createTarget(mergeRule);
    String updating = "SELECT id, weight, 1 FROM deleted";
    for (String reusesSinks : List.of("true", "false")) {
      tables.getConfig().set("table.optimizer.reuse-sink-enabled", reusesSinks);
      for (String[] queries : new String[][] {{updating, query}, {query, updating}}) {
        assertThatThrownBy(createStatements(queries)::explain)
            .hasStackTraceContaining(EXPECTED_ERROR);
        var plan = tables.loadPlan(compileStatements(queries));
        assertThatThrownBy(() -> plan.explain(ExplainDetail.JSON_EXECUTION_PLAN))
            .hasStackTraceContaining(EXPECTED_ERROR);
      }
    }
  }

  @Test
  void refusesOverlapWithAnotherDeclarationOfTheTable() {
    createTarget("partial_update");
    tables.executeSql(
        ("CREATE TEMPORARY TABLE redeclared (weight INT, id INT PRIMARY KEY NOT ENFORCED)"
                + " WITH ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = '%s')")
            .formatted(cluster.nodes.getEndpoint(2), targetName));
    StatementSet statements =
        createStatements("(id, weight) SELECT * FROM deleted")
            .addInsertSql("INSERT INTO redeclared SELECT weight, id FROM kept");
    assertThatThrownBy(statements::explain).hasStackTraceContaining(EXPECTED_ERROR);
  }

  @Test
  void seesStatementsThatAreAttachedSeparately() throws Exception {
    createTarget("last_write");
    var streams = (StreamTableEnvironmentImpl) tables;
    String insert = "INSERT INTO " + targetName;
    for (String query : List.of(" VALUES (1, 2, 3)", " VALUES (4, 5, 6)")) {
      streams.createStatementSet().addInsertSql(insert + query).attachAsDataStream();
    }
    var updating = streams.createStatementSet().addInsertSql(insert + " SELECT *, 1 FROM kept");
    assertThatThrownBy(updating::attachAsDataStream).hasStackTraceContaining(EXPECTED_ERROR);
    streams.execEnv().execute();
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 2, 3), List.of(4, 5, 6));
  }

  @Test
  void writesInsertOnlyStatementsOfCompiledPlan() throws Exception {
    createTarget("last_write");
    tables.executePlan(compileStatements("VALUES (1, 2, 3)", "VALUES (4, 5, 6)")).await();
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 2, 3), List.of(4, 5, 6));
  }

  @Test
  void failsCompiledPlanAtRetractionThatItsOperatorsDoNotShow() {
    createTarget("last_write");
    PlanReference plan =
        compileStatements(
            "VALUES (1, 2, 3)",
            "SELECT * FROM (VALUES (1, 9, 0), (2, 8, 0)) AS t(id, weight, price) ORDER BY weight LIMIT 1 ON CONFLICT DO DEDUPLICATE");
    assertThatThrownBy(() -> tables.executePlan(plan).await())
        .hasStackTraceContaining(EXPECTED_ERROR)
        .hasStackTraceContaining("SinkOperator.processElement");
  }

  @Test
  void keepsOtherColumnsUnderPartialUpdate() throws Exception {
    createTarget("partial_update");
    String[] queries = {"(id, price) SELECT * FROM deleted", "(id, weight) SELECT * FROM kept"};
    runStatements(queries);
    clearOtherTable();
    runStatements(queries);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, null));
  }

  /** Flink merges the two statements into the same union before one materializer. */
  @ParameterizedTest
  @ValueSource(strings = {" UNION ALL ", " ON CONFLICT DO DEDUPLICATE;"})
  void keepsSharedKeyWithConflictClause(String separator) throws Exception {
    createTarget("last_write");
    String[] queries =
        ("SELECT ABS(id), weight, 1 FROM deleted"
                + separator
                + "SELECT ABS(id), weight, 2 FROM kept ON CONFLICT DO DEDUPLICATE")
            .split(";", -1);
    runStatements(queries);
    clearOtherTable();
    runStatements(queries);
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10, 2));
  }

  @Test
  void restoresStatementsAfterWrittenColumnIsDroppedOrAdded() throws Exception {
    createTarget("last_write");
    String first = DISJOINT_HINT + "SELECT id, weight + 1%s FROM deleted WHERE id > 1";
    String second = DISJOINT_HINT + "SELECT id, weight + 1%s FROM kept";
    runStatements(first.formatted(", 7"), second.formatted(", 7"));
    clearOtherTable();
    tables.executeSql("ALTER TABLE " + targetName + " DROP price");
    runStatements(first.formatted(""), second.formatted(""));
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 11));

    tables.executeSql("ALTER TABLE " + targetName + " ADD note STRING");
    cluster.commitRows(otherName, List.of(3, 30));
    runStatements(first.formatted(", 'a'"), second.formatted(", 'b'"));
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(Arrays.asList(1, 11, null), List.of(3, 31, "a"));
  }
}
