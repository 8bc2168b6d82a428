package io.foldlake.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.OperatingSystemMXBean;
import io.foldlake.benchmarks.faults.NodeControl;
import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.Writer;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes on loopback that the launcher starts in a temporary directory, and that {@link
 * #close} removes.
 */
final class LocalCluster implements AutoCloseable, NodeControl {
  private static final int MIN_MEMORY_MEBIBYTES = 768;

  /** The heap that Paimon gets in a comparison. */
  private static final int MAX_MEMORY_MEBIBYTES = 28 << 10;

  private static final int PORTS_PER_NODE = 10;
  private static final long THROTTLED_SLICE_MILLIS = 5;

  /**
   * Below Linux's ephemeral range, so that no outgoing connection takes a port before its node
   * does.
   */
  private static final int MIN_PORT = 20_000;

  private static final int MAX_PORT = 32_000;

  /**
   * The options of {@code foldlake cluster start}.
   *
   * @param basePort null for a free range
   * @param parentDirectory where the temporary directory is created, or null for the system's
   */
  record Options(
      int nodeCount,
      int replicaCount,
      @Nullable String memory,
      @Nullable Integer basePort,
      @Nullable Path parentDirectory) {}

  private final Path launcher = findLauncher();
  private final Workspace workspace;
  private final Path dataDirectory;

  private LocalCluster(Options options) throws IOException {
    workspace = new Workspace(options.parentDirectory());
    dataDirectory = workspace.getDirectory().resolve("cluster");
  }

  /** Returns when commits work. */
  static LocalCluster startCluster(Options options) throws IOException, InterruptedException {
    LocalCluster cluster = new LocalCluster(options);
    try {
      int basePort =
          options.basePort() == null
              ? findFreePorts(options.nodeCount() * PORTS_PER_NODE)
              : options.basePort();
      List<String> command = cluster.createCommand("start");
      command.addAll(
          List.of(
              "--nodes=" + options.nodeCount(),
              "--replicas=" + options.replicaCount(),
              "--base-port=" + basePort));
      command.add(
          "--memory="
              + Objects.requireNonNullElseGet(
                  options.memory(), () -> chooseMemory(options.nodeCount())));
      cluster.workspace.setCleanupCommand(
          () -> Files.exists(cluster.getClusterFile()) ? cluster.createCommand("stop") : List.of());
      cluster.workspace.runCommand(new ProcessBuilder(command));
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      cluster.close();
      throw failure;
    }
  }

  /** Divides half of the machine, which the benchmark has to itself, among the nodes. */
  private static String chooseMemory(int nodeCount) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(
            (machineBytes / 2 / nodeCount) >> 20, MIN_MEMORY_MEBIBYTES, MAX_MEMORY_MEBIBYTES)
        + "m";
  }

  static Path findLauncher() {
    String launcher = System.getProperty("foldlake.launcher");
    if (launcher == null) {
      throw new FoldlakeException(
          ErrorCode.INVALID_ARGUMENT,
          "the system property foldlake.launcher is not set; run this command through bin/foldlake");
    }
    return Path.of(launcher).toAbsolutePath();
  }

  List<String> listEndpoints() throws IOException {
    return readNodes().valueStream().map(node -> node.get("endpoint").asText()).toList();
  }

  /** Sends SIGKILL to a node's process, and returns its process id. */
  long killNode(String nodeId) throws IOException {
    long pid = readPid(nodeId);
    ProcessHandle process =
        ProcessHandle.of(pid)
            .orElseThrow(() -> new IOException("The node is not running: node_id=" + nodeId));
    process.destroyForcibly();
    return pid;
  }

  @Override
  public void signalNode(String nodeId, String signal) throws IOException, InterruptedException {
    workspace.runCommand(
        new ProcessBuilder(
            "sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(readPid(nodeId))));
  }

  @Override
  public void throttleNode(String nodeId, Duration duration)
      throws IOException, InterruptedException {
    // The shell resumes the node at the end of its input, and so also if this process is killed.
    Process shell =
        new ProcessBuilder(
                "sh",
                "-c",
                "while read signal; do kill -s $signal $0; done; kill -s CONT $0",
                Long.toString(readPid(nodeId)))
            .start();
    try (Writer signals = shell.outputWriter()) {
      long endNanos = System.nanoTime() + duration.toNanos();
      while (System.nanoTime() - endNanos < 0) {
        signals.append("STOP\n").flush();
        Thread.sleep(3 * THROTTLED_SLICE_MILLIS);
        signals.append("CONT\n").flush();
        Thread.sleep(THROTTLED_SLICE_MILLIS);
      }
    }
    shell.waitFor();
  }

  @Override
  public void restartNodes() throws IOException, InterruptedException {
    workspace.runCommand(new ProcessBuilder(createCommand("start")));
  }

  private long readPid(String nodeId) throws IOException {
    return readNodes()
        .valueStream()
        .filter(node -> node.get("id").asText().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new IOException("No such node: node_id=" + nodeId))
        .get("pid")
        .asLong();
  }

  /** Copies the nodes' log files, which {@link #close} would delete. */
  void copyLogs(Path outputDirectory) throws IOException {
    try (Stream<Path> logs =
        Files.find(dataDirectory, 2, (path, _) -> path.toString().endsWith(".log"))) {
      for (Path log : logs.toList()) {
        Path target = outputDirectory.resolve(dataDirectory.relativize(log));
        Files.createDirectories(target.getParent());
        Files.copy(log, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @Override
  public void close() {
    workspace.close();
  }

  private Path getClusterFile() {
    return dataDirectory.resolve("cluster.json");
  }

  private JsonNode readNodes() throws IOException {
    return Json.MAPPER.readTree(getClusterFile().toFile()).get("nodes");
  }

  private List<String> createCommand(String action) {
    return new ArrayList<>(
        List.of(launcher.toString(), "cluster", action, "--data-dir=" + dataDirectory));
  }

  private static int findFreePorts(int portCount) throws IOException {
    for (int attempt = 0; attempt < 100 && portCount < MAX_PORT - MIN_PORT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(LocalCluster::isPortFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "No free port range: port_count=%d min_port=%d max_port=%d"
            .formatted(portCount, MIN_PORT, MAX_PORT));
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }
}
