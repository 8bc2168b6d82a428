package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The {@code jdbc:foldlake://} driver while a gateway is paused and killed. */
class JdbcFailoverTest extends JdbcClusterTest {
  @Override
  int getNodeCount() {
    return 3;
  }

  @Test
  void movesNewQueriesAndFailsPartlyReadOnes() throws Exception {
    createTable("parcels", "id:int64", List.of(7));
    String lastUrl = cluster.getEndpoint(2).replace("grpc:", "jdbc:foldlake:");
    try (Connection connection = openConnection();
        Connection lastConnection = DriverManager.getConnection(lastUrl)) {
      // Queries take the hosts in turn, so one of these results comes from the last node.
      List<ResultSet> results = new ArrayList<>();
      for (int index = 0; index < getNodeCount(); index++) {
        results.add(executeQuery(connection, "SELECT range, repeat('x', 1000) FROM range(200000)"));
      }
      for (String signal : List.of("STOP", "KILL")) {
        cluster.sendSignal(2, signal);
        for (int index = 0; index < 2 * getNodeCount(); index++) {
          assertThat(SqlTest.runQuery(connection, "FROM parcels")).containsExactly("7");
        }
        assertThat(connection.isValid(30)).isTrue();
        assertThat(lastConnection.isValid(1)).isFalse();
      }
      assertThat(results)
          .map(JdbcFailoverTest::readOutcome)
          .containsExactlyInAnyOrder("row_count=200000", "row_count=200000", "sql_state=08006");
    }
    assertThatThrownBy(() -> DriverManager.getConnection(lastUrl))
        .isInstanceOf(SQLTransientConnectionException.class);
    assertThat(runQuery("FROM parcels")).containsExactly("7");
  }

  private static String readOutcome(ResultSet rows) {
    try {
      long rowCount = 0;
      while (rows.next()) {
        assertThat(rows.getLong(1)).isEqualTo(rowCount++);
      }
      return "row_count=" + rowCount;
    } catch (SQLException e) {
      return "sql_state=" + e.getSQLState();
    }
  }
}
