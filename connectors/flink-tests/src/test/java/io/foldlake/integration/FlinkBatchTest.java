package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableDescription.ColumnDescription;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The catalog, and bounded reads and writes. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkBatchTest {
  private final FlinkTestCluster cluster;
  private final TableEnvironment tables;

  FlinkBatchTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables = cluster.createEnvironment("batch", Map.of());
  }

  private List<Row> runQuery(String query) {
    return CollectionUtil.iteratorToList(tables.executeSql(query).collect());
  }

  private void createTable(String name, String columns, String options) {
    tables.executeSql(
        "CREATE TABLE %s (id BIGINT PRIMARY KEY NOT ENFORCED, %s) WITH ('bucket_count' = '4'%s)"
            .formatted(name, columns, options));
  }

  @Test
  void readsAndWritesTimesAndUuids() throws Exception {
    for (String name : List.of("openings", "openings_copy")) {
      createTable(name, "opening TIME(3)", "");
      cluster.client.openTable(name).alterTable(List.of(TableChange.addColumn("event", "uuid")));
    }
    UUID event = UUID.fromString("855a3104-b672-4349-add2-e4a75d76247a");
    LocalTime opening = LocalTime.parse("23:59:59.999");
    cluster.commitRows("openings", List.of(1L, opening, event), Arrays.asList(2L, null, null));

    tables.executeSql("INSERT INTO openings_copy SELECT * FROM openings").await();

    assertThat(cluster.scanRows("openings_copy"))
        .containsExactlyInAnyOrder(List.of(1L, opening, event), Arrays.asList(2L, null, null));
    assertThat(runQuery("SELECT opening, event FROM openings WHERE event <> 'no uuid'"))
        .containsExactly(Row.of(opening, event.toString()));
    cluster.commitRows("openings", List.of(3L, opening.plusNanos(1000), event));
    assertThatThrownBy(() -> runQuery("SELECT * FROM openings"))
        .hasStackTraceContaining("whose microseconds Flink's TIME cannot hold");
  }

  @Test
  void readsAndWritesNestedValues() throws Exception {
    for (String name : List.of("routes", "routes_copy")) {
      createTable(name, "stops ARRAY<ROW<city STRING, due TIMESTAMP(6), fee DECIMAL(30, 2)>>", "");
      tables.executeSql("ALTER TABLE " + name + " ADD counts MAP<STRING, ARRAY<INT>>");
    }
    String stops =
        "[{\"city\":\"Zürich, longer than a slot\",\"due\":\"2027-01-07T04:30:00.000001\",\"fee\":\"1.50\"},"
            + "null,{\"city\":null,\"due\":null,\"fee\":null}]";
    String counts = "{\"z\":[1,null],\"a\":[],\"m\":null}";
    cluster.commitRows(
        "routes",
        List.of(1L, stops, counts),
        Arrays.asList(2L, null, null),
        List.of(3L, "[]", "{}"));

    tables.executeSql("INSERT INTO routes_copy SELECT * FROM routes").await();

    assertThat(cluster.scanRows("routes_copy").stream().map(ArrowValues::formatValue))
        .containsExactlyInAnyOrder(
            "[1," + stops + "," + counts + "]", "[2,null,null]", "[3,[],{}]");
    assertThat(runQuery("SELECT stops[1].fee, counts['z'][1] FROM routes WHERE id = 1"))
        .containsExactly(Row.of(new BigDecimal("1.50"), 1));
  }

  @Test
  void preservesEveryTypeInBothDirections() throws Exception {
    String columns =
        """
        flag BOOLEAN, i8 TINYINT, i16 SMALLINT, i32 INT, f32 FLOAT, f64 DOUBLE, small DECIMAL(12, 2),
        big DECIMAL(38, 5), text STRING, data BYTES, due DATE, t0 TIMESTAMP(0), t3 TIMESTAMP_LTZ(3),
        t6 TIMESTAMP(6), t9 TIMESTAMP_LTZ(9)
        """;
    createTable("types", columns, "");
    createTable("types_copy", columns, "");
    Object[] extremes = {
      Long.MIN_VALUE,
      true,
      Byte.MIN_VALUE,
      Short.MIN_VALUE,
      Integer.MIN_VALUE,
      -0.0f,
      Double.NaN,
      new BigDecimal("-9999999999.99"),
      new BigDecimal("-" + "9".repeat(33) + ".00001"),
      "Zürich 😀, longer than seven bytes",
      new byte[] {0, -1},
      LocalDate.of(1969, 12, 31),
      LocalDateTime.parse("1969-12-31T23:59:59"),
      Instant.parse("1969-12-31T23:59:59.999Z"),
      LocalDateTime.parse("1969-12-31T23:59:59.999999"),
      Instant.parse("1677-09-21T00:12:44.000000001Z")
    };
    Object[] nulls = new Object[extremes.length];
    nulls[0] = 1L;
    Object[] empty = nulls.clone();
    empty[0] = 2L;
    empty[1] = false;
    empty[9] = "";
    empty[10] = new byte[0];
    cluster.commitRows(
        "types", Arrays.asList(extremes), Arrays.asList(nulls), Arrays.asList(empty));

    assertThat(runQuery("SELECT * FROM types"))
        .containsExactlyInAnyOrder(Row.of(extremes), Row.of(nulls), Row.of(empty));
    tables.executeSql("INSERT INTO types_copy SELECT * FROM types").await();
    assertThat(cluster.scanRows("types_copy").stream().map(values -> Row.of(values.toArray())))
        .containsExactlyInAnyOrderElementsOf(
            cluster.scanRows("types").stream().map(values -> Row.of(values.toArray())).toList());
  }

  @Test
  void pushesDownColumnsAndFiltersAndReadsEarlierSnapshots() {
    createTable("parcels", "status STRING, weight INT", "");
    long firstSnapshotId =
        cluster.commitRows("parcels", List.of(1, "sent", 5), List.of(2, "lost", 7));
    cluster.commitRows("parcels", List.of(1, "lost", 9), Arrays.asList(3, "lost", null));

    String query = "SELECT id FROM parcels WHERE status = 'lost' AND weight > 7.5";
    assertThat(tables.explainSql("SELECT id FROM parcels WHERE status = 'lost'"))
        .contains("project=[id, status]", "filter=[=(status");
    assertThat(runQuery(query)).containsExactly(Row.of(1L));
    assertThat(runQuery("SELECT COUNT(*) FROM parcels")).containsExactly(Row.of(3L));
    assertThat(
            runQuery(
                "SELECT weight, id FROM parcels /*+ OPTIONS('scan.snapshot-id' = '%d') */"
                    .formatted(firstSnapshotId)))
        .containsExactlyInAnyOrder(Row.of(5, 1L), Row.of(7, 2L));
  }

  /**
   * A mini cluster that closes suspends its job, as a job manager that loses its leadership does.
   */
  @Test
  void keepsItsPinForTheNextAttemptOfSuspendedJob() throws Exception {
    for (String name : List.of("suspended", "suspended_control", "suspended_copy")) {
      createTable(name, "weight INT", ", 'snapshot_retention' = '0s'");
    }
    long scannedSnapshotId = cluster.commitRows("suspended", List.of(1, 1));
    // Its task managers close first, which must not end the job.
    var batch =
        cluster.createEnvironment(
            "batch",
            Map.of(
                "parallelism.default",
                "1",
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "100"));
    batch.executeSql(
        "CREATE TEMPORARY TABLE slow_ids (id INT NOT NULL) WITH ('connector' = 'datagen', 'rows-per-second' = '1', 'number-of-rows' = '9999')");
    JobGraph graph =
        FlinkTestCluster.planJob(
            batch,
            "INSERT INTO suspended_copy SELECT a.* FROM suspended AS a JOIN slow_ids AS b ON a.id = b.id");
    MiniCluster flink = FlinkTestCluster.startFlink();
    try {
      flink.submitJob(graph).join();
      ProcessCluster.waitUntil(() ->
          flink.getExecutionGraph(graph.getJobID()).join().getAllVertices().values().stream()
              .anyMatch(vertex ->
                  vertex.getName().contains("Source: suspended")
                      && vertex.getAggregateState() == ExecutionState.FINISHED));
    } finally {
      flink.close();
    }
    for (int weight = 2; weight <= 4; weight++) {
      cluster.commitRows("suspended", List.of(1, weight));
      long snapshotId = cluster.commitRows("suspended_control", List.of(1, weight));
      FlinkTestCluster.awaitExpiry(cluster.client.openTable("suspended_control"), snapshotId - 1);
    }
    Table table = cluster.client.openTable("suspended");
    table.createTag("still_pinned", table.createPosition(scannedSnapshotId));
    assertThat(table.getTaggedPosition("still_pinned").snapshotId()).isEqualTo(scannedSnapshotId);
  }

  @Test
  void releasesItsPinAfterTheQuery() throws Exception {
    createTable(
        "pinned", "weight INT", ", 'snapshot_retention' = '0s', 'changelog_retention' = '0s'");
    Table table = cluster.client.openTable("pinned");
    long pinnedSnapshotId = cluster.commitRows("pinned", List.of(1, 1));
    table.pinSnapshot("test", pinnedSnapshotId);
    long scannedSnapshotId = cluster.commitRows("pinned", List.of(1, 2));
    assertThat(runQuery("SELECT weight FROM pinned")).containsExactly(Row.of(2));
    cluster.commitRows("pinned", List.of(1, 3));
    table.expireSnapshots();
    assertThat(table.describeTable().earliestAfterSnapshotId())
        .isLessThanOrEqualTo(pinnedSnapshotId);

    table.unpinSnapshot("test");
    ProcessCluster.waitUntil(() -> {
      table.expireSnapshots();
      return table.describeTable().earliestAfterSnapshotId() > scannedSnapshotId;
    });
  }

  @Test
  void writesUnderEachMergeRule() throws Exception {
    createTable(
        "totals",
        "amount BIGINT, note STRING",
        ", 'merge_rule' = 'aggregation', 'aggregate.amount' = 'sum'");
    createTable(
        "versions", "version INT", ", 'merge_rule' = 'version', 'version_column' = 'version'");
    createTable("partial_rows", "a INT, b INT", ", 'merge_rule' = 'partial_update'");
    cluster.commitRows("totals", List.of(1, 100, "kept"));
    cluster.commitRows("partial_rows", List.of(1, 2, 3));

    tables
        .createStatementSet()
        .addInsertSql("INSERT INTO totals (id, amount) VALUES (1, 5), (1, 6)")
        .addInsertSql("INSERT INTO versions VALUES (1, 9), (1, 4)")
        .addInsertSql("INSERT INTO partial_rows (b, id) VALUES (30, 1)")
        .execute()
        .await();
    assertThat(cluster.scanRows("totals")).containsExactly(List.of(1L, 111L, "kept"));
    assertThat(cluster.scanRows("versions")).containsExactly(List.of(1L, 9));
    assertThat(cluster.scanRows("partial_rows")).containsExactly(List.of(1L, 2, 30));
    assertThatThrownBy(() -> tables.executeSql("INSERT INTO versions (id) VALUES (2)").await())
        .hasStackTraceContaining("is null in version_column=version");
  }

  @Test
  void createsAltersAndDropsTables() {
    createTable("altered", "a INT NOT NULL, b STRING", "");
    tables.executeSql("CREATE TABLE IF NOT EXISTS altered (id INT PRIMARY KEY NOT ENFORCED)");
    tables.executeSql("ALTER TABLE altered MODIFY a BIGINT");
    tables.executeSql("ALTER TABLE altered RENAME a TO c");
    tables.executeSql("ALTER TABLE altered DROP b");
    tables.executeSql(
        "ALTER TABLE altered ADD (d DECIMAL(5, 1), e TIMESTAMP_LTZ(6), f FLOAT, g BYTES, h DATE)");
    tables.executeSql("ALTER TABLE altered SET ('snapshot_retention' = '2h')");

    var description = cluster.client.openTable("altered").describeTable();
    assertThat(description.columns())
        .map(column -> column.name() + " " + column.type())
        .containsExactly(
            "id int64",
            "c int64",
            "d decimal128(5, 1)",
            "e timestamp[us, tz=UTC]",
            "f float",
            "g binary",
            "h date32");
    assertThat(description.columns().get(1)).matches(ColumnDescription::isNullable);
    assertThat(description.bucketCount()).isEqualTo(4);
    assertThat(description.options()).containsEntry("snapshot_retention", "2h");
    assertThatThrownBy(() -> tables.executeSql("ALTER TABLE altered MODIFY c INT"))
        .hasStackTraceContaining("INVALID_ARGUMENT");
    tables.executeSql("DROP TABLE altered");
    assertThat(tables.listTables()).doesNotContain("altered");
  }

  @Test
  void connectsWithTokenAndCertificateFiles(@TempDir Path directory) throws Exception {
    try (ProcessCluster secured = new ProcessCluster(directory)) {
      secured.startSecuredNodes(1, "1g");
      Path credentials = Path.of(secured.getDataDirectory(), "credentials");
      String definition =
          "CREATE CATALOG %s WITH ('type' = 'foldlake', 'endpoint' = 'grpc+tls://127.0.0.1:%d', 'ca-file' = '%s'%s)";
      Path caFile = credentials.resolve("ca.crt");
      String token = ", 'token-file' = '" + credentials.resolve("admin.token") + "'";
      tables.executeSql(definition.formatted("anonymous", secured.getBasePort(), caFile, ""));
      tables.executeSql(definition.formatted("secured", secured.getBasePort(), caFile, token));
      tables.useCatalog("secured");
      createTable("secret", "weight INT", "");
      tables.executeSql("INSERT INTO secret VALUES (1, 2)").await();
      assertThat(runQuery("SELECT weight FROM secret")).containsExactly(Row.of(2));
      assertThatThrownBy(() -> runQuery("SELECT * FROM anonymous.`default`.secret"))
          .hasStackTraceContaining("UNAUTHENTICATED");
    }
  }

  @Test
  void refusesDefinitionsThatItCannotHonour() {
    assertThatThrownBy(() -> tables.executeSql("CREATE TABLE keyless (id INT)"))
        .hasStackTraceContaining("table=keyless needs a PRIMARY KEY");
    assertThatThrownBy(() -> createTable("unsupported_type", "tags MULTISET<INT>", ""))
        .hasStackTraceContaining("column=tags has type=MULTISET<INT>, which Foldlake cannot store");
    createTable("declared", "weight INT", "");
    tables.executeSql(
        """
        CREATE TEMPORARY TABLE mistyped (id BIGINT PRIMARY KEY NOT ENFORCED, weight BIGINT)
        WITH ('connector' = 'foldlake', 'endpoint' = '%s', 'table' = 'declared')
        """
            .formatted(cluster.getEndpoints()));
    assertThatThrownBy(() -> runQuery("SELECT * FROM mistyped"))
        .hasStackTraceContaining("column=weight has type=INT, but is declared with type=BIGINT");
    assertThatThrownBy(
            () -> runQuery("SELECT * FROM declared /*+ OPTIONS('scan.snapshot' = '1') */"))
        .hasStackTraceContaining("Unsupported options");
    assertThatThrownBy(() ->
            tables.executeSql(
                "INSERT INTO declared /*+ OPTIONS('snapshot_retention' = '1s') */ VALUES (1, 1)"))
        .hasStackTraceContaining("ALTER TABLE");
  }
}
