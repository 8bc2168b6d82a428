package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores two statements that share key 1 after the columns of their table have changed. */
class FlinkSinkColumnChangeTest extends StoppedJobFixture {
  private static final String QUERY = "(id, weight) SELECT id, weight + 1 FROM %s";

  private final String otherName = sourceName + "_other";
  private final String targetName = sourceName + "_target";
  private String declaredName = targetName;
  private SavepointFormatType savepointFormat = SavepointFormatType.CANONICAL;

  FlinkSinkColumnChangeTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.executeSql(
        "CREATE TABLE " + otherName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    cluster.commitRows(otherName, List.of(1, 20), List.of(2, 20));
    String alias = "CREATE TEMPORARY TABLE %s WITH ('scan.consumer' = 'job') LIKE %s";
    tables.executeSql(alias.formatted("kept", sourceName));
    tables.executeSql(alias.formatted("deleted", otherName));
  }

  private void createTarget(String valueColumns, String mergeRule) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, %s) WITH ('merge_rule' = '%s')"
            .formatted(targetName, valueColumns, mergeRule));
  }

  private void alterTarget(String change) {
    tables.executeSql("ALTER TABLE " + targetName + " " + change);
  }

  private JobClient startStatements(String query) throws InterruptedException {
    String insert = "INSERT INTO " + declaredName + " " + query;
    JobClient job =
        tables
            .createStatementSet()
            .addInsertSql(insert.formatted("deleted"))
            .addInsertSql(insert.formatted("kept"))
            .execute()
            .getJobClient()
            .orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    cluster.awaitConsumer(job, otherName, "job");
    return job;
  }

  private void runStatements(String query) throws InterruptedException {
    String path =
        startStatements(query)
            .stopWithSavepoint(false, cluster.getSavepointDirectory(), savepointFormat)
            .join();
    tables.getConfig().set("execution.state-recovery.path", path);
  }

  private void deleteRows(String tableName) {
    cluster.client.openTable(tableName).restoreTable(0);
  }

  @ParameterizedTest
  @CsvSource({
    "hashmap, CANONICAL, last_write",
    "hashmap, CANONICAL, partial_update",
    "rocksdb, CANONICAL, partial_update",
    "rocksdb, NATIVE, last_write"
  })
  void keepsRowsAcrossAddedAndDroppedColumns(
      String backend, SavepointFormatType format, String mergeRule) throws Exception {
    tables.getConfig().set("state.backend.type", backend);
    savepointFormat = format;
    createTarget("price INT, weight INT", mergeRule);
    runStatements(QUERY);
    int parallelism = 1;
    // No change reads the stored rows of key 1 between the migrations.
    for (String change :
        List.of("ADD (note STRING, details ROW<a INT, b STRING>)", "DROP price", "DROP note")) {
      alterTarget(change);
      tables.getConfig().set("parallelism.default", String.valueOf(parallelism++));
      cluster.commitRows(otherName, List.of(2, parallelism));
      runStatements(QUERY);
    }
    deleteRows(otherName);
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 11, null));
    deleteRows(sourceName);
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {QUERY, "SELECT id, weight + 1, CAST(NULL AS STRING) FROM %s"})
  void keepsStatementIdsAfterAddedColumn(String restoredQuery) throws Exception {
    createTarget("weight INT", "last_write");
    cluster.commitRows(sourceName, List.of(3, 10));
    runStatements(restoredQuery.replace(", CAST(NULL AS STRING)", ""));
    // The first statement inserts key 3 of the second, and then deletes keys 1, 2 and 3.
    cluster.commitRows(otherName, List.of(3, 30));
    deleteRows(otherName);
    alterTarget("ADD note STRING");
    runStatements(restoredQuery);
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(Arrays.asList(1, 11, null), Arrays.asList(3, 11, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INT | SELECT * FROM %s | RENAME id TO shipment_id",
        "BIGINT | SELECT * FROM %s | RENAME id TO shipment_id",
        "BIGINT | SELECT * FROM %s | RENAME weight TO mass",
        "INT | SELECT ABS(id), weight FROM %s ON CONFLICT DO DEDUPLICATE | RENAME id TO shipment_id",
        "INT | (id, weight) SELECT id, weight + 0 FROM %s WHERE MOD(id, 2) = 1 | ADD price INT"
      })
  void keepsStatementIdsAfterChangedColumnNames(String type, String query, String change)
      throws Exception {
    createTarget("weight " + type, "last_write");
    cluster.commitRows(sourceName, List.of(3, 10));
    runStatements(query);
    cluster.commitRows(otherName, List.of(3, 30));
    deleteRows(otherName);
    alterTarget(change);
    runStatements(query);
    assertThat(cluster.scanRows(targetName))
        .map(row -> row.get(0) + "=" + row.get(1))
        .containsExactlyInAnyOrder("1=10", "3=10");
  }

  /** Flink's materializer stores rows with all columns of the sink. */
  @Test
  void refusesAddedColumnWithConflictClause() throws Exception {
    createTarget("weight INT", "last_write");
    String query = "(id, weight) SELECT ABS(id), weight FROM %s ON CONFLICT DO DEDUPLICATE";
    runStatements(query);
    deleteRows(otherName);
    alterTarget("ADD price INT");
    assertThatThrownBy(() -> runStatements(query))
        .hasStackTraceContaining("StateMigrationException");
  }

  @Test
  void restoresDeclarationWithAddedColumnBeforeOthers() throws Exception {
    createTarget("weight INT", "last_write");
    runStatements(QUERY);
    deleteRows(otherName);
    alterTarget("ADD (price INT, note STRING)");
    declaredName = "redeclared";
    tables.executeSql(
        ("CREATE TEMPORARY TABLE redeclared"
                + " (note STRING, id INT PRIMARY KEY NOT ENFORCED, price INT, weight INT)"
                + " WITH ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = '%s')")
            .formatted(cluster.getEndpoints(), targetName));
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 11, null, null));
  }

  @Test
  void migratesValuesOfEachType() throws Exception {
    createTarget(
        "a DECIMAL(30, 2), b STRING, c ARRAY<INT>, d MAP<STRING, INT>,"
            + " e ROW<`x ``y` INT NOT NULL, z STRING>, f TIMESTAMP(6), g TIMESTAMP_LTZ(3),"
            + " h TIME(3), i DATE, j BYTES, k BOOLEAN, l DOUBLE",
        "last_write");
    String query =
        "(id, a, b, c, d, e, f, g, h, i, j, k, l) SELECT id, 1.25, 'more than 8 bytes', ARRAY[id],"
            + " MAP['key', id], ROW(id, 'z'), TIMESTAMP '2020-01-02 03:04:05.123456',"
            + " TO_TIMESTAMP_LTZ(5, 3), TIME '01:02:03', DATE '2020-01-02', X'0102', TRUE, 1.5E0"
            + " FROM %s WHERE MOD(id, 2) = 1";
    runStatements(query);
    List<List<Object>> expectedRows = cluster.scanRows(targetName);
    expectedRows.get(0).add(null);
    deleteRows(otherName);
    alterTarget("ADD note STRING");
    runStatements(query);
    assertThat(cluster.scanRows(targetName)).usingRecursiveComparison().isEqualTo(expectedRows);
  }

  @Test
  void restoresVersionResetAfterAddedColumn() throws Exception {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight INT, price INT)"
                .formatted(targetName)
            + " WITH ('merge_rule' = 'partial_update', 'version_column' = 'weight')");
    String query = "(id, weight, price) SELECT id, weight, weight + 1 FROM %s";
    runStatements(query);
    deleteRows(otherName);
    alterTarget("ADD note STRING");
    runStatements(query);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 10, 11, null));
  }

  @Test
  void discardsValuesOfDroppedColumnWhoseNameIsReused() throws Exception {
    createTarget("price INT, weight INT", "last_write");
    runStatements(QUERY);
    deleteRows(otherName);
    alterTarget("DROP weight");
    alterTarget("ADD weight INT");
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, null, null));
  }

  @Test
  void keepsValuesOfRenamedColumn() throws Exception {
    createTarget("weight INT", "last_write");
    runStatements(QUERY);
    deleteRows(otherName);
    alterTarget("RENAME weight TO mass");
    alterTarget("ADD weight INT");
    runStatements("(id, mass) SELECT id, weight + 1 FROM %s");
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 11, null));
  }

  @Test
  void refusesWidenedColumn() throws Exception {
    createTarget("weight INT, price INT", "last_write");
    runStatements(QUERY);
    deleteRows(otherName);
    alterTarget("MODIFY price BIGINT");
    assertThatThrownBy(() -> runStatements(QUERY))
        .hasStackTraceContaining("column=price has type=BIGINT, but type=INT in the state");
  }

  @Test
  void refusesEditTogetherWithAddedColumn() throws Exception {
    createTarget("weight INT", "last_write");
    runStatements(QUERY);
    deleteRows(otherName);
    alterTarget("ADD price INT");
    String editedQuery = "(id, weight, price) SELECT id, weight + 1, 7 FROM %s";
    assertThatThrownBy(() -> runStatements(editedQuery))
        .hasStackTraceContaining("the statements have changed too");
    runStatements(QUERY);
    cluster.commitRows(sourceName, List.of(3, 30));
    runStatements(editedQuery);
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(Arrays.asList(1, 11, null), List.of(3, 31, 7));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresCheckpointAfterAddedColumnOnlyIfAligned(boolean isUnaligned) throws Exception {
    tables
        .getConfig()
        .set("execution.checkpointing.unaligned.enabled", String.valueOf(isUnaligned))
        .set("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    createTarget("weight INT", "last_write");
    JobClient job = startStatements(QUERY);
    String savepointPath =
        job.triggerSavepoint(cluster.getSavepointDirectory(), savepointFormat).join();
    job.cancel().join();
    cluster.flink.requestJobResult(job.getJobID()).join();
    String path =
        cluster
            .flink
            .getArchivedExecutionGraph(job.getJobID())
            .join()
            .getCheckpointStatsSnapshot()
            .getHistory()
            .getLatestCompletedCheckpoint()
            .getExternalPath();
    deleteRows(otherName);
    alterTarget("ADD price INT");
    tables.getConfig().set("execution.state-recovery.path", path);
    if (isUnaligned) {
      assertThatThrownBy(() -> runStatements(QUERY)).hasStackTraceContaining("can be unaligned");
      tables.getConfig().set("execution.state-recovery.path", savepointPath);
    }
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).containsExactly(Arrays.asList(1, 11, null));
  }

  @Test
  @ExpectedToFail("the statements and the columns cannot change in one restore")
  void restoresStatementsAfterWrittenColumnIsDropped() throws Exception {
    createTarget("weight INT, price INT", "last_write");
    runStatements("(id, weight, price) SELECT id, weight + 1, 7 FROM %s");
    deleteRows(otherName);
    alterTarget("DROP price");
    runStatements(QUERY);
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 11));
  }

  /** The projection that adds the null is a new operator, which changes Flink's operator ids. */
  @Test
  void refusesAddedColumnThatAddsProjection() throws Exception {
    createTarget("weight INT", "last_write");
    String query = "(id, weight) SELECT * FROM %s";
    runStatements(query);
    deleteRows(otherName);
    alterTarget("ADD price INT");
    assertThatThrownBy(() -> runStatements(query))
        .hasStackTraceContaining("Cannot map checkpoint/savepoint state");
  }
}
