package io.foldlake.cli;

import io.foldlake.client.ClientOptions;
import io.foldlake.client.FoldlakeClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake cluster}. */
@Command(
    name = "cluster",
    description = "Start and stop a local cluster; inspect and shrink any cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterStartCommand.class,
      ClusterCommand.Stop.class,
      ClusterStatusCommand.class,
      ClusterCommand.Drain.class,
      ClusterCommand.Remove.class,
      ClusterCommand.ConfirmClocks.class,
      ClusterRecoverCommand.class
    })
final class ClusterCommand {
  @Command(name = "stop", description = "Stop the processes of a local cluster. Its data stays.")
  static final class Stop implements Callable<Integer> {
    private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(10);

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory given to 'cluster start'.")
    Path dataDirectory = Path.of("");

    @Mixin Printer printer = new Printer();

    @Override
    @SuppressWarnings("try")
    public Integer call() throws IOException, InterruptedException {
      var _ = ClusterFile.readFile(dataDirectory);
      try (FileChannel lock = ClusterFile.lockDirectory(dataDirectory)) {
        ClusterFile cluster = ClusterFile.readFile(dataDirectory);
        int runningCount = findProcesses(cluster).size();
        if (!signalProcesses(cluster, ProcessHandle::destroy)
            && !signalProcesses(cluster, ProcessHandle::destroyForcibly)) {
          throw new CommandFailure(
              "pids=" + findProcesses(cluster) + " are still running after SIGKILL");
        }
        printer.printResult(
            Map.of("stopped_count", runningCount),
            "Stopped %d of %d nodes".formatted(runningCount, cluster.nodes().size()));
      }
      return 0;
    }

    private static List<ProcessHandle> findProcesses(ClusterFile cluster) {
      return cluster.nodes().stream().flatMap(node -> node.findProcess().stream()).toList();
    }

    /** Returns whether every process ended in time. */
    private static boolean signalProcesses(ClusterFile cluster, Consumer<ProcessHandle> signal)
        throws InterruptedException {
      findProcesses(cluster).forEach(signal);
      long startNanos = System.nanoTime();
      while (!findProcesses(cluster).isEmpty()) {
        if (System.nanoTime() - startNanos > SIGNAL_TIMEOUT.toNanos()) {
          return false;
        }
        Thread.sleep(50);
      }
      return true;
    }
  }

  /** A client command that can take its endpoints from a local cluster's directory. */
  abstract static class AdminCommand extends ClientCommand {
    @Option(
        names = "--data-dir",
        paramLabel = "DIRECTORY",
        description = "Connect to the local cluster in this directory instead of --endpoint.")
    @Nullable Path dataDirectory;

    @Override
    ClientOptions createBaseOptions() throws IOException {
      if (dataDirectory == null) {
        return super.createBaseOptions();
      }
      ClusterFile cluster = ClusterFile.readFile(dataDirectory);
      List<String> running =
          cluster.nodes().stream()
              .filter(node -> node.findProcess().isPresent())
              .map(ClusterFile.Node::endpoint)
              .limit(16)
              .toList();
      if (running.isEmpty()) {
        throw new CommandFailure(
            "No node of the cluster in data_dir=" + dataDirectory + " is running");
      }
      return cluster.createClientOptions(dataDirectory, running);
    }
  }

  @Command(
      name = "drain",
      description = "Start moving the data and the work of a node to the others.")
  static final class Drain extends AdminCommand {
    @Parameters(paramLabel = "NODE", description = "The id of the node.")
    String nodeId = "";

    @Option(names = "--cancel", description = "Return the node to service.")
    boolean isCancelling;

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      if (isCancelling) {
        client.cancelDrain(nodeId);
      } else {
        client.drainNode(nodeId);
      }
      printer.printResult(
          Map.of("node", nodeId, "draining", !isCancelling),
          isCancelling
              ? "Node " + nodeId + " is back in service"
              : "Node " + nodeId + " is draining; 'cluster status' shows the progress");
      return 0;
    }
  }

  @Command(
      name = "confirm-clocks",
      description = "Let row TTL follow a forward jump of the nodes' clocks.")
  static final class ConfirmClocks extends AdminCommand {
    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      client.confirmClocks();
      printer.printResult(Map.of("confirmed", true), "Row TTL follows the nodes' present clocks");
      return 0;
    }
  }

  @Command(name = "remove", description = "Remove a drained or lost node from the cluster.")
  static final class Remove extends AdminCommand {
    @Parameters(paramLabel = "NODE", description = "The id of the node.")
    String nodeId = "";

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      client.removeNode(nodeId);
      printer.printResult(Map.of("node", nodeId), "Removed node " + nodeId);
      return 0;
    }
  }
}
