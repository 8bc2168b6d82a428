package io.foldlake.security;

import static io.foldlake.security.NodeCredentials.CA_CERTIFICATE_FILE;
import static io.foldlake.security.NodeCredentials.CERTIFICATE_FILE;
import static io.foldlake.security.NodeCredentials.PRIVATE_KEY_FILE;
import static io.foldlake.security.NodeCredentials.TOKEN_KEY_FILE;

import io.foldlake.common.FoldlakeException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The administrator's directory, from which the credentials of a cluster's nodes are issued. */
public record ClusterCredentials(Path directory) {
  private static final String CA_KEY_FILE = "ca.key";
  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,252}");

  public Path getCaFile() {
    return directory.resolve(CA_CERTIFICATE_FILE);
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  public Path getNodeDirectory(String host) {
    return directory.resolve("nodes").resolve(host);
  }

  /**
   * Creates whichever of the authority, the admin token and the directories of {@code hosts} are
   * missing. The only files that it replaces are the {@link RootTokenFile}s that lack the admin
   * token. Throws INVALID_ARGUMENT.
   *
   * @param aliases further names in each new certificate, such as that of a load balancer
   * @return the hosts whose directories are new
   */
  public List<String> generateMissingFiles(List<String> hosts, List<String> aliases)
      throws IOException {
    Stream.concat(hosts.stream(), aliases.stream()).forEach(ClusterCredentials::checkHost);
    try {
      CertificateAuthority authority = openAuthority();
      if (!Files.exists(getAdminTokenFile())) {
        String tokenId = TokenKey.ROOT_ID_PREFIX + TokenKey.generateTokenId();
        PrivateFiles.createFile(
            getAdminTokenFile(),
            NodeCredentials.readTokenKey(directory).formatToken(tokenId) + "\n");
      }
      String rootTokenId = readRootTokenId();
      List<String> newHosts = new ArrayList<>();
      for (String host : hosts) {
        if (!Files.exists(getNodeDirectory(host))) {
          createNodeDirectory(authority, host, aliases);
          newHosts.add(host);
        }
      }
      try (var nodeDirectories =
          Files.newDirectoryStream(
              PrivateFiles.createDirectories(directory.resolve("nodes")), Files::isDirectory)) {
        for (Path nodeDirectory : nodeDirectories) {
          new RootTokenFile(nodeDirectory).replaceUnlessListed(rootTokenId);
        }
      }
      return newHosts;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw FoldlakeException.invalidArgument(
          "cannot use the authority in directory=%s: %s", directory, e);
    }
  }

  private String readRootTokenId() throws IOException {
    try {
      return NodeCredentials.readTokenKey(directory)
          .verifyToken(Files.readString(getAdminTokenFile()).strip());
    } catch (FoldlakeException e) {
      throw FoldlakeException.invalidArgument(
          "cannot use file=%s: %s; move it away to get a new admin token",
          getAdminTokenFile(), e.getDetail());
    }
  }

  private static void checkHost(String host) {
    if (!HOST_NAME.matcher(host).matches() && !NetUtil.isValidIpV6Address(host)) {
      throw FoldlakeException.invalidArgument(
          "host=%s is neither a host name nor an IP address; give it without a port", host);
    }
  }

  private CertificateAuthority openAuthority() throws IOException, GeneralSecurityException {
    List<String> fileNames = List.of(CA_KEY_FILE, CA_CERTIFICATE_FILE, TOKEN_KEY_FILE);
    List<String> missingNames =
        fileNames.stream().filter(name -> !Files.exists(directory.resolve(name))).toList();
    if (missingNames.equals(fileNames)) {
      CertificateAuthority.PemPair created = CertificateAuthority.createAuthority();
      PrivateFiles.createDirectories(directory);
      PrivateFiles.createFile(directory.resolve(CA_KEY_FILE), created.privateKey());
      PrivateFiles.createFile(
          directory.resolve(TOKEN_KEY_FILE), TokenKey.generateKeyDigits() + "\n");
      Files.writeString(getCaFile(), created.certificate());
    } else if (!missingNames.isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "directory=%s lacks files=%s; restore them, or use a new directory for a new cluster",
          directory, missingNames);
    }
    return new CertificateAuthority(
        NodeCredentials.readCertificate(getCaFile()),
        Files.readString(directory.resolve(CA_KEY_FILE)));
  }

  private void createNodeDirectory(
      CertificateAuthority authority, String host, List<String> aliases)
      throws IOException, GeneralSecurityException {
    CertificateAuthority.PemPair issued =
        authority.issueCertificate(
            Stream.concat(Stream.of(host), aliases.stream()).distinct().toList());
    // The directory gets its name when it is complete, since a later run skips an existing one.
    Path staging =
        Files.createTempDirectory(PrivateFiles.createDirectories(directory.resolve("nodes")), ".");
    PrivateFiles.createFile(staging.resolve(PRIVATE_KEY_FILE), issued.privateKey());
    PrivateFiles.createFile(staging.resolve(CERTIFICATE_FILE), issued.certificate());
    for (String name : List.of(CA_CERTIFICATE_FILE, TOKEN_KEY_FILE)) {
      PrivateFiles.createFile(staging.resolve(name), Files.readString(directory.resolve(name)));
    }
    Files.move(staging, getNodeDirectory(host), StandardCopyOption.ATOMIC_MOVE);
  }
}
