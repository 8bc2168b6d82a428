package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import io.foldlake.node.JvmOptions;
import io.foldlake.security.ClusterCredentials;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foldlake cluster start}. */
@Command(
    name = "start",
    description = {
      "Start a cluster of processes on this machine, and return when commits work.",
      "Run again, it keeps the earlier settings and starts only the nodes that are not running and were not removed."
    })
final class ClusterStartCommand implements Callable<Integer> {
  private static final int MAX_COORDINATOR_COUNT = 3;
  private static final long MIN_MEMORY_MEBIBYTES = 768;
  private static final long MAX_MEMORY_MEBIBYTES = 8192;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Holds cluster.json, the logs and the data of every node.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      description = "Default: 3. A higher count than before adds nodes.")
  @Nullable Integer nodeCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Each node uses 10 ports from here on. Default: 7400.")
  @Nullable Integer basePort;

  @Option(
      names = "--replicas",
      paramLabel = "COUNT",
      description = "Copies of each file. Default: 3, or the node count if that is lower.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "The limit of each node, such as 4g. Default: an equal share of half the machine, from 768m to 8g.")
  @Nullable String memory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the cluster. Default: 120, plus 2 for each node.")
  @Nullable Integer timeoutSeconds;

  @Option(
      names = "--secure",
      description = "Use TLS and tokens, with credentials generated in DIRECTORY/credentials.")
  boolean isSecure;

  @Mixin Printer printer = new Printer();

  @Override
  @SuppressWarnings("try")
  public Integer call() throws IOException, InterruptedException {
    Path directory =
        Files.isDirectory(dataDirectory)
            ? dataDirectory.toRealPath()
            : Files.createDirectories(dataDirectory).toRealPath();
    try (FileChannel lock = ClusterFile.lockDirectory(directory)) {
      ClusterFile cluster = planCluster(directory, ClusterFile.findFile(directory).orElse(null));
      Duration timeout =
          Duration.ofSeconds(
              Objects.requireNonNullElse(timeoutSeconds, 120 + 2 * cluster.nodes().size()));
      String exports = "";
      if (cluster.hasCredentials()) {
        ClusterCredentials credentials = ClusterFile.getCredentials(directory);
        var _ =
            credentials.generateMissingFiles(List.of(ClusterStarter.HOST), List.of("localhost"));
        exports = "\n" + CredentialsCommand.formatExports(credentials);
      }
      int startedCount = new ClusterStarter(directory, cluster, timeout).startNodes();
      printer.printResult(
          cluster,
          "The cluster is ready: %d of %d nodes started, with %s of memory each.\nConsole: %s\nexport FOLDLAKE_ENDPOINT=%s%s"
              .formatted(
                  startedCount,
                  cluster.nodes().stream().filter(node -> !cluster.isRemoved(node)).count(),
                  cluster.memory(),
                  cluster.getConsoleUrl(),
                  String.join(",", cluster.listInitialEndpoints()),
                  exports));
    }
    return 0;
  }

  private ClusterFile planCluster(Path directory, @Nullable ClusterFile previous) {
    int count =
        Objects.requireNonNullElse(nodeCount, previous == null ? 3 : previous.nodes().size());
    int port = Objects.requireNonNullElse(basePort, previous == null ? 7400 : previous.basePort());
    int replicas =
        Objects.requireNonNullElse(
            replicaCount, previous == null ? Math.min(3, count) : previous.replicas());
    if (count < 1 || port < 1 || port + (long) ClusterStarter.PORTS_PER_NODE * count - 1 > 65535) {
      throw FoldlakeException.invalidArgument(
          "nodes=%d must be at least 1, with 10 ports each from base_port=%d to at most 65535",
          count, port);
    }
    if (replicas < 1 || replicas > count) {
      throw FoldlakeException.invalidArgument(
          "replicas=%d must be from 1 to nodes=%d", replicas, count);
    }
    if (previous != null
        && (port != previous.basePort()
            || replicas != previous.replicas()
            || count < previous.nodes().size())) {
      throw FoldlakeException.invalidArgument(
          "data_dir=%s holds a cluster with base_port=%d replicas=%d nodes=%d; the first two cannot change, and nodes cannot decrease",
          directory, previous.basePort(), previous.replicas(), previous.nodes().size());
    }
    if (isSecure
        && previous != null
        && !previous.hasCredentials()
        && previous.nodes().stream().anyMatch(node -> node.findProcess().isPresent())) {
      throw FoldlakeException.invalidArgument(
          "data_dir=%s holds a cluster that runs without credentials; stop it before --secure",
          directory);
    }
    String scheme =
        isSecure || (previous != null && previous.hasCredentials()) ? "grpc+tls" : "grpc";
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      Long pid =
          previous != null && index < previous.nodes().size()
              ? previous.nodes().get(index).pid()
              : null;
      String endpoint =
          scheme
              + "://"
              + ClusterStarter.HOST
              + ":"
              + (port + ClusterStarter.PORTS_PER_NODE * index);
      nodes.add(
          new ClusterFile.Node(
              "n" + index, pid, endpoint, directory.resolve("n" + index).toString()));
    }
    long shareMebibytes =
        Math.clamp(
            (JvmOptions.getMachineMemoryBytes() / 2 / count) >> 20,
            MIN_MEMORY_MEBIBYTES,
            MAX_MEMORY_MEBIBYTES);
    return new ClusterFile(
        port,
        replicas,
        previous == null ? Math.min(MAX_COORDINATOR_COUNT, count) : previous.coordinatorCount(),
        Objects.requireNonNullElse(
            memory, previous == null ? shareMebibytes + "m" : previous.memory()),
        previous == null ? null : previous.objectStore(),
        nodes);
  }
}
