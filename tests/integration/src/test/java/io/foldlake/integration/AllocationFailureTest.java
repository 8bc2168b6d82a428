package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node whose JVM has less direct memory than its gateway's limit, so that allocations fail. */
@Timeout(300)
class AllocationFailureTest {
  @Test
  void closesConnectionAndFreesItsMemory(@TempDir Path directory) throws Exception {
    try (var cluster =
        new SecuredCluster(
            directory, 1, "768m", Map.of("FOLDLAKE_JAVA_OPTIONS", "-XX:MaxDirectMemorySize=56m"))) {
      Table table = cluster.createTable("target", List.of(List.of(0, "")));
      try (var connection = new RawFlightConnection(cluster, cluster.adminToken)) {
        // Each call stays within the gateway's limits, and together they exceed the JVM's.
        assertThatThrownBy(
                () -> {
                  for (int index = 0; index < 80; index++) {
                    connection.startCall("DoPut");
                    connection.waitForSendWindow(1_000_005);
                    connection.sendMessage(new byte[1_000_000], 1 << 20);
                  }
                })
            .isInstanceOf(IOException.class);
        assertThat(cluster.readLog(0)).contains("OutOfMemoryError");
        waitUntil(() ->
            cluster.admin.describeNodes().getFirst().counters().get("gateway_open_calls") == 1);
        // Needs more than the one chunk that could be free without the connection's memory.
        cluster.commitRows(table, List.of(List.of(1, "a".repeat(10 << 20)), List.of(2, "b")));
      }
      try (LookupSession session = table.openLookupSession()) {
        assertThat(session.lookUpRow(2)).isPresent();
      }
    }
  }
}
