package io.foldlake.cli;

import io.foldlake.node.JvmOptions;
import io.foldlake.node.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

/**
 * The first step of {@code foldlake node}: validates the arguments and prints the node's command
 * line, one argument a line, which {@code bin/foldlake} executes in its own process.
 */
@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand {
  private NodeCommand() {}

  static void printNodeCommand(List<String> arguments) {
    if (arguments.contains("--help") || arguments.contains("-h")) {
      System.out.println(NodeConfig.USAGE);
    } else {
      System.out.println(String.join("\n", createCommandLine(arguments)));
    }
  }

  /**
   * Returns the command line of a node. Its class path comes from the environment variable
   * CLASSPATH.
   */
  static List<String> createCommandLine(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JvmOptions.deriveOptions(NodeConfig.parseArguments(arguments)));
    command.add("io.foldlake.node.NodeMain");
    command.addAll(arguments);
    return command;
  }
}
