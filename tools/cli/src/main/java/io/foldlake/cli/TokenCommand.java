package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.IssuedToken;
import io.foldlake.security.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake token}. */
@Command(
    name = "token",
    description = "Manage the access tokens of a secured cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListTokens.class,
      TokenCommand.Revoke.class
    })
final class TokenCommand {
  @Command(
      name = "create",
      description = {
        "Create a token. Each right includes those before it: monitor, read, write, admin.",
        "A PATTERN is a table name, a prefix followed by *, or * for the whole cluster."
      })
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "Who or what uses the token.")
    String name = "";

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "A new file for the token, which only you can read.")
    Path outputFile = Path.of("");

    @Option(names = "--monitor", paramLabel = "PATTERN", description = "Schemas and metrics.")
    List<String> monitorPatterns = new ArrayList<>();

    @Option(names = "--read", paramLabel = "PATTERN", description = "Rows, changes and consumers.")
    List<String> readPatterns = new ArrayList<>();

    @Option(names = "--write", paramLabel = "PATTERN", description = "Commits and new tags.")
    List<String> writePatterns = new ArrayList<>();

    @Option(
        names = "--admin",
        paramLabel = "PATTERN",
        description = "Creating, altering and dropping tables; on *, also nodes and tokens.")
    List<String> adminPatterns = new ArrayList<>();

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      Map<String, String> rights = new TreeMap<>();
      monitorPatterns.forEach(pattern -> rights.put(pattern, "monitor"));
      readPatterns.forEach(pattern -> rights.put(pattern, "read"));
      writePatterns.forEach(pattern -> rights.put(pattern, "write"));
      adminPatterns.forEach(pattern -> rights.put(pattern, "admin"));
      if (rights.isEmpty()) {
        throw new CommandFailure("Give at least one of --monitor, --read, --write and --admin");
      }
      if (Files.exists(outputFile)) {
        throw new CommandFailure("output=" + outputFile + " exists; choose a new file");
      }
      IssuedToken issued = client.createToken(name, rights);
      try {
        PrivateFiles.createFile(outputFile, issued.token() + "\n");
      } catch (IOException e) {
        var _ = client.revokeToken(issued.tokenId());
        throw e;
      }
      printer.printResult(
          Map.of("token_id", issued.tokenId()),
          "Wrote the token with id %s to %s".formatted(issued.tokenId(), outputFile));
      return 0;
    }
  }

  @Command(name = "list", description = "List the tokens, without their secrets.")
  static final class ListTokens extends ClientCommand {
    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      printer.printRecords(client.listTokens(), "token_id", "name", "rights", "created_at");
      return 0;
    }
  }

  @Command(name = "revoke", description = "Revoke a token, and end its running calls.")
  static final class Revoke extends ClientCommand {
    @Parameters(paramLabel = "TOKEN_ID", description = "The ID in flk_ID_SIGNATURE.")
    String tokenId = "";

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      if (!client.revokeToken(tokenId)) {
        throw new CommandFailure(
            "token_id=" + tokenId + " is unknown or already revoked; see 'foldlake token list'");
      }
      printer.printResult(Map.of("token_id", tokenId), "Revoked token " + tokenId);
      return 0;
    }
  }
}
