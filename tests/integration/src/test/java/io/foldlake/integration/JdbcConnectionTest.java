package io.foldlake.integration;

import static io.foldlake.integration.SqlTest.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.sql.Types;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections, statements and metadata of the {@code jdbc:foldlake://} driver. */
class JdbcConnectionTest extends JdbcClusterTest {
  private static final String ENDLESS_QUERY =
      "SELECT max(hash(range)) FROM range(1000000000000000)";

  @Test
  void listsTablesColumnsAndKeys() throws SQLException {
    createTable(
        "it's_a",
        "charge:decimal(12,2),id:int64,tags:list<string>,sent:timestamp[us, tz=UTC]",
        Arrays.asList(null, 1, null, null));
    createTable("it'sxa", "id:string", List.of("a"));
    try (Connection connection = openConnection()) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readRows(metadata.getSchemas())).containsExactly("main, null");
      assertThat(readRows(metadata.getTables("", "%", "it's_a", null), "TABLE_NAME"))
          .containsExactly("it's_a", "it'sxa");
      assertThat(readRows(metadata.getTables(null, "other", null, null))).isEmpty();
      assertThat(readRows(metadata.getTables(null, null, null, new String[] {"VIEW"}))).isEmpty();
      List<String> columns =
          List.of(
              "charge, 3, DECIMAL, 12, 2",
              "id, -5, BIGINT, 19, 0",
              "tags, 2003, VARCHAR[], null, null",
              "sent, 2014, TIMESTAMP WITH TIME ZONE, 32, 6");
      assertThat(
              readRows(
                  metadata.getColumns(null, "main", "it's\\_a", "%"),
                  "COLUMN_NAME",
                  "DATA_TYPE",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "DECIMAL_DIGITS"))
          .isEqualTo(columns);
      assertThat(readRows(metadata.getColumns(null, null, "absent", null))).isEmpty();
      assertThat(readRows(metadata.getPrimaryKeys(null, null, "it's_a"), "COLUMN_NAME", "KEY_SEQ"))
          .containsExactly("id, 1");
      assertThat(readRows(metadata.getIndexInfo(null, null, "it's_a", true, true), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(
              readRows(
                  metadata.getBestRowIdentifier(null, null, "it's_a", 0, true),
                  "COLUMN_NAME",
                  "TYPE_NAME"))
          .containsExactly("id, BIGINT");
      assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE")).contains("DATE, 91");

      PreparedStatement statement =
          connection.prepareStatement("FROM \"it's_a\" WHERE id = ? AND sent > ?");
      assertThat(statement.getMetaData().getScale(1)).isEqualTo(2);
      assertThat(statement.getMetaData().getColumnTypeName(3)).isEqualTo("VARCHAR[]");
      assertThat(statement.getParameterMetaData().getParameterType(1)).isEqualTo(Types.BIGINT);
      assertThat(statement.getParameterMetaData().getParameterType(2))
          .isEqualTo(Types.TIMESTAMP_WITH_TIMEZONE);
    }
  }

  /** The compiler does not check the table of constant methods. */
  @Test
  void answersEveryMetadataMethod() throws Exception {
    try (Connection connection = openConnection()) {
      for (Method method : DatabaseMetaData.class.getDeclaredMethods()) {
        Object[] arguments =
            Stream.of(method.getParameterTypes())
                .map(type -> Map.of(int.class, 0, boolean.class, false).get(type))
                .toArray();
        assertThat(method.invoke(connection.getMetaData(), arguments))
            .as(method.getName())
            .isNotNull();
      }
    }
  }

  @Test
  void stopsQueriesAtTheTimeoutAndOnCancellation() throws Exception {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        var executor = Executors.newSingleThreadExecutor()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeQuery(ENDLESS_QUERY))
          .isInstanceOf(SQLTimeoutException.class);
      statement.setQueryTimeout(0);
      // A gateway runs at most 16 queries, so the last one needs the others to have stopped there.
      for (int index = 0; index < 17; index++) {
        Future<ResultSet> result = executor.submit(() -> statement.executeQuery(ENDLESS_QUERY));
        while (!result.isDone()) {
          Thread.sleep(100);
          statement.cancel();
        }
        assertThatThrownBy(result::get).cause().hasFieldOrPropertyWithValue("SQLState", "57014");
      }
      ResultSet rows = statement.executeQuery("FROM range(1000000000000)");
      assertThat(rows.next()).isTrue();
      statement.cancel();
      assertThatThrownBy(rows::next).hasMessageContaining("cancelled");
      statement.setMaxRows(2);
      assertThat(readRows(statement.executeQuery("FROM range(1000000000000)")))
          .containsExactly("0", "1");
    }
  }

  @Test
  void reportsErrorsWithTheirSqlState() throws SQLException {
    assertThatThrownBy(() -> runQuery("FROM absent"))
        .hasMessageStartingWith("TABLE_NOT_FOUND")
        .hasFieldOrPropertyWithValue("SQLState", "42S02");
    assertThatThrownBy(
            () -> runQuery("SELECT if(range < 900000, range, error('late')) FROM range(1000000)"))
        .hasMessageContaining("late");
    ResultSet rows;
    try (Connection connection = openConnection()) {
      assertThatThrownBy(() -> connection.createStatement().executeUpdate("DELETE FROM t"))
          .hasMessageContaining("read-only");
      rows = executeQuery(connection, "SELECT 1");
    }
    assertThatThrownBy(rows::next).hasMessageContaining("closed");
  }

  @ParameterizedTest
  @CsvSource({
    "?useEncryption=false, property=useEncryption",
    "?tls=yes, tls=yes",
    "?retryTimeout=-1, retryTimeout=-1",
    "/database, not of the form",
    "?tls=true, does not use TLS"
  })
  void refusesWrongUrl(String suffix, String expectedMessage) {
    assertThatThrownBy(() -> DriverManager.getConnection(getUrl() + suffix))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void servesAConnectionPool() throws Exception {
    try (var pool = new HikariDataSource();
        var executor = Executors.newFixedThreadPool(8)) {
      pool.setJdbcUrl(getUrl());
      pool.setMaximumPoolSize(3);
      pool.setAutoCommit(false);
      List<Future<Integer>> results =
          IntStream.range(0, 200)
              .mapToObj(index ->
                  executor.submit(() -> {
                    try (Connection connection = pool.getConnection()) {
                      return readFirstRow(connection, "SELECT 2 * ?", index).getInt(1);
                    }
                  }))
              .toList();
      for (int index = 0; index < results.size(); index++) {
        assertThat(results.get(index).get()).isEqualTo(2 * index);
      }
    }
  }
}
