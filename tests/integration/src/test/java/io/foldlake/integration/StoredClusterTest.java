package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.Table;
import io.foldlake.client.TableWriter;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the clusters that {@link StoredClusterWriter} stored, one for each format version. */
@Timeout(300)
class StoredClusterTest {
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
        table.restoreTable(table.getTaggedSnapshotId("early"));
        table.compactTable();
        table.restoreTable(table.getTaggedSnapshotId(StoredCluster.LAST_TAG));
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
