package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.node.JvmOptions;
import io.foldlake.node.NodeConfig;
import io.foldlake.node.NodeMain;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Node processes on loopback. The first three are coordinators. */
final class NodeProcesses implements AutoCloseable {
  static final int MAX_COORDINATOR_COUNT = 3;

  /** Below the ephemeral range, so that no outgoing connection takes the port of a stopped node. */
  private static final int FIRST_PORT = Integer.getInteger("firstPort", 22_000);

  private static final int BLOCK_PORT_COUNT = 50;
  private static final int BLOCK_COUNT = 10;

  private final Path directory;
  private final int nodeCount;
  private final List<String> javaOptions;
  private final ServerSocket portReservation = reservePorts();
  private final Map<Integer, Process> processes = new HashMap<>();

  NodeProcesses(Path directory, int nodeCount, String... javaOptions) throws IOException {
    this.directory = directory;
    this.nodeCount = nodeCount;
    this.javaOptions = List.of(javaOptions);
    for (int index = 0; index < nodeCount; index++) {
      startNode(index);
    }
  }

  static String getNodeId(int index) {
    return "n" + index;
  }

  static int getNodeIndex(String nodeId) {
    return Integer.parseInt(nodeId.substring(1));
  }

  /** Holds the last port of a block, which no node binds, to keep concurrent test runs apart. */
  private static ServerSocket reservePorts() throws IOException {
    for (int block = 1; ; block++) {
      try {
        return new ServerSocket(
            FIRST_PORT + block * BLOCK_PORT_COUNT - 1, 1, InetAddress.getLoopbackAddress());
      } catch (IOException e) {
        if (block == BLOCK_COUNT) {
          throw e;
        }
      }
    }
  }

  List<String> getEndpoints() {
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> "grpc://127.0.0.1:" + getPort(index))
        .toList();
  }

  Path getDataDirectory(int index) {
    return directory.resolve(getNodeId(index));
  }

  /** Returns a further data directory, which the node uses if it exists at its start. */
  Path getSecondDirectory(int index) {
    return directory.resolve(getNodeId(index) + "-second");
  }

  long getProcessId(int index) {
    return requireNonNull(processes.get(index)).pid();
  }

  void startNode(int index) throws IOException {
    String coordinators =
        IntStream.range(0, Math.min(nodeCount, MAX_COORDINATOR_COUNT))
            .mapToObj(coordinator -> "127.0.0.1:" + getPort(coordinator))
            .collect(Collectors.joining(","));
    List<String> arguments =
        List.of(
            "--id",
            getNodeId(index),
            "--data-dir",
            getDataDirectory(index)
                + (Files.exists(getSecondDirectory(index)) ? "," + getSecondDirectory(index) : ""),
            "--port",
            "" + getPort(index),
            "--coordinators",
            coordinators,
            "--failure-domain",
            getNodeId(index),
            "--replicas",
            "" + Math.min(nodeCount, 3),
            "--memory",
            "1g");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.deriveOptions(NodeConfig.parseArguments(arguments)));
    // These processes live for seconds, which is too short for the optimizing compiler to pay off.
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(javaOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), NodeMain.class.getName()));
    command.addAll(arguments);
    processes.put(
        index,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    directory.resolve(getNodeId(index) + ".log").toFile()))
            .start());
  }

  void killNode(int index) {
    requireNonNull(processes.remove(index)).destroyForcibly().onExit().join();
  }

  /** Sends a signal such as STOP or CONT. */
  void sendSignal(int index, String signal) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getProcessId(index))
                .start()
                .waitFor())
        .isZero();
  }

  @Override
  public void close() throws IOException {
    List.copyOf(processes.keySet()).forEach(this::killNode);
    portReservation.close();
  }

  private int getPort(int index) {
    return portReservation.getLocalPort() + 1 - BLOCK_PORT_COUNT + 10 * index;
  }
}
