package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import io.foldlake.node.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters on one S3 prefix. {@code bin/test s3} starts the server. */
@Timeout(300)
@EnabledIfEnvironmentVariable(named = "FOLDLAKE_OBJECT_STORE", matches = ".+")
class S3RecoveryTest {
  @TempDir Path directory;

  @Test
  void runningClusterAcknowledgesAndDeletesNothingAfterItsRecovery() throws InterruptedException {
    String store =
        "--object-store=%s-%s".formatted(System.getenv("FOLDLAKE_OBJECT_STORE"), UUID.randomUUID());
    var random = new Random(1);
    Map<Long, Long> expectedRows = new HashMap<>();
    try (var former = LocalCluster.startCluster(directory.resolve("former"), 1, store);
        var successor = LocalCluster.startCluster(directory.resolve("successor"), 1, store);
        var formerClient =
            FoldlakeClient.connectTo(
                ClientOptions.forEndpoints(former.getEndpoints())
                    .withRetryTimeout(Duration.ofSeconds(5)));
        var client = FoldlakeClient.connectTo(successor.getEndpoints().getFirst())) {
      Table formerTable = CounterTable.createTable(formerClient, "counters", Map.of());
      CounterTable.commitChanges(formerClient, formerTable, random, 2, expectedRows);
      assertThat(CounterTable.scanRows(formerTable, ScanRequest.ALL_ROWS)).isEqualTo(expectedRows);
      client.recoverTables(false, false);
      assertThatThrownBy(() -> CounterTable.scanRows(formerTable, ScanRequest.ALL_ROWS))
          .hasMessageContaining("has moved the tables");
      Table table = client.openTable("counters");
      CounterTable.commitChanges(client, table, random, 2, expectedRows);

      assertThatThrownBy(() ->
              CounterTable.commitChanges(formerClient, formerTable, random, 1, new HashMap<>()))
          .isInstanceOf(FoldlakeException.class);
      assertThatThrownBy(formerTable::expireSnapshots).hasMessageContaining("has moved the tables");
      former.stopNode(0);
      former.startNode(0);
      ProcessCluster.waitUntil(
          () -> formerClient.diagnoseCluster().toString().contains("has moved the tables"));

      assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(expectedRows);
      assertThat(CounterTable.foldChanges(table)).isEqualTo(expectedRows);
      assertThat(client.diagnoseCluster().toString()).doesNotContain("cluster_unrecovered");
    }
  }
}
