package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.Field;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Compares equalities of strings and numbers with plain DuckDB's, on explicitly cast strings. */
@Timeout(300)
class StringEqualitiesTest {
  private static final String SOURCE =
      """
      WITH t AS (SELECT unnest([1, 2, 3, 4, 5, 6, 7]) AS id,
        unnest(['1.5', '2', '2.0', NULL, '0.25e1', '3', '-0.4']) AS code,
        unnest([2, 2, NULL, 1, 3, 0, 0]) AS q)
      """;
  private static final List<String> STRINGS =
      List.of(
          "code",
          "t.code",
          "trim(code)",
          "code.trim()",
          "coalesce(code, '2.5')",
          "nullif(code, '3')",
          "(code || '')",
          "(code COLLATE nocase)",
          "[code][1]",
          "{'field': code}.field",
          "CASE WHEN q > 1 THEN code ELSE '0.5' END",
          "(SELECT min(code) FROM t other WHERE other.id = t.id)",
          "(SELECT '1.5')",
          "split_part('1.5,2', ',', 1)",
          "q::VARCHAR",
          "(code || '                ')",
          "code::ENUM('1.5', '2', '2.0', '0.25e1', '3', '-0.4')");
  private static final List<String> NUMBERS =
      List.of(
          "2",
          "q",
          "-0",
          "2.5",
          "q + 1",
          "q::HUGEINT",
          "(q / 2)::DECIMAL(9, 1)",
          "(SELECT 2)",
          "q::DOUBLE");

  /** Each has the string as %1$s and the number as %2$s. */
  private static final List<String> EQUALITIES =
      List.of(
          "%1$s = %2$s",
          "%2$s == %1$s",
          "%1$s <> %2$s",
          "NOT %1$s = %2$s",
          "%1$s IS DISTINCT FROM %2$s",
          "%2$s IS NOT DISTINCT FROM %1$s",
          "%1$s IN (%2$s, 3)",
          "%1$s NOT IN (%2$s, NULL)",
          "%2$s IN (%1$s, 3)",
          "%2$s NOT IN (0, %1$s)",
          "nullif(%1$s, %2$s) IS NULL",
          "nullif(%2$s, %1$s) IS NULL",
          "nullif(nullif(%1$s, 0), %2$s) IS NULL",
          "CASE %1$s WHEN 0 THEN NULL WHEN %2$s THEN true ELSE false END",
          "%1$s = %2$s OR id = 4",
          "id > 1 AND %1$s = %2$s AND id < 7");

  private static final List<String> QUERIES =
      List.of(
          "SELECT id, %1$s FROM t",
          "SELECT id FROM t WHERE %1$s",
          "FROM t WHERE %1$s; -- comment",
          "SELECT %1$s, count(*) FROM t GROUP BY ALL",
          "SELECT %1$s AS is_equal, count(*) FROM t GROUP BY %1$s",
          "SELECT count(*) FILTER (%1$s) FROM t",
          "SELECT id FROM t GROUP BY id, code, q HAVING %1$s",
          "SELECT id, count(*) OVER (PARTITION BY %1$s) FROM t",
          "SELECT id FROM t QUALIFY row_number() OVER (ORDER BY %1$s, id) < 4",
          "SELECT id FROM t ORDER BY %1$s, id LIMIT 3",
          "SELECT DISTINCT %1$s FROM t ORDER BY %1$s",
          "SELECT DISTINCT ON (%1$s) id FROM t ORDER BY %1$s, id",
          "SELECT id, range FROM t LEFT JOIN range(2) ON %1$s AND range < id",
          "SELECT id FROM t WHERE EXISTS (FROM range(2) WHERE %1$s)",
          "SELECT id FROM t WHERE %1$s UNION ALL SELECT -id FROM t WHERE NOT (%1$s)",
          "SELECT id FROM t WHERE %1$s UNION ALL SELECT 8 UNION ALL SELECT 9 UNION ALL VALUES (10)",
          ", hits AS (SELECT id, %1$s FROM t) FROM hits",
          "SELECT * REPLACE ((%1$s) AS q) FROM t",
          "SELECT COLUMNS('^id') FROM t WHERE %1$s",
          "SELECT id, hit FROM t, LATERAL (SELECT %1$s AS hit)",
          "SELECT id, item FROM t, (VALUES (1), (2)) items(item) WHERE %1$s",
          "SELECT id, item FROM t, unnest([1, 2]) items(item) WHERE %1$s",
          "SELECT %1$s AS hit, count(*) FROM t GROUP BY ROLLUP (hit)",
          "SELECT count FROM (SUMMARIZE SELECT id FROM t WHERE %1$s)",
          "FROM (SELECT id, q FROM t WHERE %1$s) PIVOT (count(*) FOR q IN (0, 2))",
          "FROM (SELECT id, q FROM t WHERE %1$s) UNPIVOT (amount FOR name IN (id, q))",
          "FROM (WITH RECURSIVE r(n) AS (SELECT id FROM t WHERE %1$s UNION SELECT n - 3 FROM r WHERE n > 0) FROM r)",
          "SELECT id, 1e2, -1.50, 'it''s', E'a\\nb', x'41'::VARCHAR, (INTERVAL 1 DAY)::VARCHAR, DATE '2027-01-01'::VARCHAR FROM t WHERE %1$s",
          "SELECT id, len([item FOR item IN [1, 2] IF item > 1]), code[1:2], code LIKE '1%%' FROM t WHERE %1$s",
          "SELECT id, extract(year FROM DATE '2027-01-01'), substring(code FROM 2), NOT q IN (1, 2), (q > 1) IS TRUE FROM t WHERE %1$s",
          "SELECT string_agg(code, ',' ORDER BY id), quantile_disc(id, 0.5), mode() WITHIN GROUP (ORDER BY id > 0) FROM t WHERE %1$s",
          "SELECT id, lag(id) OVER w FROM t WHERE %1$s WINDOW w AS (ORDER BY id)",
          "SELECT id, range FROM t ASOF JOIN range(4) ON id >= range WHERE %1$s",
          "SELECT id FROM t SEMI JOIN (SELECT range AS id FROM range(6)) USING (id) WHERE %1$s",
          "SELECT id FROM t WHERE (%1$s) AND id > ALL (SELECT 0) AND id = ANY([1, 2, 5, 7])",
          "SELECT id FROM t WHERE (%1$s) AND id NOT BETWEEN 3 AND 4 AND NOT EXISTS (FROM range(0))",
          "SELECT id FROM t WHERE %1$s USING SAMPLE 100 ROWS");

  private record Result(List<String> columnNames, List<String> sortedRows) {}

  private final SystemScheduler scheduler = new SystemScheduler();
  private SqlEngine engine;

  @BeforeEach
  void createEngine(@TempDir Path spillDirectory) {
    var budget = new SqlLimits.Budget(88 << 20, 256 << 20, 2);
    engine =
        new SqlEngine(
            null,
            scheduler,
            new SqlLimits(
                budget,
                spillDirectory,
                1,
                1,
                Duration.ofMinutes(1),
                ProcessMemory.UNLIMITED,
                () -> 1L << 40));
  }

  @AfterEach
  void closeEngine() {
    engine.close();
    scheduler.close();
  }

  private Result runQuery(String sql, QueryParameter... parameters) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, sql, List.of(parameters), sink));
    return new Result(
        sink.schema.join().getFields().stream().map(Field::getName).toList(),
        sink.rows.stream().map(List::toString).sorted().toList());
  }

  private static Result runPlainQuery(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<String> names = new ArrayList<>();
      while (names.size() < result.getMetaData().getColumnCount()) {
        names.add(result.getMetaData().getColumnLabel(names.size() + 1));
      }
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> row = new ArrayList<>();
        while (row.size() < names.size()) {
          row.add(String.valueOf(result.getObject(row.size() + 1)));
        }
        rows.add(row.toString());
      }
      return new Result(names, rows.stream().sorted().toList());
    }
  }

  private static String chooseItem(Random random, List<String> items) {
    return items.get(random.nextInt(items.size()));
  }

  @Test
  void matchesPlainDuckDbWithExactCasts() throws SQLException {
    assertMatchesPlainDuckDb(STRINGS, 10);
  }

  private void assertMatchesPlainDuckDb(List<String> strings, int roundCount) throws SQLException {
    var random = new Random(24);
    List<String> failures = new ArrayList<>();
    int queryCount = roundCount * QUERIES.size();

    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      for (int index = 0; index < queryCount; index++) {
        String query = SOURCE + QUERIES.get(index % QUERIES.size());
        String equality = chooseItem(random, EQUALITIES);
        String string = chooseItem(random, strings);
        String number = chooseItem(random, NUMBERS);
        String sql = query.formatted(equality.formatted(string, number));
        String exactSql =
            query.formatted(equality.formatted("CAST(" + string + " AS DECIMAL(18, 6))", number));
        var expected =
            new Result(
                runPlainQuery(connection, sql).columnNames(),
                runPlainQuery(connection, exactSql).sortedRows());
        try {
          Result actual = runQuery(sql);
          if (!actual.equals(expected)) {
            failures.add(
                "sql=%s actual=%s expected=%s%n"
                    .formatted(sql.substring(SOURCE.length()), actual, expected));
          }
        } catch (FoldlakeException e) {
          failures.add(
              "sql=%s error=%s%n".formatted(sql.substring(SOURCE.length()), e.getMessage()));
        }
      }
    }

    assertThat(failures).isEmpty();
  }

  private static String joinTerms(int termCount, String separator, String template) {
    return IntStream.range(0, termCount)
        .mapToObj(index -> template.formatted(index, index + 1))
        .collect(Collectors.joining(separator));
  }

  /** Runs {@code query} on the table of {@link #SOURCE}. */
  private List<String> readRows(String query, QueryParameter... parameters) {
    return runQuery(SOURCE + query, parameters).sortedRows();
  }

  @Test
  void runsQueriesWithLargePlans() {
    for (String suffix :
        List.of(
            "AND CASE code " + joinTerms(300, " ", "WHEN %d THEN true") + " END",
            "AND (" + joinTerms(1000, " OR ", "code = %d") + ")",
            "AND id IN (FROM (VALUES " + joinTerms(4500, ", ", "(%d)") + "))",
            "AND " + joinTerms(200, " + ", "%d") + " > 0",
            "AND " + "nullif(".repeat(10) + "code" + ", 7)".repeat(10) + " IS NOT NULL")) {
      assertThat(readRows("SELECT id FROM t WHERE code = 2 " + suffix))
          .as("%.60s", suffix)
          .containsExactly("[2]", "[3]");
    }
  }

  @Test
  void runsQueryWhosePlanExceedsTheJsonDepthLimit() {
    assertThat(
            readRows(
                ", "
                    + joinTerms(600, ", ", "c%d AS (FROM t)")
                    + " SELECT id FROM t WHERE id = 2 "
                    + joinTerms(600, " ", "UNION ALL SELECT id FROM c%d WHERE false")))
        .containsExactly("[2]");
  }

  /** A nested loop join of these rows would exceed the query's timeout. */
  @Test
  void keepsHashJoins() {
    String query =
        """
        SELECT count(*) FROM (SELECT (range / 2)::VARCHAR AS code, 0 AS time FROM range(400000)) a
        %s JOIN (SELECT range AS q, 0 AS time FROM range(400000)) b ON code = q %s\
        """;
    Map.of(
            "INNER", 200_000, "SEMI", 200_000, "ANTI", 200_000, "LEFT", 400_000, "RIGHT", 400_000,
            "FULL", 600_000)
        .forEach((type, rowCount) ->
            assertThat(readRows(query.formatted(type, "")))
                .as(type)
                .containsExactly("[" + rowCount + "]"));
    assertThat(readRows(query.formatted("ASOF", "AND a.time >= b.time")))
        .containsExactly("[200000]");
    assertThat(
            readRows(
                "SELECT a.id FROM t a ASOF JOIN t b ON a.code IS NOT DISTINCT FROM b.q AND a.id >= b.id"))
        .containsExactly("[2]", "[3]", "[4]", "[6]");
  }

  /** Returns {@code template} applied {@code depth} times to the column {@code code}. */
  private static String nestExpression(String template, int depth) {
    String expression = "code";
    for (int level = 0; level < depth; level++) {
      expression = template.formatted(expression);
    }
    return expression;
  }

  @Test
  void runsNestedEqualities() {
    String mapping = "CASE %s " + joinTerms(40, " ", "WHEN %1$d THEN '%1$d'") + " END";
    for (String expression :
        List.of(
            nestExpression(mapping, 2),
            nestExpression("CASE %s " + joinTerms(20, " ", "WHEN %d THEN trim(code)") + " END", 2),
            nestExpression("if(%s = 2, '2', '1.5')", 14),
            nestExpression("if(%s NOT IN (2, 7), '1.5', '2')", 14),
            nestExpression("trim(nullif(%s, 7))", 8),
            nestExpression("(SELECT '2' WHERE %s = 2)", 6))) {
      assertThat(readRows("SELECT id FROM t WHERE code IS NOT NULL AND " + expression + " = 2"))
          .as("%.60s", expression)
          .containsExactly("[2]", "[3]");
    }
  }

  @Test
  void matchesPlainDuckDbWithNestedEqualities() throws SQLException {
    assertMatchesPlainDuckDb(
        List.of(
            "if(id::VARCHAR = 6, '2.5', code)",
            "(SELECT min(code) FROM t other WHERE other.id = t.id AND other.id::VARCHAR <> 3)",
            "CASE CASE id::VARCHAR WHEN 3 THEN '2' WHEN 4 THEN '3' ELSE '1' END WHEN 2 THEN '2.0' WHEN 3 THEN NULL ELSE trim(code) END"),
        4);
  }

  @Test
  void evaluatesVolatileOperandOnce() {
    String operand = "if(random() < 0.5, '1.5', '1')";
    for (String condition :
        List.of("%s = 2", "%s IN (2, 3)", "NOT (%s <> 2)", "nullif(%s, 2) IS NULL")) {
      assertThat(
              readRows("SELECT count(*) FROM range(10000) WHERE " + condition.formatted(operand)))
          .as(condition)
          .containsExactly("[0]");
    }
  }

  @Test
  void rewritesQueriesThatDuckDbPrintsDifferently() {
    for (String suffix :
        List.of(
            "AND code LIKE '%' ESCAPE '!'",
            "AND code NOT ILIKE 'a!%' ESCAPE '!'",
            "QUALIFY first_value(id RESPECT NULLS) OVER () > 0")) {
      assertThat(readRows("SELECT id FROM t WHERE code = 2 " + suffix))
          .as(suffix)
          .containsExactly("[2]", "[3]");
    }
  }

  @Test
  void keepsDigitsInLongListOfIntegersAndStrings() {
    String list = joinTerms(120, ", ", "10%d");
    assertThat(readRows("SELECT id FROM t WHERE code IN (2, " + list + ", '7', '8')"))
        .containsExactly("[2]", "[3]");
  }

  /** A nested loop join of these rows would exceed the query's timeout. */
  @Test
  void keepsHashJoinsOfIndirectAndNestedEqualities() {
    for (String condition :
        List.of(
            "NOT (code <> q)",
            "NOT (code IS DISTINCT FROM q)",
            "(code = q) = true",
            "if(code = -1, '0', code) = q",
            "if(code = -1, '0', code) IS NOT DISTINCT FROM q")) {
      assertThat(
              readRows(
                  "SELECT count(*) FROM (SELECT (range / 2)::VARCHAR AS code FROM range(400000)) JOIN (SELECT range AS q FROM range(400000)) ON "
                      + condition))
          .as(condition)
          .containsExactly("[200000]");
    }
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: a search in a list rounds a string column or expression",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringExpressionThatIsSearchedInList() {
    assertThat(readRows("SELECT id FROM t WHERE list_contains([2, 7], trim('1.5'))")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: a statement with a bit string literal rounds a string column",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringColumnBesideBitString() {
    assertThat(readRows("SELECT id FROM t WHERE code = 2 AND b'1' IS NOT NULL"))
        .containsExactly("[2]", "[3]");
  }

  @Test
  void keepsDigitsOfStringColumnBesideLongParameter() {
    var ids = new QueryParameter("VARCHAR", "[" + joinTerms(5000, ", ", "%d") + "]");
    assertThat(
            readRows(
                "SELECT id FROM t WHERE code = 2 AND id IN (SELECT * FROM unnest(?::INT[]))", ids))
        .containsExactly("[2]", "[3]");
  }

  @Test
  void castsNoStringThatAConditionExcludes() {
    String source = ", mixed AS (SELECT id, if(id > 3, 'text', code) AS code FROM t) ";
    for (String query :
        List.of(
            "SELECT count(*) FROM mixed WHERE id < 4 AND code = 2",
            "SELECT count(*) FROM mixed WHERE TRY(code = 2)",
            "SELECT count_if(CASE WHEN code != 'text' THEN code = 2 END) FROM mixed",
            "SELECT count_if(CASE WHEN code != 'text' THEN nullif(code, 2) IS NULL END) FROM mixed")) {
      assertThat(readRows(source + query)).as(query).containsExactly("[2]");
    }
  }

  @Test
  void keepsTheValuesOfParameters() {
    for (String query :
        List.of(
            "FROM t SELECT id + ? WHERE code = ?",
            "SELECT id + $addend FROM t WHERE code = $code",
            "SELECT id + $1 FROM t WHERE code = $2")) {
      assertThat(
              readRows(
                  query, new QueryParameter("BIGINT", "10"), new QueryParameter("BIGINT", "2")))
          .as(query)
          .containsExactly("[12]", "[13]");
    }
    assertThat(
            readRows(
                "FROM (FROM t WHERE code = $code) SELECT id + $addend",
                new QueryParameter("BIGINT", "2"),
                new QueryParameter("BIGINT", "10")))
        .containsExactly("[12]", "[13]");
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: a join with USING or NATURAL rounds a string column",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringColumnInJoinWithUsing() {
    assertThat(readRows("SELECT id FROM t JOIN (SELECT 2 AS code) USING (code)"))
        .containsExactly("[2]", "[3]");
    assertThat(readRows("SELECT id FROM t NATURAL JOIN (SELECT 2 AS code)"))
        .containsExactly("[2]", "[3]");
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: an equality with COLUMNS rounds a string column",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringColumnInColumnsExpression() {
    assertThat(readRows("SELECT id FROM t WHERE COLUMNS('code') = 2"))
        .containsExactly("[2]", "[3]");
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: a set operation whose ORDER BY repeats an equality rounds a string column",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringColumnInOrderedUnion() {
    String query = "SELECT id, code = 2 FROM t UNION SELECT 0, false ORDER BY id, ";
    assertThat(readRows(query + "code = 2")).isEqualTo(readRows(query + "2"));
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-24: a statement of over 20,000 tokens rounds a string column",
      withExceptions = AssertionError.class)
  void keepsDigitsOfStringColumnInLongStatement() {
    assertThat(
            readRows(
                "SELECT id FROM t WHERE code = 2 AND id IN ("
                    + joinTerms(11_000, ", ", "%d")
                    + ")"))
        .containsExactly("[2]", "[3]");
  }

  @Test
  void rewritesTheQueryOfSummarize() {
    assertThat(runQuery("SUMMARIZE " + SOURCE + "SELECT id FROM t WHERE code = 2").sortedRows())
        .singleElement()
        .asString()
        .startsWith("[id, INTEGER, 2, 3,");
  }

  @Test
  void comparesTheYear9999WithNanosecondString() {
    assertThat(readRows("SELECT TIMESTAMP '9999-01-01' = trim('2027-01-01 00:00:00.123456789')"))
        .containsExactly("[false]");
  }

  @Test
  void comparesHexadecimalStringBesideFraction() {
    assertThat(readRows("SELECT id FROM t WHERE q = CASE WHEN q > 0 THEN '0x2' ELSE '7.5' END"))
        .containsExactly("[1]", "[2]");
  }

  @Test
  void comparesJsonFieldBesideUnrelatedNanoseconds() {
    var document =
        new QueryParameter(
            "VARCHAR", "{\"3\": \"2027-01-01\", \"other\": \"2027-01-01T10:00:00.123456789Z\"}");
    assertThat(readRows("SELECT id FROM t WHERE TIMESTAMPTZ '2027-01-01' = (?->>code)", document))
        .containsExactly("[6]");
  }

  @Test
  void returnsTheStringOfNullifWithTime() {
    assertThat(
            readRows(
                "SELECT typeof(result), result FROM (SELECT nullif('04:30:00.0000004', TIME '05:00') AS result)"))
        .containsExactly("[VARCHAR, 04:30:00.0000004]");
  }

  @Test
  void keepsTheTimeOfStringThatIsComparedWithDate() {
    assertThat(
            readRows(
                "SELECT text FROM unnest(['2027-01-01', '2027-01-01 00:00:00.000', '2027-01-01T00:00:00+01:00', '2027-01-01 10:00:00', '2027-01-01T00:00:00.1']) days(text) WHERE text != DATE '2027-01-01'"))
        .containsExactly("[2027-01-01 10:00:00]", "[2027-01-01T00:00:00.1]");
  }
}
