package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.LookupSession;
import io.foldlake.client.NodeStatistics;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableSummary;
import io.foldlake.client.TableWriter;
import io.foldlake.node.Node;
import io.foldlake.node.NodeConfig;
import io.foldlake.rpc.Empty;
import io.foldlake.rpc.NettyTransport;
import io.foldlake.rpc.NodeVersion;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.SystemScheduler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(600)
class ClusterLifecycleTest {
  @TempDir Path directory;
  private ProcessCluster cluster;

  @BeforeEach
  void reservePorts() throws IOException {
    cluster = new ProcessCluster(directory);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void clientSurvivesKillPauseAndLostDisk() throws Exception {
    cluster.startNodes(3);
    Map<Long, Long> expectedRows = new HashMap<>();
    try (FoldlakeClient client = cluster.connectClient()) {
      Table table = CounterTable.createTable(client, "counters", Map.of());
      Random random = new Random(4);
      Map<Long, Long> foldedRows = new HashMap<>();
      try (TableWriter writer = table.openWriter();
          ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(0));
          LookupSession lookups = table.openLookupSession()) {
        // Each stream stays with its gateway until that fails, and every gateway fails once.
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
          CompletableFuture<CommitResult> lastCommit = null;
          for (int commit = 0; commit < 100; commit++) {
            if (commit == 70) {
              cluster.sendSignal(nodeIndex, nodeIndex == 1 ? "STOP" : "KILL");
            }
            try (VectorSchemaRoot changes =
                CounterTable.generateChanges(random, 50, expectedRows, client.getAllocator())) {
              lastCommit = writer.commitRowsAsync(changes);
            }
          }
          writer.awaitCommits();
          while (reader.getPosition() < lastCommit.join().snapshotId()) {
            CounterTable.foldBatch(reader.readBatch().rows(), foldedRows);
          }
          assertThat(foldedRows)
              .isEqualTo(expectedRows)
              .isEqualTo(CounterTable.scanRows(table, ScanRequest.ALL_ROWS));
          for (long id = 0; id < 10; id++) {
            assertThat(lookups.lookUpRow(id).map(row -> row.get("value")).orElse(null))
                .isEqualTo(expectedRows.get(id));
          }
          recoverNode(nodeIndex);
        }
      }
    }

    cluster.runCommand("cluster", "stop", "--data-dir", cluster.getDataDirectory());
    assertThat(
            cluster
                .tryCommand("cluster", "status", "--data-dir", cluster.getDataDirectory())
                .errorOutput())
        .startsWith("No node");
    cluster.runCommand("cluster", "start", "--data-dir", cluster.getDataDirectory());
    try (FoldlakeClient client = cluster.connectClient()) {
      assertThat(client.listTables()).extracting(TableSummary::table).containsExactly("counters");
      assertThat(CounterTable.scanRows(client.openTable("counters"), ScanRequest.ALL_ROWS))
          .isEqualTo(expectedRows);
    }
  }

  private void recoverNode(int nodeIndex) throws IOException, InterruptedException {
    if (nodeIndex == 1) {
      cluster.sendSignal(nodeIndex, "CONT");
      return;
    }
    if (nodeIndex == 2) {
      org.assertj.core.util.Files.delete(Path.of(cluster.getDataDirectory(), "n2").toFile());
    }
    long killedProcessId = cluster.getProcessId(nodeIndex);
    long survivingProcessId = cluster.getProcessId(1);
    cluster.startNodes(3);
    assertThat(cluster.getProcessId(nodeIndex)).isNotEqualTo(killedProcessId);
    assertThat(cluster.getProcessId(1)).isEqualTo(survivingProcessId);
  }

  @Test
  void addsDrainsAndRemovesForegroundNode() throws Exception {
    cluster.startNodes(1);
    Process node =
        cluster
            .prepareCommand(
                "node",
                "--id",
                "extra",
                "--data-dir",
                directory.resolve("extra").toString(),
                "--port",
                "" + (cluster.getBasePort() + 10),
                "--coordinators",
                "127.0.0.1:" + cluster.getBasePort(),
                "--failure-domain",
                "extra",
                "--memory",
                "1g")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("extra.log").toFile())
            .start();
    try (FoldlakeClient client = cluster.connectClient()) {
      ProcessCluster.waitUntil(() -> client.describeNodes().size() == 2);
      assertThat(client.describeNodes()).extracting(NodeStatistics::pid).contains(node.pid());
      assertThat(node.descendants()).isEmpty();

      cluster.runCommand("cluster", "drain", "extra");
      assertThat(cluster.runJsonCommand("cluster", "status").findValuesAsText("draining"))
          .containsExactlyInAnyOrder("true", "false");
      ProcessCluster.waitUntil(() -> !client.describeCluster().isRebalancing());
      node.destroy();
      node.waitFor();
      ProcessCluster.waitUntil(
          () -> client.describeCluster().nodes().stream().anyMatch(member -> !member.isAlive()));
      cluster.runCommand("cluster", "remove", "extra");
      assertThat(client.describeCluster().nodes())
          .extracting(ClusterDescription.Node::id)
          .containsExactly("n0");
    } finally {
      node.destroyForcibly().waitFor();
    }
    assertThat(
            cluster
                .tryCommand(
                    "cluster",
                    "start",
                    "--data-dir",
                    cluster.getDataDirectory(),
                    "--nodes",
                    "2",
                    "--replicas",
                    "2")
                .errorOutput())
        .startsWith("INVALID_ARGUMENT: ")
        .contains("replicas=1");
  }

  @Test
  void startSkipsRemovedNodeAndPrintsConsoleUrl() throws Exception {
    cluster.startNodes(3);
    cluster.sendSignal(1, "KILL");
    try (FoldlakeClient client = cluster.connectClient()) {
      ProcessCluster.waitUntil(() -> !client.describeCluster().nodes().get(1).isAlive());
      client.removeNode("n1");
    }
    cluster.runCommand("cluster", "stop", "--data-dir", cluster.getDataDirectory());

    assertThat(
            cluster
                .tryCommand("cluster", "start", "--data-dir", cluster.getDataDirectory())
                .output())
        .contains("2 of 2 nodes started")
        .contains("Console: http://127.0.0.1:" + (cluster.getBasePort() + 3) + "/")
        .doesNotContain(cluster.getEndpoint(1));
    try (FoldlakeClient client = cluster.connectClient()) {
      assertThat(client.describeCluster().nodes())
          .extracting(ClusterDescription.Node::id)
          .containsExactly("n0", "n2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity.properties", "coordinator/member"})
  void exitsOnceItsDirectoryHoldsAnotherIdentity(String fileName, @TempDir Path otherDirectory)
      throws Exception {
    Path otherFile;
    try (var otherCluster = new ProcessCluster(otherDirectory)) {
      otherCluster.startNodes(1);
      otherFile = Path.of(otherCluster.getDataDirectory(), "n0", fileName);
    }
    cluster.startNodes(1);
    long processId = cluster.getProcessId(0);
    Path file = Path.of(cluster.getDataDirectory(), "n0", fileName);

    Files.move(
        Files.copy(otherFile, directory.resolve("copy")), file, StandardCopyOption.ATOMIC_MOVE);

    // A zombie process has no command.
    ProcessCluster.waitUntil(
        () -> ProcessHandle.of(processId).flatMap(process -> process.info().command()).isEmpty());
    assertThat(file).hasSameBinaryContentAs(otherFile);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void refusesToStartBesideAnotherProtocolVersion(int versionOffset) {
    var otherVersion = new NodeVersion("other", NodeVersion.PROTOCOL_VERSION + versionOffset);
    Path nodeDirectory = directory.resolve("n2");
    try (var scheduler = new SystemScheduler();
        var coordinator = new NettyTransport("127.0.0.1", cluster.getBasePort() + 1, scheduler)) {
      coordinator.register(
          new RpcMethod<>(NodeVersion.GET_VERSIONS_METHOD_NAME, Empty.class, VersionList.class),
          _ -> new VersionList(Map.of("n0", NodeVersion.LOCAL, "n1", otherVersion)));
      NodeConfig config =
          NodeConfig.parseArguments(
              List.of(
                  "--id=n2",
                  "--data-dir=" + nodeDirectory,
                  "--port=" + (cluster.getBasePort() + 10),
                  "--coordinators=127.0.0.1:" + cluster.getBasePort(),
                  "--memory=1g"));

      assertThatThrownBy(() -> new Node(config).close())
          .hasMessageContaining(
              NodeVersion.LOCAL + " and cannot run with node=n1, which has " + otherVersion);
    }
    assertThat(nodeDirectory.resolve("storage")).doesNotExist();
    assertThat(nodeDirectory.resolve("identity.properties")).doesNotExist();
  }

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  record VersionList(Map<String, NodeVersion> versionsByNodeId) {}

  @Test
  void verifyFailsWhenOnlyReplicaIsCorrupt() throws IOException {
    cluster.startNodes(1);
    String tableId;
    try (FoldlakeClient client = cluster.connectClient();
        TableWriter writer = CounterTable.createTable(client, "damaged", Map.of()).openWriter();
        VectorSchemaRoot rows =
            CounterTable.generateChanges(
                new Random(5), 5000, new HashMap<>(), client.getAllocator())) {
      writer.commitRows(rows);
      client.openTable("damaged").compactTable();
      tableId = client.openTable("damaged").getTableId();
    }
    assertThat(cluster.runJsonCommand("verify", "damaged").get("change_count").asLong())
        .isPositive();

    StoredCopy largestCopy =
        StoredCopy.listDataFiles(cluster, 0, tableId).stream()
            .max(Comparator.comparingInt(StoredCopy::sizeBytes))
            .orElseThrow();
    byte[] content = largestCopy.readBytes();
    content[content.length / 2] ^= 1;
    largestCopy.writeBytes(content);
    ProcessCluster.CommandResult result =
        cluster.tryCommand("verify", "damaged", "--retry-timeout", "1");
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.output() + result.errorOutput()).contains("DATA_UNAVAILABLE");
  }

  @Test
  void refusesOccupiedPort() throws IOException {
    try (ServerSocket occupied =
        new ServerSocket(cluster.getBasePort() + 11, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.startNodes(2))
          .hasMessageContaining("Cannot bind port=" + occupied.getLocalPort());
    }
    assertThat(Path.of(cluster.getDataDirectory(), "cluster.json")).doesNotExist();
  }
}
