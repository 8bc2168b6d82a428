package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The calls of the {@code jdbc:foldlake://} driver that cannot move, while gateways are paused. */
class JdbcPauseTest extends JdbcClusterTest {
  @Override
  int getNodeCount() {
    return 2;
  }

  /** Pauses both nodes, and resumes the first {@code resumedCount} after 3 s of {@code call}. */
  private <T> T callDuringPause(int resumedCount, Callable<T> call) throws Exception {
    try (var executor = Executors.newSingleThreadExecutor()) {
      cluster.sendSignal(0, "STOP");
      cluster.sendSignal(1, "STOP");
      var result = executor.submit(call);
      Thread.sleep(3000);
      for (int index = 0; index < resumedCount; index++) {
        cluster.sendSignal(index, "CONT");
      }
      return result.get();
    } finally {
      cluster.sendSignal(0, "CONT");
      cluster.sendSignal(1, "CONT");
    }
  }

  @Test
  void connectsToASlowHostBesideASilentOne() throws Exception {
    try (Connection connection = callDuringPause(1, () -> DriverManager.getConnection(getUrl()))) {
      assertThat(connection.isClosed()).isFalse();
    }
  }

  @Test
  void keepsAPartlyReadResultOverAShortPause() throws Exception {
    try (Connection connection = openConnection()) {
      ResultSet rows = readFirstRow(connection, "SELECT repeat('x', 1000) FROM range(50000)");
      Callable<Integer> countRows =
          () -> {
            int rowCount = 1;
            while (rows.next()) {
              rowCount++;
            }
            return rowCount;
          };
      assertThat(callDuringPause(2, countRows)).isEqualTo(50_000);
    }
  }
}
