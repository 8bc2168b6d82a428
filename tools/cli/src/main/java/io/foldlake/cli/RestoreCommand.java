package io.foldlake.cli;

import io.foldlake.client.RestoreResult;
import io.foldlake.client.Table;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import org.apache.arrow.memory.BufferAllocator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code foldlake restore}. */
@Command(name = "restore", description = "Return a table to a snapshot or tag, as a new commit.")
final class RestoreCommand extends SingleTableCommand {
  @Mixin SnapshotSelection snapshot = new SnapshotSelection();

  @Override
  int runCommand(Table table, BufferAllocator allocator) throws IOException {
    Long snapshotId = snapshot.findSnapshotId(table);
    if (snapshotId == null) {
      throw FoldlakeException.invalidArgument("restore needs --snapshot-id or --tag");
    }
    RestoreResult result =
        ShutdownGuard.runRequest(() -> table.restoreTable(table.createPosition(snapshotId)));
    printer.printResult(
        result,
        "Restored snapshot %d as snapshot %d".formatted(snapshotId, result.snapshotId())
            + (result.upsertCount() < 0
                ? ""
                : ", with %d upserts and %d deletes"
                    .formatted(result.upsertCount(), result.deleteCount())));
    return 0;
  }
}
