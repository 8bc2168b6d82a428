package io.foldlake.cli;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that connects to a cluster and prints a result. */
abstract class ClientCommand implements Callable<Integer> {
  @Option(
      names = "--endpoint",
      split = ",",
      paramLabel = "URI",
      defaultValue = "${env:FOLDLAKE_ENDPOINT:-grpc://127.0.0.1:7400}",
      description =
          "Gateways of the cluster. Default: FOLDLAKE_ENDPOINT, else grpc://127.0.0.1:7400.")
  List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--retry-timeout",
      paramLabel = "SECONDS",
      description = "How long a failed request is retried. Default: 10.")
  int retryTimeoutSeconds = 10;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "For a secured cluster. Default: FOLDLAKE_TOKEN, else FOLDLAKE_TOKEN_FILE.")
  @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The ca.crt of a secured cluster. Default: FOLDLAKE_CA_FILE.")
  @Nullable Path caFile;

  @Mixin Printer printer = new Printer();

  /** Runs the command and returns its exit code. */
  abstract int runCommand(FoldlakeClient client) throws IOException;

  /** Returns the endpoints and credentials, before the options that override them. */
  ClientOptions createBaseOptions() throws IOException {
    return ClientOptions.forEndpoints(endpoints);
  }

  ClientOptions createClientOptions() throws IOException {
    ClientOptions options =
        createBaseOptions().withRetryTimeout(Duration.ofSeconds(retryTimeoutSeconds));
    options = tokenFile == null ? options : options.withTokenFile(tokenFile);
    return caFile == null ? options : options.withCaFile(caFile);
  }

  @Override
  public Integer call() throws IOException {
    try (FoldlakeClient client = FoldlakeClient.connectTo(createClientOptions())) {
      return runCommand(client);
    }
  }
}
