package io.foldlake.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterCredentialsTest {
  private static final String HOST = "a.example.com";

  private ClusterCredentials credentials;

  @BeforeEach
  void generateCredentials(@TempDir Path directory) throws IOException {
    credentials = new ClusterCredentials(directory.resolve("credentials"));
    credentials.generateMissingFiles(List.of(HOST), List.of("lake.example.com"));
  }

  @Test
  void addsHostsUnderTheSameAuthority() throws IOException, GeneralSecurityException {
    String token = Files.readString(credentials.getAdminTokenFile());
    List<String> hosts = List.of(HOST, "192.0.2.1", "2001:db8::1");
    assertThat(credentials.generateMissingFiles(hosts, List.of())).isEqualTo(hosts.subList(1, 3));
    assertThat(credentials.getAdminTokenFile()).hasContent(token);
    for (String host : hosts) {
      Path directory = credentials.getNodeDirectory(host);
      NodeCredentials node = NodeCredentials.readDirectory(directory, host);
      assertThat(node.getExpiryTime()).isAfter(Instant.now());
      assertThat(node.getTokenKey().verifyToken(token.strip())).startsWith("root");
      NodeCredentials.readCertificate(directory.resolve("node.crt"))
          .verify(NodeCredentials.readCertificate(credentials.getCaFile()).getPublicKey());
      assertThat(directory.resolve("ca.key")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"../outside", "..", "/absolute", "", "a.example.com:7400"})
  void refusesMalformedHost(String host) {
    assertThatThrownBy(() -> credentials.generateMissingFiles(List.of(host), List.of()))
        .hasMessageContaining("neither a host name nor an IP address");
  }

  @Test
  void addsTheRootTokenIdsToEarlierCredentials() throws IOException {
    Path directory = credentials.getNodeDirectory(HOST);
    String token = Files.readString(credentials.getAdminTokenFile());
    Files.delete(directory.resolve(RootTokenFile.NAME));
    assertThatThrownBy(() -> NodeCredentials.readDirectory(directory, HOST))
        .hasMessageContainingAll(RootTokenFile.NAME, "credentials generate");

    credentials.generateMissingFiles(List.of(), List.of());

    assertThat(NodeCredentials.readDirectory(directory, HOST).getRootTokenFile().readIds())
        .singleElement()
        .matches(tokenId -> token.startsWith("flk_" + tokenId + "_"));
  }

  @Test
  void refusesAWholeTokenInTheRootTokenIdsWithoutQuotingIt() throws IOException {
    Path directory = credentials.getNodeDirectory(HOST);
    String token = Files.readString(credentials.getAdminTokenFile()).strip();
    Files.writeString(directory.resolve(RootTokenFile.NAME), token);
    assertThatThrownBy(() -> NodeCredentials.readDirectory(directory, HOST))
        .hasMessageContaining("line=1")
        .hasMessageNotContaining(token);
  }

  @Test
  void neverReplacesAnIncompleteAuthority() throws IOException {
    Files.delete(credentials.directory().resolve("ca.key"));
    assertThatThrownBy(() -> credentials.generateMissingFiles(List.of("b"), List.of()))
        .hasMessageContaining("lacks files=[ca.key]");
  }

  @Test
  void refusesCredentialsOfAnotherHostOrWithPublicKeyFile() throws IOException {
    Path directory = credentials.getNodeDirectory(HOST);
    assertThatThrownBy(() -> NodeCredentials.readDirectory(directory, "b.example.com"))
        .hasMessageContaining(
            "hosts=[a.example.com, lake.example.com], but not for host=b.example.com");
    Files.setPosixFilePermissions(
        directory.resolve("node.key"), PosixFilePermissions.fromString("rw-r--r--"));
    assertThatThrownBy(() -> NodeCredentials.readDirectory(directory, HOST))
        .hasMessageContaining("chmod 600");
  }
}
