package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.arrow.vector.types.pojo.Field;

/** An engine without tables, whose query has two threads and the memory of a node with 2 GiB. */
final class TestEngine implements AutoCloseable {
  /** A true condition that makes a statement need every macro, and its syntax tree a rewrite. */
  private static final String ALL_CORRECTIONS =
      """
      (SELECT median(n) = 1.5 AND regexp_matches(s, '(?:)a') AND strip_accents(s) = 'a'
        AND json_merge_patch(j, j) = j AND list_select(l, [1]) = list_where(l, [true])
        AND len(list_zip(l, l)) = 1 AND date_trunc('hour', t) <= t
        AND len(range(t, t + i, i)) = 1 AND least(i, i) = i
      FROM (SELECT 1.5 AS n, 'a' AS s, '{}'::JSON AS j, [{'a': 1}] AS l, INTERVAL '1 day' AS i,
        TIMESTAMPTZ '2027-01-01' AS t) GROUP BY s, j, l, i, t)\
      """;

  private final SystemScheduler scheduler = new SystemScheduler();
  private final SqlEngine engine;

  TestEngine(Path spillDirectory) {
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

  /** Returns the first column of the result. */
  List<String> readValues(String sql, QueryParameter... parameters) {
    return readRows(sql, parameters).stream().map(List::getFirst).toList();
  }

  /** As {@link #readValues}, and asserts that the corrections of other calls do not change it. */
  List<String> readValuesWithAllCorrections(String sql) {
    List<String> values = readValues(sql);
    int queryIndex = sql.startsWith("SET ") ? sql.indexOf(';') + 1 : 0;
    assertThat(
            readValues(
                "%s FROM (%s) WHERE %s"
                    .formatted(
                        sql.substring(0, queryIndex), sql.substring(queryIndex), ALL_CORRECTIONS)))
        .as("the result with all corrections")
        .isEqualTo(values);
    return values;
  }

  List<List<String>> readRows(String sql, QueryParameter... parameters) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, QueryCaller.ROOT, sql, List.of(parameters), sink));
    return sink.rows;
  }

  List<String> readColumnNames(String sql) {
    var sink = new CollectingSink();
    Futures.join(engine.executeQuery(null, QueryCaller.ROOT, sql, List.of(), sink));
    return sink.schema.join().getFields().stream().map(Field::getName).toList();
  }

  void assertRefused(String sql, String expectedMessage, QueryParameter... parameters) {
    assertThatThrownBy(() -> readValues(sql, parameters), "%.400s", sql)
        .hasMessageContainingAll("INVALID_ARGUMENT", expectedMessage);
  }

  @Override
  public void close() {
    engine.close();
    scheduler.close();
  }
}
