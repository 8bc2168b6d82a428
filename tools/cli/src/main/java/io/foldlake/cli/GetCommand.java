package io.foldlake.cli;

import io.foldlake.client.LookupSession;
import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foldlake get}. */
@Command(name = "get", description = "Print the row of a primary key, if there is one.")
final class GetCommand extends SingleTableCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "One value for each key column, in key order.")
  List<String> keyValues = new ArrayList<>();

  @Mixin SnapshotSelection snapshot = new SnapshotSelection();

  @Option(
      names = "--min-snapshot-id",
      paramLabel = "[TABLE_ID:]ID",
      description = "Any snapshot from this one on, instead of the latest.")
  @Nullable String minSnapshotId;

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    Long snapshotId = snapshot.findSnapshotId(table);
    ChangelogPosition minSnapshot =
        minSnapshotId == null ? null : ChangelogPosition.parsePosition(minSnapshotId);
    try (LookupSession session =
        snapshotId == null
            ? table.openLookupSession()
            : table.openLookupSessionAt(table.createPosition(snapshotId))) {
      var row = session.lookUpRecentRow(minSnapshot, keyValues.toArray());
      Printer.RowPrinter rows =
          row.isPresent()
              ? printer.startRows(List.copyOf(row.get().keySet()))
              : printer.startRows(
                  snapshotId == null ? table.getSchema() : table.getSchema(snapshotId));
      if (row.isPresent()) {
        rows.printRow(new ArrayList<@Nullable Object>(row.get().values()));
      }
      rows.finishRows();
    }
    return 0;
  }
}
