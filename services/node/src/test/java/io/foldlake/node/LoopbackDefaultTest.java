package io.foldlake.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What protects a node that has no credentials. */
class LoopbackDefaultTest {
  @Test
  void refusesOtherAddressBeforeOpeningAnything(@TempDir Path directory) {
    NodeConfig config =
        NodeConfig.parseArguments(
            List.of(
                "--id=n0",
                "--data-dir=" + directory.resolve("n0"),
                "--host=192.0.2.1",
                "--memory=1g"));
    assertThatThrownBy(() -> new Node(config).close())
        .hasMessageStartingWith("INVALID_ARGUMENT: host=192.0.2.1 is not a loopback address")
        .hasMessageContaining("foldlake credentials generate");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesWildcardListenHost() {
    NodeConfig config =
        NodeConfig.parseArguments(
            List.of("--id=n0", "--data-dir=n0", "--listen-host=0.0.0.0", "--memory=1g"));
    assertThatThrownBy(config::readCredentials)
        .hasMessageStartingWith("INVALID_ARGUMENT: listen-host=0.0.0.0 is not a loopback address");
  }

  @Test
  void refusesPagesOfOtherSites(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.startCluster(directory, 1)) {
      int port = cluster.getConfig(0).getHttpPort();
      for (String host : List.of("localhost:" + port, "127.0.0.1", "[::1]:8080")) {
        assertThat(fetchStatus(port, "Host: " + host)).as(host).isEqualTo("200");
      }
      for (String headers :
          List.of(
              "Host: rebound.example.com:" + port,
              "Host: 127.0.0.1.example.com",
              "Accept: */*",
              "Host: localhost\r\nSec-Fetch-Site: cross-site\r\nSec-Fetch-Dest: image")) {
        assertThat(fetchStatus(port, headers)).as(headers).isEqualTo("403");
      }
      assertThat(
              PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve("n0"))))
          .isEqualTo("rwx------");
    }
  }

  private static String fetchStatus(int port, String headers) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket
          .getOutputStream()
          .write(("GET /metrics HTTP/1.1\r\n" + headers + "\r\n\r\n").getBytes(US_ASCII));
      return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
    }
  }
}
