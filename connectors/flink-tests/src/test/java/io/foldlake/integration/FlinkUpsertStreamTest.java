package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.api.bridge.java.internal.StreamTableEnvironmentImpl;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** An upsert stream can delete rows that were in the table before the job. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkUpsertStreamTest {
  private static final String VERSION_OPTIONS =
      "'merge_rule' = 'version', 'version_column' = 'version'";

  private final FlinkTestCluster cluster;
  private final StreamTableEnvironment tables;

  FlinkUpsertStreamTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables = cluster.createEnvironment("streaming", Map.of("restart-strategy.type", "none"));
  }

  private void createTable(String name, String options) {
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, version INT) WITH (%s)"
            .formatted(name, options));
    cluster.commitRows(name, List.of(1, 5), List.of(2, 5));
  }

  /** Deletes key 1, and has two rows of key 3, whose version falls. */
  private void writeStream(String target, ChangelogMode mode, String condition) throws Exception {
    List<Row> rows =
        List.of(
            Row.ofKind(RowKind.DELETE, 1, mode.keyOnlyDeletes() ? null : 6),
            Row.ofKind(RowKind.UPDATE_AFTER, 3, 7),
            Row.ofKind(RowKind.UPDATE_AFTER, 3, 4));
    createView("upserts", mode, rows);
    tables
        .executeSql("INSERT INTO %s SELECT * FROM upserts WHERE %s".formatted(target, condition))
        .await();
  }

  private void createView(String name, ChangelogMode mode, List<Row> rows) {
    StreamExecutionEnvironment environment = ((StreamTableEnvironmentImpl) tables).execEnv();
    tables.dropTemporaryView(name);
    tables.createTemporaryView(
        name,
        tables.fromChangelogStream(
            environment.fromData(rows, Types.ROW(Types.INT, Types.INT)).setParallelism(1),
            Schema.newBuilder()
                .column("f0", "INT NOT NULL")
                .column("f1", "INT")
                .primaryKey("f0")
                .build(),
            mode));
  }

  private static String addHint(String table, boolean requestsBeforeImages) {
    return "%s /*+ OPTIONS('sink.before-images' = '%b') */".formatted(table, requestsBeforeImages);
  }

  @Test
  void appliesKeyOnlyDeleteOfEarlierRow() throws Exception {
    createTable("key_only", "'merge_rule' = 'last_write'");
    writeStream("key_only", ChangelogMode.upsert(true), "true");
    assertThat(cluster.scanRows("key_only"))
        .containsExactlyInAnyOrder(List.of(2, 5), List.of(3, 4));
  }

  @Test
  void refusesNewJobThatWouldDropDeleteOfEarlierRow() throws Exception {
    createTable("normalized", "'merge_rule' = 'last_write'");
    assertThatThrownBy(() -> writeStream("normalized", ChangelogMode.upsert(false), "f1 > 0"))
        .hasStackTraceContaining("deletes of keys that this job has not seen");
    assertThat(cluster.scanRows("normalized")).hasSize(2);
    writeStream(addHint("normalized", true), ChangelogMode.upsert(false), "f1 > 0");
    assertThat(cluster.scanRows("normalized")).contains(List.of(3, 4));
  }

  @Test
  void needsHintWhereBeforeImagesWouldAddNormalizer() throws Exception {
    tables.executeSql(
        "CREATE TABLE required_values (id INT PRIMARY KEY NOT ENFORCED, version INT NOT NULL)");
    assertThatThrownBy(() -> writeStream("required_values", ChangelogMode.upsert(false), "true"))
        .hasStackTraceContaining("needs the hint 'sink.before-images'");
    cluster.commitRows("required_values", List.of(1, 5));
    writeStream(addHint("required_values", false), ChangelogMode.upsert(false), "true");
    assertThat(cluster.scanRows("required_values")).containsExactly(List.of(3, 4));
  }

  @Test
  void needsHintForCopyIntoTableOfAnotherKey() {
    createTable("other_key", "'merge_rule' = 'last_write'");
    createView(
        "upserts",
        ChangelogMode.upsert(false),
        List.of(Row.of(1, 10), Row.ofKind(RowKind.UPDATE_AFTER, 1, 11)));
    tables.getConfig().set("table.exec.sink.upsert-materialize", "NONE");
    assertThatThrownBy(
            () -> tables.executeSql("INSERT INTO other_key SELECT f1, f0 FROM upserts").await())
        .hasStackTraceContaining("needs the hint 'sink.before-images'");
  }

  @Test
  void copiesOneProjectionIntoTwoTablesWithOperatorIds() throws Exception {
    createView("upserts", ChangelogMode.upsert(false), List.of(Row.of(3, 10)));
    tables.getConfig().set("table.exec.uid.generation", "ALWAYS");
    var statements = tables.createStatementSet();
    List<String> names = List.of("first_copy", "second_copy");
    for (String name : names) {
      createTable(name, "'merge_rule' = 'last_write'");
      statements.addInsertSql("INSERT INTO %s SELECT f0, f1 + 1 FROM upserts".formatted(name));
    }
    statements.execute().await();
    assertThat(names)
        .allSatisfy(name -> assertThat(cluster.scanRows(name)).contains(List.of(3, 11)));
  }

  @Test
  void findsNormalizerBehindOtherOperators() {
    createTable("hidden_normalizer", "'merge_rule' = 'last_write'");
    createView("upserts", ChangelogMode.upsert(false), List.of(Row.ofKind(RowKind.DELETE, 1, 5)));
    for (String query :
        List.of(
            "SELECT f1, MAX(f0) FROM upserts GROUP BY f1",
            "SELECT f1, f0 FROM upserts ON CONFLICT DO DEDUPLICATE")) {
      assertThatThrownBy(() -> tables.executeSql("INSERT INTO hidden_normalizer " + query).await())
          .hasStackTraceContaining("deletes of keys that this job has not seen");
    }
  }

  @Test
  void refusesPlanThatReplacesVersionOfDelete() {
    createTable("delete_versions", VERSION_OPTIONS);
    String target = addHint("delete_versions", false);
    assertThatThrownBy(() -> writeStream(target, ChangelogMode.upsert(true), "true"))
        .hasStackTraceContaining("the version of the preceding upsert");
    assertThatThrownBy(() -> writeStream(target, ChangelogMode.upsert(false), "f1 > 0"))
        .hasStackTraceContaining("the version of the preceding upsert");
  }

  /** Flink merges both statements into one sink, whose inputs have the parallelism 2 and 1. */
  @Test
  void keepsOrderOfUpdatesBehindUnionOfDifferentParallelisms() throws Exception {
    createTable("merged_sinks", "'merge_rule' = 'last_write'");
    createView(
        "updates",
        ChangelogMode.upsert(false),
        IntStream.range(0, 11 * 20)
            .mapToObj(index -> Row.ofKind(RowKind.UPDATE_AFTER, index % 11, index / 11))
            .toList());
    createView("others", ChangelogMode.all(), List.of(Row.of(100, 19)));
    String insert =
        "INSERT INTO merged_sinks /*+ OPTIONS('sink.before-images' = 'false', 'sink.disjoint-keys' = 'true') */";
    var statements =
        tables
            .createStatementSet()
            .addInsertSql(insert + " SELECT f0 + 1, MAX(f1) FROM others GROUP BY f0 + 1")
            .addInsertSql(insert + " SELECT * FROM updates");
    assertThat(statements.explain()).contains("Union(");
    statements.execute().await();
    assertThat(cluster.scanRows("merged_sinks")).hasSize(12).map(List::getLast).containsOnly(19);
  }

  @Test
  void ordersUpsertStreamByVersionOnlyOnRequest() throws Exception {
    createTable("ordered", VERSION_OPTIONS);
    assertThatThrownBy(() -> writeStream("ordered", ChangelogMode.upsert(false), "true"))
        .hasStackTraceContaining("needs the hint 'sink.before-images'");
    writeStream(addHint("ordered", false), ChangelogMode.upsert(false), "true");
    cluster.commitRows("ordered", List.of(1, 5));
    assertThat(cluster.scanRows("ordered")).containsExactlyInAnyOrder(List.of(2, 5), List.of(3, 7));

    tables.getConfig().set("execution.checkpointing.interval", "100 ms");
    String copy = "INSERT INTO " + addHint("ordered", false) + " SELECT * FROM ordered";
    assertThatThrownBy(() -> tables.explainSql(copy))
        .hasStackTraceContaining("needs an upsert stream");
  }
}
