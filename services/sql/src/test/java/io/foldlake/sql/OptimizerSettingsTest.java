package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
class OptimizerSettingsTest {

  @AutoClose private static TestEngine engine;

  @BeforeAll
  static void createEngine(@TempDir Path spillDirectory) {
    engine = new TestEngine(spillDirectory);
  }

  @Test
  void selectsFirstRowOfEachPartitionWithNullsLast() {
    assertThat(
            engine.readValues(
                """
                SELECT count(time) FROM (
                  FROM (SELECT range AS key, NULL AS time FROM range(200000)
                    UNION ALL SELECT range, range FROM range(200000)
                    UNION ALL SELECT range, NULL FROM range(200000))
                  QUALIFY row_number() OVER (PARTITION BY key ORDER BY time NULLS LAST) = 1)
                """))
        .containsExactly("200000");
  }

  private static String formatRangeJoin(String type, String furtherCondition) {
    return """
    WITH t AS NOT MATERIALIZED (SELECT range AS id, range * 7 %% 3000 AS low, low + 2 AS high, nullif(id %% 4, 0) AS fee FROM range(3000))
    SELECT [count(*), count(a.fee), sum(a.fee)]::VARCHAR FROM t a %s JOIN t b ON a.low < b.high AND a.high > b.low %s
    """
        .formatted(type, furtherCondition);
  }

  /** Each row matches only itself. */
  @ParameterizedTest
  @ValueSource(strings = {"INNER", "SEMI", "LEFT", "RIGHT", "FULL"})
  void joinsOnTwoInequalitiesAndFurtherConditions(String type) {
    for (String condition :
        List.of("AND abs(a.id - b.id) = 0", "AND a.id <= b.id AND abs(a.id - b.id) = 0")) {
      assertThat(engine.readValues(formatRangeJoin(type, condition)))
          .containsExactly("[3000, 2250, 4500]");
    }
  }

  @ParameterizedTest
  @CsvSource({"INNER, AND a.id <> b.id, true", "LEFT, '', true", "LEFT, AND a.id <> b.id, false"})
  void usesRangeJoinOnlyWhereAllowed(String type, String condition, boolean isAllowed) {
    String plan = engine.readRows("EXPLAIN " + formatRangeJoin(type, condition)).toString();
    assertThat(plan.matches("(?is).*\\bIE.?JOIN.*")).as(plan).isEqualTo(isAllowed);
  }
}
