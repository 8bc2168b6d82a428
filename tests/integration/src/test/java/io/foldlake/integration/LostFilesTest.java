package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FoldlakeClient;
import io.foldlake.client.Table;
import io.foldlake.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LostFilesTest {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              Field.notNullable("id", new ArrowType.Int(64, true)),
              Field.nullable("value", ArrowType.Binary.INSTANCE)));

  /**
   * Replaces the table's one row, which is too large for a segment, and compacts it into a file.
   */
  private static long replaceRow(FoldlakeClient client, Table table, Random random) {
    for (int count = 0; count < 2; count++) {
      byte[] value = new byte[1 << 20];
      random.nextBytes(value);
      try (var writer = table.openWriter();
          var rows =
              ArrowValues.createBatch(SCHEMA, List.of(List.of(1, value)), client.getAllocator())) {
        writer.commitRows(rows);
      }
    }
    table.compactTable();
    return table.describeTable().snapshotId();
  }

  @Test
  void verifyNamesATagWhoseFileIsMissing(@TempDir Path directory) throws IOException {
    try (var commands = new ProcessCluster(directory);
        var cluster = LocalCluster.startCluster(directory.resolve("nodes"), 1);
        var client = FoldlakeClient.connectTo(cluster.getEndpoints().getFirst())) {
      Table table = client.createTable("photos", SCHEMA, List.of("id"), 1, Map.of());
      Random random = new Random(1);
      table.createTag("january", replaceRow(client, table, random));
      cluster.stopNode(0);
      List<Path> taggedFiles;
      try (Stream<Path> paths = Files.walk(directory.resolve("nodes"))) {
        taggedFiles = paths.filter(path -> path.toString().contains(".parquet")).toList();
      }
      assertThat(taggedFiles).isNotEmpty();
      cluster.startNode(0);
      cluster.waitUntilReady();
      long snapshotId = replaceRow(client, table, random);
      cluster.stopNode(0);
      for (Path file : taggedFiles) {
        Files.deleteIfExists(file);
      }
      cluster.startNode(0);
      cluster.waitUntilReady();

      var result =
          commands.tryCommand(
              "verify",
              "photos",
              "--base-snapshot-id=" + snapshotId,
              "--endpoint=" + cluster.getEndpoints().getFirst());

      assertThat(result.output()).as(result.errorOutput()).contains("FAILED", "tag=january");
    }
  }
}
