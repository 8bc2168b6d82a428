package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.CommitResult;
import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the clusters that {@link StoredClusterWriter} stored, one for each format version. */
@Timeout(300)
class StoredClusterTest {
  /** Above every stored version. */
  private static final int NEW_COUNT = 1000;

  @TempDir Path directory;

  static List<Path> listFixtures() throws IOException {
    try (Stream<Path> paths = Files.list(StoredCluster.FIXTURE_DIRECTORY)) {
      return paths.toList();
    }
  }

  static void copyFiles(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Path copy = target.resolve(source.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(copy);
        } else {
          Files.copy(path, copy);
        }
      }
    }
  }

  private List<String> extractFixture(Path fixture) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(fixture)) {
      copyFiles(zip.getPath("/"), directory);
    }
    return Files.readAllLines(directory.resolve(StoredCluster.CONTENT_FILE));
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void readsWritesCompactsAndRestoresItsBackup(Path fixture) throws Exception {
    List<String> expectedContent = extractFixture(fixture);
    try (var commands = new ProcessCluster(directory);
        var cluster = new StoredCluster(directory)) {
      assertThat(cluster.describeContent()).isEqualTo(expectedContent);
      String endpoint = "--endpoint=" + cluster.getEndpoint();
      for (var summary : cluster.client.listTables()) {
        Table table = cluster.client.openTable(summary.table());
        List<String> rows =
            StoredCluster.scanRows(table, table.getTaggedSnapshotId(StoredCluster.LAST_TAG));
        table.restoreTable(table.getTaggedPosition("early"));
        table.compactTable();
        table.restoreTable(table.getTaggedPosition(StoredCluster.LAST_TAG));
        try (TableWriter writer = table.openWriter(StoredCluster.WRITER_ID)) {
          assertThat(StoredCluster.scanRows(table, writer.commitPosition("end").snapshotId()))
              .isEqualTo(rows);
        }
        commands.runCommand("verify", summary.table(), endpoint);
      }

      commands.runCommand(
          "backup", "restore", directory.resolve("backup").toString(), "--table=copy", endpoint);
      Table copy = cluster.client.openTable("copy");
      Table original = cluster.client.openTable("plain");
      long snapshotId = original.getTaggedSnapshotId("early");
      assertThat(StoredCluster.scanRows(copy, copy.getTaggedSnapshotId("early")))
          .isEqualTo(StoredCluster.scanRows(original.withSchemaOf(snapshotId), snapshotId));

      // Backups have writers and deleted keys from format version 2 on. A restore compares the
      // keys.
      if (!fixture.endsWith("version-1.zip")) {
        String backup = directory.resolve(StoredCluster.VERSIONED_BACKUP).toString();
        commands.runCommand("backup", "restore", backup, "--table=versioned_copy", endpoint);
        assertThat(
                cluster
                    .client
                    .openTable("versioned_copy")
                    .describeWriter(StoredCluster.WRITER_ID)
                    .sourcePosition())
            .isEqualTo("line 70");
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void continuesItsWritersAndChangelogs(Path fixture) throws Exception {
    extractFixture(fixture);
    try (var cluster = new StoredCluster(directory)) {
      for (var summary : cluster.client.listTables()) {
        checkNextCommit(cluster, cluster.client.openTable(summary.table()));
      }
    }
  }

  /** Deletes a stored key and updates another, then folds the stored and the new changes. */
  private static void checkNextCommit(StoredCluster cluster, Table table) {
    long lastSnapshotId = table.getTaggedSnapshotId(StoredCluster.LAST_TAG);
    List<Map<String, Object>> expectedRows = new ArrayList<>(foldChangelog(table, lastSnapshotId));
    Map<String, Object> deletedRow = expectedRows.removeFirst();
    Map<String, Object> updatedRow = expectedRows.getLast();
    List<Field> fields = new ArrayList<>(table.getSchema().getFields());
    fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    Map<String, Object> update = createChange(updatedRow, "U");
    List<List<Object>> rows =
        Stream.of(createChange(deletedRow, "D"), update)
            .map(change -> fields.stream().map(field -> change.get(field.getName())).toList())
            .toList();
    switch (table.getName()) {
      case "first" -> {}
      case "summed" ->
          updatedRow.put("count", ((Number) updatedRow.get("count")).intValue() + NEW_COUNT);
      default -> updatedRow.replaceAll((column, _) -> update.get(column));
    }

    long storedSequence = table.getWriterSequence(StoredCluster.WRITER_ID);
    try (TableWriter writer = table.openWriter(StoredCluster.WRITER_ID);
        VectorSchemaRoot batch =
            ArrowValues.createBatch(new Schema(fields), rows, cluster.client.getAllocator())) {
      CommitResult result = writer.commitRows(batch, "next");
      assertThat(result.sequence()).isEqualTo(storedSequence + 1);
      assertThat(StoredCluster.scanRows(table, result.snapshotId()))
          .isEqualTo(formatRows(expectedRows));
      assertThat(formatRows(foldChangelog(table, result.snapshotId())))
          .isEqualTo(formatRows(expectedRows));
    }
  }

  private static Map<String, Object> createChange(Map<String, Object> row, String operation) {
    return Map.of(
        "id", row.get("id"), "region", row.get("region"), "count", NEW_COUNT, "_op", operation);
  }

  private static List<String> formatRows(Collection<Map<String, Object>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }

  /** Also asserts that each before-image is a row of the fold. */
  private static Set<Map<String, Object>> foldChangelog(Table table, long endSnapshotId) {
    Set<Map<String, Object>> rows = new LinkedHashSet<>();
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0)
                .withEndSnapshotId(endSnapshotId)
                .withSchemaSnapshotId(endSnapshotId))) {
      for (ChangelogBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
        for (Map<String, Object> row : StoredCluster.readRows(batch.rows())) {
          boolean isAdded = row.get("_kind").toString().startsWith("+");
          row.keySet().removeIf(column -> column.startsWith("_"));
          assertThat(isAdded ? rows.add(row) : rows.remove(row))
              .as("change of row=%s", row)
              .isTrue();
        }
      }
    }
    return rows;
  }

  @ParameterizedTest
  @MethodSource("listFixtures")
  void recoversWithoutItsCoordinator(Path fixture) throws Exception {
    List<String> expectedContent = extractFixture(fixture);
    org.assertj.core.util.Files.delete(directory.resolve("n0/coordinator").toFile());
    try (var cluster = new StoredCluster(directory)) {
      assertThat(cluster.client.listTables()).isEmpty();
      cluster.client.recoverTables(false, false);
      assertThat(cluster.describeContent()).isEqualTo(expectedContent);
    }
  }
}
