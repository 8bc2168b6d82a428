package io.foldlake.integration;

import static io.foldlake.client.TableChange.addColumn;
import static io.foldlake.client.TableChange.dropColumn;
import static io.foldlake.client.TableChange.makeNullable;
import static io.foldlake.client.TableChange.renameColumn;
import static io.foldlake.client.TableChange.setOption;
import static io.foldlake.client.TableChange.widenColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.CommitResult;
import io.foldlake.client.Filter;
import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableScanner;
import io.foldlake.client.TableWriter;
import io.foldlake.common.TypeName;
import io.foldlake.format.ColumnType;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Alterations through the Java client, SQL, the command line and a stock Flight client. */
class SchemaChangeTest extends RunningClusterTest {
  private Table createTable(String name, String columns) {
    List<Field> fields = new ArrayList<>();
    for (String column : columns.split("; ")) {
      String[] parts = column.split(":");
      TypeName type = TypeName.parseType(parts[1]);
      ColumnType columnType =
          new ColumnType(
              ColumnType.Kind.valueOf(type.kind().toUpperCase(Locale.ROOT)),
              type.precision(),
              type.scale(),
              null);
      fields.add(
          new Field(
              parts[0],
              new FieldType(parts.length == 2, ArrowTypes.toArrowType(columnType), null),
              null));
    }
    return client.createTable(name, new Schema(fields), List.of("id"), 2, Map.of());
  }

  private static List<String> formatRows(VectorSchemaRoot rows) {
    return IntStream.range(0, rows.getRowCount())
        .mapToObj(index -> {
          Map<String, Object> row = ArrowValues.readRow(rows, index);
          row.keySet().removeAll(List.of("_snapshot_id", "_commit_index"));
          return row.toString();
        })
        .toList();
  }

  private static List<String> scanRows(Table table, ScanRequest request) {
    List<String> rows = new CopyOnWriteArrayList<>();
    try (TableScanner scanner = table.openScanner(request)) {
      scanner.readBatchesInParallel(batch -> rows.addAll(formatRows(batch)));
    }
    return rows.stream().sorted().toList();
  }

  /** Returns the changes and schema events up to a snapshot. */
  private static List<String> readChanges(ChangelogReader reader, long endSnapshotId) {
    List<String> changes = new ArrayList<>();
    while (reader.getPosition() < endSnapshotId) {
      ChangelogBatch batch = reader.readBatch();
      changes.addAll(batch.isSchemaChange() ? List.of("schema change") : formatRows(batch.rows()));
    }
    return changes;
  }

  private static List<String> readChanges(Table table, long afterSnapshotId, long endSnapshotId) {
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(afterSnapshotId))) {
      return readChanges(reader, endSnapshotId);
    }
  }

  private CommitResult commitSequence(Table table, long sequence, List<?>... rows) {
    try (TableWriter writer = table.openWriter("writer", sequence);
        VectorSchemaRoot batch =
            ArrowValues.createBatch(table.getSchema(), List.of(rows), client.getAllocator())) {
      return writer.commitRows(batch);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void matchesColumnsByFieldIdAndNotByName(boolean compacts) {
    Table table = createTable("renamed_" + compacts, "id:int64; x:int32; y:int32");
    commitRows(table, List.of(1, 5, 6), List.of(2, 5, 6));
    long taggedId = commitRows(table, List.of(2, 7, 8)).snapshotId();
    table.createTag("before", taggedId);
    long alteredId =
        table.alterTable(List.of(renameColumn("x", "z"), dropColumn("y"), addColumn("y", "int32")));
    if (compacts) {
      table.compactTable();
    }

    assertThat(scanRows(table, ScanRequest.ALL_ROWS))
        .containsExactly("{id=1, z=5, y=null}", "{id=2, z=7, y=null}");
    assertThat(scanRows(table, ScanRequest.ALL_ROWS.withFilters(List.of(new Filter("y", "=", 6)))))
        .isEmpty();
    assertThat(readChanges(table, alteredId, commitRows(table, List.of(1, 9, 10)).snapshotId()))
        .containsExactly("{id=1, z=5, y=null, _kind=-U}", "{id=1, z=9, y=10, _kind=+U}");
    assertThat(scanRows(table, ScanRequest.ALL_ROWS.withSnapshotId(taggedId)))
        .containsExactly("{id=1, x=5, y=6}", "{id=2, x=7, y=8}");
    try (LookupSession session = table.openLookupSession(taggedId)) {
      assertThat(session.lookUpRow(2).orElseThrow()).hasToString("{id=2, x=7, y=8}");
    }
    assertThat(table.restoreTable(taggedId).upsertCount()).isEqualTo(1);
    assertThat(scanRows(table, ScanRequest.ALL_ROWS))
        .containsExactly("{id=1, z=5, y=null}", "{id=2, z=7, y=null}");
  }

  @Test
  void filtersAndUpdatesRowsAfterWidening() {
    Table table = createTable("widened", "id:int16; v:decimal(5,2); f:float");
    commitRows(table, List.of(1, "20.50", 0.1f));
    assertThatThrownBy(() -> table.alterTable(List.of(widenColumn("v", "decimal(6,3)"))))
        .hasMessageContaining("at the same scale");
    long alteredId =
        table.alterTable(
            List.of(
                widenColumn("v", "decimal(30,2)"),
                widenColumn("id", "int64"),
                widenColumn("f", "double")));

    String row = "id=1, v=20.50, f=" + (double) 0.1f;
    for (Filter filter :
        List.of(
            new Filter("v", "<", "20.501"), new Filter("f", "=", 0.1f), new Filter("id", "=", 1))) {
      assertThat(scanRows(table, ScanRequest.ALL_ROWS.withFilters(List.of(filter))))
          .containsExactly("{" + row + "}");
    }
    long endId = commitRows(table, List.of(1, "1000000000000000000000.01", 0.1)).snapshotId();
    assertThat(readChanges(table, 0, alteredId))
        .containsExactly("{" + row + ", _kind=+I}", "schema change");
    assertThat(readChanges(table, alteredId, endId))
        .containsExactly(
            "{" + row + ", _kind=-U}", "{id=1, v=1000000000000000000000.01, f=0.1, _kind=+U}");
  }

  @ParameterizedTest
  @CsvSource({
    "snapshot_retention,2h",
    "changelog_retention,1s",
    "consumer_max_lag,1h",
    "writer_retention,1h",
    "max_sorted_runs,8"
  })
  void keepsOneRowOfEachKeyAfterOptionChange(String option, String value) {
    Table table = createTable(option, "id:int64; v:int64");
    commitRows(table, List.of(1, 0), List.of(2, 0), List.of(3, 0));
    IntStream.rangeClosed(1, 5).forEach(version -> commitRows(table, List.of(1, version)));

    table.alterTable(List.of(setOption(option, value)));

    assertThat(table.describeTable().options()).containsEntry(option, value);
    assertThat(table.getSchemaSnapshotId()).isZero();
    assertThat(scanRows(table, ScanRequest.ALL_ROWS))
        .containsExactly("{id=1, v=5}", "{id=2, v=0}", "{id=3, v=0}");
  }

  @Test
  void keepsWritersStreamsAndLookupsRunning() {
    Table table = createTable("running", "id:int32; x:float; y:string");
    try (TableWriter writer = table.openWriter();
        LookupSession session = table.openLookupSession();
        ChangelogReader allColumns = table.openChangelogReader(ChangelogRequest.startAfter(0));
        ChangelogReader filtered =
            table.openChangelogReader(
                ChangelogRequest.startAfter(0)
                    .withColumns(List.of("id"))
                    .withFilters(List.of(new Filter("x", ">", 1))));
        ChangelogReader dropped =
            table.openChangelogReader(ChangelogRequest.startAfter(0).withColumns(List.of("y")));
        VectorSchemaRoot first =
            ArrowValues.createBatch(
                table.getSchema(), List.of(List.of(1, 1.5f, "a")), client.getAllocator());
        VectorSchemaRoot second =
            ArrowValues.createBatch(
                table.getSchema(), List.of(List.of(1, 0.5f, "b")), client.getAllocator())) {
      writer.commitRows(first);
      assertThat(session.lookUpRow(1).orElseThrow()).hasToString("{id=1, x=1.5, y=a}");
      long alteredId =
          table.alterTable(
              List.of(
                  renameColumn("id", "key"),
                  widenColumn("key", "int64"),
                  widenColumn("x", "double"),
                  dropColumn("y"),
                  addColumn("y", "string")));
      long endId = writer.commitRows(second).snapshotId();

      assertThat(session.lookUpRow(1).orElseThrow()).hasToString("{key=1, x=0.5, y=null}");
      assertThat(readChanges(allColumns, endId))
          .containsExactly(
              "{id=1, x=1.5, y=a, _kind=+I}",
              "schema change",
              "{key=1, x=1.5, y=null, _kind=-U}",
              "{key=1, x=0.5, y=null, _kind=+U}");
      assertThat(readChanges(filtered, endId))
          .containsExactly("{id=1, _kind=+I}", "schema change", "{key=1, _kind=-D}");
      assertThat(readChanges(dropped, alteredId))
          .containsExactly("{y=a, _kind=+I}", "schema change");
      assertThatThrownBy(dropped::readBatch).hasMessageStartingWith("SCHEMA_CHANGED: column=y");
    }
  }

  @Test
  void recognizesRepeatedCommitAfterChanges() {
    Table table = createTable("repeated", "id:int32; f:float; d:decimal(5,2); s:string");
    Table original = table.withSchemaOf(0);
    List<Object> row = List.of(1, -0.25f, "-1.50", "a");
    long snapshotId = commitSequence(table, 1, row).snapshotId();

    table.alterTable(
        List.of(
            widenColumn("id", "int64"),
            widenColumn("f", "double"),
            widenColumn("d", "decimal(38,2)"),
            renameColumn("s", "t"),
            addColumn("n", "string")));
    assertThat(commitSequence(table, 1, Arrays.asList(1, -0.25, "-1.50", "a", null)))
        .isEqualTo(new CommitResult(1, snapshotId, 0, true));
    assertThatThrownBy(() -> commitSequence(table, 1, List.of(1, -0.25, "-1.50", "a", "")))
        .hasMessageStartingWith("SEQUENCE_REUSED");

    table.alterTable(List.of(dropColumn("t")));
    assertThat(commitSequence(original, 1, row))
        .isEqualTo(new CommitResult(1, snapshotId, 0, true));
    assertThat(commitSequence(table, 1, Arrays.asList(1, -0.25, "-1.50", null)))
        .isEqualTo(new CommitResult(1, snapshotId, 0, true));
    assertThatThrownBy(() -> commitSequence(table, 1, Arrays.asList(1, -0.25, "-1.51", null)))
        .hasMessageStartingWith("SEQUENCE_REUSED");
  }

  @Test
  void continuesStreamAfterRepetitionOnlyWithoutDroppedColumn() {
    Table table = createTable("restarted", "id:int64; x:string; y:string");
    Schema formerSchema = table.getSchema();
    List<Object> formerRow = List.of(1, "a", "b");
    commitSequence(table, 1, formerRow);
    table.alterTable(List.of(dropColumn("x")));

    try (TableWriter writer = table.openWriter("writer", 1);
        VectorSchemaRoot formerRows =
            ArrowValues.createBatch(formerSchema, List.of(formerRow), client.getAllocator())) {
      assertThat(writer.commitRows(formerRows).isDuplicate()).isTrue();
      assertThatThrownBy(() -> writer.commitRows(formerRows))
          .hasMessageStartingWith("INVALID_ARGUMENT")
          .hasMessageContaining("column=x");
    }
    try (TableWriter writer = table.openWriter("writer", 1);
        VectorSchemaRoot rows =
            ArrowValues.createBatch(
                table.getSchema(), List.of(List.of(1, "b")), client.getAllocator())) {
      assertThat(
              Stream.of(writer.commitRowsAsync(rows), writer.commitRowsAsync(rows))
                  .map(commit -> commit.join().isDuplicate()))
          .containsExactly(true, false);
    }
  }

  /**
   * The rows grow a hundredfold, so that batches sized by their stored form would not fit a node.
   */
  @Test
  void boundsBatchesAfterManyColumnsAreAdded() {
    Table table = createTable("grown", "id:int64; v:int64");
    int rowCount = 6001;
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot rows =
            ArrowValues.createBatch(
                table.getSchema(),
                IntStream.range(0, rowCount).mapToObj(id -> List.of(id, id)).toList(),
                client.getAllocator())) {
      commitRows(table, List.of(0, 0));
      writer.commitRows(rows);
      writer.commitRows(rows);
      table.alterTable(
          IntStream.range(0, 200).mapToObj(index -> addColumn("c" + index, "int64")).toList());
      writer.commitRows(rows);
    }

    Map<Long, Long> folded = new HashMap<>();
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0).withEndSnapshotId(table.describeTable().snapshotId()))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        VectorSchemaRoot changes = batch.rows();
        assertThat(changes.getRowCount()).isLessThan(rowCount);
        for (int row = 0; row < changes.getRowCount(); row++) {
          String kind = (String) ArrowValues.readValue(changes.getVector("_kind"), row);
          assertThat(kind).isNotEqualTo(row == 0 ? "+U" : "-D");
          folded.merge(
              (Long) ArrowValues.readValue(changes.getVector("id"), row),
              kind.startsWith("+") ? 1L : -1L,
              Long::sum);
        }
      }
    }
    assertThat(folded).hasSize(rowCount);
    assertThat(Set.copyOf(folded.values())).containsExactly(1L);
  }

  @Test
  void servesStockClient() throws Exception {
    Schema schema = createTable("stock", "id:int64; v:string").getSchema();
    String alteration =
        "{'table': 'stock', 'writer_id': 'migration-1', 'changes': [{'op': 'add_column', 'name': 'n', 'type': 'bool'}]}";
    String commit = "{'op': 'commit', 'table': 'stock', 'writer_id': 'w', 'sequence': 1}";
    List<List<List<Object>>> batches = List.of(List.of(List.of(BigInteger.ONE, "a")));
    try (StockFlightClient first = new StockFlightClient(cluster.getEndpoint(1));
        StockFlightClient second = new StockFlightClient(cluster.getEndpoint(2))) {
      first.putRows(commit, schema, batches, "{'commit': true}");
      assertThat(second.runAction("alter_table", alteration))
          .hasToString("{\"snapshot_id\":2,\"duplicate\":false}");
      assertThat(first.getSchema("{'table': 'stock'}").getFields()).hasSize(3);
      assertThat(first.runAction("alter_table", alteration))
          .hasToString("{\"snapshot_id\":2,\"duplicate\":true}");
      assertThat(
              first
                  .putRows(commit, schema, batches, "{'commit': true}")
                  .get("duplicate")
                  .asBoolean())
          .isTrue();

      StockFlightClient.Reply history =
          first.readStream(
              "{'op': 'changes', 'table': 'stock', 'after_snapshot_id': 0, 'end_snapshot_id': 2}");
      assertThat(history.rows().getFirst()).startsWith(BigInteger.ONE, "a", null, "+I");
      assertThat(history.metadata())
          .containsExactly("{'end_of_snapshot':1}", "{'end_of_snapshot':2,'schema_changed':true}");
      assertThatThrownBy(() -> first.getSchema("{'table': 'stock', 'schema_snapshot_id': 3}"))
          .hasMessageContaining("SNAPSHOT_NOT_FOUND");
    }
  }

  @Test
  void refusesUnsafeChangesAndAppliesNoneOfThem() {
    Table table = createTable("refused", "id:decimal(18,0); n:int64:not null; d:double");
    Map<String, TableChange> changesByError =
        new TreeMap<>(
            Map.of(
                "column=n cannot change from type=int64 to type=int32", widenColumn("n", "int32"),
                "column=n cannot change from type=int64 to type=double", widenColumn("n", "double"),
                "column=d cannot change from type=double to type=float", widenColumn("d", "float"),
                "whose encoding changes above precision=18", widenColumn("id", "decimal(19,0)"),
                "column=id is in the primary key and cannot be dropped", dropColumn("id"),
                "column=id is in the primary key and cannot be nullable", makeNullable("id"),
                "column=d already exists", renameColumn("n", "d"),
                "column=_kind is reserved", addColumn("_kind", "string"),
                "type=varchar of column=s is not one of", addColumn("s", "varchar"),
                "unknown option=bucket_count", setOption("bucket_count", "4")));

    changesByError.put("needs a precision from 1 to 38", addColumn("s", "decimal(39,0)"));

    changesByError.forEach((error, change) ->
        assertThatThrownBy(() -> table.alterTable(List.of(addColumn("valid", "bool"), change)))
            .hasMessageStartingWith("INVALID_ARGUMENT")
            .hasMessageContaining(error));

    assertThatThrownBy(() ->
            table.alterTable(
                IntStream.range(0, 2000)
                    .mapToObj(index -> addColumn("c" + index, "bool"))
                    .toList()))
        .hasMessageContaining("column_count=1025 exceeds limit=1024");
    assertThat(table.describeTable().snapshotId()).isZero();
    assertThatThrownBy(() -> commitRows(table.withSchemaOf(0), Arrays.asList(1, null, null)))
        .hasMessageContaining("not nullable");
    table.alterTable(List.of(makeNullable("n")));
    commitRows(table, Arrays.asList(1, null, null));
    assertThat(scanRows(table, ScanRequest.ALL_ROWS)).containsExactly("{id=1, n=null, d=null}");
  }

  @Test
  void queriesEachSnapshotInItsOwnSchema() throws SQLException {
    Table table = createTable("queried", "id:int64; x:int32; y:string");
    commitRows(table, List.of(1, 5, "a"));
    table.createTag("before", 1);
    table.alterTable(List.of(dropColumn("x"), renameColumn("y", "z"), addColumn("x", "string")));

    try (Connection connection =
        DriverManager.getConnection(SqlTest.formatJdbcUrl(cluster.getEndpoint(1)))) {
      assertThat(SqlTest.runQuery(connection, "SELECT z, x FROM queried WHERE id = 1"))
          .containsExactly("a, null");
      assertThat(
              SqlTest.runQuery(
                  connection, "SELECT x, y FROM at_snapshot('queried', 1) WHERE id = 1"))
          .containsExactly("5, a");
      assertThat(SqlTest.runQuery(connection, "SELECT x, y FROM at_tag('queried', 'before')"))
          .containsExactly("5, a");
      assertThat(SqlTest.runQuery(connection, "SELECT x, y FROM changes('queried', 0, 1)"))
          .containsExactly("5, a");
      assertThat(SqlTest.runQuery(connection, "SELECT z, x FROM changes('queried', 0, NULL)"))
          .containsExactly("a, null");
      assertThat(
              SqlTest.readRows(
                  connection.getMetaData().getColumns(null, null, "queried", null), "COLUMN_NAME"))
          .containsExactly("id", "z", "x");
    }
  }

  @Test
  void altersFollowsAndVerifiesFromCommandLine() throws IOException {
    Table table = createTable("commands", "id:int64; x:float; y:string");
    commitRows(table, List.of(1, 0.1f, "a"));
    Process follower =
        cluster
            .prepareCommand(
                "changes",
                "commands",
                "--follow",
                "--limit",
                "2",
                "--filter",
                "x < 1",
                "--format",
                "jsonl")
            .redirectErrorStream(true)
            .start();
    try (BufferedReader lines = follower.inputReader()) {
      assertThat(lines.readLine()).startsWith("{\"id\":1,\"x\":0.1,\"y\":\"a\",\"_kind\":\"+I\"");
      cluster.runCommand(
          "table",
          "alter",
          "commands",
          "--rename-column",
          "y=z",
          "--add-column",
          "y:timestamp[ms, tz=UTC]",
          "--drop-column",
          "z",
          "--add-column",
          "z:int8",
          "--widen-column",
          "x:double",
          "--option",
          "max_sorted_runs=16");
      table.refreshSchema();
      commitRows(table, Arrays.asList(1, 2.5, null, 3));

      assertThat(lines.readLine())
          .isEqualTo(
              "Snapshot 2 changed the columns to id:int64,x:double,y:timestamp[ms, tz=UTC],z:int8");
      assertThat(lines.readLine()).contains("\"y\":null,\"z\":null,\"_kind\":\"-D\"");
    } finally {
      follower.destroy();
    }
    assertThat(cluster.runCommand("verify", "commands", "--base-snapshot-id", "1"))
        .startsWith("Verified");
    assertThat(
            cluster
                .runJsonCommand("scan", "commands", "--snapshot-id", "1", "--filter", "y = a")
                .at("/0/y")
                .asText())
        .isEqualTo("a");
    assertThat(cluster.tryCommand("table", "alter", "commands", "--add-column", "w").errorOutput())
        .contains("--add-column=w is not of the form NAME:TYPE");
  }
}
