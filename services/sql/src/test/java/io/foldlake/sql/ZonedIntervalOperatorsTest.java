package io.foldlake.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class ZonedIntervalOperatorsTest {
  @AutoClose private static TestEngine engine;

  @BeforeAll
  static void createEngine(@TempDir Path spillDirectory) {
    engine = new TestEngine(spillDirectory);
  }

  /** The expected values are PostgreSQL's. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          UTC, 2024-03-01 00:00:00+00, +, 1 month -1 second, 2024-03-31 23:59:59+00
          UTC, 2024-03-01 00:00:00+00, -, 1 month 1 second, 2024-01-31 23:59:59+00
          UTC, 2024-01-30 23:59:59.9999+00, +, 1 month 200 microseconds, 2024-03-01 00:00:00.0001+00
          UTC, 1960-03-31 01:00:00+00, -, 1 month 2 hours, 1960-02-28 23:00:00+00
          Europe/Berlin, 2027-03-28 04:00:00+02, -, 1 day 2 hours, 2027-03-27 02:00:00+01
          Europe/Berlin, 2027-03-27 03:30:00+01, +, 1 day -2 hours, 2027-03-28 00:30:00+01
          Europe/Berlin, 2027-02-28 02:30:00+01, +, 1 month 1 day, 2027-03-29 03:30:00+02
          Europe/Berlin, 2027-03-27 02:30:00+01, +, 1 day, 2027-03-28 03:30:00+02
          Europe/Berlin, 2027-03-29 02:30:00+02, -, 1 day, 2027-03-28 03:30:00+02
          Europe/Berlin, 2027-10-30 02:30:00+02, +, 1 day, 2027-10-31 02:30:00+01
          Europe/Berlin, 2027-11-01 02:30:00+01, -, 1 day, 2027-10-31 02:30:00+01
          Europe/Berlin, 2027-10-31 02:30:00+02, +, 1 second, 2027-10-31 02:30:01+02
          America/New_York, 2027-12-07 01:30:00-05, -, 1 month 1 hour, 2027-11-07 01:30:00-04
          Pacific/Apia, 2011-12-29 12:00:00-10, +, 1 day -1 hour, 2011-12-31 11:00:00+14
          """)
  void appliesMonthsThenDaysThenTime(
      String zone, String start, String operator, String interval, String expected) {
    String query =
        """
        SET TimeZone = '%1$s';
        SELECT unnest([t %3$s i, (%3$s 1) * i + t, date_add(t, (%3$s 1) * i), (t::TIMESTAMPTZ_NS %3$s i)::TIMESTAMPTZ,
          TIMESTAMPTZ '%2$s' %3$s INTERVAL '%4$s'])::VARCHAR
        FROM unnest([TIMESTAMPTZ '%2$s']) a(t), unnest([INTERVAL '%4$s']) b(i)
        """
            .formatted(zone, start, operator, interval);
    assertThat(engine.readValues(query)).hasSize(5).containsOnly(expected);
  }

  @Test
  void keepsNullsInfinitiesAndNanoseconds() {
    assertThat(
            engine.readValues(
                """
                SELECT (t::TIMESTAMPTZ_NS - i::INTERVAL)::VARCHAR FROM (VALUES (NULL, '1 day'), ('2024-01-01', NULL),
                  ('infinity', '1 month 1 hour'), ('-infinity', '1 day'), ('1969-03-01 00:00:00.000000001', '1 month 1 second')) v(t, i)
                """))
        .containsExactly(
            "null", "null", "infinity", "-infinity", "1969-01-31 23:59:59.000000001+00");
  }

  @Test
  void agreesWithLocalArithmeticInUtcOverManyChunks() {
    assertThat(
            engine.readValues(
                """
                SELECT count(*) FROM (
                  SELECT TIMESTAMP '1965-01-01' + to_hours(nullif(range, 77)) AS t,
                    to_months((range % 5 - 2)::INT) + to_days((range % 3 - 1)::INT) + to_hours(nullif(range % 7, 0) - 3) AS i FROM range(100000))
                WHERE (t::TIMESTAMPTZ - i)::TIMESTAMP IS NOT DISTINCT FROM t - i
                """))
        .containsExactly("100000");
  }

  @Test
  void refusesResultOutOfRange() {
    engine.assertRefused("SELECT now() + INTERVAL 300000 YEAR", "out of range");
    engine.assertRefused("SELECT now()::TIMESTAMPTZ_NS + INTERVAL 300 YEAR", "out of range");
  }
}
