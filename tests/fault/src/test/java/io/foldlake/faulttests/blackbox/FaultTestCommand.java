package io.foldlake.faulttests.blackbox;

import picocli.CommandLine;

/** The entry point of {@code bin/fault-test}. */
@CommandLine.Command(
    name = "fault-test",
    subcommands = {RunCommand.class, CheckCommand.class, CommandLine.HelpCommand.class})
public final class FaultTestCommand {
  private FaultTestCommand() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultTestCommand()).execute(arguments));
  }
}
