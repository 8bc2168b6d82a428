package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.IssuedToken;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The catalog check of a secured node process. */
@Timeout(300)
class CatalogCheckTest {
  @TempDir Path directory;

  @Test
  void restoresARevocationAndMoreTokensThanOneLogEntryHolds() throws IOException {
    Map<String, String> rights =
        IntStream.range(0, 100)
            .boxed()
            .collect(Collectors.toMap(index -> "\u8868".repeat(250) + index, _ -> "read"));
    try (var cluster = new SecuredCluster(directory, 1, "1g")) {
      Path node = Path.of(cluster.processes.getDataDirectory(), "n0");
      IssuedToken revoked = cluster.admin.createToken("leaked", Map.of("*", "admin"));
      stopNodes(cluster);
      StoredClusterTest.copyFiles(node.resolve("coordinator"), node.resolve("old"));
      cluster.processes.startSecuredNodes(1, "1g");
      cluster.admin.revokeToken(revoked.tokenId());
      IntStream.range(0, 32).forEach(index -> cluster.admin.createToken("job" + index, rights));
      stopNodes(cluster);
      Files.move(node.resolve("coordinator"), node.resolve("lost"));
      Files.move(node.resolve("old"), node.resolve("coordinator"));
      cluster.processes.startSecuredNodes(1, "1g");

      assertThat(cluster.admin.listTokens())
          .hasSize(32)
          .noneMatch(token -> token.name().equals("leaked"));
    }
  }

  @Test
  void administratorCanEndAFailingCheckButCreateNoToken() throws Exception {
    try (var cluster = new SecuredCluster(directory, 1, "1g")) {
      var table = CounterTable.createTable(cluster.admin, "counters", Map.of());
      CounterTable.commitChanges(cluster.admin, table, new Random(1), 1, new HashMap<>());
      stopNodes(cluster);
      Path node = Path.of(cluster.processes.getDataDirectory(), "n0");
      Files.move(node.resolve("storage"), node.resolve("lost"));
      // The command waits for a commit, which the check prevents.
      Process start =
          cluster
              .processes
              .prepareCommand(
                  "cluster", "start", "--data-dir", cluster.processes.getDataDirectory())
              .redirectErrorStream(true)
              .redirectOutput(directory.resolve("start.log").toFile())
              .start();
      try {
        ProcessCluster.waitUntil(
            () -> cluster.admin.diagnoseCluster().toString().contains("has no catalog copy"));
        try (var client =
            FoldlakeClient.connectTo(
                cluster
                    .createOptions(0, cluster.adminToken)
                    .withRetryTimeout(Duration.ofSeconds(5)))) {
          assertThatThrownBy(() -> client.createToken("new", Map.of("*", "admin")))
              .hasMessageStartingWith("TEMPORARILY_REFUSED");
        }
        cluster.admin.recoverTables(false, true);
        assertThat(cluster.admin.listTokens()).isEmpty();
        assertThat(start.waitFor()).isZero();
      } finally {
        start.destroy();
      }
    }
  }

  @Test
  void newClusterRefusesARootTokenThatTheLostOneRevoked() throws Exception {
    try (var cluster = new SecuredCluster(directory, 1, "1g")) {
      Path formerToken =
          Files.move(cluster.credentials.getAdminTokenFile(), directory.resolve("former.token"));
      cluster.processes.runCommand(
          "credentials", "generate", cluster.credentials.directory().toString());
      ProcessCluster.waitUntil(() ->
          cluster
              .processes
              .tryCommand(
                  "cluster",
                  "status",
                  "--token-file=" + formerToken,
                  "--ca-file=" + cluster.credentials.getCaFile(),
                  "--endpoint=grpc+tls://127.0.0.1:" + cluster.processes.getBasePort())
              .errorOutput()
              .contains("UNAUTHENTICATED"));
      Path node = Path.of(cluster.processes.getDataDirectory(), "n0");
      stopNodes(cluster);
      Files.move(node.resolve("coordinator"), node.resolve("lost"));
      cluster.processes.startSecuredNodes(1, "1g");

      assertThatThrownBy(() -> cluster.admin.createToken("new", Map.of("*", "admin")))
          .hasMessageStartingWith("UNAUTHENTICATED");
    }
  }

  private static void stopNodes(SecuredCluster cluster) {
    cluster.processes.runCommand(
        "cluster", "stop", "--data-dir", cluster.processes.getDataDirectory());
  }
}
