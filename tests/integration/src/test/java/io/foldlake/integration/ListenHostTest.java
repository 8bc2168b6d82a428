package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.node.Node;
import io.foldlake.node.NodeConfig;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ListenHostTest {
  private static final String LISTEN_HOST = "127.0.0.1";
  private static final String ADVERTISED_HOST = "127.0.0.2";

  @Test
  void listensOnListenHostAndAdvertisesHost(@TempDir Path directory) throws Exception {
    try (var commands = new ProcessCluster(directory)) {
      NodeConfig config =
          NodeConfig.parseArguments(
              List.of(
                  "--id=n0",
                  "--data-dir=" + directory.resolve("n0"),
                  "--host=" + ADVERTISED_HOST,
                  "--listen-host=" + LISTEN_HOST,
                  "--port=" + commands.getBasePort(),
                  "--replicas=1",
                  "--memory=1g"));
      try (var node = new Node(config)) {
        ProcessCluster.waitUntil(() -> node.getView().placement().containsNode("n0"));
        for (int port :
            List.of(config.basePort(), config.getTransportPort(), config.getHttpPort())) {
          new Socket(InetAddress.ofLiteral(LISTEN_HOST), port).close();
          assertThatThrownBy(() -> new Socket(InetAddress.ofLiteral(ADVERTISED_HOST), port).close())
              .isInstanceOf(ConnectException.class);
        }
        JsonNode member =
            commands
                .runJsonCommand("cluster", "status", "--endpoint=" + commands.getEndpoint(0))
                .at("/nodes/0");
        assertThat(member.path("address").asText())
            .isEqualTo(ADVERTISED_HOST + ":" + config.getTransportPort());
        assertThat(member.path("endpoint").asText())
            .isEqualTo("grpc://" + ADVERTISED_HOST + ":" + config.basePort());
      }
    }
  }
}
