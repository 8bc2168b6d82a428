package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class DefectGuardTest {

  @AutoClose private static TestEngine engine;

  @BeforeAll
  static void createEngine(@TempDir Path spillDirectory) {
    engine = new TestEngine(spillDirectory);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT %s | 'd' COLLATE en > ANY (FROM unnest(['E', 'f'])) | EXISTS (FROM unnest(['E', 'f']) u(s) WHERE 'd' COLLATE en > s) | false
          SELECT count(*) FROM (SELECT range // 2 AS x FROM range(4) GROUP BY GROUPING SETS ((%s), (x))) | 1 | x | 4
          SELECT count(*) FROM (SELECT 7 %s) | GROUP BY GROUPING SETS ((), ()) | UNION ALL SELECT 7 | 2
          SELECT max(r) FROM (SELECT %s AS r FROM (SELECT range // 2 AS x FROM range(8))) | rank(ORDER BY x) OVER (ORDER BY x ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) | rank() OVER (PARTITION BY x // 2 ORDER BY x) | 3
          SELECT sum(v) FROM (SELECT %s AS v FROM (SELECT range AS g, 0 AS v, NULL AS k FROM range(200000) UNION ALL SELECT range, 1, 1 FROM range(200000) UNION ALL SELECT range, 0, NULL FROM range(200000)) GROUP BY g) | arg_min_nulls_last(v, k) | first(v ORDER BY k NULLS LAST) | 200000
          WITH RECURSIVE r(n) AS (SELECT 9 UNION ALL (FROM (SELECT n - 1 AS m FROM r WHERE n > 6 UNION ALL SELECT n - 1 FROM r WHERE n > 6) %s)) SELECT count(*) FROM r | LIMIT 1 | QUALIFY row_number() OVER (ORDER BY m) <= 1 | 4
          SELECT %s FROM (SELECT 1 AS k, 5 AS v) a FULL JOIN (SELECT 1 AS k) b USING (k) | COLUMNS(lambda name: name IN ('k', 'v')) | k, v | 1
          SELECT count(*) < 10000 FROM range(100000) WHERE %s | random() < 0.2 AND random() < 0.2 | random() < 0.04 | true
          SELECT count(*) BETWEEN 1 AND 999 FROM %s WHERE random() < 0.5 | (SELECT unnest(range(1000 + range)) FROM range(1)) | range(1) t(n), unnest(range(1000 + n)) | true
          SET TimeZone = 'UTC'; SELECT max(hour(%s)) FROM unnest(['09+0300', '09']) t(s) | strptime(s, ['%H%z', '%H']) | coalesce(try_strptime(s, '%H%z'), try_strptime(s, '%H')) | 9
          SET TimeZone = 'Asia/Tokyo'; SELECT TIMESTAMPTZ '2027-01-01' IN (SELECT DATE '2027-01-01'%s) | "" | ::TIMESTAMPTZ | true
          """)
  void refusesWhatDuckDbGetsWrongAndRunsTheRemedy(
      String template, String construct, String remedy, String expectedValue) throws SQLException {
    String query = template.formatted(construct);
    engine.assertRefused(query, "DuckDB can return wrong rows");
    assertThat(engine.readValues(template.formatted(remedy))).containsExactly(expectedValue);
    try (var connection = DriverManager.getConnection("jdbc:duckdb:");
        var statement = connection.createStatement();
        var result = statement.executeQuery("SET threads = 2; " + query)) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).as("the result of plain DuckDB").isNotEqualTo(expectedValue);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "system.now()",
        "\"SYSTEM\" . main.get_current_timestamp()",
        "system.today()",
        "system.main.date_trunc('hour', DATE '2027-01-01')",
        "system.datetrunc('hour', DATE '2027-01-01')"
      })
  void refusesCallThatBypassesMacro(String call) {
    engine.assertRefused("SELECT " + call, "omit the catalog");
  }

  @Test
  void acceptsOtherCallWithCatalog() {
    assertThat(engine.readValues("SELECT system.upper('a')")).containsExactly("A");
  }

  @Test
  void checksStatementThatDiffersFromAnAdmittedOneInPosition() {
    String query = "SELECT 1 AS x, 2 AS y FROM range(2) GROUP BY %d, x";
    assertThat(engine.readValues(query.formatted(2))).containsExactly("1");
    engine.assertRefused(query.formatted(1), "both the position and the alias");
  }
}
