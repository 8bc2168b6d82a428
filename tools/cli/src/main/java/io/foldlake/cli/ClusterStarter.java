package io.foldlake.cli;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ClusterDescription;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Starts the members of a local cluster that are not running, and waits until a commit works. */
final class ClusterStarter {
  static final String HOST = "127.0.0.1";
  static final int PORTS_PER_NODE = 10;

  /** The gateway and the node-to-node transport. */
  private static final int BOUND_PORT_COUNT = 2;

  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int REPORTED_LOG_LINE_COUNT = 15;
  private static final String OBJECT_STORE_VARIABLE = "FOLDLAKE_OBJECT_STORE";
  private static final String CHECK_TABLE = "foldlake_startup_check";

  private final Path directory;
  private final ClusterFile cluster;
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private final Map<ClusterFile.Node, Process> startedProcesses = new LinkedHashMap<>();
  private final Set<ClusterFile.Node> readyNodes = new HashSet<>();

  /** Process ids are recorded in the node list of {@code cluster}, which must be mutable. */
  ClusterStarter(Path directory, ClusterFile cluster, Duration timeout) {
    this.directory = directory;
    this.cluster = cluster;
    this.timeout = timeout;
  }

  /** Returns the number of nodes that it started. */
  int startNodes() throws IOException, InterruptedException {
    Map<Integer, List<String>> commands = new LinkedHashMap<>();
    for (int index = 0; index < cluster.nodes().size(); index++) {
      ClusterFile.Node node = cluster.nodes().get(index);
      if (node.findProcess().isEmpty() && !cluster.isRemoved(node)) {
        commands.put(index, NodeCommand.createCommandLine(createArguments(index)));
        awaitFreePorts(index);
      }
    }
    Files.createDirectories(directory.resolve("logs"));
    for (var command : commands.entrySet()) {
      startProcess(command.getKey(), command.getValue());
    }
    cluster.writeFile(directory);
    awaitCondition(this::checkStartedGateways);
    List<String> endpoints = cluster.listInitialEndpoints();
    try (FoldlakeClient client = connectClient(endpoints, Duration.ofSeconds(3))) {
      awaitCondition(() -> checkCommit(client));
    }
    // The coordinator has accepted the started nodes, so this is the cluster's store.
    String objectStore = System.getenv(OBJECT_STORE_VARIABLE);
    if (objectStore != null && !commands.isEmpty()) {
      cluster.withObjectStore(objectStore).writeFile(directory);
    }
    return commands.size();
  }

  private int getPort(int index) {
    return cluster.basePort() + PORTS_PER_NODE * index;
  }

  private List<String> createArguments(int index) {
    ClusterFile.Node node = cluster.nodes().get(index);
    String coordinators =
        IntStream.range(0, cluster.coordinatorCount())
            .mapToObj(member -> HOST + ":" + getPort(member))
            .collect(Collectors.joining(","));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--data-dir",
                node.dataDir(),
                "--id",
                node.id(),
                "--host",
                HOST,
                "--port",
                String.valueOf(getPort(index)),
                "--coordinators",
                coordinators,
                "--failure-domain",
                node.id(),
                "--replicas",
                String.valueOf(cluster.replicas()),
                "--memory",
                cluster.memory()));
    if (cluster.hasCredentials()) {
      arguments.add(
          "--credentials=" + ClusterFile.getCredentials(directory).getNodeDirectory(HOST));
    }
    return arguments;
  }

  /** A process that was just killed holds its ports until the kernel has released its memory. */
  private void awaitFreePorts(int index) throws IOException, InterruptedException {
    long waitStartNanos = System.nanoTime();
    for (int port = getPort(index); port < getPort(index) + BOUND_PORT_COUNT; ) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), port));
        port++;
      } catch (BindException e) {
        if (System.nanoTime() - waitStartNanos > PORT_RELEASE_TIMEOUT.toNanos()) {
          throw new CommandFailure(
              "Cannot bind port=%d for node=%s: %s. Stop the process that uses it, or choose another --base-port."
                  .formatted(port, cluster.nodes().get(index).id(), e.getMessage()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void startProcess(int index, List<String> javaCommand) throws IOException {
    ClusterFile.Node node = cluster.nodes().get(index);
    List<String> command = new ArrayList<>(javaCommand);
    // In its own session, a node receives no signal from the terminal. setsid keeps the process id.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(path -> Files.isExecutable(Path.of(path)))
        .findFirst()
        .ifPresent(command::addFirst);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogPath(node).toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    if (cluster.objectStore() != null) {
      builder.environment().putIfAbsent(OBJECT_STORE_VARIABLE, cluster.objectStore());
    }
    Process process = builder.start();
    process.getOutputStream().close();
    ClusterFile.Node started =
        new ClusterFile.Node(node.id(), process.pid(), node.endpoint(), node.dataDir());
    cluster.nodes().set(index, started);
    startedProcesses.put(started, process);
    cluster.writeFile(directory);
  }

  private Path getLogPath(ClusterFile.Node node) {
    return directory.resolve("logs").resolve(node.id() + ".log");
  }

  /** Repeats a check until it throws no {@link FoldlakeException}. */
  private void awaitCondition(Runnable check) throws IOException, InterruptedException {
    while (true) {
      for (var entry : startedProcesses.entrySet()) {
        if (!entry.getValue().isAlive()) {
          throw new CommandFailure(
              "node=%s exited with status=%d. The end of %s:\n%s"
                  .formatted(
                      entry.getKey().id(),
                      entry.getValue().exitValue(),
                      getLogPath(entry.getKey()),
                      readLogTail(entry.getKey())));
        }
      }
      try {
        check.run();
        return;
      } catch (FoldlakeException e) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          throw new CommandFailure(
              "The cluster is not ready after timeout=%ds: %s\nIts nodes keep running; their logs are in %s."
                  .formatted(timeout.toSeconds(), e.getMessage(), directory.resolve("logs")));
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private String readLogTail(ClusterFile.Node node) throws IOException {
    try (InputStream log = Files.newInputStream(getLogPath(node))) {
      log.skipNBytes(Math.max(0, Files.size(getLogPath(node)) - 16_384));
      List<String> lines = new String(log.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT), lines.size()));
    }
  }

  private FoldlakeClient connectClient(List<String> endpoints, Duration retryTimeout) {
    return FoldlakeClient.connectTo(
        cluster
            .createClientOptions(directory, endpoints)
            .withDiscovery(false)
            .withRetryTimeout(retryTimeout));
  }

  /** Checks that each started node serves clients and is a live member. */
  private void checkStartedGateways() {
    for (ClusterFile.Node node : startedProcesses.keySet()) {
      if (!readyNodes.contains(node)) {
        try (FoldlakeClient client = connectClient(List.of(node.endpoint()), Duration.ZERO)) {
          ClusterDescription description = client.describeCluster();
          if (description.nodes().stream()
              .noneMatch(member -> member.id().equals(node.id()) && member.isAlive())) {
            throw new FoldlakeException(
                ErrorCode.TEMPORARILY_REFUSED, "node=" + node.id() + " has not joined the cluster");
          }
        }
        readyNodes.add(node);
      }
    }
  }

  /**
   * Commits one row to a temporary table. An interrupted check leaves the table, and the next one
   * drops it. With the maximum number of tables, it shows only that the catalog is served.
   */
  private static void checkCommit(FoldlakeClient client) {
    Schema schema = SchemaParser.parseSchema("id:int64", List.of("id"));
    boolean exists =
        client.listTables().stream().anyMatch(summary -> summary.table().equals(CHECK_TABLE));
    Table table;
    try {
      table =
          exists
              ? client.openTable(CHECK_TABLE)
              : client.createTable(CHECK_TABLE, schema, List.of("id"), 1, Map.of());
    } catch (FoldlakeException e) {
      if (e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        return;
      }
      throw e;
    }
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot row =
            ArrowValues.createBatch(schema, List.of(List.of(1)), client.getAllocator())) {
      writer.commitRows(row);
    }
    table.dropTable();
  }
}
