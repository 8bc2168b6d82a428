package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.Types.MinorType;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Compares queries with and without the rewrite for the owners, which a subquery prevents. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqlRewriteTest {
  private static final int QUERY_COUNT = Integer.getInteger("foldlake.queryCount", 120);
  private static final String PLAIN_SOURCE = "(FROM shipments OFFSET 0) s";

  /** Expressions of columns, and constants of several types that they can be compared with. */
  private record Operands(List<String> columns, List<String> constants) {}

  private static final List<Operands> OPERANDS =
      List.of(
          new Operands(
              List.of(
                  "id", "s.id", "weight", "charge", "id.abs()", "address.id", "address.id.abs()"),
              List.of(
                  "2",
                  "17",
                  "1.5",
                  "4.1",
                  "'4.5'",
                  "'9'",
                  "1e1",
                  "4.1::FLOAT",
                  "4.1::DOUBLE",
                  "12::BIGINT",
                  "NULL",
                  "address.id",
                  "99999999999999999999")),
          new Operands(
              List.of("due_date", "scanned_at", "s.scanned_at", "scanned_at::DATE"),
              List.of(
                  "'2020-01-05 12:00'",
                  "'2020-01-03 01:00:00-05:00'",
                  "'2020-01-09'",
                  "DATE '2020-01-02'",
                  "TIMESTAMP '2020-01-08 08:00:00.5'",
                  "TIMESTAMPTZ '2020-01-15 12:00Z'",
                  "now()",
                  "current_date")),
          new Operands(
              List.of(
                  "depot",
                  "s.depot",
                  "(depot COLLATE NOCASE)",
                  "depot.lower()",
                  "s.depot.lower()",
                  "address.city.upper()",
                  "s.address.city.upper()",
                  "address['city']",
                  "(s.to_json() ->> 'depot')",
                  "alias(depot)"),
              List.of(
                  "'c'",
                  "'B'",
                  "'CORK'",
                  "'M'",
                  "'e' COLLATE NOCASE",
                  "('k' COLLATE NOCASE)::VARCHAR",
                  "'b'::VARCHAR",
                  "address.city")));

  private final Random random = new Random(Long.getLong("foldlake.querySeed", 3));
  private LocalCluster cluster;
  private Connection connection;

  @BeforeAll
  void loadTable(@TempDir Path directory) throws SQLException {
    cluster = LocalCluster.startCluster(directory, 1);
    String endpoint = cluster.getEndpoints().getFirst();
    connection = DriverManager.getConnection(SqlTest.formatJdbcUrl(endpoint));
    Field id = Field.nullable("id", MinorType.INT.getType());
    var schema =
        new Schema(
            List.of(
                id,
                Field.nullable("weight", MinorType.FLOAT4.getType()),
                Field.nullable("charge", new ArrowType.Decimal(12, 2, 128)),
                Field.nullable("due_date", MinorType.DATEDAY.getType()),
                Field.nullable("scanned_at", MinorType.TIMESTAMPSEC.getType()),
                Field.nullable("depot", ArrowType.Utf8.INSTANCE),
                new Field(
                    "address",
                    FieldType.nullable(ArrowType.Struct.INSTANCE),
                    List.of(id, Field.nullable("city", ArrowType.Utf8.INSTANCE)))));
    List<List<?>> rows =
        IntStream.rangeClosed(1, 20)
            .<List<?>>mapToObj(key ->
                List.of(
                    key,
                    key + ".1",
                    key + ".50",
                    "2020-01-%02d".formatted(key),
                    "2020-01-%1$02dT%1$02d:00".formatted(key),
                    Character.toString('A' + key),
                    Map.of("id", 21 - key, "city", key % 7 == 0 ? "Cork" : "Dublin")))
            .toList();
    try (FoldlakeClient client = FoldlakeClient.connectTo(endpoint);
        TableWriter writer =
            client.createTable("shipments", schema, List.of("id"), 2, Map.of()).openWriter();
        VectorSchemaRoot batch = ArrowValues.createBatch(schema, rows, client.getAllocator())) {
      writer.commitRows(batch);
    }
  }

  @AfterAll
  void stopCluster() throws SQLException {
    connection.close();
    cluster.close();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Prefers the first two, which are plain columns, since most others prevent the rewrite. */
  private String pickColumn(Operands operands) {
    return pickElement(
        random.nextInt(4) == 0 ? operands.columns() : operands.columns().subList(0, 2));
  }

  private String generatePredicate() {
    Operands operands = pickElement(OPERANDS);

    return pickElement(
            List.of(
                "%s BETWEEN (%s) AND (%s)",
                "%s BETWEEN (%s) AND (%s)",
                "%s NOT BETWEEN (%s) AND (%s)",
                "%s IN (%s, %s)",
                "%1$s > %2$s AND %1$s <= %3$s",
                "%1$s = %2$s OR %3$s < %1$s"))
        .formatted(
            pickColumn(operands),
            pickElement(operands.constants()),
            pickElement(operands.constants()));
  }

  private String generateQuery() {
    return pickElement(List.of("", "SET TimeZone = 'America/New_York'; "))
        + pickElement(
                List.of(
                    "SELECT count(*), sum(id), max(%s) FROM $T WHERE %s",
                    "SELECT (%s)::VARCHAR, count(*) FROM $T WHERE %s GROUP BY 1 ORDER BY 1",
                    "SELECT DISTINCT %s FROM $T WHERE %s ORDER BY 1",
                    "SELECT id AS key, %s FROM $T WHERE %s ORDER BY key LIMIT 2",
                    "SELECT %s FROM $T WHERE %s ORDER BY id DESC LIMIT 2"))
            .formatted(pickColumn(pickElement(OPERANDS)), generatePredicate());
  }

  private List<String> runQuery(String template, String source) throws SQLException {
    return SqlTest.runQuery(connection, template.replace("$T", source));
  }

  @Test
  void agreesOnRandomQueries() {
    var assertions = new SoftAssertions();
    int comparedCount = 0;
    for (int index = 0; index < QUERY_COUNT; index++) {
      String template = generateQuery();
      try {
        List<String> expected = runQuery(template, PLAIN_SOURCE);
        comparedCount++;
        assertions
            .assertThatCode(() -> assertThat(runQuery(template, "shipments s")).isEqualTo(expected))
            .as("%s", template)
            .doesNotThrowAnyException();
      } catch (SQLException e) {
        assertions
            .assertThat((Throwable) e)
            .as("%s", template)
            .hasStackTraceContaining("INVALID_ARGUMENT");
      }
    }
    assertions.assertAll();
    assertThat(comparedCount).isGreaterThan(QUERY_COUNT * 3 / 4);
  }

  @Test
  void agreesOnRangesChainedCallsAndHiddenNames() throws SQLException {
    var assertions = new SoftAssertions();
    for (String template :
        List.of(
            "SELECT count(*) FROM $T WHERE due_date BETWEEN '2020-01-05 12:00' AND now()",
            "SELECT count(*) FROM $T WHERE id BETWEEN 1.5 AND '4.5'",
            "SELECT count(*) FROM $T WHERE depot BETWEEN 'c' AND 'e' COLLATE NOCASE",
            "SELECT id FROM $T WHERE address.city.upper() = 'CORK' ORDER BY id LIMIT 2",
            "SELECT s.to_json()::VARCHAR, count(*) FROM $T WHERE id = 1 GROUP BY 1",
            "SELECT id AS \"current_date\" FROM $T WHERE \"current_date\" % 7 = 0 ORDER BY id LIMIT 2",
            "SELECT DISTINCT 5 AS _row_count, _row_count + 1, count(*) FROM $T GROUP BY ALL")) {
      assertions
          .assertThat(runQuery(template, "shipments s"))
          .as("%s", template)
          .isEqualTo(runQuery(template, PLAIN_SOURCE));
    }
    assertions.assertAll();
    assertThat(runQuery("EXPLAIN SELECT sum(id) FROM $T", "shipments s").toString())
        .containsIgnoringCase("owners");
    assertThat(runQuery("EXPLAIN SELECT sum(id) FROM $T", PLAIN_SOURCE).toString())
        .doesNotContainIgnoringCase("owners");
  }
}
