package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.foldlake.common.FoldlakeException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares queries that call {@code date_trunc} with plain DuckDB without its optimizer. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DateTruncMacrosTest {
  /** Two columns have the names of the macros' parameters. */
  private static final String SOURCE =
      """
      WITH t AS (SELECT range AS id, 'hour' AS part, DATE '2026-01-01' + nullif(range, 3)::INTEGER AS due,
        TIMESTAMPTZ '2026-01-01' + to_minutes(40 * range) AS "timestamp" FROM range(5))
      """;

  private static final List<String> QUERIES =
      """
      SELECT date_trunc(part, "timestamp"), datetrunc(part, due) FROM t
      SELECT date_trunc("timestamp" := due, part := 'hour') = '2026-01-02' FROM t
      SELECT id FROM t WHERE ('hour').date_trunc(due) = '2026-01-02'
      SELECT id FROM t WHERE part.date_trunc(due) = '2026-01-02'
      SELECT id FROM t WHERE main.DATE_TRUNC('hour', due) = '2026-01-02'
      SELECT id FROM t WHERE "datetrunc"('hour', due) IN ('2026-01-02')
      SELECT id FROM t WHERE date_trunc('hour', due) BETWEEN '2026-01-01 10:00' AND '2026-01-03'
      SELECT id FROM (SELECT id, date_trunc('hour', due) AS start FROM t) WHERE start = '2026-01-02'
      SELECT due + 1 AS later, date_trunc('hour', later) AS start FROM t WHERE start <= '2026-01-03'
      SELECT date_trunc('hour', "timestamp"), count(*) FROM t GROUP BY ALL
      SELECT date_trunc('hour', t.due) FROM t GROUP BY date_trunc('hour', due) HAVING date_trunc('hour', due) = '2026-01-02'
      SELECT date_trunc('hour', due), grouping(date_trunc('hour', due)) FROM t GROUP BY ROLLUP (date_trunc('hour', due))
      SELECT date_trunc(part, "timestamp") FROM t GROUP BY part, "timestamp" HAVING date_trunc(part, "timestamp") > '2026-01-01'
      SELECT due + 1 AS later, date_trunc('hour', due + 1) FROM t GROUP BY due + 1 HAVING date_trunc('hour', later) > '2026-01-03'
      SELECT id, date_trunc('hour', max(due)) FROM t GROUP BY ALL HAVING date_trunc('hour', min(due)) = '2026-01-02'
      SELECT DISTINCT date_trunc('hour', due) FROM t ORDER BY date_trunc('hour', due) LIMIT 2
      SELECT date_trunc('hour', due) FROM t UNION SELECT NULL ORDER BY date_trunc('hour', due)
      SELECT date_trunc('hour', lag(due) OVER (ORDER BY id)), count(*) OVER (PARTITION BY date_trunc(part, "timestamp")) FROM t
      SELECT id FROM t QUALIFY date_trunc('hour', lag(due) OVER (ORDER BY id)) = '2026-01-02'
      SELECT date_trunc('hour', (SELECT max("timestamp") FROM t other WHERE other.id < t.id)) FROM t
      SELECT id FROM t WHERE EXISTS (FROM range(2) WHERE date_trunc(part, due) = '2026-01-02')
      SELECT (SELECT date_trunc('hour', max(due))) FROM t
      SELECT id, start FROM t, LATERAL (SELECT date_trunc(part, "timestamp") AS start)
      SELECT id, range FROM t, range(date_trunc('hour', due), due + 1, INTERVAL 12 HOUR)
      FROM range(date_trunc('hour', TIMESTAMP '2026-01-01 22:10'), DATE '2026-01-02', INTERVAL 1 HOUR)
      SELECT t.id, other.id FROM t FULL JOIN t other ON date_trunc('hour', t.timestamp) = date_trunc('hour', other.timestamp)
      SELECT date_trunc('hour', COLUMNS('due|timestamp')) FROM t
      SELECT date_trunc('hour', greatest(*COLUMNS('due|timestamp'))) AS latest FROM t
      SELECT id FROM t WHERE date_trunc('hour', COLUMNS('due')) = '2026-01-02'
      SELECT date_trunc('hour', current_timestamp) > '2000-01-01', date_trunc('hour', current_date) > '2000-01-01'
      SELECT count(*) FROM t WHERE date_trunc('hour', localtimestamp) > '2000-01-01' HAVING date_trunc('hour', current_date) > '2000-01-01'
      SELECT date_trunc('hour', due) FROM t FULL JOIN t other USING (due) GROUP BY 1
      SELECT date_trunc('hour', nested.due), count(*) FROM (SELECT t AS nested FROM t) GROUP BY 1
      SELECT (SELECT date_trunc('hour', nested.due)) FROM (SELECT t AS nested FROM t)
      SELECT due + 1 AS later FROM t WHERE date_trunc('hour', later) > '2026-01-02' ORDER BY date_trunc('hour', later) LIMIT 2
      SELECT max(due) AS later, date_trunc('hour', later) FROM t HAVING date_trunc('hour', later) > '2026-01-02'
      SELECT due + 1 AS later FROM t QUALIFY rank() OVER (ORDER BY date_trunc('hour', later)) = 2
      SELECT [date_trunc('hour', element.due) FOR element IN [t]] FROM t
      SELECT nullif(date_trunc('hour', due), '2026-01-02'), date_add(date_trunc('hour', due), INTERVAL 1 DAY) FROM t
      SELECT DISTINCT ON (date_trunc('hour', due)) * REPLACE (date_trunc('hour', due) AS due) FROM t
      UNPIVOT t ON date_trunc('hour', due)
      SELECT date_trunc('hour', unnest([due, due + 1])) FROM t
      SELECT list_transform([due], lambda part: date_trunc('hour', part)) FROM t
      SELECT date_trunc('hour', list_transform([due], lambda part: part + 1)[1]) FROM t
      SELECT date_trunc('hour', date_trunc('minute', nested.timestamp)) FROM (SELECT t AS nested FROM t)
      SELECT date_trunc('hour', to_minutes(40 * id)), date_trunc(NULL, due), date_trunc('hour', NULL::DATE) FROM t
      SELECT date_trunc(NULL, to_minutes(id)), date_trunc(NULL, "timestamp"), date_trunc('hour', DATE 'infinity') FROM t
      SELECT date_trunc('hour', due::TIMESTAMP_NS), date_trunc('hour', due::TIMESTAMP_S) FROM t
      PIVOT t ON date_trunc('hour', due) IN ('2026-01-02') USING count(*) GROUP BY id
      """
          .lines()
          .toList();

  private TestEngine engine;
  private Connection reference;

  @BeforeAll
  void openEngines(@TempDir Path spillDirectory) throws SQLException {
    engine = new TestEngine(spillDirectory);
    reference = DriverManager.getConnection("jdbc:duckdb:");
  }

  @AfterAll
  void closeEngines() throws SQLException {
    reference.close();
    engine.close();
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, DATE, 2026-01-01",
    "UTC, TIMESTAMP, 1970-01-01",
    "UTC, TIMESTAMPTZ, 2000-01-01",
    "Europe/Berlin, TIMESTAMPTZ, 2026-10-25",
    "America/Havana, TIMESTAMPTZ, 2026-11-01",
    "America/Nuuk, TIMESTAMPTZ, 2026-03-28"
  })
  void comparesTruncatedColumnWithConstant(String zone, String type, String day) {
    String start = "%s '%s'".formatted(type.equals("DATE") ? "TIMESTAMP" : type, day);
    List<String> queries = new ArrayList<>();
    for (String part : "second minute hour day week month quarter year decade".split(" ", -1)) {
      List<String> comparisons = new ArrayList<>();
      for (String operator : List.of("=", "<>", "<", "<=", ">", ">=")) {
        for (int offsetMinutes : List.of(-30, 0, 90, 120)) {
          comparisons.add(
              "date_trunc('%s', due) %s %s + to_minutes(%d)"
                  .formatted(part, operator, start, offsetMinutes));
        }
      }
      queries.add(
          "SELECT due, %s AS results FROM (SELECT (%s + to_minutes(30 * range))::%s AS due FROM range(-3, 52))"
              .formatted(comparisons, start, type));
    }
    // Plain DuckDB truncates both occurrences of a repeated hour to the later one.
    compareQueries(
        zone,
        queries,
        sql ->
            sql.replace(
                "date_trunc('hour', due)",
                "(date_trunc('minute', due) - to_minutes(minute(due)))"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Berlin"})
  void keepsNamesTypesAndValuesInEachClause(String zone) {
    compareQueries(zone, QUERIES.stream().map(SOURCE::concat).toList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Berlin"})
  void comparesTruncatedColumnWithParameter(String zone) {
    assertThat(
            readActualRows(
                zone,
                SOURCE + "SELECT id FROM t WHERE date_trunc(?, due) = date_trunc('hour', ?)",
                new QueryParameter("VARCHAR", "minute"),
                new QueryParameter("TIMESTAMP", "2026-01-02 00:30:00")))
        .containsExactly("1");
  }

  @Test
  void unpacksColumnsIntoDateTrunc() {
    compareQueries(
        "UTC", List.of(SOURCE + "SELECT date_trunc(*COLUMNS('part|due')) AS start FROM t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Europe/Berlin"})
  void evaluatesLongChainsOfCalls(String zone) {
    var aliases = new StringBuilder("due AS a0");
    String nestedCall = "due";
    for (int index = 0; index < 30; index++) {
      aliases.append(
          ", date_trunc('hour', a%d + INTERVAL 90 MINUTE) AS a%d".formatted(index, index + 1));
      nestedCall = "date_trunc('hour', %s + INTERVAL 90 MINUTE)".formatted(nestedCall);
    }
    compareQueries(
        zone,
        List.of(
            SOURCE + "SELECT " + aliases + " FROM t",
            SOURCE + "SELECT " + nestedCall + " AS last FROM t"));
  }

  private void compareQueries(String zone, List<String> queries) {
    compareQueries(zone, queries, UnaryOperator.identity());
  }

  private void compareQueries(
      String zone, List<String> queries, UnaryOperator<String> createReference) {
    assertSoftly(assertions -> {
      for (String query : queries) {
        String sql =
            "SELECT typeof(result) || result::VARCHAR FROM (" + query + ") result ORDER BY 1";
        assertions
            .assertThat(readActualRows(zone, sql))
            .as(query)
            .isEqualTo(readExpectedRows(zone, createReference.apply(sql)));
      }
    });
  }

  private List<String> readActualRows(String zone, String sql, QueryParameter... parameters) {
    try {
      return engine.readValues("SET TimeZone = '" + zone + "';" + sql, parameters);
    } catch (FoldlakeException e) {
      return List.of(e.toString());
    }
  }

  private List<String> readExpectedRows(String zone, String sql) {
    List<String> rows = new ArrayList<>();
    try (Statement statement = reference.createStatement()) {
      statement.execute("PRAGMA disable_optimizer; SET TimeZone = '" + zone + "'");
      try (ResultSet result = statement.executeQuery(sql)) {
        while (result.next()) {
          rows.add(result.getString(1));
        }
      }
    } catch (SQLException e) {
      throw new AssertionError(sql, e);
    }
    return rows;
  }
}
