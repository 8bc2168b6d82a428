package io.foldlake.integration;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.Date;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Struct;
import java.sql.Types;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Period;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Parameters, results and escapes of the {@code jdbc:foldlake://} driver. */
class JdbcValuesTest extends JdbcClusterTest {
  private static final long LARGE_ID = (1L << 53) + 1;

  @BeforeAll
  void loadTable() {
    createTable(
        "numbers",
        "id:int64,charge:decimal(12,2)",
        List.of(1, "1.50"),
        List.of(2, "2.00"),
        List.of(LARGE_ID, "3.00"),
        List.of(LARGE_ID - 1, "4.00"));
  }

  @Test
  void keepsFractionOfParameterThatIsComparedWithBigint() throws SQLException {
    assertThat(runQuery("FROM numbers WHERE id = ?", 1.5)).isEmpty();
    assertThat(runQuery("FROM numbers WHERE id = ?", new BigDecimal("1.5"))).isEmpty();
    assertThat(runQuery("FROM numbers WHERE id = ?", BigInteger.TWO.pow(64).add(BigInteger.ONE)))
        .isEmpty();
    assertThat(runQuery("SELECT charge FROM numbers WHERE id = ?", LARGE_ID))
        .containsExactly("3.00");
  }

  @Test
  void keepsDigitsOfDecimalParameterBeyondDouble() throws SQLException {
    String sql = "SELECT id FROM numbers WHERE charge = ?";
    assertThat(runQuery(sql, new BigDecimal("1.50000000000000000001"))).isEmpty();
    assertThat(runQuery(sql, new BigDecimal("1.5" + "0".repeat(50)))).containsExactly("1");
    for (String text : List.of("1.5" + "0".repeat(50) + "1", "1E+999999999")) {
      assertThatThrownBy(() -> runQuery(sql, new BigDecimal(text)))
          .hasMessageContaining("at most 38");
    }
  }

  @Test
  void selectsOverloadsByTheClassOfTheValue() throws SQLException {
    assertThat(
            runQuery(
                "SELECT 3 // ?, 3 // ?, DATE '2027-01-05' - ?, DATE '2027-01-05' - ?, round(1.25::DOUBLE, ?), quantile_cont(id, ?) FROM numbers WHERE id < 3",
                2,
                2.0,
                Date.valueOf("2027-01-01"),
                4,
                1,
                0.5))
        .containsExactly("1, 1.5, 4, 2027-01-01, 1.3, 1.5");
  }

  /** Both directions are compared with a literal, so that their errors cannot cancel out. */
  @Test
  void sendsAndReadsEveryScalarType() throws SQLException {
    Map<String, Object> valuesByLiteral =
        Map.ofEntries(
            entry("true", true),
            entry("(-128)::TINYINT", Byte.MIN_VALUE),
            entry("32767::SMALLINT", Short.MAX_VALUE),
            entry("-7", -7),
            entry("'-9223372036854775808'::BIGINT", Long.MIN_VALUE),
            entry("'4.1'::FLOAT", 4.1f),
            entry("'NaN'::DOUBLE", Double.NaN),
            entry("'-inf'::FLOAT", Float.NEGATIVE_INFINITY),
            entry("5e-324", Double.MIN_VALUE),
            entry(
                "-123456789012345678.12345678901234567890",
                new BigDecimal("-123456789012345678.12345678901234567890")),
            entry("0.001", new BigDecimal("1E-3")),
            entry("9223372036854775808", BigInteger.TWO.pow(63)),
            entry("'it''s ? {d ''x''} 😀' || chr(0)", "it's ? {d 'x'} 😀\0"),
            entry("'\\x00\\xFF'::BLOB", new byte[] {0, -1}),
            entry("UUID 'ffffffff-ffff-ffff-0000-000000000001'", new UUID(-1, 1)),
            entry("DATE '0044-03-15 (BC)'", LocalDate.of(-43, 3, 15)),
            entry("DATE '12345-01-01'", LocalDate.of(12345, 1, 1)),
            entry("TIME '04:30:00'", LocalTime.of(4, 30)),
            entry("'23:59:59.999999999'::TIME_NS", LocalTime.MAX),
            entry("TIMESTAMP_S '1969-12-31 23:59:59'", LocalDateTime.parse("1969-12-31T23:59:59")),
            entry(
                "TIMESTAMP_MS '1969-12-31 23:59:59.9'",
                LocalDateTime.parse("1969-12-31T23:59:59.9")),
            entry(
                "TIMESTAMP_NS '1969-12-31 23:59:59.000000001'",
                LocalDateTime.parse("1969-12-31T23:59:59.000000001")),
            entry("TIMESTAMPTZ '12345-01-01 02:00:00+02'", Instant.parse("+12345-01-01T00:00:00Z")),
            entry("INTERVAL '-1.5 seconds'", Duration.ofMillis(-1500)),
            entry("INTERVAL '14 months 3 days'", Period.of(1, 2, 3)));
    try (Connection connection = openConnection()) {
      for (var item : valuesByLiteral.entrySet()) {
        ResultSet row =
            readFirstRow(
                connection, "SELECT %1$s, (%1$s) = ?".formatted(item.getKey()), item.getValue());
        assertThat((Object) row.getObject(1, item.getValue().getClass()))
            .as(item.getKey())
            .isEqualTo(item.getValue());
        assertThat(row.getBoolean(2)).as(item.getKey()).isTrue();
      }
    }
  }

  @Test
  void refusesGettersThatWouldChangeAValue() throws SQLException {
    try (Connection connection = openConnection()) {
      ResultSet row =
          readFirstRow(
              connection, "SELECT 1.5, 4294967297, 2.0, pow(2, 62), 1e300, ?, '7'", (Object) null);
      assertThatThrownBy(() -> row.getLong(1)).isInstanceOf(SQLDataException.class);
      assertThatThrownBy(() -> row.getInt(2)).isInstanceOf(SQLDataException.class);
      assertThatThrownBy(() -> row.getDate(2)).isInstanceOf(SQLDataException.class);
      assertThatThrownBy(() -> row.getFloat(5)).isInstanceOf(SQLDataException.class);
      assertThatThrownBy(() -> row.getInt(8)).hasMessageContaining("column_index=8");
      assertThat(row.getInt(3)).isEqualTo(2);
      assertThat(row.getLong(4)).isEqualTo(1L << 62);
      assertThat(row.getInt(6)).isZero();
      assertThat(row.wasNull()).isTrue();
      assertThat(row.getInt(7)).isEqualTo(7);
      assertThat(row.wasNull()).isFalse();
    }
    assertThatThrownBy(() -> runQuery("SELECT ?", "\uD800")).isInstanceOf(SQLException.class);
    assertThatThrownBy(() -> runQuery("SELECT ?", "x".repeat((1 << 20) + 1)))
        .hasMessageStartingWith("LIMIT_EXCEEDED");
  }

  @Test
  void convertsParametersToTheNamedType() throws SQLException {
    try (Connection connection = openConnection()) {
      PreparedStatement statement =
          connection.prepareStatement("SELECT ? + 1, typeof(?), ?, octet_length(?)");
      assertThatThrownBy(statement::executeQuery)
          .hasMessageContaining("parameter_index=1 has no value");
      assertThatThrownBy(() -> statement.setObject(1, 1.5, Types.BIGINT))
          .isInstanceOf(SQLDataException.class);
      statement.setObject(1, "2027-01-31", Types.DATE);
      statement.setObject(2, 7, JDBCType.BIGINT);
      statement.setCharacterStream(3, new StringReader("abcdef"), 3);
      statement.setBinaryStream(4, new ByteArrayInputStream(new byte[1 << 20]));
      assertThat(SqlTest.readRows(statement.executeQuery()))
          .containsExactly("2027-02-01, BIGINT, abc, 1048576");
    }
  }

  @Test
  void sendsAndReadsNestedValues() throws SQLException {
    try (Connection connection = openConnection()) {
      String[] texts = {"a,b", null, "NULL", "']"};
      ResultSet row =
          readFirstRow(
              connection,
              "SELECT ?, ?, {'day': DATE '1500-01-01', 'sizes': [[1], [], NULL]}, ? = (1, 'x')",
              connection.createArrayOf("varchar", texts),
              Map.of("key", 1.5),
              connection.createStruct("pair", new Object[] {1, "x"}));
      assertThat((String[]) row.getArray(1).getArray()).containsExactly(texts);
      assertThat(SqlTest.readRows(row.getArray(1).getResultSet(3, 9)))
          .containsExactly("3, NULL", "4, ']");
      assertThat(row.getObject(2)).isEqualTo(Map.of("key", 1.5));
      assertThat(((Struct) row.getObject(3)).getAttributes()[0])
          .isEqualTo(LocalDate.of(1500, 1, 1));
      assertThat(row.getString(3)).isEqualTo("{\"day\":\"1500-01-01\",\"sizes\":[[1],[],null]}");
      assertThat(row.getObject(3)).hasToString(row.getString(3));
      assertThat(row.getBoolean(4)).isTrue();
    }
    String sql = "SELECT id FROM numbers WHERE id = ANY(?) AND charge > ?";
    assertThat(runQuery(sql, new long[] {1, LARGE_ID}, 2)).containsExactly(Long.toString(LARGE_ID));
    assertThat(runQuery(sql, List.of(), 2)).isEmpty();
  }

  @Test
  void readsNullsAndNestedValuesOfManyBatches() throws SQLException {
    List<String> rows =
        runQuery(
            "SELECT nullif(range % 3, 0), [range, NULL], [range]::BIGINT[1], MAP {range: range}, {'a': range}, NULL, range % 2 = 0, repeat('x', 500) FROM range(20000)");
    assertThat(rows)
        .isEqualTo(
            IntStream.range(0, 20_000)
                .mapToObj(index ->
                    "%2$s, [%1$d,null], [%1$d], {\"%1$d\":%1$d}, {\"a\":%1$d}, null, %3$s, %4$s"
                        .formatted(
                            index,
                            index % 3 == 0 ? null : index % 3,
                            index % 2 == 0,
                            "x".repeat(500)))
                .toList());
  }

  @Test
  void translatesEscapes() {
    var assertions = new SoftAssertions();
    """
    {d '2027-01-31'} + 1, {t '04:30:00'}, {TS '2027-01-01 00:00:00.000000001'} => 2027-02-01, 04:30:00, 2027-01-01 00:00:00.000000001
    'a_' LIKE 'a!_' {escape '!'}, 'ab' LIKE 'a!_' {escape '!'} => true, false
    a.range, b.range FROM {oj range(5) a LEFT OUTER JOIN range(1) b ON a.range = b.range} ORDER BY 1 {limit 1 offset 2} => 2, null
    {d: 1}, {'fn': {fn ABS(-2)}}, MAP {'t': 3}, {fn : 4} => {"d":1}, {"fn":2}, {"t":3}, {"fn":4}
    '{fn ?', $a$ ?{d '$a$, e'\\'?', /* ? /* ( */ ? */ 1 AS "?(" -- ?{ => {fn ?,  ?{d ', '?, 1
    {fn ATAN2(1, 0)}, {fn ATAN2(0, 1)} = pi() / 2 => 0.0, true
    {fn LOG({fn EXP(2)})}, {fn LOG10(100)}, {fn TRUNCATE(-1.29, 1)}, {fn MOD(7, 3)}, {fn RAND()} < 1 => 2.0, 2.0, -1.2, 1, true
    {fn CONCAT('a', NULL)}, {fn UCASE({fn CONCAT('a', ',b')})}, {fn LENGTH('ab  ')}, {fn OCTET_LENGTH('é')} => null, A,B, 2, 2
    {fn LOCATE('b', 'abab')}, {fn LOCATE('b', 'abab', 3)}, {fn LOCATE('x', 'abab', 3)}, {fn POSITION('b' IN 'ab')} => 2, 4, 0, 2
    {fn INSERT('abcd', 2, 2, 'X')}, {fn CHAR(65)} || {fn SPACE(2)} || {fn LCASE('B')} => aXd, A  b
    {fn DAYOFWEEK({d '2027-01-10'})}, {fn EXTRACT(YEAR FROM {d '2027-01-10'})}, {fn CURDATE()} = {fn CURRENT_DATE} => 1, 2027, true
    {fn TIMESTAMPADD(SQL_TSI_QUARTER, 1, {d '2027-01-31'})} => 2027-04-30 00:00:00
    {fn TIMESTAMPDIFF(SQL_TSI_DAY, {ts '2027-01-01 23:00:00'}, {ts '2027-01-03 01:00:00'})} => 1
    {fn CONVERT('16777217', SQL_FLOAT)}, {fn IFNULL(NULL, 2)}, typeof({fn CURTIME()}) => 1.6777217E7, 2, TIME
    """
        .lines()
        .map(line -> line.split(" => "))
        .forEach(parts ->
            assertions
                .assertThatCode(
                    () -> assertThat(runQuery("SELECT " + parts[0])).containsExactly(parts[1]))
                .as(parts[0])
                .doesNotThrowAnyException());
    assertions.assertAll();
  }

  @Test
  void keepsParametersOfEscapesInOrder() throws SQLException {
    assertThat(runQuery("SELECT {fn LOCATE(?, ?, ?)}, ? {limit ?}", "b", "abab", 3, "last", 1))
        .containsExactly("4, last");
  }

  @Test
  void refusesMalformedEscapes() {
    assertThatThrownBy(() -> runQuery("SELECT {fn abs(1)")).hasMessageContaining("no closing }");
    assertThatThrownBy(() -> runQuery("{call run()}"))
        .isInstanceOf(SQLFeatureNotSupportedException.class);
    for (String expression :
        List.of("(".repeat(100_000), "{fn LOCATE('a', ".repeat(60) + "'b'" + ", 1)}".repeat(60))) {
      assertThatThrownBy(() -> runQuery("SELECT " + expression))
          .hasMessageStartingWith("LIMIT_EXCEEDED");
    }
  }
}
