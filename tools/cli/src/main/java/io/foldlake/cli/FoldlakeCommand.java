package io.foldlake.cli;

import io.foldlake.benchmarks.BenchCommand;
import io.foldlake.benchmarks.DemoCommand;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The entry point of {@code bin/foldlake}. Exits with 0 on success, 1 on failure and 2 on a usage
 * error.
 */
@Command(
    name = "foldlake",
    description = "A distributed primary-key table store, read as snapshots and as a changelog.",
    synopsisSubcommandLabel = "COMMAND")
public final class FoldlakeCommand {
  private static final List<String> GLOBAL_OPTIONS =
      List.of("--endpoint", "--format", "--token-file", "--ca-file");

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean isVersionRequested;

  public static void main(String[] arguments) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    if (arguments.length > 0 && arguments[0].equals("node")) {
      try {
        NodeCommand.printNodeCommand(List.of(arguments).subList(1, arguments.length));
      } catch (FoldlakeException e) {
        System.err.println(e.getMessage() + "\nSee 'foldlake node --help'.");
        System.exit(CommandLine.ExitCode.USAGE);
      }
      return;
    }
    String[] orderedArguments = moveGlobalOptions(arguments);
    CommandLine commandLine = new CommandLine(new FoldlakeCommand());
    List<Class<?>> commands =
        List.of(
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CredentialsCommand.class,
            TokenCommand.class,
            QueryCommand.class,
            TableCommand.class,
            GetCommand.class,
            ScanCommand.class,
            SqlCommand.class,
            ChangesCommand.class,
            ConsumerCommand.class,
            ImportCommand.class,
            ExportCommand.class,
            TagCommand.class,
            RestoreCommand.class,
            BackupCommand.class,
            VerifyCommand.class,
            BenchCommand.class);
    // Inspecting a command by reflection is slow, so only the one that runs is added.
    List<Class<?>> selected =
        commands.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(orderedArguments[0]))
            .toList();
    (selected.isEmpty() ? commands : selected).forEach(commandLine::addSubcommand);
    addHelpOptions(commandLine);
    String version = FoldlakeCommand.class.getPackage().getImplementationVersion();
    commandLine
        .getCommandSpec()
        .version("foldlake " + Objects.requireNonNullElse(version, "(development build)"));
    commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setExecutionExceptionHandler(
            (exception, command, parseResult) -> reportFailure(exception, command));
    System.exit(commandLine.execute(orderedArguments));
  }

  /**
   * Accepts the {@link #GLOBAL_OPTIONS} before the command name, by moving them behind its
   * arguments.
   */
  private static String[] moveGlobalOptions(String[] arguments) {
    List<String> ordered = new ArrayList<>(List.of(arguments));
    List<String> options = new ArrayList<>();
    while (ordered.size() > 1 && GLOBAL_OPTIONS.contains(ordered.getFirst().split("=", 2)[0])) {
      options.add(ordered.removeFirst());
      if (!options.getLast().contains("=")) {
        options.add(ordered.removeFirst());
      }
    }
    ordered.addAll(ordered.contains("--") ? ordered.indexOf("--") : ordered.size(), options);
    return ordered.isEmpty() ? arguments : ordered.toArray(String[]::new);
  }

  private static void addHelpOptions(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      command
          .getCommandSpec()
          .addOption(
              CommandLine.Model.OptionSpec.builder("-h", "--help")
                  .usageHelp(true)
                  .description("Print this help.")
                  .build());
    }
    command.getSubcommands().values().forEach(FoldlakeCommand::addHelpOptions);
  }

  private static int reportFailure(Exception exception, CommandLine command) {
    PrintWriter errorOutput = command.getErr();
    // Workloads report a failed run as an IllegalStateException with a complete message.
    boolean isWorkload =
        command.getCommand() instanceof BenchCommand || command.getCommand() instanceof DemoCommand;
    if (exception instanceof FoldlakeException
        || exception instanceof CommandFailure
        || (isWorkload && exception instanceof IllegalStateException)) {
      errorOutput.println(exception.getMessage());
    } else if (exception instanceof IOException || exception instanceof UncheckedIOException) {
      // A reader such as `head` closes the pipe once it has enough.
      if (!String.valueOf(exception.getMessage()).endsWith("Broken pipe")) {
        errorOutput.println(
            exception instanceof UncheckedIOException ? exception.getCause() : exception);
      }
    } else {
      exception.printStackTrace(errorOutput);
    }
    errorOutput.flush();
    return 1;
  }
}
