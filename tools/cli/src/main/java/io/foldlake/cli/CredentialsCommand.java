package io.foldlake.cli;

import io.foldlake.security.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake credentials}. */
@Command(
    name = "credentials",
    description = "Generate the certificates and the admin token of a secured cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = CredentialsCommand.Generate.class)
final class CredentialsCommand {
  /** Returns the shell commands that make a client an administrator of the cluster. */
  static String formatExports(ClusterCredentials credentials) {
    return "export FOLDLAKE_CA_FILE=%s\nexport FOLDLAKE_TOKEN_FILE=%s"
        .formatted(quotePath(credentials.getCaFile()), quotePath(credentials.getAdminTokenFile()));
  }

  private static String quotePath(Path path) {
    String text = path.toString();
    return text.matches("[\\w/.-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  @Command(
      name = "generate",
      description = {
        "Create a certificate authority, an admin token and a directory for each host.",
        "Run again, it adds only what is missing, such as the directory of a new host."
      })
  static final class Generate implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "Keep it private, and back it up.")
    Path directory = Path.of("");

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "The name or address that each node has in its --host.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--aliases",
        split = ",",
        paramLabel = "HOST",
        description = "Further names by which clients reach them, such as a load balancer's.")
    List<String> aliases = new ArrayList<>();

    @Mixin Printer printer = new Printer();

    @Override
    public Integer call() throws IOException {
      var credentials = new ClusterCredentials(directory.toAbsolutePath().normalize());
      List<String> newHosts = credentials.generateMissingFiles(hosts, aliases);
      printer.printResult(
          Map.of(
              "ca_file", credentials.getCaFile().toString(),
              "admin_token_file", credentials.getAdminTokenFile().toString(),
              "new_hosts", newHosts),
          """
          Generated credentials for %d new of %d hosts.
          Copy %s to each HOST, and give it to the node as --credentials.
          For clients, with endpoints of the form grpc+tls://HOST:PORT:
          %s\
          """
              .formatted(
                  newHosts.size(),
                  hosts.size(),
                  credentials.getNodeDirectory("HOST"),
                  formatExports(credentials)));
      return 0;
    }
  }
}
