package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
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
          SET TimeZone = 'Asia/Tokyo'; SELECT [TIMESTAMPTZ '2027-01-01'] IN (SELECT [DATE '2027-01-01'%s]) | "" | ::TIMESTAMPTZ | true
          SELECT count(*) FROM (SELECT DISTINCT %s) | unnest({'a': 1, 'b': 2}), unnest([1, 2, 3]) | * FROM (SELECT unnest({'a': 1, 'b': 2}), unnest([1, 2, 3])) | 3
          SELECT count(*) FROM (SELECT DISTINCT %s FROM (SELECT {'a': 1, 'b': range} AS s FROM range(3)) ORDER BY 1) | UNNEST (s) | s.* | 3
          SELECT count(*) FROM (SELECT DISTINCT %s) | unnest([(1, 2), (1, 3)], recursive := true) | * FROM (SELECT unnest([(1, 2), (1, 3)], recursive := true)) | 2
          SELECT count(v) FROM (SELECT %s FROM range(1) t(x) WHERE x = y)) AS v FROM range(3) u(y)) | ((SELECT unnest([coalesce(sum(x), 0)]) | unnest((SELECT [coalesce(sum(x), 0)] | 3
          SELECT count(v) FROM (SELECT %s FROM (SELECT max(x) AS m FROM range(2) t(x) WHERE x > y))) AS v FROM range(3) u(y)) | ((SELECT unnest([m IS NULL]) | unnest((SELECT [m IS NULL] | 3
          SELECT count((SELECT %s ORDER BY 1 LIMIT 1)) FROM range(3) u(y) | unnest([sum(x), 5]) FROM range(2) t(x) WHERE x > y | unnest((SELECT [sum(x), 5] FROM range(2) t(x) WHERE x > y)) | 3
          WITH c AS (SELECT 1) %s (WITH c AS (SELECT 2) FROM c) | "" | FROM | 2
          WITH d AS (SELECT 1) FROM (WITH c AS MATERIALIZED (SELECT 3) %s ((WITH d AS (SELECT 2) FROM d)) LIMIT 1) | /* comment */ | FROM | 2
          SELECT max(n) > 100000 FROM %s USING SAMPLE 10 (reservoir, 1) | range(1000000) t(n), range(1) | (FROM range(1000000) t(n), range(1)) | true
          SELECT false %s (1 IN (SELECT 2)) | IN | = | true
          SELECT false %s ((EXISTS (SELECT true WHERE false))) | NOT IN | <> | false
          SELECT ends_with(%s, 'c') | 'ABC' COLLATE NOCASE | lower('ABC') | true
          SELECT suffix('cafe', %s) | 'é' COLLATE NOACCENT | strip_accents('é') | true
          SELECT %s = concat('e', chr(0), 'b') | concat('é', chr(0), 'b') COLLATE NOACCENT | strip_accents(concat('é', chr(0), 'b')) | true
          SELECT %s = url_decode('é%%00b') | url_decode('é%00a') COLLATE NOCASE.NFC | nfc_normalize(url_decode('é%00a')) | false
          SELECT count(DISTINCT %s) FROM (SELECT printf('é%%c%%d', 0, range) AS s FROM range(2)) | s COLLATE nfc | nfc_normalize(s) | 2
          SELECT count(DISTINCT %s) FROM (SELECT decode(unhex(concat('C3A9003', range))) AS s FROM range(2)) | s COLLATE noaccent | strip_accents(s) | 2
          SELECT count(DISTINCT %s) FROM (SELECT concat(chr(34), 'é\\u0000', range, chr(34)) ->> '$' AS s FROM range(2)) | s COLLATE noaccent | strip_accents(s) | 2
          SELECT %s FROM range(10) t(x) | quantile(x, 0.25 ORDER BY x DESC) | percentile_disc(0.25) WITHIN GROUP (ORDER BY x DESC) | 7
          SELECT %s FROM range(10) t(x) | quantile_cont(x, 0.25 ORDER BY -x DESC) | percentile_cont(0.25) WITHIN GROUP (ORDER BY x) | 2.25
          SELECT %s FROM range(10) t(x) | quantile_disc(x, 0.25 ORDER BY -x DESC) | percentile_disc(0.25) WITHIN GROUP (ORDER BY x) | 2
          SELECT false %s (1 = ANY ([2, 3])) | IN | = | true
          SELECT ends_with(%s, 'c') FROM (SELECT 'ABC' COLLATE NOCASE AS s) | s | lower(s) COLLATE C | true
          SELECT prefix('abc', %s) FROM (SELECT 'A' COLLATE NOCASE AS s) | trim(s) | lower(s) COLLATE C | true
          SELECT 5 * %s & 12 | ~ 2 | (~2) | 0
          SELECT 1 + 5 * %s | /* comment */ ~2 | (~2) | -14
          SELECT 6 & 5 - %s | ~2 | (~2) | 0
          SELECT a FROM (%s ORDER BY s COLLATE NOCASE LIMIT 1) | SELECT unnest({'a': x, 'b': x}), s FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) | FROM (SELECT unnest({'a': x, 'b': x}), s FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s)) | 2
          SELECT a FROM (SELECT unnest({'a': x, 'b': x}), lower(s) AS z FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY %s COLLATE NOCASE LIMIT 1) | Z | 3 | 2
          SELECT a FROM (SELECT unnest({'a': x, 'b': x}), * EXCLUDE (x) FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY %s COLLATE NOCASE LIMIT 1) | s | 3 | 2
          SELECT count(*) FROM (SELECT DISTINCT ON (%s COLLATE NOCASE) unnest({'a': x, 'b': x}), 'z' AS z FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s)) | z | 3 | 1
          SELECT a FROM (SELECT unnest({'a': x, 'b': x}), t.s FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) UNION SELECT '4', '4', 'd' ORDER BY %s LIMIT 1) | t.s | s | 2
          SELECT a FROM (SELECT unnest({'a': x, 'b': x}), s AS z FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) UNION ALL SELECT '4', '4', 'd' ORDER BY %s LIMIT 1) | s | z | 2
          SELECT a FROM (SELECT '4' a, '4', 'd' UNION SELECT unnest({'a': x, 'b': x}), lower(s) FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY %s LIMIT 1) | lower(s) | 3 | 2
          SET TimeZone = 'UTC'; SELECT day(min(d)) FROM (SELECT TIMESTAMPTZ '2024-03-01' AS t, INTERVAL '-1 month -1 second' AS i), %s | generate_series(t, t - INTERVAL 40 DAY, i) s(d) | (SELECT t + i * n AS d FROM range(2) r(n)) | 31
          SET TimeZone = 'UTC'; SELECT day(%s) FROM (SELECT TIMESTAMPTZ '2024-03-01' AS t, INTERVAL '-1 month -1 second' AS i) | range(t, t - INTERVAL 40 DAY, i)[2] | t + i | 31
          SELECT count(v) FROM range(3) u(y) %s | LEFT JOIN (SELECT unnest([coalesce(sum(x), 0)]) AS v FROM range(1) t(x) WHERE x = y) ON true | , (SELECT unnest([coalesce(sum(x), 0)]) AS v FROM range(1) t(x) WHERE x = y) | 3
          SET TimeZone = 'UTC'; SELECT max(hour(%s)) FROM unnest(['2027 09+0300 UTC', '2027 09 UTC']) t(s) | strptime(s, ['%Y %H%z %Z', '%Y %H %Z']) | coalesce(try_strptime(s, '%Y %H%z %Z'), try_strptime(s, '%Y %H %Z')) | 9
          SELECT a FROM (SELECT unnest(s), x FROM (VALUES ({'a': 1, 'b': 2}, 'a'), ({'a': 2, 'b': 1}, 'b')) t(s, x) ORDER BY %s LIMIT 1) | #2 | 2 | 2
          SELECT max(l[2][1]) FROM (SELECT list(a%s) OVER (ROWS UNBOUNDED PRECEDING) AS l FROM (SELECT [range]::INT[1] AS a FROM range(2))) | "" | ::INT[] | 1
          SELECT count(list_has_any(a%1$s, b%1$s)) FROM (VALUES ([NULL], [NULL]), (NULL, [NULL])) t(a, b) | "" | ::INT[] | 1
          SELECT %s FROM (SELECT 'a' AS s) | list_unique([s COLLATE NOCASE, 'A']) | (SELECT count(DISTINCT x COLLATE NOCASE) FROM unnest([s, 'A']) t(x)) | 1
          SELECT max(e) FROM (SELECT entropy(%s) OVER (ORDER BY n) AS e FROM (VALUES (1, INTERVAL 1 DAY), (2, INTERVAL 24 HOUR)) t(n, i)) | i | epoch(i) | 0.0
          SELECT count(%s) FROM (SELECT union_value(n := 1) AS x) | x IN (SELECT union_value(n := NULL::INT)) | x.n IN (SELECT NULL::INT) | 0
          SELECT count(x) FROM (SELECT range // 2 AS x FROM range(4) GROUP BY GROUPING SETS ((x), (%s))) | range // 2 | x | 4
          SELECT sum(l[1]) FROM (SELECT range // 2, list_transform([7], lambda "%1$s": "%1$s") AS l FROM range(4) GROUP BY 1) | 0 | n | 14
          SELECT count(*) BETWEEN 23000 AND 27000 FROM %s AND i = 0 | (SELECT (range % 2)::DOUBLE AS i FROM range(100000)) WHERE i = floor(random() * 2) | (WITH c AS MATERIALIZED (SELECT range % 2 AS i, random() AS r FROM range(100000)) FROM c) WHERE i = floor(r * 2) | true
          SELECT %s | regexp_extract('abcd', '(zzz)', ['g'], 'k').g | regexp_extract('abcd', '(zzz)', 1, 'k') | abcd
          SELECT %s FROM (SELECT 2 b) d, (SELECT 0 a, 1 b) c | COLUMNS([x FOR x IN c.* IF x LIKE 'b']) | c.b | 1
          WITH RECURSIVE t(k, v, n) USING KEY (k, %s, max(n)) AS (SELECT 0, i, 0 FROM range(1, 4) r(i) UNION ALL SELECT c.k, 2, 1 FROM t c JOIN recurring.t r USING (k) WHERE c.n = 0) SELECT regexp_extract(v::VARCHAR, '[0-9]') FROM t | min(v, 3) | min(v) | 1
          SELECT count(%s.a) FROM (VALUES (1), (NULL)) t(x) | constant_or_null({'a': 42}, x) | (CASE WHEN x IS NOT NULL THEN {'a': 42} END) | 1
          SELECT epoch(%s[1])::INTEGER FROM (VALUES (INTERVAL 1 DAY), (INTERVAL 36 HOUR)) t(x) | max(x, 1) | list(x ORDER BY x DESC) | 129600
          """)
  void refusesWhatDuckDbGetsWrongAndRunsTheRemedy(
      String template, String construct, String remedy, String expectedValue) throws SQLException {
    String query = template.formatted(construct);
    engine.assertRefused(query, "DuckDB can return wrong rows");
    assertThat(engine.readValues(template.formatted(remedy))).containsExactly(expectedValue);
    assertPlainDuckDbDiffers(query, expectedValue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT regexp_matches(s, '(?:)abc') FROM unnest(['xabc']) t(s) => true
          SELECT s ~ '(?:)abc' FROM unnest(['xabc']) t(s) => true
          SELECT s !~ '(?:)abc' FROM unnest(['xabc']) t(s) => false
          SELECT regex.regexp_matches('a.c(?i:' || ')', 's') FROM unnest(['abcx']) t(regex) => true
          SELECT hex(strip_accents(s)) FROM unnest(['é' || chr(0) || chr(1) || chr(3) || 'é']) t(s) => 6500010365
          SELECT length(strip_accents('é' || chr(0) || 'z')) => 3
          SELECT hex(nfc_normalize('é' || chr(0) || 'e' || chr(769))) => C3A900C3A9
          SELECT count(list_select(l, [2])[1].a) FROM (SELECT [{'a': range}] AS l FROM range(2)) => 0
          SELECT count(array_select(l, [0])[1].a.b) + sum(array_select([7], [1])[1]) FROM (SELECT [{'a': {'b': range}}] AS l FROM range(2)) => 14
          SELECT count(a) FROM (SELECT unnest(list_where([{'a': range}], [true, true]), recursive := true) FROM range(2)) => 2
          SELECT count(list_zip(l, [1, 2])[2][1].a) + sum(list_zip(l, [1, 2], true)[1][1].a) FROM (SELECT [{'a': range}] AS l FROM range(3)) => 3
          SELECT json_merge_patch('5', '{"a": null}') => {}
          SELECT epoch(greatest(x, NULL, INTERVAL 36 HOUR))::INTEGER + greatest(n, 2) FROM (SELECT INTERVAL 1 DAY AS x, 1 AS n) => 129602
          SELECT least(x, '45 days')::VARCHAR || least(s, 'b') FROM (SELECT INTERVAL 1 MONTH AS x, 'a' AS s) => 1 montha
          SELECT json_merge_patch('[1, 2]', '{"a": "b", "c": null}') => {"a":"b"}
          SELECT json_merge_patch(json_merge_patch('{}', '1', '{"a": {"b": null}}'), '{"c": 1}') => {"a":{},"c":1}
          SELECT max(range) > 100000 FROM range(1000000) USING SAMPLE 10 => true
          SELECT max(t.n) > 100000 FROM range(1000000) t(n) TABLESAMPLE 10 ROWS (reservoir, 1) => true
          SELECT count(*) FROM range(105000) USING SAMPLE 10 PERCENT (reservoir, 42) => 10500
          """)
  void correctsWhatDuckDbGetsWrong(String query, String expectedValue) throws SQLException {
    assertThat(engine.readValuesWithAllCorrections(query)).containsExactly(expectedValue);
    assertPlainDuckDbDiffers(query, expectedValue);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          SELECT count(*) FROM (SELECT DISTINCT unnest([1, 1, 2]) FROM range(2) ORDER BY range) => 2
          SELECT count(*) FROM (SELECT DISTINCT s.a, s.b FROM unnest([{'a': 1, 'b': 2}, {'a': 1, 'b': 3}]) t(s)) => 2
          SELECT (SELECT unnest([coalesce(sum(range), 0)]) FROM range(0)) => 0
          SELECT count((SELECT unnest(list(x)) FROM range(1) t(x) WHERE x = y)) FROM range(3) u(y) => 1
          SELECT count((SELECT unnest([count(*)]) FROM range(1) t(x) WHERE x = y)) FROM range(3) u(y) => 3
          SELECT count((SELECT unnest([sum(x)]) FROM range(1) t(x) WHERE x = y GROUP BY x + 1)) FROM range(3) u(y) => 1
          SELECT count(*) FROM range(3) u(y) WHERE 0 IN (SELECT unnest([coalesce(sum(x), 0)]) FROM range(1) t(x) WHERE x = y) => 3
          SELECT count(*) FROM range(3) u(y) WHERE EXISTS (SELECT unnest([sum(x)]) FROM range(1) t(x) WHERE x = y) => 3
          SELECT count(v) FROM range(3) u(y), (SELECT unnest([coalesce(sum(x), 0)]) AS v FROM range(1) t(x) WHERE x = y) => 3
          WITH c AS (SELECT 1) (WITH c AS (SELECT 2) FROM c) EXCEPT FROM c => 2
          WITH c AS (WITH c AS (SELECT 2) FROM c) (FROM c) => 2
          SELECT 1 IN (SELECT 1 WHERE 2 IN (SELECT 2)) => true
          SELECT 1 IN ((SELECT 3) UNION SELECT 1 WHERE EXISTS (SELECT 2)) => true
          SELECT false IN (1 IN (SELECT 2), true) => true
          SELECT true IN (NOT EXISTS (SELECT 1 WHERE false)) => true
          SELECT ends_with(s, 'c') FROM unnest(['abc']) t(s) ORDER BY s COLLATE NOCASE => true
          SELECT quantile(x, 0.25 ORDER BY x) FROM range(10) t(x) => 2
          SELECT quantile_cont(x, 0.25 ORDER BY x DESC) FROM range(10) t(x) => 6.75
          SELECT false IN (1 = ALL (SELECT 2)) => true
          SELECT regexp_matches(s, '(?:a|b)C|^z', 'i') FROM unnest(['xbc']) t(s) GROUP BY regexp_matches(s, '(?:a|b)C|^z', 'i') => true
          SELECT regexp_matches(s, 'abc|abc') FROM unnest(['abcx']) t(s) => true
          SELECT count(*) FROM unnest(['^(?:a)', '(?:b)', NULL]) t(string) WHERE regexp_matches('ba', string) => 1
          SELECT len(list_filter(['ab', 'c'], lambda string: regexp_matches(string, 'b'))) => 1
          SELECT regexp_matches(s, 'a(?:b', 'l') FROM unnest(['xa(?:b']) t(s) => true
          SELECT regexp_matches('XA(?:B', s, 'il') FROM unnest(['a(?:b']) t(s) => true
          SELECT COLUMNS(lambda name: regexp_matches(name, 'B', 'i')) FROM (SELECT 'x' AS a, 2 AS b) WHERE regexp_matches(a, 'x') => 2
          SELECT 13 & ~4 | ~ -2 => 9
          SELECT count(x) FROM (SELECT range // 2 AS x, range % 2 AS y FROM range(4) GROUP BY GROUPING SETS ((x, y), (x), (y))) => 6
          SELECT sum("2027") FROM (SELECT range // 2 AS "0", count(*) AS "2027" FROM range(4) GROUP BY 1) => 4
          SELECT count(*) FROM range(5) t(x) WHERE x = (SELECT y FROM range(5) u(y) ORDER BY random() LIMIT 1) => 1
          SELECT count(DISTINCT s COLLATE NOCASE) FROM unnest(['a', 'A']) t(s) => 1
          SELECT strip_accents(s) = 'e' FROM (SELECT 'É' COLLATE NOCASE AS s) => true
          SELECT strip_accents(s) FROM (SELECT 'É' COLLATE NOCASE AS s) => E
          SELECT strip_accents(NULL) IS NULL => true
          SELECT ends_with(s, 'c') FROM (SELECT 'abc' COLLATE de AS s) => true
          SELECT list_select([{'a': range}, {'a': NULL}], [2, 1, 3])::VARCHAR FROM range(1) => [{'a': NULL}, {'a': 0}, NULL]
          SELECT list_zip([{'a': range}], ['x', 'y'])::VARCHAR FROM range(1) => [({'a': 0}, x), (NULL, y)]
          SELECT a FROM (SELECT unnest({'a': x, 'b': x}), s FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY t.s COLLATE NOCASE LIMIT 1) => 2
          SELECT a FROM (SELECT s, unnest({'a': x, 'b': x}) FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY s COLLATE NOCASE LIMIT 1) => 2
          SELECT unnest([x]), s, ({'a': x}).a AS a FROM (VALUES ('1', 'b'), ('2', 'A'), ('3', 'c')) t(x, s) ORDER BY s COLLATE NOCASE LIMIT 1 => 2
          SELECT count(generate_series) FROM (SELECT now() AS t, INTERVAL '1 day 1 hour' AS i), generate_series(t, t + 2 * i, i), range(2) => 6
          SELECT count(r.range) + max(len(range(1, 5, 2))) FROM (SELECT now() AS t, -INTERVAL 1 DAY AS i), range(t, t + 2 * i, i) r, range(0, 4, 2) s => 6
          SELECT json_merge_patch('{"a": null, "b": 1}', '{"b": null}') => {"a":null}
          SELECT json_merge_patch('{"a": 1}', NULL) IS NULL => true
          SELECT count(DISTINCT t.x) FROM (VALUES (1), (2), (3)) t(x) USING SAMPLE 2 => 2
          WITH v AS (VALUES (1), (2), (3)) SELECT count(col0) FROM v TABLESAMPLE 2 ROWS, (VALUES (1), (2)) t(x) => 4
          SELECT 7 USING SAMPLE 5 => 7
          SELECT count(*) USING SAMPLE 0 => 0
          WITH t AS (FROM range(100)) SELECT count(DISTINCT t.range) FROM t USING SAMPLE 7 ROWS => 7
          SELECT count(*) < 100 FROM (FROM range(1000)) WHERE range < 100 USING SAMPLE 100 => true
          SELECT count(*) FROM range(9) a TABLESAMPLE 2 ROWS, range(3) b TABLESAMPLE 5 ROWS => 6
          SELECT count(*) FROM ((FROM range(9999) USING SAMPLE 5 (reservoir, 1)) UNION (FROM range(9999) USING SAMPLE 5 (reservoir, 1))) => 5
          """)
  void acceptsSimilarQueryThatDuckDbGetsRight(String query, String expectedValue) {
    assertThat(engine.readValuesWithAllCorrections(query)).containsExactly(expectedValue);
  }

  /** DuckDB's own tests show these, some only without the optimizer rules that Foldlake omits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT string_agg(DISTINCT s COLLATE NOCASE) FROM unnest(['a', 'A']) t(s)",
        "SELECT {'s': s COLLATE NOCASE} FROM unnest(['a', 'A']) t(s)",
        "SELECT histogram(range::DOUBLE, [5::DOUBLE, 'NaN', 15]) FROM range(20)",
        "SELECT sum(range::BIGNUM) OVER (ORDER BY range) FROM range(2)",
        "SELECT range::UHUGEINT + 1 > 5 FROM range(2)",
        "SELECT median(COLUMNS(*)) FROM (VALUES (1.5, 'a'), (2.6, 'b'))",
        "FROM range(2) t(a) JOIN BY (TYPE MARK) range(2) u(b) ON a <> b",
        "WITH RECURSIVE o(i) AS (SELECT 1 UNION ALL SELECT i + (WITH RECURSIVE r(m) AS (SELECT 1 UNION ALL"
            + " SELECT m + (SELECT count(*) FROM recurring.r)::INT FROM r WHERE m < 3) SELECT max(m) FROM r)"
            + " FROM o WHERE i < 9) FROM o"
      })
  void refusesConstructWithAKnownDefect(String query) {
    engine.assertRefused(query, "DuckDB can return wrong rows");
  }

  @Test
  void refusesNormalizingCollationOnlyBesideASourceOfNul() {
    String query = "SELECT ? COLLATE NOACCENT = format FROM (SELECT 'cafe' AS format)";
    assertThat(engine.readValues(query, new QueryParameter("VARCHAR", "café")))
        .containsExactly("true");
    engine.assertRefused(query, "a parameter", new QueryParameter("VARCHAR", "café\0s"));
    for (String source :
        List.of(
            "('\"é\\u0000\"' ->> '$')",
            "'[\"é\\u0000\"]'::JSON::VARCHAR[]::VARCHAR",
            "\"CHR\" /* comment */ (0)",
            "(0).chr()",
            "E'é\\x01'")) {
      engine.assertRefused("SELECT " + source + " COLLATE NFC = 'é'", "can return a NUL");
    }
  }

  @Test
  void correctsStatementWithParameters() {
    assertThat(
            engine.readValues(
                "SELECT ? || s FROM unnest(['xabc']) t(s) WHERE regexp_matches(s, ?) USING SAMPLE 1",
                new QueryParameter("VARCHAR", "w"),
                new QueryParameter("VARCHAR", "(?:)abc")))
        .containsExactly("wxabc");
  }

  private static void assertPlainDuckDbDiffers(String query, String expectedValue)
      throws SQLException {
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
        "system.regexp_matches('a', 'b')",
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
