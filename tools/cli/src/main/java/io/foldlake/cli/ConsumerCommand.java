package io.foldlake.cli;

import io.foldlake.client.ConsumerDescription;
import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake consumer}. */
@Command(
    name = "consumer",
    description = "Manage the stored positions that keep a table's changelog.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ConsumerCommand.ListConsumers.class,
      ConsumerCommand.SetPosition.class,
      ConsumerCommand.Delete.class
    })
final class ConsumerCommand {
  @Command(name = "list", description = "List the consumers of a table and their lag.")
  static final class ListConsumers extends SingleTableCommand {
    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      printer.printRecords(
          table.listConsumers(),
          "consumer",
          "snapshot_id",
          "lag_snapshots",
          "lag_ms",
          "expires_in_ms",
          "expired");
      return 0;
    }
  }

  @Command(name = "set", description = "Create or move a consumer.")
  static final class SetPosition extends SingleTableCommand {
    @Parameters(index = "1", paramLabel = "CONSUMER", description = "The name of the consumer.")
    String consumer = "";

    @Parameters(
        index = "2",
        arity = "0..1",
        paramLabel = "[TABLE_ID:]SNAPSHOT_ID|TIME",
        description = "The last processed snapshot or commit time. Default: the latest.")
    @Nullable String positionText;

    @Option(
        names = "--owner",
        paramLabel = "TOKEN_NAME",
        description =
            "Give the consumer to this token name. Without a position, an existing one does not move.")
    @Nullable String owner;

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      long position =
          positionText != null
              ? resolvePosition(table, positionText)
              : table
                  .findConsumer(consumer)
                  .filter(_ -> owner != null)
                  .map(ConsumerDescription::snapshotId)
                  .orElseGet(() -> table.describeTable().snapshotId());
      if (owner == null) {
        table.setConsumer(consumer, table.createPosition(position));
      } else {
        table.assignConsumer(consumer, table.createPosition(position), owner);
      }
      printer.printResult(
          Map.of("consumer", consumer, "snapshot_id", position),
          "Consumer %s is at snapshot %d".formatted(consumer, position));
      return 0;
    }
  }

  @Command(
      name = "delete",
      description = "Delete a consumer, so that the changes it holds can expire.")
  static final class Delete extends SingleTableCommand {
    @Parameters(index = "1", paramLabel = "CONSUMER", description = "The name of the consumer.")
    String consumer = "";

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      if (table.findConsumer(consumer).isEmpty()) {
        throw FoldlakeException.invalidArgument("table=%s has no consumer=%s", tableName, consumer);
      }
      table.deleteConsumer(consumer);
      printer.printResult(Map.of("consumer", consumer), "Deleted consumer " + consumer);
      return 0;
    }
  }
}
