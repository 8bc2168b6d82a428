package io.foldlake.security;

import io.foldlake.common.FoldlakeException;
import io.foldlake.rpc.TransportTls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The checked content of a node's credentials directory. */
public final class NodeCredentials {
  public static final String CA_CERTIFICATE_FILE = "ca.crt";
  static final String CERTIFICATE_FILE = "node.crt";
  static final String PRIVATE_KEY_FILE = "node.key";
  static final String TOKEN_KEY_FILE = "token.key";

  private static final String NODE_PROTOCOL = "TLSv1.3";

  private final Path directory;
  private final TokenKey tokenKey;
  private final TransportTls transportTls;
  private final Instant expiryTime;

  private NodeCredentials(Path directory, String host)
      throws IOException, GeneralSecurityException {
    this.directory = directory;
    PrivateFiles.checkPrivate(directory.resolve(PRIVATE_KEY_FILE));
    PrivateFiles.checkPrivate(directory.resolve(TOKEN_KEY_FILE));
    tokenKey = readTokenKey(directory);
    if (Files.notExists(directory.resolve(RootTokenFile.NAME))) {
      throw FoldlakeException.invalidArgument(
          "credentials=%s lacks file=%s; run 'foldlake credentials generate' on the directory with admin.token, and copy that file from its nodes/%s",
          directory, RootTokenFile.NAME, host);
    }
    var _ = getRootTokenFile().readIds();
    X509Certificate certificate = readCertificate(directory.resolve(CERTIFICATE_FILE));
    certificate.checkValidity();
    checkHost(certificate, host);
    expiryTime = certificate.getNotAfter().toInstant();
    var caFile = directory.resolve(CA_CERTIFICATE_FILE).toFile();
    transportTls =
        new TransportTls(
            createServerBuilder()
                .protocols(NODE_PROTOCOL)
                .trustManager(caFile)
                .clientAuth(ClientAuth.REQUIRE)
                .build(),
            SslContextBuilder.forClient()
                .protocols(NODE_PROTOCOL)
                .keyManager(
                    directory.resolve(CERTIFICATE_FILE).toFile(),
                    directory.resolve(PRIVATE_KEY_FILE).toFile())
                .trustManager(caFile)
                .endpointIdentificationAlgorithm("HTTPS")
                .build());
  }

  /** Reads the credentials of the node at {@code host}. Throws INVALID_ARGUMENT. */
  public static NodeCredentials readDirectory(Path directory, String host) {
    try {
      return new NodeCredentials(directory, host);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw FoldlakeException.invalidArgument(
          "cannot use credentials=%s, which needs %s, %s, %s and %s: %s",
          directory, CA_CERTIFICATE_FILE, CERTIFICATE_FILE, PRIVATE_KEY_FILE, TOKEN_KEY_FILE, e);
    }
  }

  static TokenKey readTokenKey(Path directory) throws IOException {
    return new TokenKey(Files.readString(directory.resolve(TOKEN_KEY_FILE)).strip());
  }

  static X509Certificate readCertificate(Path file) throws IOException, GeneralSecurityException {
    try (InputStream input = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }

  /** Reports at the start what would otherwise be a failed handshake on every other node. */
  private void checkHost(X509Certificate certificate, String host) throws GeneralSecurityException {
    List<String> names =
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of())
            .stream()
            .map(entry -> String.valueOf(entry.get(1)))
            .toList();
    if (names.stream().noneMatch(name -> matchesHost(name, host))) {
      throw FoldlakeException.invalidArgument(
          "credentials=%s has a certificate for hosts=%s, but not for host=%s; run 'foldlake"
              + " credentials generate' with this host, and use its directory",
          directory, names, host);
    }
  }

  private static boolean matchesHost(String certifiedName, String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? certifiedName.equalsIgnoreCase(host)
            || certifiedName.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"))
        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(certifiedName));
  }

  /** Returns the settings of a port whose clients authenticate with tokens. */
  public SslContextBuilder createServerBuilder() {
    return SslContextBuilder.forServer(
        directory.resolve(CERTIFICATE_FILE).toFile(), directory.resolve(PRIVATE_KEY_FILE).toFile());
  }

  public TransportTls getTransportTls() {
    return transportTls;
  }

  public Instant getExpiryTime() {
    return expiryTime;
  }

  RootTokenFile getRootTokenFile() {
    return new RootTokenFile(directory);
  }

  TokenKey getTokenKey() {
    return tokenKey;
  }
}
