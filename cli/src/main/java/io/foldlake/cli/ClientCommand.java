package io.foldlake.cli;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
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

  @Mixin Printer printer = new Printer();

  /** Runs the command and returns its exit code. */
  abstract int runCommand(FoldlakeClient client) throws IOException;

  List<String> getEndpoints() throws IOException {
    return endpoints;
  }

  @Override
  public Integer call() throws IOException {
    ClientOptions options =
        ClientOptions.forEndpoints(getEndpoints())
            .withRetryTimeout(Duration.ofSeconds(retryTimeoutSeconds));
    try (FoldlakeClient client = FoldlakeClient.connectTo(options)) {
      return runCommand(client);
    }
  }
}
