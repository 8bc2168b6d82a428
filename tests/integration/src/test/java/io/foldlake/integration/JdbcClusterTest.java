package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The fixture of the tests of the {@code jdbc:foldlake://} driver. */
abstract class JdbcClusterTest extends RunningClusterTest {
  @Override
  int getNodeCount() {
    return 1;
  }

  String getUrl() {
    return IntStream.range(0, getNodeCount())
        .mapToObj(index -> cluster.getEndpoint(index).replace("grpc://", ""))
        .collect(Collectors.joining(",", "jdbc:foldlake://", ""));
  }

  Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getUrl());
  }

  void createTable(String name, String columns, List<?>... rows) {
    cluster.runCommand("table", "create", name, "--primary-key=id", "--columns=" + columns);
    commitRows(client.openTable(name), rows);
  }

  /** The statement stays open until {@code connection} is closed. */
  static ResultSet executeQuery(Connection connection, String sql, Object... values)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    return statement.executeQuery();
  }

  static ResultSet readFirstRow(Connection connection, String sql, Object... values)
      throws SQLException {
    ResultSet rows = executeQuery(connection, sql, values);
    assertThat(rows.next()).as(sql).isTrue();
    return rows;
  }

  List<String> runQuery(String sql, Object... values) throws SQLException {
    try (Connection connection = openConnection()) {
      return SqlTest.readRows(executeQuery(connection, sql, values));
    }
  }
}
