package io.foldlake.cli;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.TableRecoveryResult;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foldlake cluster recover}. */
@Command(
    name = "recover",
    description = "After all coordinators were lost, find the tables in the stored files.")
final class ClusterRecoverCommand extends ClientCommand {
  @Option(names = "--dry-run", description = "Only report what can be recovered.")
  boolean isDryRun;

  @Option(
      names = "--allow-missing-nodes",
      description =
          "Recover although storage nodes are missing or manifests are unreadable. Commits that only they hold are lost.")
  boolean allowsMissingNodes;

  @Override
  int runCommand(FoldlakeClient client) throws IOException {
    List<TableRecoveryResult> results = client.recoverTables(isDryRun, allowsMissingNodes);
    printer.printResult(
        results,
        results.isEmpty()
            ? "The stored files hold no table that this cluster lacks."
            : results.stream().map(this::describeResult).collect(Collectors.joining("\n")));
    return results.stream().allMatch(result -> result.error() == null) ? 0 : 1;
  }

  private String describeResult(TableRecoveryResult result) {
    if (result.error() != null) {
      return "Cannot recover %s: %s".formatted(result.table(), result.error());
    }
    return "%s %s up to snapshot %d of %s.\n  Scans from snapshot %d, changes after snapshot %d, tags and consumers as of %s."
            .formatted(
                isDryRun ? "Can recover" : "Recovered",
                result.table(),
                result.snapshotId(),
                Instant.ofEpochMilli(result.snapshotTimeMs()),
                result.earliestSnapshotId(),
                result.earliestAfterSnapshotId(),
                Instant.ofEpochMilli(result.catalogTimeMs()))
        + result.notes().stream().map(note -> "\n  " + note).collect(Collectors.joining());
  }
}
