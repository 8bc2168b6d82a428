package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.client.TableDescription;
import io.foldlake.common.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake table}. */
@Command(
    name = "table",
    description = "Create, inspect, alter, rename, maintain and drop tables.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.ListTables.class,
      TableCommand.Describe.class,
      AlterCommand.class,
      TableCommand.Rename.class,
      TableCommand.Drop.class,
      TableCommand.Compact.class,
      TableCommand.Rescale.class,
      TableCommand.Expire.class
    })
final class TableCommand {
  @Command(name = "create", description = "Create an empty table.")
  static final class Create extends ClientCommand {
    @Parameters(paramLabel = "TABLE", description = "The name of the table.")
    String tableName = "";

    @Option(
        names = "--columns",
        required = true,
        paramLabel = "NAME:TYPE,...",
        description = "A type is " + TypeName.SYNTAX + ", and can be followed by 'not null'.")
    String columns = "";

    @Option(
        names = "--primary-key",
        required = true,
        split = ",",
        paramLabel = "COLUMN",
        description = "The key columns, in order.")
    List<String> primaryKey = new ArrayList<>();

    @Option(
        names = "--bucket-count",
        paramLabel = "COUNT",
        description = "The number of hash partitions. 'table rescale' can raise it.")
    @Nullable Integer bucketCount;

    @Option(
        names = "--option",
        paramLabel = "NAME=VALUE",
        description = "A table option, such as snapshot_retention=10m. Repeatable.")
    Map<String, String> options = new LinkedHashMap<>();

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      Table table =
          client.createTable(
              tableName,
              SchemaParser.parseSchema(columns, primaryKey),
              primaryKey,
              bucketCount,
              options);
      printer.printResult(
          table.describeTable(),
          "Created table %s with %d buckets".formatted(tableName, table.getBucketCount()));
      return 0;
    }
  }

  @Command(name = "list", description = "List the tables.")
  static final class ListTables extends ClientCommand {
    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      printer.printRecords(client.listTables(), "table", "table_id", "snapshot_id");
      return 0;
    }
  }

  @Command(name = "describe", description = "Show the columns, options and state of a table.")
  static final class Describe extends SingleTableCommand {
    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      TableDescription description = table.describeTable();
      printer.printResult(
          description,
          """
          Table        %s (id %s)
          Primary key  %s
          Snapshots    %d to %d; changelog after %d
          Rows         %d live, %d stored, %s
          Buckets      %d; %d sorted runs, at most %d in one
          Committer    %s
          Options      %s
          """
              .formatted(
                  description.table(),
                  description.tableId(),
                  Printer.formatText(description.primaryKey()),
                  description.earliestSnapshotId(),
                  description.snapshotId(),
                  description.earliestAfterSnapshotId(),
                  description.rowCount(),
                  description.storedRowCount(),
                  Printer.formatBytes(description.dataBytes()),
                  description.currentBucketCount(),
                  description.sortedRunCount(),
                  description.maxSortedRunCount(),
                  description.committer(),
                  Printer.formatText(List.copyOf(description.options().entrySet()))));
      if (printer.isText()) {
        printer.printRecords(description.columns(), "name", "type", "nullable");
      }
      return 0;
    }
  }

  @Command(
      name = "rename",
      description = "Rename a table. Clients of the former name get an error.")
  static final class Rename extends SingleTableCommand {
    @Parameters(index = "1", paramLabel = "NEW_NAME", description = "A name that no table has.")
    String newName = "";

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      printer.printResult(
          ShutdownGuard.runRequest(() -> table.renameTable(newName)).getCachedDescription(),
          "Renamed table %s to %s".formatted(tableName, newName));
      return 0;
    }
  }

  @Command(name = "drop", description = "Delete a table with its data and its changelog.")
  static final class Drop extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The name of the table.")
    String tableName = "";

    @Override
    int runCommand(FoldlakeClient client) throws IOException {
      ShutdownGuard.runRequest(() -> {
        client.dropTable(tableName);
        return tableName;
      });
      printer.printResult(Map.of("table", tableName), "Dropped table " + tableName);
      return 0;
    }
  }

  @Command(name = "compact", description = "Merge each bucket into one sorted run now.")
  static final class Compact extends SingleTableCommand {
    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      table.compactTable();
      TableDescription description = table.describeTable();
      printer.printResult(
          description,
          "Compacted table %s: %d sorted runs, %s"
              .formatted(
                  tableName,
                  description.sortedRunCount(),
                  Printer.formatBytes(description.dataBytes())));
      return 0;
    }
  }

  @Command(
      name = "rescale",
      description = "Give a table more buckets, while writers and readers continue.")
  static final class Rescale extends SingleTableCommand {
    @Option(
        names = "--bucket-count",
        required = true,
        paramLabel = "COUNT",
        description = "The current number of buckets times a power of two.")
    int bucketCount;

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      table.rescaleTable(bucketCount);
      TableDescription description = table.describeTable();
      printer.printResult(
          description,
          "Table %s has %d buckets".formatted(tableName, description.currentBucketCount()));
      return 0;
    }
  }

  @Command(
      name = "expire",
      description =
          "Delete the snapshots and changes past retention, and the rows past row_ttl, now.")
  static final class Expire extends SingleTableCommand {
    @Option(
        names = "--release-iceberg-pins",
        description =
            "First release the snapshots that Iceberg readers have loaded. Their running queries can fail.")
    boolean releasesIcebergPins;

    @Override
    int runCommand(Table table, BufferAllocator allocator) throws IOException {
      if (releasesIcebergPins) {
        table.releaseIcebergPins();
      }
      table.expireSnapshots();
      TableDescription description = table.describeTable();
      printer.printResult(
          description,
          "Table %s retains snapshots %d to %d and the changelog after %d"
              .formatted(
                  tableName,
                  description.earliestSnapshotId(),
                  description.snapshotId(),
                  description.earliestAfterSnapshotId()));
      return 0;
    }
  }
}
