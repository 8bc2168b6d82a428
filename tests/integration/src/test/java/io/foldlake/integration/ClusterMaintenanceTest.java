package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.client.ConsumerDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
class ClusterMaintenanceTest {
  @TempDir Path directory;
  private final Random random = new Random(1);
  private final Map<Long, Long> expectedRows = new HashMap<>();

  @Test
  void rollingRestartFailsNoCommit() throws Exception {
    try (var cluster = new ProcessCluster(directory)) {
      cluster.startNodes(3);
      try (FoldlakeClient client = cluster.connectClient()) {
        Table table = CounterTable.createTable(client, "counters", Map.of());
        var isStopping = new AtomicBoolean();
        var commitCount = new AtomicInteger();
        CompletableFuture<Void> traffic =
            CompletableFuture.runAsync(
                () -> {
                  try (TableWriter writer = table.openWriter()) {
                    while (!isStopping.get()) {
                      try (VectorSchemaRoot changes =
                          CounterTable.generateChanges(
                              random, 50, expectedRows, client.getAllocator())) {
                        var _ =
                            writer.commitRowsAsync(changes).thenRun(commitCount::incrementAndGet);
                      }
                    }
                  }
                },
                Thread.ofPlatform()::start);
        try {
          for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            ProcessHandle process = ProcessHandle.of(cluster.getProcessId(nodeIndex)).orElseThrow();
            process.destroy();
            ProcessCluster.waitUntil(() -> process.info().commandLine().isEmpty());
            int previousCount = commitCount.get();
            cluster.startNodes(3);
            ProcessCluster.waitUntil(
                () -> commitCount.get() > previousCount + 64 || traffic.isDone());
          }
        } finally {
          isStopping.set(true);
          traffic.join();
        }
        assertThat(CounterTable.foldChanges(table))
            .isEqualTo(expectedRows)
            .isEqualTo(CounterTable.scanRows(table, ScanRequest.ALL_ROWS));
      }
    }
  }

  @Test
  void recoversTablesAfterAllCoordinatorsAreLost() throws Exception {
    try (var cluster = new ProcessCluster(directory)) {
      cluster.startNodes(3);
      // A second generation gives the storage nodes a fence that the new coordinators do not know.
      cluster.startNodes(4);
      Map<Long, Long> taggedRows;
      long lastSnapshotId;
      try (FoldlakeClient client = cluster.connectClient()) {
        Table table = CounterTable.createTable(client, "counters", Map.of());
        long taggedId = CounterTable.commitChanges(client, table, random, 10, expectedRows);
        taggedRows = Map.copyOf(expectedRows);
        table.createTag("january", taggedId);
        table.setConsumer("billing", taggedId);
        ProcessCluster.waitUntil(() -> client.describeCluster().placementVersion() > 1);
        lastSnapshotId = CounterTable.commitChanges(client, table, random, 40, expectedRows);
      }
      cluster.runCommand("cluster", "stop", "--data-dir", cluster.getDataDirectory());
      for (int index = 0; index < 3; index++) {
        org.assertj.core.util.Files.delete(
            Path.of(cluster.getDataDirectory(), "n" + index, "coordinator").toFile());
      }
      cluster.startNodes(4);

      try (FoldlakeClient client = cluster.connectClient()) {
        assertThat(cluster.runCommand("cluster", "recover", "--dry-run", "--retry-timeout=120"))
            .contains("Can recover counters");
        assertThat(client.listTables()).isEmpty();
        assertThat(client.diagnoseCluster().toString()).contains("cluster_unrecovered");
        checkRecovery(cluster, lastSnapshotId);
        assertThat(client.diagnoseCluster().toString()).doesNotContain("cluster_unrecovered");

        Table table = client.openTable("counters");
        assertThat(table.listConsumers())
            .extracting(ConsumerDescription::consumer)
            .containsExactly("billing");
        assertThat(
                CounterTable.scanRows(
                    table,
                    ScanRequest.ALL_ROWS.withSnapshotId(table.getTaggedSnapshotId("january"))))
            .isEqualTo(taggedRows);
        CounterTable.commitChanges(client, table, random, 10, expectedRows);
        assertThat(CounterTable.foldChanges(table)).isEqualTo(expectedRows);
        cluster.runCommand("verify", "counters");
        assertThat(cluster.runJsonCommand("cluster", "recover", "--retry-timeout=120")).isEmpty();
      }
    }
  }

  @Test
  void oldCopiesOfAllCoordinatorsLoseNothing() throws Exception {
    try (var cluster = LocalCluster.startCluster(directory, 3);
        var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst())) {
      Table table = CounterTable.createTable(client, "counters", Map.of());
      CounterTable.commitChanges(client, table, random, 1, expectedRows);
      restartNodes(
          cluster,
          node -> StoredClusterTest.copyFiles(node.resolve("coordinator"), node.resolve("old")));
      long snapshotId = CounterTable.commitChanges(client, table, random, 2, expectedRows);
      table.createTag("january", snapshotId);
      restartNodes(
          cluster,
          node -> {
            Files.move(node.resolve("coordinator"), node.resolve("lost"));
            Files.move(node.resolve("old"), node.resolve("coordinator"));
          });

      assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(expectedRows);
      assertThat(table.getTaggedSnapshotId("january")).isEqualTo(snapshotId);
      assertThat(CounterTable.commitChanges(client, table, random, 1, expectedRows))
          .isGreaterThan(snapshotId);
      assertThat(CounterTable.foldChanges(table)).isEqualTo(expectedRows);
    }
  }

  private interface DirectoryChange {
    void changeDirectory(Path nodeDirectory) throws IOException;
  }

  private static void restartNodes(LocalCluster cluster, DirectoryChange change)
      throws IOException {
    IntStream.range(0, 3).forEach(cluster::stopNode);
    for (int index = 0; index < 3; index++) {
      change.changeDirectory(cluster.getConfig(index).dataDirectory());
    }
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  private static void checkRecovery(ProcessCluster cluster, long lastSnapshotId)
      throws IOException {
    JsonNode result = cluster.runJsonCommand("cluster", "recover", "--retry-timeout=120").get(0);
    assertThat(result.get("table").asText()).isEqualTo("counters");
    assertThat(result.get("snapshot_id").asLong()).isGreaterThanOrEqualTo(lastSnapshotId);
    assertThat(result.get("earliest_after_snapshot_id").asLong()).isZero();
  }
}
