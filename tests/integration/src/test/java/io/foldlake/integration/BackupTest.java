package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.CommitResult;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableSummary;
import io.foldlake.client.TableWriter;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BackupTest {
  private static final int TASK_COUNT = 280;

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
        checkPositionsNeedTableId(table, snapshotId);
        assertThat(table.describeTable().options()).containsEntry("max_sorted_runs", "16");

        assertThat(commands.runJsonCommand(restore).get("snapshot_id").asLong())
            .as("the snapshot after a repetition, which commits nothing")
            .isGreaterThanOrEqualTo(snapshotId);
        assertThat(CounterTable.foldChanges(table)).isEqualTo(taggedRows);

        CounterTable.commitChanges(client, table, new Random(2), 1, new HashMap<>());
        assertThat(commands.tryCommand(restore).errorOutput()).contains("another writer");

        for (String name : List.of("sums", "versions")) {
          restore[2] = directory.resolve(name).toString();
          commands.runCommand(restore);
          commands.runCommand(restore);
        }
        SoftAssertions.assertSoftly(softly -> {
          checkRestoredWriters(client, softly);
          checkRestoredVersions(client, softly);
        });
      }
    }
  }

  /** The original table went on after its backup, so it can have issued any snapshot id. */
  private static void checkPositionsNeedTableId(Table table, long snapshotId) {
    for (long afterSnapshotId : List.of(1L, snapshotId, 1_000_000L)) {
      assertThatThrownBy(
              () -> table.openChangelogReader(ChangelogRequest.startAfter(afterSnapshotId)).close())
          .hasMessageStartingWith("TABLE_NOT_FOUND");
    }
    table
        .openChangelogReader(ChangelogRequest.startAfter(table.createPosition(snapshotId)))
        .close();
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

      createSums(client);
      createVersions(client);
      for (String name : List.of("sums", "versions")) {
        commands.runCommand(
            "backup", "create", name, "january", directory.resolve(name).toString(), endpoint);
      }
    }
  }

  /** Adds 100 to key 1 for each position up to {@code endPosition}, exactly once. */
  private static void runSumJob(FoldlakeClient client, Table table, int endPosition) {
    try (TableWriter writer = table.resumeWriter("job")) {
      int position = Integer.parseInt(Objects.requireNonNullElse(writer.getSourcePosition(), "0"));
      while (position < endPosition) {
        try (var rows = CounterTable.createChanges(List.of(List.of(1L, 100L, "U")), client)) {
          writer.commitRows(rows, String.valueOf(++position));
        }
      }
    }
  }

  private static CommitResult commitChange(
      FoldlakeClient client, TableWriter openedWriter, long id, long value, String operation) {
    try (TableWriter writer = openedWriter;
        var rows = CounterTable.createChanges(List.of(List.of(id, value, operation)), client)) {
      return writer.commitRows(rows);
    }
  }

  /** Has more writers than one page, in several writer segments and the latest manifests. */
  private static void createSums(FoldlakeClient client) {
    Table table =
        CounterTable.createTable(
            client, "sums", Map.of("merge_rule", "aggregation", "aggregate.value", "sum"));
    runSumJob(client, table, 3);
    for (int sequence = 1; sequence <= 2; sequence++) {
      commitChange(client, table.openWriter("loader", sequence), 2, 1, "U");
    }
    for (int group = 0; group < TASK_COUNT / 4; group++) {
      List<TableWriter> writers =
          IntStream.range(4 * group, 4 * group + 4)
              .mapToObj(index -> table.openWriter("task-" + index, 1))
              .toList();
      writers.forEach(writer -> {
        try (var rows = CounterTable.createChanges(List.of(), client)) {
          var _ = writer.commitRowsAsync(rows, "offset of " + writer.getWriterId());
        }
      });
      writers.forEach(TableWriter::close);
    }
    table.createTag("january", table.describeTable().snapshotId());
    runSumJob(client, table, 5);
  }

  private static void checkRestoredWriters(FoldlakeClient client, SoftAssertions softly) {
    Table table = client.openTable("sums");
    softly
        .assertThat(IntStream.range(0, TASK_COUNT).mapToObj(index -> "task-" + index))
        .allMatch(id -> ("offset of " + id).equals(table.describeWriter(id).sourcePosition()));
    softly
        .assertThatThrownBy(() -> commitChange(client, table.openWriter("loader", 1), 2, 1, "U"))
        .hasMessageStartingWith("SEQUENCE_TOO_OLD");
    softly
        .assertThatCode(() -> commitChange(client, table.openWriter("loader", 3), 2, 1, "U"))
        .doesNotThrowAnyException();
    runSumJob(client, table, 4);
    softly
        .assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS))
        .isEqualTo(Map.of(1L, 400L, 2L, 3L));
  }

  /** At the tag, key 1 is deleted at 5, key 2 twice and last at 7, and key 3 is written again. */
  private static void createVersions(FoldlakeClient client) {
    Table table =
        CounterTable.createTable(
            client, "versions", Map.of("merge_rule", "version", "version_column", "value"));
    commitChange(client, table.openWriter(), 1, 1, "U");
    commitChange(client, table.openWriter(), 1, 5, "D");
    commitChange(client, table.openWriter(), 2, 3, "D");
    commitChange(client, table.openWriter(), 2, 7, "D");
    commitChange(client, table.openWriter(), 3, 3, "D");
    table.createTag("january", commitChange(client, table.openWriter(), 3, 4, "U").snapshotId());
    commitChange(client, table.openWriter(), 4, 9, "D");
    table.alterTable(List.of(TableChange.renameColumn("value", "revision")));
  }

  private static void checkRestoredVersions(FoldlakeClient client, SoftAssertions softly) {
    Table table = client.openTable("versions");
    for (long id = 1; id <= 4; id++) {
      commitChange(client, table.openWriter(), id, id == 2 ? 7 : 2, "U");
    }
    softly
        .assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS))
        .isEqualTo(Map.of(3L, 4L, 4L, 2L));
    commitChange(client, table.openWriter(), 1, 6, "U");
    softly.assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).containsEntry(1L, 6L);
  }
}
