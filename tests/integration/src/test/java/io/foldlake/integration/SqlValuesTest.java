package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.sql.FlightSqlClient;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Parameter and result values on their way through the stock Flight SQL JDBC driver. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqlValuesTest {
  private static final Calendar UTC = Calendar.getInstance(TimeZone.getTimeZone("UTC"));
  private static final long LARGE_ID = (1L << 53) + 1;

  private LocalCluster cluster;
  private FoldlakeClient client;
  private Connection connection;

  @BeforeAll
  void loadTables(@TempDir Path directory) throws SQLException {
    cluster = LocalCluster.startCluster(directory, 1);
    client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst());
    connection =
        DriverManager.getConnection(SqlTest.formatJdbcUrl(cluster.getEndpoints().getFirst()));
    List<Field> numbers = new ArrayList<>();
    for (int bitWidth : List.of(8, 16, 32, 64)) {
      numbers.add(Field.nullable("i" + bitWidth, new ArrowType.Int(bitWidth, true)));
    }
    numbers.add(Field.nullable("f", new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE)));
    numbers.add(Field.nullable("d", new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE)));
    numbers.add(Field.nullable("n12", new ArrowType.Decimal(12, 2, 128)));
    numbers.add(Field.nullable("n38", new ArrowType.Decimal(38, 2, 128)));
    numbers.add(Field.nullable("large_id", new ArrowType.Int(64, true)));
    numbers.add(Field.nullable("large_sum", new ArrowType.Decimal(38, 2, 128)));
    createTable(
        "numbers",
        numbers,
        List.of(1, 1, 1, 1, 1, 1, 1, 1, 1, 1),
        List.of(2, 2, 2, 2, 1.5, 1.5, 1.5, 1.5, LARGE_ID, "12345678901234567.89"),
        List.of(44, 300, 300, 300, 4.1, 4.1, 4.1, 4.1, LARGE_ID - 1, "12345678901234567.88"),
        List.of(-1, -1, -1, -1, "Infinity", "NaN", -1, -1, -1, -1),
        List.of(0, 0, 0, 0, 0, 0, 0, 0, 0, 0));

    List<Field> times =
        new ArrayList<>(List.of(Field.nullable("day", new ArrowType.Date(DateUnit.DAY))));
    for (TimeUnit unit : TimeUnit.values()) {
      times.add(Field.nullable("local_" + unit, new ArrowType.Timestamp(unit, null)));
      times.add(Field.nullable("zoned_" + unit, new ArrowType.Timestamp(unit, "Europe/Berlin")));
    }
    createTable(
        "times",
        times,
        createTimeRow("1969-12-31"),
        createTimeRow("2027-01-01"),
        createTimeRow("2027-01-02"));
  }

  private static List<String> createTimeRow(String day) {
    return IntStream.range(0, 9)
        .mapToObj(index -> index == 0 ? day : day + "T00:00" + (index % 2 == 0 ? "Z" : ""))
        .toList();
  }

  /** Creates a table whose key is its first column. */
  private void createTable(String name, List<Field> fields, List<?>... rows) {
    var schema = new Schema(fields);
    Table table =
        client.createTable(name, schema, List.of(fields.getFirst().getName()), 2, Map.of());
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot batch =
            ArrowValues.createBatch(schema, List.of(rows), client.getAllocator())) {
      writer.commitRows(batch);
    }
  }

  @AfterAll
  void stopCluster() throws SQLException {
    connection.close();
    client.close();
    cluster.close();
  }

  private static String formatLiteral(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Timestamp timestamp -> "'" + timestamp.toInstant() + "'::TIMESTAMP";
      case Date _, String _ -> "'" + value + "'";
      default -> value.toString();
    };
  }

  /** The driver's {@code setObject} calls the setter for the class of the value. */
  private static List<String> runStatement(PreparedStatement statement, Object... values)
      throws SQLException {
    for (int index = 0; index < values.length; index++) {
      if (values[index] instanceof Timestamp timestamp) {
        statement.setTimestamp(index + 1, timestamp, UTC);
      } else {
        statement.setObject(index + 1, values[index]);
      }
    }
    return SqlTest.readRows(statement.executeQuery());
  }

  private List<String> runQuery(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      return runStatement(statement, values);
    }
  }

  private void compareWithLiterals(SoftAssertions assertions, String sql, Object... values)
      throws SQLException {
    String literalSql =
        sql.replace("%", "%%")
            .replace("?", "%s")
            .formatted(Arrays.stream(values).map(SqlValuesTest::formatLiteral).toArray());
    List<String> expected = runQuery(literalSql);
    assertions
        .assertThatCode(() -> assertThat(runQuery(sql, values)).isEqualTo(expected))
        .as(literalSql)
        .doesNotThrowAnyException();
  }

  /** Compares each of {@code columns} with the value in every row, and lists the results. */
  private void compareColumns(
      SoftAssertions assertions, String table, List<String> columns, Object value)
      throws SQLException {
    List<String> comparisons =
        columns.stream()
            .flatMap(column -> List.of(column + " = ?", column + " < ?", column + " >= ?").stream())
            .toList();
    Object[] values = new Object[comparisons.size()];
    Arrays.fill(values, value);
    compareWithLiterals(
        assertions,
        "SELECT " + String.join(", ", comparisons) + " FROM " + table + " ORDER BY ALL",
        values);
  }

  private static Timestamp parseTimestamp(String text) {
    return Timestamp.from(Instant.parse(text));
  }

  @Test
  void comparesNumericParametersLikeLiterals() throws SQLException {
    var assertions = new SoftAssertions();
    for (Object value :
        Arrays.asList(
            (byte) -1,
            (short) 300,
            300,
            65_537,
            1L,
            (1L << 32) + 1,
            1.5f,
            1.0,
            1.5,
            4.1,
            1.499,
            -0.5,
            1e-60,
            1e300,
            new BigDecimal("1"),
            new BigDecimal("1.5"),
            new BigDecimal("4.100"),
            new BigDecimal("4.101"),
            null)) {
      compareColumns(
          assertions, "numbers", List.of("i8", "i16", "i32", "i64", "f", "d", "n12", "n38"), value);
    }
    for (long value : List.of(Long.MAX_VALUE, Long.MIN_VALUE)) {
      compareColumns(assertions, "numbers", List.of("i8", "i16", "i32", "f", "d", "n12"), value);
      compareWithLiterals(
          assertions, "SELECT i64 < (?)::BIGINT, n38 < (?)::BIGINT FROM numbers", value, value);
    }
    compareColumns(assertions, "numbers", List.of("i32", "i64", "f", "n12", "n38"), 4.1f);
    compareColumns(assertions, "numbers", List.of("i8", "i32"), LARGE_ID);
    compareColumns(assertions, "numbers", List.of("large_id"), 1);
    compareColumns(assertions, "numbers", List.of("n12"), new BigDecimal("12345678901234567.89"));
    compareWithLiterals(
        assertions,
        "SELECT large_id = ?::BIGINT, large_sum = ?::DECIMAL(38,2) FROM numbers ORDER BY ALL",
        LARGE_ID,
        new BigDecimal("12345678901234567.89"));
    assertions.assertAll();
  }

  @Test
  void comparesTemporalParametersLikeLiterals() throws SQLException {
    var assertions = new SoftAssertions();
    List<String> columns =
        Arrays.stream(TimeUnit.values())
            .flatMap(unit -> List.of("local_" + unit, "zoned_" + unit).stream())
            .toList();
    for (String text :
        List.of("2027-01-02T00:00:00Z", "2027-01-01T00:00:00.001Z", "1969-12-30T23:59:59.999Z")) {
      Instant instant = Instant.parse(text);
      List<String> expected =
          Stream.of("1969-12-31", "2027-01-01", "2027-01-02")
              .filter(day -> !Instant.parse(day + "T00:00:00Z").isBefore(instant))
              .toList();
      for (String column : columns) {
        String sql = "SELECT day FROM times WHERE %s >= ? ORDER BY day".formatted(column);
        assertions
            .assertThat(runQuery(sql, Timestamp.from(instant)))
            .as("%s, %s", sql, text)
            .isEqualTo(expected);
      }
    }
    compareColumns(assertions, "times", List.of("day"), Date.valueOf("2027-01-02"));
    assertions.assertAll();
  }

  @Test
  void comparesStringsWithoutRoundingThemToTheColumnType() throws SQLException {
    List<String> columns = new ArrayList<>(List.of("day"));
    for (TimeUnit unit : TimeUnit.values()) {
      columns.addAll(List.of("local_" + unit, "zoned_" + unit));
    }
    var assertions = new SoftAssertions();
    for (String column : columns) {
      for (String time : List.of("12:00", "00:00:00.4", "00:00:00.0004Z", "00:00:00.00000400")) {
        String sql =
            "SELECT day FROM at_snapshot('times', ?) WHERE %1$s >= %2$s OR %1$s IN (%2$s, %2$s)"
                .formatted(column, "'2027-01-01 " + time + "'");
        assertions.assertThat(runQuery(sql, 1)).as(sql).containsExactly("2027-01-02");
      }
      String sql =
          "FROM times WHERE " + column + " BETWEEN '2027-01-01 00:00:00.4' AND '2027-01-01 23:00'";
      assertions.assertThat(runQuery(sql)).as(sql).isEmpty();
    }
    for (String condition :
        List.of("i32 = '1.5'", "'15e-1' = i64", "n12 = '1.499'", "nullif(i8, '1.5') IS NULL")) {
      assertions.assertThat(runQuery("FROM numbers WHERE " + condition)).as(condition).isEmpty();
    }
    assertions.assertAll();
    assertThat(
            runQuery(
                "SELECT i8 FROM numbers WHERE f = '4.1' AND n12::VARCHAR != '4.1' AND i32 = '300.0'"))
        .containsExactly("44");
    assertThat(
            runQuery("SELECT i32 > '1.5', count(*) FROM numbers GROUP BY i32 > '1.5' ORDER BY 1"))
        .containsExactly("false, 3", "true, 2");
    assertThat(runQuery("FROM times WHERE local_microsecond < '2027-01-01T00:00:00.0000004'"))
        .hasSize(2);
    assertThatThrownBy(
            () -> runQuery("FROM times WHERE zoned_second < '2027-01-01T00:00:00.0000004'"))
        .hasStackTraceContaining("has 7 fractional digits");
  }

  @Test
  void infersParametersOfExpressionsAndTableFunctions() throws SQLException {
    var assertions = new SoftAssertions();
    Timestamp now = new Timestamp(System.currentTimeMillis());
    compareWithLiterals(assertions, "SELECT i8 FROM numbers WHERE i8 = ? AND 'é' != ''", 300);
    compareWithLiterals(
        assertions, "SELECT 'é', i32 FROM at_snapshot('numbers', ?) WHERE i32 = ?", 1L, 300);
    compareWithLiterals(
        assertions, "SELECT count(*) FROM at_time('numbers', ?) WHERE i64 >= ?", now, 1.5);
    compareWithLiterals(
        assertions,
        "SELECT i8 FROM changes('numbers', ? - 1, ?) WHERE large_id = ?::BIGINT",
        1,
        null,
        LARGE_ID);
    compareWithLiterals(assertions, "FROM range(?, ?)", 2, 5L);
    compareWithLiterals(
        assertions,
        "SELECT n12 * ?, i64 + ?, i32 / ?::INTEGER FROM numbers ORDER BY ALL",
        1.25,
        0.5,
        2);
    compareWithLiterals(assertions, "SELECT i8 FROM numbers WHERE i32 > ? + 1 ORDER BY ALL", 0.5);
    compareWithLiterals(
        assertions,
        "SELECT i8 FROM numbers WHERE i8 IN (?, ?) OR i16 BETWEEN ? AND ? ORDER BY ALL",
        300,
        1.5,
        -0.5,
        0.5);
    compareWithLiterals(assertions, "SELECT i8 FROM numbers WHERE ? IS NULL OR i64 = ?", "set", 2);
    compareWithLiterals(
        assertions, "SELECT i8 FROM numbers ORDER BY ALL LIMIT ? OFFSET ?", Long.MAX_VALUE, 2);
    compareWithLiterals(
        assertions,
        "SELECT x FROM (SELECT large_id AS x FROM numbers) WHERE x = ?::BIGINT",
        LARGE_ID);
    compareWithLiterals(assertions, "SELECT count(*) FROM numbers HAVING sum(i32) >= ?", 302.5);
    compareWithLiterals(
        assertions,
        "SELECT day FROM times WHERE zoned_microsecond > ? - INTERVAL 1 DAY",
        parseTimestamp("2027-01-02T12:00:00Z"));
    compareWithLiterals(
        assertions, "SELECT ?, ?::BIGINT + i64 FROM numbers ORDER BY ALL", "text", LARGE_ID);
    assertions.assertAll();
    assertThat(
            runQuery(
                "SELECT i8 FROM numbers WHERE $1::BIGINT IS NULL OR large_id = $1::BIGINT",
                LARGE_ID))
        .containsExactly("2");
  }

  @Test
  void refusesParametersThatMayBeRounded() {
    assertThatThrownBy(() -> runQuery("FROM numbers WHERE large_id = ?", LARGE_ID))
        .hasStackTraceContaining("?::BIGINT");
    assertThatThrownBy(() -> runQuery("SELECT i64 + ? FROM numbers", LARGE_ID))
        .hasStackTraceContaining("?::BIGINT");
    assertThatThrownBy(
            () -> runQuery("FROM numbers WHERE n38 = ?", new BigDecimal("12345678901234567.89")))
        .hasStackTraceContaining("?::DECIMAL(38,2)");
    assertThatThrownBy(
            () -> runQuery("SELECT n12 * ? FROM numbers", new BigDecimal("0.33333333333333333333")))
        .hasStackTraceContaining("may be a rounded decimal");
    assertThatThrownBy(() -> runQuery("FROM at_snapshot('numbers', ?)", 1.5))
        .hasStackTraceContaining("at_snapshot");
    assertThatThrownBy(() -> runQuery("SELECT ?::TINYINT", 300)).hasStackTraceContaining("300");
  }

  @Test
  void refusesValuesThatCanStandForSeveralLiterals() throws SQLException {
    Date date = Date.valueOf("2027-01-01");
    assertThatThrownBy(() -> runQuery("SELECT max(day - ?) FROM times", date))
        .hasStackTraceContaining("?::DATE");
    assertThatThrownBy(() -> runQuery("SELECT ? + 30", date)).hasStackTraceContaining("?::DATE");
    assertThatThrownBy(() -> runQuery("SELECT i32 * ? // 4 FROM numbers", 2.0))
        .hasStackTraceContaining("?::DOUBLE");
    for (String expression : List.of("max(?::HUGEINT)", "sum(large_id) > ?")) {
      assertThatThrownBy(() ->
              runQuery(
                  "SELECT " + expression + " FROM numbers", new BigDecimal("18446744073709551617")))
          .hasStackTraceContaining("?::DECIMAL(38,0)");
    }
    var assertions = new SoftAssertions();
    compareWithLiterals(
        assertions, "SELECT max(day - ?::DATE), max(day - ?::INTEGER) FROM times", date, 3);
    compareWithLiterals(
        assertions, "SELECT day FROM times WHERE day > DATE '2027-01-03' - ?::INTEGER", 2);
    compareWithLiterals(
        assertions, "SELECT day FROM times WHERE day = DATE '2027-01-03' - ?::INTEGER", 2);
    compareWithLiterals(
        assertions,
        "SELECT i32 + ? FROM numbers WHERE i32 = ?::INTEGER + 1 LIMIT ? + 1",
        0.5,
        1,
        1);
    compareWithLiterals(
        assertions,
        "SELECT sum(i32 // ?::BIGINT), sum(i32 // ?), sum(large_id) > ? FROM numbers",
        2,
        0.5,
        7);
    assertions.assertAll();
  }

  @Test
  void comparesTimestampParametersInTheStatementsTimeZone() throws SQLException {
    String prefix = "SET TimeZone = 'America/New_York'; SELECT day FROM times WHERE ";
    Timestamp midnight = parseTimestamp("2027-01-02T00:00:00Z");
    for (String predicate :
        List.of(
            "zoned_second = ?",
            "local_second = ?",
            "local_microsecond = ?::TIMESTAMP - INTERVAL 0 DAY")) {
      assertThat(runQuery(prefix + predicate, midnight))
          .as(predicate)
          .containsExactly("2027-01-02");
    }
    assertThatThrownBy(() -> runQuery(prefix + "local_microsecond = ? - INTERVAL 0 DAY", midnight))
        .hasStackTraceContaining("?::TIMESTAMPTZ");
  }

  @Test
  void refusesWhatTheUrlDoesNotDeclareSafe() throws SQLException {
    String url = SqlTest.formatJdbcUrl(cluster.getEndpoints().getFirst()).replaceFirst("&.*", "");
    Timestamp time = parseTimestamp("2027-01-02T00:00:00.0004Z");
    try (Connection plain = DriverManager.getConnection(url);
        Connection utc = DriverManager.getConnection(url + "&jvmTimeZone=UTC")) {
      for (String column : List.of("zoned_second", "local_microsecond", "TIME '12:00'")) {
        assertThatThrownBy(() -> SqlTest.runQuery(plain, "SELECT " + column + " FROM times"))
            .hasStackTraceContaining("jvmTimeZone=UTC")
            .hasStackTraceContaining("jdbc:foldlake://");
      }
      String timeQuery = "SELECT day FROM times WHERE zoned_microsecond = ?";
      assertThatThrownBy(() -> runStatement(plain.prepareStatement(timeQuery), time))
          .hasStackTraceContaining("jvmTimeZone=UTC");
      Map.of(
              timeQuery,
              time,
              "FROM numbers WHERE large_id = ?::BIGINT",
              1.5,
              "FROM numbers WHERE n12 = ?",
              new BigDecimal("1.50000000000000000001"))
          .forEach((sql, value) ->
              assertThatThrownBy(() -> runStatement(utc.prepareStatement(sql), value), sql)
                  .hasStackTraceContaining("shortParameters=true"));
      assertThat(
              runStatement(
                  plain.prepareStatement("SELECT day FROM times WHERE day = ? AND 'a' = ?"),
                  Date.valueOf("2027-01-02"),
                  "a"))
          .containsExactly("2027-01-02");
    }
  }

  @Test
  void refusesResultsThatTheDriverChangesInUtc() throws SQLException {
    for (String sql :
        List.of(
            "SET TimeZone = 'Asia/Tokyo'; SELECT zoned_second FROM times",
            "SELECT 'a', NULL, [{'b': 1}], MAP {1: 2}, TIME '12:00:00.000001'",
            "SELECT DATE '1582-10-14'",
            "SELECT if(range = 20000, TIMESTAMPTZ '1500-01-01', NULL) FROM range(20001)",
            "SELECT {'day': day} FROM times")) {
      assertThatThrownBy(() -> runQuery(sql), sql).hasStackTraceContaining("cast it to VARCHAR");
    }
    assertThat(runQuery("SELECT -9999999, DATE '1582-10-15', TIME '12:00:00.001', NULL::DATE"))
        .hasSize(1);
  }

  @Test
  void acceptsJavaClientsThatReadArrowVectors() throws Exception {
    var headers = new FlightCallHeaders();
    headers.insert("arrow-vectors", "true");
    String sql = "SELECT i8, TIMESTAMP '1500-01-01' AS time FROM numbers WHERE large_id = ?";
    var ownSchema = new Schema(List.of(Field.nullable("id", new ArrowType.Int(64, true))));
    try (var flight =
        new FlightSqlClient(
            FlightClient.builder(
                    client.getAllocator(), new Location(cluster.getEndpoints().getFirst()))
                .build())) {
      for (boolean hasHeader : List.of(true, false)) {
        try (var statement =
            hasHeader ? flight.prepare(sql, new HeaderCallOption(headers)) : flight.prepare(sql)) {
          statement.setParameters(
              ArrowValues.createBatch(
                  hasHeader ? statement.getParameterSchema() : ownSchema,
                  List.of(List.of(LARGE_ID)),
                  client.getAllocator()));
          try (var rows =
              flight.getStream(statement.execute().getEndpoints().getFirst().getTicket())) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getRoot().contentToTSVString())
                .isEqualTo("i8\ttime\n2\t1500-01-01T00:00\n");
          }
        }
      }
    }
  }

  @Test
  void keepsFractionOfParameterThatIsComparedWithBigint() throws SQLException {
    assertThat(runQuery("FROM numbers WHERE large_id = ?", 1.5)).isEmpty();
  }

  private String readObject(String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      rows.next();
      Object value = rows.getObject(1);
      return value instanceof Array array
          ? Arrays.deepToString((Object[]) array.getArray())
          : String.valueOf(value);
    }
  }

  @Test
  void returnsValuesOfEveryDuckDbType() throws SQLException {
    var assertions = new SoftAssertions();
    for (String literal :
        List.of(
            "'255'::UTINYINT",
            "'65535'::USMALLINT",
            "'4294967295'::UINTEGER",
            "'18446744073709551615'::UBIGINT",
            "'-170141183460469231731687303715884105728'::HUGEINT",
            "'340282366920938463463374607431768211455'::UHUGEINT",
            "'-1234567890123456789012345678901234567890123'::BIGNUM",
            "'12:00:00+05:30'::TIMETZ",
            "'0101'::BIT",
            "'b'::ENUM('a)', 'b', 'it''s')",
            "'POINT (1 2)'::GEOMETRY",
            "'64a4e4df-32ba-4f07-82c6-cd23b0878d44'::UUID",
            "'{\"a\":1}'::JSON",
            "'{\"a\":1}'::JSON::VARIANT")) {
      String text = literal.substring(1, literal.indexOf("'::"));
      assertions
          .assertThat(readObject("SELECT " + literal + "; -- comment"))
          .as(literal)
          .isEqualTo(text);
      assertions
          .assertThat(readObject("SELECT [" + literal + "]"))
          .as(literal)
          .isEqualTo("[" + text + "]");
    }
    Map.of(
            "{'BIT': 1, 'UHUGEINT': '1'::BIT, 'a UNION(': 255::UTINYINT}",
                "{\"BIT\":1,\"UHUGEINT\":\"1\",\"a UNION(\":255}",
            "MAP {'1'::BIT: 255::UTINYINT}", "{\"1\":255}",
            "(1, '1'::BIT)", "{\"element1\":1,\"element2\":\"1\"}",
            "['1'::BIT]::BIT[1]", "[1]",
            "union_value(c := 7)::UNION(a INTEGER, b VARCHAR, c INTEGER)", "7",
            "INTERVAL 1 MONTH + INTERVAL '-2562046' HOUR", "P1M PT-2562046H",
            "[INTERVAL 3000000 HOUR]", "[3000000:00:00]")
        .forEach((expression, expected) ->
            assertions
                .assertThatCode(
                    () -> assertThat(readObject("SELECT " + expression)).isEqualTo(expected))
                .as(expression)
                .doesNotThrowAnyException());
    assertions.assertAll();
  }

  @Test
  void refusesValuesThatArrowLacks() {
    for (String expression :
        List.of(
            "INTERVAL 3000000 HOUR",
            "'infinity'::DATE",
            "['-infinity'::TIMESTAMP]",
            "{'end': 'infinity'::TIMESTAMPTZ}",
            "'infinity'::TIMESTAMP_S",
            "TIME '24:00:00'",
            "'24:00:00'::TIME_NS")) {
      assertThatThrownBy(() -> readObject("SELECT " + expression))
          .as(expression)
          .hasStackTraceContaining("cast it to VARCHAR");
    }
  }

  @Test
  void keepsNamesOrderAndScaleOfCastColumns() throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT range::UINTEGER AS \"a\"\"\", 1.25 AS \"a\"\"\" FROM range(300000) ORDER BY 1 DESC");
      assertThat(rows.getMetaData().getColumnName(2)).isEqualTo("a\"");
      assertThat(rows.getMetaData().getScale(2)).isEqualTo(2);
      assertThat(SqlTest.readRows(rows))
          .isEqualTo(
              IntStream.range(0, 300_000).mapToObj(index -> (299_999 - index) + ", 1.25").toList());
    }
  }

  @Test
  void keepsNestedValuesOfBatchesThatAreSplit() throws SQLException {
    List<String> rows =
        runQuery(
            "SELECT range, [range, NULL], [range]::BIGINT[1], MAP {range: range}, {'a': range}, NULL, repeat('x', 2000) FROM range(5000)");
    assertThat(rows).hasSize(5000);
    for (int index = 0; index < rows.size(); index++) {
      assertThat(rows.get(index))
          .startsWith(
              "%1$d, [%1$d,null], [%1$d], {\"%1$d\":%1$d}, {\"a\":%1$d}, null, x".formatted(index));
    }
  }

  @Test
  void returnsTimestampsAsJavaTimeObjects() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT zoned_second, local_second FROM times WHERE day = '2027-01-02'")) {
      rows.next();
      assertThat(rows.getObject(1, Instant.class)).isEqualTo("2027-01-02T00:00:00Z");
      assertThat(rows.getObject(2, LocalDateTime.class)).isEqualTo("2027-01-02T00:00:00");
    }
  }

  @Test
  void refusesNamesThatWouldReadAnotherColumnOrTable() throws SQLException {
    var type = new ArrowType.Int(32, true);
    createTable(
        "pg_class",
        List.of(Field.nullable("code", type), Field.nullable("CODE", type)),
        List.of(1, 2));
    assertThat(runQuery("SELECT code, CODE_1 FROM read_table('pg_class')")).containsExactly("1, 2");
    assertThatThrownBy(() -> runQuery("SELECT \"CODE\" FROM read_table('pg_class')"))
        .hasStackTraceContaining("CODE_1");
    for (String sql :
        List.of("FROM pg_class", "FROM system.information_schema.tables", "FROM (SHOW TABLES)")) {
      assertThatThrownBy(() -> runQuery(sql))
          .as(sql)
          .hasStackTraceContaining("DuckDB's own catalog");
    }
    assertThat(runQuery("SHOW ALL TABLES")).anyMatch(row -> row.startsWith("numbers"));
    assertThat(runQuery("DESCRIBE times")).hasSize(9);
    assertThat(runQuery("SUMMARIZE SELECT i8, i16 FROM numbers")).hasSize(2);
    assertThat(runQuery("EXPLAIN FROM numbers WHERE i8 = ?", 1)).isNotEmpty();
  }

  @Test
  void refusesSnapshotIdThatDroppedTableCanHaveIssued() throws SQLException {
    List<Field> fields = List.of(Field.nullable("id", new ArrowType.Int(32, true)));
    createTable("recreated", fields, List.of(1));
    client.openTable("recreated").dropTable();
    createTable("recreated", fields, List.of(2));
    assertThatThrownBy(() -> runQuery("FROM at_snapshot('recreated', 1)"))
        .hasStackTraceContaining("TABLE_NOT_FOUND");
    String tableId = client.openTable("recreated").getTableId();
    assertThat(runQuery("SELECT max(id) FROM at_snapshot('recreated/" + tableId + "', ?)", 1))
        .containsExactly("2");
  }

  @Test
  void keepsDigitsOfStringThatIsComparedWithList() throws SQLException {
    assertThat(runQuery("SELECT [2, 7] = '[1.5,7]'")).containsExactly("false");
  }

  @Test
  void refusesStringColumnThatIsComparedWithNumber() throws SQLException {
    createTable("codes", List.of(Field.nullable("code", new ArrowType.Utf8())), List.of("1.5"));
    assertThatThrownBy(() -> runQuery("SELECT count(*) FROM codes WHERE code = 2"))
        .hasStackTraceContaining("string column=code would be implicitly cast to type=INTEGER");
    assertThat(runQuery("FROM codes WHERE code::DOUBLE = 1.5")).hasSize(1);
    String aggregate = "SELECT count(*) FROM codes WHERE code::DOUBLE = 2";
    assertThat(runQuery(aggregate)).isEqualTo(runQuery("SELECT 0::BIGINT"));
    assertThat(runQuery("EXPLAIN " + aggregate).toString()).containsIgnoringCase("on_owners");
  }

  @Test
  void comparesZonedNanosecondsInTheStatementsTimeZone() throws SQLException {
    String sql =
        "SET TimeZone = 'America/New_York'; SELECT day FROM times WHERE %s >= DATE '2027-01-01' ORDER BY day";
    assertThat(runQuery(sql.formatted("zoned_nanosecond")))
        .isEqualTo(runQuery(sql.formatted("zoned_microsecond")));
  }

  @Test
  void refusesWholeNumberWithoutCastBesideDivision() throws SQLException {
    var assertions = new SoftAssertions();
    for (String sql :
        List.of(
            "SELECT 3 // x FROM (SELECT i64 * ? AS x FROM numbers)",
            "WITH sizes(x) AS (SELECT coalesce(?, i64) FROM numbers) SELECT 8 // 2, 3 // x AS y FROM sizes GROUP BY 3 // x",
            "SELECT i64 * ? AS x, divide(3, x) FROM numbers",
            "SELECT 3 // x FROM (SELECT 1 x UNION ALL SELECT 1 * ?)")) {
      assertions
          .assertThatThrownBy(() -> runQuery(sql, 2.0), sql)
          .hasStackTraceContaining("?::DOUBLE");
    }
    compareWithLiterals(
        assertions, "SELECT i32 // 2, i64 * ?::INTEGER AS x FROM numbers ORDER BY ALL", 2);
    compareWithLiterals(assertions, "SELECT 7 // (SELECT count(*) FROM numbers WHERE i64 > ?)", 2);
    assertions.assertAll();
  }

  @Test
  void refusesWholeNumberThatSubqueryPassesToDivision() {
    assertThatThrownBy(() -> runQuery("SELECT 3 // (SELECT max(i32) + ? FROM numbers)", 2.0))
        .hasStackTraceContaining("?::DOUBLE");
  }
}
