package io.foldlake.integration;

import static io.foldlake.integration.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.node.RemovedNodes;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.arrow.flight.Action;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.Location;
import org.apache.arrow.memory.RootAllocator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class RemovedNodeTest {
  @TempDir Path directory;

  @Test
  void isNeitherReadyNorConnectedAfterItResumes() throws Exception {
    try (var cluster = new ProcessCluster(directory);
        var http = HttpClient.newHttpClient();
        var allocator = new RootAllocator()) {
      cluster.startNodes(3);
      int httpPort = cluster.getBasePort() + 13;
      waitUntil(() -> getReadinessCode(http, httpPort) == 200);
      cluster.sendSignal(1, "STOP");
      try (FoldlakeClient client = cluster.connectClient()) {
        waitUntil(() -> !client.describeCluster().nodes().get(1).isAlive());
        client.removeNode("n1");
      } finally {
        cluster.sendSignal(1, "CONT");
      }
      // The node writes this marker once a view without it has arrived.
      waitUntil(() -> RemovedNodes.hasMarker(Path.of(cluster.getDataDirectory(), "n1"), "n1"));

      try (FlightClient flight =
          FlightClient.builder(allocator, new Location(cluster.getEndpoint(1))).build()) {
        for (int attempt = 0; attempt < 20; attempt++) {
          byte[] health = flight.doAction(new Action("check_health")).next().getBody();
          assertThat(new String(health, StandardCharsets.UTF_8)).contains("\"connected\":false");
          assertThat(getReadinessCode(http, httpPort)).isEqualTo(503);
          Thread.sleep(100);
        }
      }
    }
  }

  private static int getReadinessCode(HttpClient http, int port) {
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/ready")).build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode();
  }
}
