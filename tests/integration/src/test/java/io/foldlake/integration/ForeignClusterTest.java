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

/**
 * A storage node, which has the only copies of its cluster's files, starts with wrong coordinators.
 */
@Timeout(300)
class ForeignClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int TABLE_COUNT = 8;
  private static final String NODE_ID = "moved";

  private final Map<Long, Long> expectedRows = new HashMap<>();
  @TempDir private Path directory;
  private Node ownFront;
  private LocalCluster foreign;

  /** Has no running node, and only reserves the ports of the storage node and of its front. */
  private LocalCluster ports;

  @BeforeEach
  void startClusters() {
    foreign = LocalCluster.startCluster(directory.resolve("foreign"), 2);
    ports = LocalCluster.startCluster(directory.resolve("ports"), 2);
    List.of(0, 1).forEach(ports::stopNode);
    ownFront = startOwnFront();
    try (Node node = startStorageNode(ports);
        var client = FoldlakeClient.connectTo(ports.getEndpoints().getFirst())) {
      awaitPlacement(node);
      for (int index = 0; index < TABLE_COUNT; index++) {
        expectedRows.clear();
        Table table = CounterTable.createTable(client, "table" + index, Map.of());
        CounterTable.commitChanges(client, table, new Random(1), 10, expectedRows);
      }
    }
  }

  @AfterEach
  void stopClusters() {
    ownFront.close();
    List.of(foreign, ports).forEach(LocalCluster::close);
  }

  private Node startOwnFront() {
    return startNode("front", "coordinator,worker,gateway", ports.getConfig(0), ports);
  }

  /** The first node of {@code cluster} has the ports of the coordinator. */
  private Node startStorageNode(LocalCluster cluster) {
    return startNode(NODE_ID, "storage", ports.getConfig(1), cluster);
  }

  private Node startNode(String nodeId, String roles, NodeConfig portOwner, LocalCluster cluster) {
    return new Node(
        NodeConfig.parseArguments(
            List.of(
                "--id=" + nodeId,
                "--roles=" + roles,
                "--memory=1g",
                "--replicas=1",
                "--data-dir=" + directory.resolve(nodeId),
                "--port=" + portOwner.basePort(),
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
    try (Node node = startStorageNode(ports);
        var client = FoldlakeClient.connectTo(ports.getEndpoints().getFirst())) {
      awaitPlacement(node);
      // The restart empties the caches.
      ownFront.close();
      ownFront = startOwnFront();
      for (int index = 0; index < TABLE_COUNT; index++) {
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
