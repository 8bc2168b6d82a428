package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.FollowRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableWriter;
import io.foldlake.common.ChangelogPosition;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stores a cluster of this build for {@link StoredClusterTest}. Run it once for each new format
 * version and release, with {@code -Dtest=StoredClusterWriter -Dfixture=NAME}; it never replaces a
 * fixture.
 */
class StoredClusterWriter {
  private static final String SCHEMA =
      "id:int64,region:string,flag:bool,tiny:int8,small:int16,count:int32,ratio:float,weight:double,"
          + "charge:decimal128(12,2),total:decimal128(30,4),payload:binary,day:date32,time:timestamp[us, tz=UTC],"
          + "opening:time,token:uuid,stops:list<struct<city: string, fees: map<int8, decimal(30, 1)>>>";

  private static final String BULK_SCHEMA = "id:int64,region:string,count:int32";

  /** Above the ids of {@link #generateRow}. */
  private static final int NEW_ID = 200;

  /** Gives a data file and a changelog file of several blocks. */
  private static final int BULK_ROW_COUNT = 70_000;

  private static final Map<String, List<String>> OPTIONS_BY_TABLE =
      Map.of(
          "plain", List.of(),
          "versioned", List.of("merge_rule=version", "version_column=count"),
          "partial", List.of("merge_rule=partial_update"),
          "rescaled", List.of("row_ttl=36500d", "row_ttl_column=day"),
          "first", List.of("merge_rule=first_row"),
          "summed",
              List.of("merge_rule=aggregation", "aggregate.count=sum", "aggregate.weight=max"));

  /** Above the number of log entries after which a coordinator takes a snapshot. */
  private static final int CONSUMER_UPDATE_COUNT = 21_000;

  @TempDir Path directory;
  private final Random random = new Random(1);

  @Test
  void writeFixture() throws Exception {
    Path content = Files.createDirectory(directory.resolve("content"));
    Path coordinator = content.resolve("n0/coordinator");
    Path oldCoordinator = directory.resolve("old-coordinator");
    try (var commands = new ProcessCluster(directory)) {
      try (var cluster = new StoredCluster(content)) {
        for (var entry : new TreeMap<>(OPTIONS_BY_TABLE).entrySet()) {
          fillTable(
              cluster, createTable(commands, cluster, entry.getKey(), SCHEMA, 3, entry.getValue()));
        }
      }
      // A recovery stores its markers, and raises the terms.
      org.assertj.core.util.Files.delete(coordinator.toFile());
      try (var cluster = new StoredCluster(content)) {
        cluster.client.recoverTables(false, false);
        changeCatalog(cluster.client.openTable("plain"));
        // Within 10 s, one whole catalog copy replaces those of the consumer updates.
        Thread.sleep(12_000);
      }
      StoredClusterTest.copyFiles(coordinator, oldCoordinator);
      try (var cluster = new StoredCluster(content)) {
        fillBulkTable(cluster, createTable(commands, cluster, "bulk", BULK_SCHEMA, 1, List.of()));
        createTable(commands, cluster, "dropped", BULK_SCHEMA, 1, List.of()).dropTable();
      }
      // The catalog check writes its restoring commands into the log, after the last snapshot.
      org.assertj.core.util.Files.delete(coordinator.toFile());
      Files.move(oldCoordinator, coordinator);
      try (var cluster = new StoredCluster(content)) {
        createBackups(commands, cluster, content);
        Table table = cluster.client.openTable("plain");
        table.setConsumer("audit", table.createPosition(60));
        try (TableWriter writer = table.openWriter("late")) {
          writer.commitPosition("line 1");
        }
        Files.write(content.resolve(StoredCluster.CONTENT_FILE), cluster.describeContent());
      }
    }
    Path archive = StoredCluster.FIXTURE_DIRECTORY.resolve(System.getProperty("fixture") + ".zip");
    Files.createDirectories(archive.getParent());
    try (FileSystem zip =
        FileSystems.newFileSystem(directory.resolve("new.zip"), Map.of("create", true))) {
      StoredClusterTest.copyFiles(content, zip.getPath("/"));
    }
    Files.move(directory.resolve("new.zip"), archive);
  }

  private static Table createTable(
      ProcessCluster commands,
      StoredCluster cluster,
      String tableName,
      String schema,
      int bucketCount,
      List<String> options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "table",
                "create",
                tableName,
                "--columns=" + schema,
                "--primary-key=id,region",
                "--bucket-count=" + bucketCount,
                "--endpoint=" + cluster.getEndpoint()));
    Stream.of("snapshot_retention", "changelog_retention", "consumer_max_lag", "writer_retention")
        .forEach(option -> arguments.add("--option=" + option + "=36500d"));
    options.forEach(option -> arguments.add("--option=" + option));
    commands.runCommand(arguments.toArray(String[]::new));
    return cluster.client.openTable(tableName);
  }

  private static void changeCatalog(Table table) {
    table.restoreTable(table.getTaggedPosition("early"));
    table.restoreTable(table.getTaggedPosition(StoredCluster.LAST_TAG));
    table.createTag("deleted", table.createPosition(5));
    table.deleteTag("deleted");
    table.pinSnapshot("export", table.createPosition(7));
    table.renameTable("renamed").renameTable("plain");
    table.openFollower(FollowRequest.startAt("follower", null)).close();
    IntStream.range(0, CONSUMER_UPDATE_COUNT)
        .parallel()
        .forEach(_ -> table.setConsumer("billing", table.createPosition(3)));
  }

  private static void createBackups(ProcessCluster commands, StoredCluster cluster, Path content) {
    String endpoint = "--endpoint=" + cluster.getEndpoint();
    commands.runCommand(
        "backup", "create", "plain", "early", content.resolve("backup").toString(), endpoint);
    commands.runCommand(
        "backup",
        "create",
        "versioned",
        StoredCluster.LAST_TAG,
        content.resolve(StoredCluster.VERSIONED_BACKUP).toString(),
        endpoint);
  }

  private static void fillBulkTable(StoredCluster cluster, Table table) {
    try (TableWriter writer = table.openWriter(StoredCluster.WRITER_ID)) {
      for (String tag : List.of("early", StoredCluster.LAST_TAG)) {
        int keyStep = tag.equals("early") ? 1 : 7;
        List<List<Object>> rows =
            IntStream.range(0, BULK_ROW_COUNT / keyStep)
                .mapToObj(index -> List.<Object>of(index * keyStep, "north", keyStep))
                .toList();
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(table.getSchema(), rows, cluster.client.getAllocator())) {
          table.createTag(tag, writer.commitRows(batch, tag).snapshotId());
        }
      }
    }
  }

  private void fillTable(StoredCluster cluster, Table table) {
    List<Field> fields = new ArrayList<>(table.getSchema().getFields());
    fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    long snapshotId = 0;
    try (TableWriter writer = table.openWriter(StoredCluster.WRITER_ID)) {
      for (int commit = 1; commit <= 70; commit++) {
        List<List<Object>> rows =
            Stream.generate(this::generateRow).limit(commit == 1 ? 600 : 8).toList();
        try (VectorSchemaRoot batch =
            ArrowValues.createBatch(new Schema(fields), rows, cluster.client.getAllocator())) {
          snapshotId = writer.commitRows(batch, "line " + commit).snapshotId();
        }
        if (commit == 20) {
          table.createTag("early", snapshotId);
          table.compactTable();
        } else if (commit == 50) {
          cluster
              .client
              .openTable(table.getName())
              .alterTable(
                  List.of(
                      TableChange.addColumn("note", "string"),
                      TableChange.renameColumn("weight", "mass"),
                      TableChange.widenColumn("small", "int64"),
                      TableChange.dropColumn("ratio")));
        } else if (commit == 60 && table.getName().equals("rescaled")) {
          table.rescaleTable(12);
        }
      }
    }
    table.createTag(
        StoredCluster.LAST_TAG,
        commitConditionally(cluster, table, new Schema(fields), snapshotId));
  }

  /** Stores an applied and a conflicting commit, and returns the snapshot id of the former. */
  private long commitConditionally(
      StoredCluster cluster, Table table, Schema schema, long baseSnapshotId) {
    List<Object> row = generateRow();
    row.set(0, NEW_ID);
    row.set(row.size() - 1, "U");
    ChangelogPosition base = table.createPosition(baseSnapshotId);
    try (TableWriter writer = table.openWriter("conditional");
        VectorSchemaRoot batch =
            ArrowValues.createBatch(schema, List.of(row), cluster.client.getAllocator())) {
      long snapshotId = writer.commitRowsIfUnchanged(batch, base).snapshotId();
      assertThatThrownBy(() -> writer.commitRowsIfUnchanged(batch, base))
          .hasMessageStartingWith("CONFLICT");
      return snapshotId;
    }
  }

  private List<Object> generateRow() {
    return Arrays.asList(
        random.nextInt(200),
        List.of("north", "süd", "").get(random.nextInt(3)),
        random.nextInt(5) == 0 ? null : random.nextBoolean(),
        random.nextInt(-128, 128),
        random.nextInt(-30_000, 30_000),
        random.nextInt(1000),
        random.nextInt(64) / 4f,
        random.nextInt(5) == 0 ? null : random.nextDouble(),
        random.nextInt(10_000) + ".25",
        random.nextLong() + "0.0001",
        Base64.getEncoder().encodeToString(new byte[random.nextInt(9)]),
        LocalDate.ofEpochDay(random.nextInt(30_000)).toString(),
        Instant.ofEpochSecond(random.nextInt(), 1000).toString(),
        LocalTime.ofSecondOfDay(random.nextInt(86_400)),
        new UUID(random.nextLong(), random.nextLong()),
        random.nextInt(5) == 0
            ? null
            : "[null,{\"city\":\"ö\",\"fees\":{\"%d\":1.5}}]".formatted(random.nextInt(99)),
        random.nextInt(8) == 0 ? "D" : "U");
  }
}
