package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.table.api.ExplainDetail;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.factories.Factory;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which plans the sink accepts, in SQL and as compiled plans. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
class FlinkPlanCheckTest {
  private static final String UPSERT_INSERT =
      "INSERT INTO offers /*+ OPTIONS('sink.before-images' = 'false') */ ";
  private static final String JOIN =
      "SELECT a.id, a.lane, b.price FROM offers AS a %s JOIN offers AS b ON a.id = b.id";
  private static final String LOOKUP_JOIN =
      "SELECT a.id, a.lane, b.price FROM (SELECT *, PROCTIME() AS arrival FROM offers) AS a"
          + " LEFT JOIN offers FOR SYSTEM_TIME AS OF a.arrival AS b ON a.lane = b.id";
  private static final String RANKS =
      " FROM (SELECT *, ROW_NUMBER() OVER (ORDER BY price) AS offer_rank FROM offers) WHERE offer_rank ";
  private static final String CONFLICT_CLAUSE = " ON CONFLICT DO DEDUPLICATE";

  private final FlinkTestCluster cluster;
  private final TableEnvironment tables;
  private final String tableName = "p" + UUID.randomUUID().toString().substring(0, 8);

  FlinkPlanCheckTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables =
        cluster.createEnvironment(
            "streaming", Map.of("execution.checkpointing.interval", "100 ms"));
    tables.executeSql(
        "CREATE TABLE %s (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
            .formatted(tableName));
    tables.executeSql("CREATE TEMPORARY TABLE offers LIKE " + tableName);
    tables.executeSql(
        "CREATE TEMPORARY VIEW inserts AS SELECT * FROM (VALUES (1, 30), (2, 20), (3, 10), (1, 5), (4, 7)) AS t(id, price)");
  }

  private String compilePlan(String insert) {
    return tables.compilePlanSql(insert).asJsonString();
  }

  private String translatePlan(String json) {
    return tables
        .loadPlan(PlanReference.fromJsonString(json))
        .explain(ExplainDetail.JSON_EXECUTION_PLAN);
  }

  private void assertRefused(String insert, String message) {
    assertThatThrownBy(() -> tables.explainSql(insert), "%s", insert)
        .hasStackTraceContaining(message);
    String json = compilePlan(insert);
    assertThatThrownBy(() -> translatePlan(json), "%s", insert).hasStackTraceContaining(message);
  }

  private void assertAccepted(String insert) {
    assertThat(tables.explainSql(insert)).contains("Sink(");
    assertThat(translatePlan(compilePlan(insert))).contains("Foldlake(" + tableName + ")");
  }

  @Test
  void omitsBeforeImagesOnlyForSafePlans() {
    for (String query :
        List.of(
            "SELECT id, lane, price + 1 FROM offers WHERE MOD(id, 2) = 0",
            "SELECT lane, COUNT(*), SUM(price) FROM (" + JOIN.formatted("LEFT") + ") GROUP BY lane",
            JOIN.formatted("INNER"),
            LOOKUP_JOIN)) {
      assertAccepted(UPSERT_INSERT + query);
    }
    for (String query :
        List.of(
            JOIN.formatted("LEFT"),
            JOIN.formatted("INNER") + " AND a.lane < b.price",
            "SELECT * FROM offers WHERE id IN (SELECT id FROM offers)",
            LOOKUP_JOIN + " WHERE b.id IS NULL")) {
      assertRefused(UPSERT_INSERT + query, "needs before-images");
      assertAccepted("INSERT INTO offers " + query);
    }
  }

  @Test
  void refusesEventTimeWindowWithoutHint() {
    tables.executeSql(
        "CREATE TEMPORARY TABLE timed (arrival AS PROCTIME(), offered_at AS TO_TIMESTAMP_LTZ(price, 3),"
            + " WATERMARK FOR offered_at AS offered_at) LIKE offers");
    tables.executeSql(
        "CREATE TEMPORARY TABLE late_offers WITH ('sink.allow-late-changes' = 'true') LIKE offers");
    for (String window :
        List.of(
            "TABLE(TUMBLE(TABLE timed, DESCRIPTOR(%s), INTERVAL '1' HOUR)) GROUP BY id, window_start, window_end",
            "timed GROUP BY id, SESSION(%s, INTERVAL '1' HOUR)")) {
      String insert = "INSERT INTO %s SELECT id, COUNT(*), SUM(price) FROM " + window;
      assertRefused(insert.formatted("offers", "offered_at"), "a closed window ignores");
      assertAccepted(insert.formatted("late_offers", "offered_at"));
      assertAccepted(insert.formatted("offers", "arrival"));
    }
  }

  @Test
  void refusesWatermarkThatDataStreamAssignsBeforeStatefulOperator() {
    var streams = (StreamTableEnvironment) tables;
    DataStream<Row> changes =
        streams
            .toChangelogStream(tables.from("offers"))
            .assignTimestampsAndWatermarks(WatermarkStrategy.forMonotonousTimestamps());
    DataStream<Row> windows =
        changes
            .windowAll(TumblingEventTimeWindows.of(Duration.ofHours(1)))
            .reduce((first, second) -> second);
    Schema schema = Schema.newBuilder().primaryKey("id").build();
    tables.createTemporaryView("changes", streams.fromChangelogStream(changes, schema));
    tables.createTemporaryView("windows", streams.fromChangelogStream(windows, schema));
    assertThat(tables.explainSql("INSERT INTO offers SELECT * FROM changes")).contains("Sink(");
    assertThatThrownBy(() -> tables.explainSql("INSERT INTO offers SELECT * FROM windows"))
        .hasStackTraceContaining("assigns a watermark after a Foldlake source");
  }

  @Test
  void refusesWatermarkAlignment() {
    assertThatThrownBy(() ->
            tables.explainSql(
                "SELECT * FROM offers /*+ OPTIONS('scan.watermark.alignment.group' = 'all',"
                    + " 'scan.watermark.alignment.max-drift' = '1 min') */"))
        .hasStackTraceContaining("cannot align its watermarks");
  }

  @Test
  void refusesStopThatLookupOfEndlessSourceCannotConfirm() {
    String insert =
        "INSERT INTO offers SELECT a.id, a.lane, b.price FROM (SELECT x.id, y.lane, PROCTIME() AS arrival"
            + " FROM offers /*+ OPTIONS('scan.consumer' = 'job', 'scan.stop-snapshot-id' = '1') */ AS x"
            + " JOIN offers %s AS y ON x.id = y.id) AS a"
            + " LEFT JOIN offers FOR SYSTEM_TIME AS OF a.arrival AS b ON a.lane = b.id";
    assertThatThrownBy(() -> tables.explainSql(insert.formatted("")))
        .hasStackTraceContaining("consumer=job could show its scan.stop-snapshot-id");
    assertAccepted(insert.formatted("/*+ OPTIONS('scan.stop-snapshot-id' = '2') */"));
  }

  @Test
  void needsBeforeImagesUnderSettingsThatChangeThePlan() {
    tables.getConfig().set("table.exec.sink.upsert-materialize", "FORCE");
    assertRefused(UPSERT_INSERT + JOIN.formatted("LEFT"), "needs before-images");
    tables.getConfig().set("table.optimizer.multi-join.enabled", "true");
    assertRefused(UPSERT_INSERT + JOIN.formatted("INNER"), "operator=MultiJoin");
    tables.getConfig().set("table.exec.sink.not-null-enforcer", "DROP");
    assertRefused(UPSERT_INSERT + "SELECT * FROM offers", "operator=ConstraintEnforcer");
  }

  @Test
  void refusesUnsafePlanThatEarlierReleaseCompiled() {
    String totals =
        "(SELECT CAST(id AS BIGINT) AS id, COUNT(*) AS lane, SUM(price) AS price FROM inserts GROUP BY CAST(id AS BIGINT))";
    for (String query :
        List.of(JOIN.formatted("LEFT"), JOIN.formatted("LEFT").replace("offers", totals))) {
      // Earlier releases compiled this plan without the hint.
      String json =
          compilePlan(UPSERT_INSERT + query).replace("sink.before-images", "sink.allow-replay");
      assertThatThrownBy(() -> translatePlan(json)).hasStackTraceContaining("needs before-images");
    }
  }

  @Test
  void refusesTopNThatIsWrongWithBeforeImages() {
    for (String query :
        List.of(
            "SELECT id, offer_rank, price" + RANKS + "<= 2",
            "SELECT id, price, offer_rank" + RANKS + "<= 2",
            "SELECT lane, id, offer_rank" + RANKS + "<= 2" + CONFLICT_CLAUSE,
            "SELECT lane, id, price" + RANKS + "= 2" + CONFLICT_CLAUSE,
            "SELECT lane, COUNT(*), SUM(price)" + RANKS + "BETWEEN 2 AND 3 GROUP BY lane",
            "SELECT * FROM offers ORDER BY price LIMIT 2 OFFSET 1" + CONFLICT_CLAUSE,
            "SELECT * FROM offers LIMIT 2 OFFSET 1")) {
      assertRefused("INSERT INTO offers " + query, "Top-N by rank");
    }
  }

  @Test
  void acceptsTopNWhoseRankIsInTheKey() {
    for (String query :
        List.of(
            "SELECT offer_rank, id, price" + RANKS + "BETWEEN 2 AND 3",
            "SELECT offer_rank, id, lane" + RANKS + "BETWEEN 2 AND 3",
            "SELECT CAST(offer_rank AS INT), id AS `a, b]`, price"
                + RANKS
                + "<= 3"
                + CONFLICT_CLAUSE)) {
      assertAccepted("INSERT INTO offers " + query);
    }
  }

  @Test
  void writesTopNWithOffsetOfInsertOnlyInput() throws Exception {
    tables
        .executeSql(
            "INSERT INTO offers SELECT id, id, price"
                + RANKS.replace("offers", "inserts")
                + "BETWEEN 2 AND 3"
                + CONFLICT_CLAUSE)
        .await();
    assertThat(cluster.scanRows(tableName))
        .containsExactlyInAnyOrder(List.of(4L, 4L, 7L), List.of(3L, 3L, 10L));
  }

  @Test
  void refusesTop1ThatIgnoresUpdatesOfUnsortedColumns() throws Exception {
    tables.executeSql(
        "CREATE TEMPORARY TABLE ids (id BIGINT) WITH ('connector' = 'datagen',"
            + " 'fields.id.kind' = 'sequence', 'fields.id.start' = '1', 'fields.id.end' = '40')");
    String insert =
        "INSERT INTO offers SELECT MOD(id, 2), MAX(MOD(id, 4)) AS price, COUNT(*) AS row_count FROM ids"
            + " GROUP BY MOD(id, 2) ORDER BY %s LIMIT 1"
            + CONFLICT_CLAUSE;
    assertRefused(insert.formatted("price DESC"), "would not update columns=[row_count]");
    assertAccepted(insert.formatted("row_count DESC"));
    tables.executeSql(insert.formatted("price DESC, row_count DESC")).await();
    assertThat(cluster.scanRows(tableName)).containsExactly(List.of(1L, 3L, 20L));
  }

  @Test
  void refusesJoinOfUpsertSourceThatEarlierReleaseCompiled() {
    tables.executeSql(
        "CREATE TEMPORARY TABLE upserts (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
            + " WITH ('connector' = 'test-upserts')");
    String insert = UPSERT_INSERT + JOIN.formatted("LEFT").replace("offers", "upserts");
    String json = compilePlan(insert).replace("sink.before-images", "sink.allow-replay");
    assertThatThrownBy(() -> translatePlan(json)).hasStackTraceContaining("needs before-images");
  }

  @Test
  void refusesCompiledJoinOfUpsertSourceThatNeedsAHint() {
    // A compiled plan omits the hint of a temporary table, so Flink itself could not load it.
    tables.executeSql(
        "CREATE TABLE default_catalog.default_database.upserts"
            + " (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
            + " WITH ('connector' = 'test-upserts', 'rows-per-second' = 'invalid')");
    String source =
        "default_catalog.default_database.upserts /*+ OPTIONS('rows-per-second' = '1') */";
    String insert = UPSERT_INSERT + JOIN.formatted("LEFT").replace("offers", source);
    String json = compilePlan(insert).replace("sink.before-images", "sink.allow-replay");
    assertThatThrownBy(() -> translatePlan(json)).hasStackTraceContaining("needs before-images");
  }

  @Test
  void refusesCompiledJoinOfUpsertSourceThatNeedsItsCatalog() {
    tables.registerCatalog(
        "external",
        new GenericInMemoryCatalog("external", "streams") {
          @Override
          public Optional<Factory> getFactory() {
            return Optional.of(new UpsertSourceFactory());
          }
        });
    String source = "`external`.streams.upserts";
    tables.executeSql(
        "CREATE TABLE %s (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
                .formatted(source)
            + " WITH ('rows-per-second' = '1')");
    String join = JOIN.formatted("LEFT").replace("offers", source);
    assertAccepted(
        "INSERT INTO %s /*+ OPTIONS('sink.before-images' = 'true') */ %s"
            .formatted(tableName, join));
    String json =
        compilePlan(UPSERT_INSERT + join).replace("sink.before-images", "sink.allow-replay");
    assertThatThrownBy(() -> translatePlan(json)).hasStackTraceContaining("needs before-images");
  }

  @Test
  void refusesCompiledPlanThatOmitsTheHintToOrderByVersion() {
    tables.executeSql(
        "CREATE TABLE %s_events (id BIGINT PRIMARY KEY NOT ENFORCED, price BIGINT)"
                .formatted(tableName)
            + " WITH ('merge_rule' = 'version', 'version_column' = 'price')");
    tables.executeSql(
        "CREATE TEMPORARY TABLE upserts (id BIGINT PRIMARY KEY NOT ENFORCED, price BIGINT) WITH ('connector' = 'test-upserts')");
    tables.executeSql("CREATE TEMPORARY TABLE hinted LIKE " + tableName + "_events");
    tables.executeSql(
        "CREATE TEMPORARY TABLE declared WITH ('sink.before-images' = 'false') LIKE "
            + tableName
            + "_events");
    String json = compilePlan(UPSERT_INSERT.replace("offers", "hinted") + "SELECT * FROM upserts");
    assertThatThrownBy(() -> translatePlan(json)).hasStackTraceContaining("has no before-images");
    assertThat(translatePlan(compilePlan("INSERT INTO declared SELECT * FROM upserts")))
        .contains("Foldlake(");
  }

  @Test
  void refusesOuterJoinOfUpsertSourceWithoutBeforeImages() {
    tables.executeSql(
        "CREATE TEMPORARY TABLE upserts (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
            + " WITH ('connector' = 'test-upserts')");
    String join = JOIN.formatted("LEFT").replace("offers", "upserts");
    for (String sink : List.of(tableName, "offers")) {
      assertRefused(UPSERT_INSERT.replace("offers", sink) + join, "needs before-images");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"false", "true"})
  void refusesAggregateWithoutGroupByUnlessAllowed(String hasMiniBatches) {
    tables
        .getConfig()
        .set("table.exec.mini-batch.enabled", hasMiniBatches)
        .set("table.exec.mini-batch.allow-latency", "100 ms")
        .set("table.exec.mini-batch.size", "1000")
        .set("table.optimizer.distinct-agg.split.enabled", hasMiniBatches);
    String insert = "INSERT INTO " + tableName + " %s SELECT %s" + CONFLICT_CLAUSE;
    for (String query :
        List.of(
            "1, COUNT(*), SUM(price) FROM offers WHERE price > 10",
            "1, COUNT(*) / 2, 0 FROM offers",
            "1, COUNT(DISTINCT lane), 0 FROM offers",
            "1, COUNT(*) AS `groupBy=[`, 0 FROM inserts",
            "id, lane, (SELECT COUNT(*) FROM inserts) FROM offers")) {
      assertRefused(insert.formatted("", query), "aggregate without GROUP BY");
      assertAccepted(
          insert.formatted("/*+ OPTIONS('sink.allow-empty-aggregate' = 'true') */", query));
    }
    assertAccepted(
        insert.formatted("", "lane, COUNT(DISTINCT price), 0 FROM offers GROUP BY lane"));
  }

  @Test
  void refusesOnlyUpdatingQueryUnderPartialUpdateWithVersion() {
    String name = tableName + "_partial";
    tables.executeSql(
        "CREATE TABLE %s (id BIGINT PRIMARY KEY NOT ENFORCED, lane BIGINT, price BIGINT)"
                .formatted(name)
            + " WITH ('merge_rule' = 'partial_update', 'version_column' = 'price')");
    String insert = "INSERT INTO " + name + " (id, price) SELECT id, price FROM ";
    assertRefused(insert + "offers", "which a retraction cannot restore");
    assertThat(tables.explainSql(insert + "inserts")).contains("Sink(");
    assertThat(translatePlan(compilePlan(insert + "inserts"))).contains("Foldlake(" + name);
  }

  @Test
  void refusesUnboundedSourceFunctionWithoutCheckpoints() {
    TableEnvironment unchecked = cluster.createEnvironment("streaming", Map.of());
    unchecked.executeSql("CREATE TEMPORARY TABLE ids (id BIGINT) WITH ('connector' = 'datagen')");
    String insert =
        "INSERT INTO " + tableName + " SELECT id, id, id FROM ids /*+ OPTIONS('%s' = '1') */";
    for (String option : List.of("rows-per-second", "scan.parallelism")) {
      assertThatThrownBy(() -> unchecked.explainSql(insert.formatted(option)))
          .hasStackTraceContaining("set execution.checkpointing.interval");
    }
    assertThat(unchecked.explainSql(insert.formatted("number-of-rows"))).contains("Sink(");
  }
}
