package io.foldlake.cli;

import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.common.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foldlake table alter}. */
@Command(
    name = "alter",
    description = "Change columns and options, in the order given and all in one snapshot.")
final class AlterCommand extends SingleTableCommand {
  private final List<TableChange> changes = new ArrayList<>();

  @Option(
      names = "--add-column",
      paramLabel = "NAME:TYPE",
      description = "Append a nullable column. A type is " + TypeName.SYNTAX + ".")
  void addColumn(List<String> values) {
    appendChange(values, "--add-column", ":", TableChange::addColumn);
  }

  @Option(
      names = "--drop-column",
      paramLabel = "NAME",
      description = "Remove a column that is not in the primary key.")
  void dropColumn(List<String> values) {
    findLast(values).map(TableChange::dropColumn).ifPresent(changes::add);
  }

  @Option(names = "--rename-column", paramLabel = "NAME=NEW_NAME", description = "Rename a column.")
  void renameColumn(List<String> values) {
    appendChange(values, "--rename-column", "=", TableChange::renameColumn);
  }

  @Option(
      names = "--widen-column",
      paramLabel = "NAME:TYPE",
      description =
          "Give an integer more bits, make a float a double, or give a decimal more precision.")
  void widenColumn(List<String> values) {
    appendChange(values, "--widen-column", ":", TableChange::widenColumn);
  }

  @Option(names = "--make-nullable", paramLabel = "NAME", description = "Allow nulls in a column.")
  void makeNullable(List<String> values) {
    findLast(values).map(TableChange::makeNullable).ifPresent(changes::add);
  }

  @Option(
      names = "--option",
      paramLabel = "NAME=VALUE",
      description = "Set a table option, such as snapshot_retention=10m.")
  void setOption(List<String> values) {
    appendChange(values, "--option", "=", TableChange::setOption);
  }

  @CommandLine.Spec CommandLine.Model.CommandSpec command = CommandLine.Model.CommandSpec.create();

  /** Picocli calls a method once for each occurrence of its option, with all values so far. */
  private static Optional<String> findLast(List<String> values) {
    return values.reversed().stream().findFirst();
  }

  private void appendChange(
      List<String> values,
      String option,
      String separator,
      BiFunction<String, String, TableChange> factory) {
    findLast(values)
        .ifPresent(value -> {
          String[] parts = value.split(separator, 2);
          if (parts.length < 2) {
            throw new CommandLine.ParameterException(
                command.commandLine(),
                "%s=%s is not of the form %s"
                    .formatted(option, value, command.findOption(option).paramLabel()));
          }
          changes.add(factory.apply(parts[0].strip(), parts[1].strip()));
        });
  }

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    long snapshotId = ShutdownGuard.runRequest(() -> table.alterTable(changes));
    printer.printResult(
        Map.of("table", tableName, "snapshot_id", snapshotId),
        "Altered table %s in snapshot %d".formatted(tableName, snapshotId));
    return 0;
  }
}
