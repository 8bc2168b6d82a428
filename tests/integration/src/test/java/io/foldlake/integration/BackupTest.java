package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableSummary;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
  @TempDir Path directory;
  private final Map<Long, Long> taggedRows = new HashMap<>();

  @Test
  void restoresATaggedSnapshotIntoANewCluster() throws IOException {
    Path backup = directory.resolve("month end");
    try (var commands = new ProcessCluster(directory)) {
      createBackup(commands, backup);
      try (var cluster = LocalCluster.startCluster(directory.resolve("new"), 1);
          var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst())) {
        String[] restore = {
          "backup", "restore", backup.toString(), "--endpoint", cluster.getEndpoints().getFirst()
        };
        Path part = backup.resolve("part-5.arrows.zst");
        byte[] content = Files.readAllBytes(part);
        Files.write(part, new byte[content.length]);
        assertThat(commands.tryCommand(restore).errorOutput()).contains("part-5", "sha256");
        assertThat(client.listTables()).extracting(TableSummary::table).isEmpty();
        Files.write(part, content);

        Table other = CounterTable.createTable(client, "counters", Map.of());
        assertThat(commands.tryCommand(restore).errorOutput()).startsWith("TABLE_EXISTS");
        other.dropTable();

        commands.runCommand(restore);
        Table table = client.openTable("counters");
        long snapshotId = table.getTaggedSnapshotId("january");
        assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(taggedRows);
        assertThat(table.getBucketCount()).isEqualTo(8);
        assertThat(table.describeTable().options()).containsEntry("max_sorted_runs", "16");

        assertThat(commands.runJsonCommand(restore).get("snapshot_id").asLong())
            .as("the snapshot after a repetition, which commits nothing")
            .isGreaterThanOrEqualTo(snapshotId);
        assertThat(CounterTable.foldChanges(table)).isEqualTo(taggedRows);

        CounterTable.commitChanges(client, table, new Random(2), 1, new HashMap<>());
        assertThat(commands.tryCommand(restore).errorOutput()).contains("another writer");
      }
    }
  }

  private void createBackup(ProcessCluster commands, Path backup) {
    try (var cluster = LocalCluster.startCluster(directory.resolve("old"), 1);
        var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst())) {
      Table table = CounterTable.createTable(client, "counters", Map.of("max_sorted_runs", "16"));
      var random = new Random(1);
      table.createTag("january", CounterTable.commitChanges(client, table, random, 20, taggedRows));
      CounterTable.commitChanges(client, table, random, 5, new HashMap<>());
      table.alterTable(
          List.of(TableChange.renameColumn("id", "key"), TableChange.addColumn("note", "string")));

      String endpoint = "--endpoint=" + cluster.getEndpoints().getFirst();
      commands.runCommand("backup", "create", "counters", "january", backup.toString(), endpoint);
      assertThat(
              commands
                  .tryCommand(
                      "backup", "create", "counters", "january", backup.toString(), endpoint)
                  .errorOutput())
          .contains("is not empty");
    }
  }
}
