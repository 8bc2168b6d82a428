package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.CompiledPlan;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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
    stopAtLatestSnapshots(statements.execute());
  }

  private void stopAtLatestSnapshots(TableResult result) throws Exception {
    JobClient job = result.getJobClient().orElseThrow();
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
  @ExpectedToFail(
      value = "an edited statement's insert replaces the stored row of another edited statement",
      withExceptions = AssertionError.class)
  void keepsSharedKeyWhenBothStatementsAreEdited() throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(sourceName, List.of(3, 10));
    String query = "SELECT * FROM %s WHERE MOD(id, %d) > 0";
    runStatements(query.formatted("deleted", 9), query.formatted("kept", 9));
    // The first statement inserts key 3 of the second, and then deletes keys 1, 2 and 3.
    cluster.commitRows(otherName, List.of(3, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(query.formatted("deleted", 8), query.formatted("kept", 8));
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(3, 10));
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "3, 9", "1, 8"})
  void keepsRowOfEditedStatementWhenAnotherChangesItsKey(int key, int restoredDivisor)
      throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(sourceName, List.of(3, 10));
    String query = "SELECT * FROM deleted WHERE MOD(id, %d) > 0";
    runStatements(query.formatted(9), "SELECT * FROM kept WHERE MOD(id, 2) = 1");
    // This updates key 1 in the first statement, or inserts key 3.
    cluster.commitRows(otherName, List.of(key, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(query.formatted(restoredDivisor), "SELECT * FROM kept WHERE MOD(id, 2) > 0");
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(3, 10));
  }

  @Test
  void deletesKeyThatEnteredEditedFilter() throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(sourceName, List.of(3, 10));
    String unchanged = "SELECT * FROM kept WHERE id > 2";
    runStatements(unchanged, "SELECT * FROM deleted WHERE id < 2 AND weight > 10");
    cluster.commitRows(otherName, List.of(1, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(unchanged, "SELECT * FROM deleted WHERE id < 2 AND weight > 25");
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(3, 10));
  }

  @Test
  void keepsSharedKeyOfUpsertsAfterRestoreWithOtherScanOptions() throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(sourceName, List.of(3, 10));
    String query =
        "/*+ OPTIONS('sink.before-images' = 'false') */"
            + " SELECT * FROM %s /*+ OPTIONS('scan.stop-snapshot-id' = '%d') */";
    runStatements(query.formatted("deleted", 100), query.formatted("kept", 100));
    cluster.commitRows(otherName, List.of(3, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    runStatements(query.formatted("deleted", 200), query.formatted("kept", 200));
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(3, 10));
  }

  /** An added column makes Flink push a projection into a scan, in the query's column order. */
  @ParameterizedTest
  @CsvSource({
    "true, false, true, TRUE",
    "true, true, true, TRUE",
    "false, true, true, TRUE",
    "false, true, true, weight > 5",
    "true, true, false, TRUE"
  })
  void keepsRowsOfUneditedStatementsAfterAddedColumn(
      boolean hasBeforeImages, boolean altersBothSources, boolean isKeyFirst, String filter)
      throws Exception {
    tables.executeSql(
        "CREATE TABLE %s (%s, PRIMARY KEY (id) NOT ENFORCED)"
            .formatted(targetName, isKeyFirst ? "id INT, weight INT" : "weight INT, id INT"));
    String columns = isKeyFirst ? "id, weight" : "ABS(weight), id";
    cluster.commitRows(sourceName, List.of(3, 10));
    String query =
        ("/*+ OPTIONS('sink.before-images' = '%b') */ SELECT %s"
                + " FROM %%s /*+ OPTIONS('scan.consumer' = 'job') */ WHERE %s")
            .formatted(hasBeforeImages, columns, filter);
    String[] queries = {query.formatted(sourceName), query.formatted(otherName)};
    runStatements(queries);
    // The second statement inserts key 3 of the first, and then deletes keys 1, 2 and 3.
    cluster.commitRows(otherName, List.of(3, 30));
    cluster.client.openTable(otherName).restoreTable(0);
    tables.executeSql("ALTER TABLE " + sourceName + " ADD note STRING");
    if (altersBothSources) {
      tables.executeSql("ALTER TABLE " + otherName + " ADD note STRING");
    }
    runStatements(queries);
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrderElementsOf(
            isKeyFirst
                ? List.of(List.of(1, 10), List.of(3, 10))
                : List.of(List.of(10, 1), List.of(10, 3)));
    cluster.client.openTable(sourceName).restoreTable(0);
    runStatements(queries);
    assertThat(cluster.scanRows(targetName)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"version, 3, 50", "version, 5, 30", "partial_update, 3, 50"})
  void ignoresLateRowOfInsertOnlyStatement(String mergeRule, int secondVersion, int expectedPrice)
      throws Exception {
    var streams = (StreamTableEnvironment) tables;
    streams.createTemporaryView("inserts", streams.toChangelogStream(streams.from("kept")));
    runAcrossDelete(
        "'merge_rule' = '%s', 'version_column' = 'weight'".formatted(mergeRule),
        ("SELECT id, revision, price FROM inserts,"
                + " UNNEST(ARRAY[ROW(5, 50), ROW(%d, 30)]) AS events (revision, price)")
            .formatted(secondVersion),
        "SELECT id, weight, 1 FROM deleted");
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 5, expectedPrice));
  }

  private CompiledPlan compileThreeStatements(boolean isReorderedOnLoad) throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(sourceName, List.of(3, 10), List.of(4, 10));
    cluster.commitRows(otherName, List.of(4, 20));
    tables.getConfig().set("table.optimizer.reuse-sink-enabled", "false");
    String insert = "INSERT INTO " + targetName + " SELECT * FROM ";
    var inserts =
        List.of(insert + "deleted", insert + "kept", insert + "kept WHERE MOD(id, 2) = 0");
    return compileStatements(inserts, isReorderedOnLoad);
  }

  /**
   * Flink loads the sinks of a JSON plan in the iteration order of a 16-bucket hash map of node
   * ids. The ids come from a counter of the JVM, which each compilation advances.
   */
  private CompiledPlan compileStatements(List<String> inserts, boolean isReorderedOnLoad)
      throws Exception {
    for (int attempt = 0; attempt < 16; attempt++) {
      CompiledPlan plan = createStatementSet(inserts).compilePlan();
      List<JsonNode> sinkIds = listSinkIds(new ObjectMapper().readTree(plan.asJsonString()));
      if (isReorderedOnLoad == (sinkIds.get(0).asInt() % 16 > sinkIds.getLast().asInt() % 16)) {
        return plan;
      }
    }
    throw new AssertionError("No plan has isReorderedOnLoad=" + isReorderedOnLoad);
  }

  private static List<JsonNode> listSinkIds(JsonNode plan) {
    return plan.get("nodes")
        .valueStream()
        .filter(node -> node.has("dynamicTableSink"))
        .map(node -> node.get("id"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresCompiledPlanFromItsJson(boolean isReorderedOnLoad) throws Exception {
    CompiledPlan plan = compileThreeStatements(isReorderedOnLoad);
    stopAtLatestSnapshots(plan.execute());
    cluster.client.openTable(otherName).restoreTable(0);
    stopAtLatestSnapshots(tables.executePlan(PlanReference.fromJsonString(plan.asJsonString())));
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(3, 10), List.of(4, 10));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresFinishedUnionBranchFromPlanJson(boolean isReorderedOnLoad) throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    tables.getConfig().set("table.optimizer.reuse-sink-enabled", "false");
    tables.getConfig().set("table.exec.sink.require-on-conflict", "false");
    tables.getConfig().set("table.exec.sink.upsert-materialize", "NONE");
    String insert = "INSERT INTO " + targetName + " SELECT * FROM ";
    CompiledPlan plan =
        compileStatements(
            List.of(insert + "kept UNION ALL SELECT * FROM (VALUES (9, 90))", insert + "deleted"),
            isReorderedOnLoad);
    TableResult result = plan.execute();
    cluster.awaitFinishedSubtask(result.getJobClient().orElseThrow(), "StatementIndex");
    stopAtLatestSnapshots(result);
    cluster.client.openTable(otherName).restoreTable(0);
    stopAtLatestSnapshots(tables.executePlan(PlanReference.fromJsonString(plan.asJsonString())));
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(9, 90));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void discardsStoredRowsOfRemovedStatement(boolean isReorderedOnLoad) throws Exception {
    CompiledPlan plan = compileThreeStatements(isReorderedOnLoad);
    stopAtLatestSnapshots(plan.execute());
    cluster.client.openTable(otherName).restoreTable(0);
    tables.getConfig().set("execution.state-recovery.ignore-unclaimed-state", "true");
    stopAtLatestSnapshots(tables.executePlan(removeSecondStatement(plan)));
    // Key 1 does not return, key 3 has no retraction, and key 4 is also in the third statement.
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(3, 10), List.of(4, 10));
  }

  /** Keeps the ids of the other nodes, from which Flink derives the ids of their state. */
  private static PlanReference removeSecondStatement(CompiledPlan plan) throws Exception {
    JsonNode root = new ObjectMapper().readTree(plan.asJsonString());
    ArrayNode nodes = (ArrayNode) root.get("nodes");
    ArrayNode edges = (ArrayNode) root.get("edges");
    List<JsonNode> sinkIds = listSinkIds(root);
    Set<JsonNode> keptIds = new HashSet<>(List.of(sinkIds.get(0), sinkIds.get(2)));
    for (JsonNode edge : edges.valueStream().toList().reversed()) {
      if (keptIds.contains(edge.get("target"))) {
        keptIds.add(edge.get("source"));
      }
    }
    nodes.removeIf(node -> !keptIds.contains(node.get("id")));
    edges.removeIf(edge -> !keptIds.contains(edge.get("target")));
    return PlanReference.fromJsonString(root.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "last_write, 'price INT, weight INT', 3",
    "partial_update, 'weight INT',",
  })
  void keepsRowOfStatementThatDeclaresAnotherSchema(String mergeRule, String columns, Integer price)
      throws Exception {
    tables.executeSql(
        ("CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT)"
                + " WITH ('merge_rule' = '%s')")
            .formatted(targetName, mergeRule));
    tables.executeSql(
        ("CREATE TEMPORARY TABLE redeclared (%s, id INT PRIMARY KEY NOT ENFORCED)"
                + " WITH ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = '%s')")
            .formatted(columns, cluster.getEndpoints(), targetName));
    String insert =
        price == null
            ? "INSERT INTO %s (id, weight) SELECT id, weight FROM %s"
            : "INSERT INTO %s (id, weight, price) SELECT id, weight, 3 FROM %s";
    var statements =
        List.of(insert.formatted(targetName, "deleted"), insert.formatted("redeclared", "kept"));
    stopAtLatestSnapshots(createStatementSet(statements).execute());
    cluster.client.openTable(otherName).restoreTable(0);
    stopAtLatestSnapshots(createStatementSet(statements).execute());
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, price));
  }

  /** Declares the target as {@code gateway_0} and {@code gateway_1}, each with one endpoint. */
  private void createTargetWithSingleEndpoints() {
    String columns = " (id INT PRIMARY KEY NOT ENFORCED, weight INT)";
    tables.executeSql("CREATE TABLE " + targetName + columns);
    List<String> endpoints = List.of(cluster.getEndpoints().split(","));
    for (int index = 0; index < endpoints.size(); index++) {
      tables.executeSql(
          ("CREATE TEMPORARY TABLE gateway_%d %s WITH"
                  + " ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = '%s')")
              .formatted(index, columns, endpoints.get(index), targetName));
    }
  }

  @Test
  void writesAllStatementsThatShareAnEndpointWithOneDeclaration() throws Exception {
    createTargetWithSingleEndpoints();
    var statements =
        List.of(
            "INSERT INTO " + targetName + " SELECT * FROM deleted WHERE MOD(id, 3) = 2",
            "INSERT INTO gateway_0 SELECT * FROM kept",
            "INSERT INTO gateway_1 SELECT * FROM deleted WHERE MOD(id, 3) = 0");
    cluster.commitRows(otherName, List.of(3, 30));
    stopAtLatestSnapshots(createStatementSet(statements).execute());
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(2, 20), List.of(3, 30));
  }

  @Test
  void refusesUpdatingStatementsWithoutACommonEndpoint() {
    createTargetWithSingleEndpoints();
    String first = "INSERT INTO gateway_0 %s SELECT * FROM deleted";
    String second = "INSERT INTO gateway_1 %s SELECT * FROM kept";
    var shared = createStatementSet(List.of(first.formatted(""), second.formatted("")));
    assertThatThrownBy(shared::explain).hasStackTraceContaining("have no common endpoint");
    String hint = "/*+ OPTIONS('sink.disjoint-keys' = 'true') */";
    assertThat(createStatementSet(List.of(first.formatted(hint), second.formatted(hint))).explain())
        .contains("gateway_0", "gateway_1");
  }

  @Test
  void keepsRowOfStatementWithOtherConnectionOptions() throws Exception {
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    tables.executeSql(
        ("CREATE TEMPORARY TABLE redeclared (id INT PRIMARY KEY NOT ENFORCED, weight INT) WITH"
                + " ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = '%s', 'discovery' = 'false')")
            .formatted(cluster.getEndpoints(), targetName));
    var statements =
        List.of(
            "INSERT INTO " + targetName + " SELECT * FROM deleted",
            "INSERT INTO redeclared SELECT * FROM kept");
    stopAtLatestSnapshots(createStatementSet(statements).execute());
    cluster.client.openTable(otherName).restoreTable(0);
    stopAtLatestSnapshots(createStatementSet(statements).execute());
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10));
  }

  @Test
  void restoresStatementsAfterColumnIsAddedToSink() throws Exception {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT)"
            .formatted(targetName));
    String[] queries = {"(id, weight) SELECT * FROM deleted", "(id, weight) SELECT * FROM kept"};
    runStatements(queries);
    cluster.client.openTable(otherName).restoreTable(0);
    tables.executeSql("ALTER TABLE " + targetName + " ADD note STRING");
    runStatements(queries);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, null, null));
  }

  private StatementSet createStatementSet(List<String> inserts) {
    StatementSet statements = tables.createStatementSet();
    inserts.forEach(statements::addInsertSql);
    return statements;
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

  /** One writer for statements of different columns would set {@code price} to null. */
  @Test
  void keepsOtherWritersColumnThatOnlyAnotherStatementWrites() throws Exception {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT)"
                .formatted(targetName)
            + " WITH ('merge_rule' = 'partial_update')");
    cluster.commitRows(targetName, List.of(1, 0, 7));
    runStatements(
        "SELECT id, weight, 1 FROM deleted WHERE id > 1", "(id, weight) SELECT * FROM kept");
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10, 7), List.of(2, 20, 1));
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
