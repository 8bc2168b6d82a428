package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.node.LocalCluster;
import io.foldlake.node.Node;
import io.foldlake.node.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A storage node, which has the only copies of some files, starts with wrong coordinators. */
@Timeout(300)
class ForeignClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String NODE_ID = "moved";

  private final Map<Long, Long> expectedRows = new HashMap<>();
  @TempDir private Path directory;
  private LocalCluster own;
  private LocalCluster foreign;

  /** Has no running node, and only reserves the ports of the storage node. */
  private LocalCluster ports;

  @BeforeEach
  void startClusters() {
    own = LocalCluster.startCluster(directory.resolve("own"), 1);
    foreign = LocalCluster.startCluster(directory.resolve("foreign"), 2);
    ports = LocalCluster.startCluster(directory.resolve("ports"), 1);
    ports.stopNode(0);
    try (Node node = startStorageNode(own);
        var client = FoldlakeClient.connectTo(own.getEndpoints().getFirst())) {
      awaitPlacement(node);
      for (int index = 0; index < 8; index++) {
        expectedRows.clear();
        Table table = CounterTable.createTable(client, "table" + index, Map.of());
        CounterTable.commitChanges(client, table, new Random(1), 10, expectedRows);
        table.compactTable();
      }
    }
  }

  @AfterEach
  void stopClusters() {
    List.of(own, foreign, ports).forEach(LocalCluster::close);
  }

  private Node startStorageNode(LocalCluster cluster) {
    return new Node(
        NodeConfig.parseArguments(
            List.of(
                "--id=" + NODE_ID,
                "--roles=storage",
                "--memory=1g",
                "--replicas=1",
                "--data-dir=" + directory.resolve(NODE_ID),
                "--port=" + ports.getConfig(0).basePort(),
                "--coordinators=127.0.0.1:" + cluster.getConfig(0).basePort())));
  }

  /** Returns once every node has repaired and trimmed its copies under a map with {@code node}. */
  private static void awaitPlacement(Node node) {
    assertThat(node.awaitRegistration(TIMEOUT)).isTrue();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    for (PlacementMap map = node.getView().placement();
        !map.containsNode(NODE_ID) || map.generations().size() > 1;
        map = node.getView().placement()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left with map=%s", map).isPositive();
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  private void checkOwnTables() {
    try (Node node = startStorageNode(own);
        var client = FoldlakeClient.connectTo(own.getEndpoints().getFirst())) {
      awaitPlacement(node);
      // The restart empties the caches.
      own.stopNode(0);
      own.startNode(0);
      own.waitUntilReady();
      for (int index = 0; index < 8; index++) {
        Table table = client.openTable("table" + index);
        assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(expectedRows);
        assertThat(CounterTable.foldChanges(table)).isEqualTo(expectedRows);
      }
    }
  }

  @Test
  void refusesToJoinAClusterWithOtherTables() {
    try (var client = FoldlakeClient.connectTo(foreign.getEndpoints().getFirst())) {
      CounterTable.createTable(client, "other", Map.of());
      try (Node node = startStorageNode(foreign)) {
        assertThatThrownBy(() -> node.awaitRegistration(TIMEOUT))
            .hasMessageContainingAll("INVALID_ARGUMENT", "id=moved", "Correct --coordinators");
      }
      assertThat(client.describeCluster().nodes()).hasSize(2);
    }
    checkOwnTables();
  }

  @Test
  void keepsItsFilesInAClusterWithoutTables() {
    try (Node node = startStorageNode(foreign)) {
      awaitPlacement(node);
    }
    checkOwnTables();
  }
}
