package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.ChangelogBatch;
import io.foldlake.client.ChangelogReader;
import io.foldlake.client.ChangelogRequest;
import io.foldlake.client.CommitResult;
import io.foldlake.client.Filter;
import io.foldlake.client.FollowBatch;
import io.foldlake.client.FollowRequest;
import io.foldlake.client.LookupResult;
import io.foldlake.client.LookupSession;
import io.foldlake.client.NodeStatistics;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.ScanTotals;
import io.foldlake.client.Table;
import io.foldlake.client.TableChange;
import io.foldlake.client.TableFollower;
import io.foldlake.client.TableWriter;
import io.foldlake.client.WriterDescription;
import io.foldlake.common.ChangelogPosition;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.assertj.core.api.ThrowableAssert;
import org.junit.jupiter.api.Test;

class JavaClientTest extends RunningClusterTest {
  private static void assertErrorCode(
      ErrorCode expectedCode, ThrowableAssert.ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOf(FoldlakeException.class)
        .hasMessageStartingWith(expectedCode + ": ");
  }

  @Test
  void resumesFromSourcePositionAndStopsFormerInstance() {
    Table table = CounterTable.createTable(client, "positions", Map.of());
    assertThat(table.describeWriter("job")).isEqualTo(new WriterDescription(0, 0, null));
    try (TableWriter former = table.resumeWriter("job");
        VectorSchemaRoot changes =
            CounterTable.generateChanges(
                new Random(1), 100, new HashMap<>(), client.getAllocator())) {
      assertThat(former.getSourcePosition()).isNull();
      var _ = former.commitRowsAsync(changes, "1");
      former.commitRows(changes, "2");
      try (TableWriter current = table.resumeWriter("job")) {
        assertThat(current.getSourcePosition()).isEqualTo("2");
        assertErrorCode(ErrorCode.SEQUENCE_REUSED, () -> former.commitPosition("2"));
        assertErrorCode(ErrorCode.SEQUENCE_REUSED, () -> former.commitRows(changes, "3"));
        assertErrorCode(ErrorCode.INVALID_ARGUMENT, () -> current.commitRows(changes));
        long snapshotId = current.commitPosition("4").snapshotId();
        assertThat(table.describeWriter("job"))
            .isEqualTo(new WriterDescription(5, snapshotId, "4"));
      }
    }
  }

  @Test
  void failsOnlyTheConflictingCommitOfAWriter() {
    Table table = CounterTable.createTable(client, "conditional", Map.of());
    try (TableWriter writer = table.openWriter();
        VectorSchemaRoot first = CounterTable.createChanges(List.of(List.of(1L, 1L, "U")), client);
        VectorSchemaRoot second =
            CounterTable.createChanges(
                List.of(List.of(1L, 2L, "U"), List.of(3L, 2L, "U")), client);
        VectorSchemaRoot third =
            CounterTable.createChanges(List.of(List.of(2L, 3L, "U")), client)) {
      ChangelogPosition base = table.createPosition(0);
      assertErrorCode(
          ErrorCode.TABLE_NOT_FOUND,
          () -> writer.commitRowsIfUnchanged(first, new ChangelogPosition("0123456789abcdef", 0)));
      writer.commitRowsIfUnchanged(first, base);
      assertErrorCode(ErrorCode.CONFLICT, () -> writer.commitRowsIfUnchanged(second, base));
      var conflicting = writer.commitBatchesIfUnchangedAsync(List.of(second), base, null);
      var later = writer.commitBatchesIfUnchangedAsync(List.of(third), base, "end");

      assertThat(later.join().sequence()).isEqualTo(4);
      assertThatThrownBy(conflicting::join).cause().hasMessageStartingWith("CONFLICT: ");
      assertThat(table.describeWriter(writer.getWriterId()).sourcePosition()).isEqualTo("end");
    }
    assertThat(CounterTable.foldChanges(table)).isEqualTo(Map.of(1L, 1L, 2L, 3L));
  }

  @Test
  void readsEverySnapshotAsScanLookupAndChangelog() {
    Table table = CounterTable.createTable(client, "history", Map.of());
    Random random = new Random(1);
    Map<Long, Long> expectedRows = new HashMap<>();
    List<Map<Long, Long>> states = new ArrayList<>();
    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    try (TableWriter writer = table.openWriter()) {
      for (int index = 0; index < 200; index++) {
        try (VectorSchemaRoot changes =
            CounterTable.generateChanges(random, 100, expectedRows, client.getAllocator())) {
          commits.add(writer.commitRowsAsync(changes));
        }
        states.add(new HashMap<>(expectedRows));
      }
    }
    TreeMap<Long, Map<Long, Long>> snapshots = new TreeMap<>();
    for (int index = 0; index < commits.size(); index++) {
      snapshots.put(commits.get(index).join().snapshotId(), states.get(index));
    }

    Map<Long, Long> foldedRows = new HashMap<>();
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0).withEndSnapshotId(snapshots.lastKey()))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        CounterTable.foldBatch(batch.rows(), foldedRows);
        if (batch.isEndOfSnapshot() && snapshots.containsKey(batch.snapshotId())) {
          assertThat(foldedRows)
              .isEqualTo(snapshots.get(batch.snapshotId()))
              .isEqualTo(
                  CounterTable.scanRows(
                      table, ScanRequest.ALL_ROWS.withSnapshotId(batch.snapshotId())));
        }
      }
    }
    assertThat(foldedRows).isEqualTo(expectedRows);

    List<List<Long>> keys = LongStream.range(0, 100_000).mapToObj(List::of).toList();
    try (LookupSession session = table.openLookupSession(snapshots.firstKey());
        VectorSchemaRoot request =
            ArrowValues.createBatch(table.getKeySchema(), keys, client.getAllocator());
        LookupResult result = session.lookUpRows(request)) {
      Map<Long, Long> foundRows = new HashMap<>();
      CounterTable.foldBatch(result.rows(), foundRows);
      assertThat(foundRows).isEqualTo(snapshots.firstEntry().getValue());
    }
  }

  @Test
  void computesExactTotals() {
    Table table = CounterTable.createTable(client, "totals", Map.of());
    ScanRequest request = ScanRequest.ALL_ROWS.withColumns(List.of("value"));
    assertThat(table.computeTotals(request))
        .isEqualTo(new ScanTotals(0, 0, Map.of("value", BigDecimal.ZERO)));
    commitRows(table, List.of(1, 100), List.of(2, -7), Arrays.asList(3, null));
    long snapshotId =
        commitRows(
                table,
                LongStream.range(4, 104)
                    .mapToObj(id -> List.of(id, Long.MAX_VALUE))
                    .toArray(List<?>[]::new))
            .snapshotId();
    commitRows(table, List.of(1, 5));
    BigDecimal largeSum = BigDecimal.valueOf(Long.MAX_VALUE).multiply(BigDecimal.valueOf(100));
    assertThat(table.computeTotals(request.withSnapshotId(snapshotId)))
        .isEqualTo(
            new ScanTotals(snapshotId, 103, Map.of("value", largeSum.add(BigDecimal.valueOf(93)))));
    ScanTotals filtered =
        table.computeTotals(request.withFilters(List.of(new Filter("id", "<", 4))));
    assertThat(filtered.rowCount()).isEqualTo(3);
    assertThat(filtered.sums()).isEqualTo(Map.of("value", BigDecimal.valueOf(-2)));
    assertThat(table.computeTotals(request.withColumns(List.of())).rowCount()).isEqualTo(103);

    Schema names = new Schema(List.of(Field.notNullable("name", ArrowType.Utf8.INSTANCE)));
    Table textTable = client.createTable("text_totals", names, List.of("name"), 1, Map.of());
    assertErrorCode(
        ErrorCode.INVALID_ARGUMENT, () -> textTable.computeTotals(ScanRequest.ALL_ROWS));
  }

  @Test
  void appliesFiltersAndBucketSplits() {
    Table table = CounterTable.createTable(client, "splits", Map.of());
    long snapshotId =
        commitRows(
                table,
                LongStream.range(0, 100)
                    .mapToObj(id -> List.of(id, id * 2))
                    .toArray(List<?>[]::new))
            .snapshotId();
    List<Filter> filters =
        List.of(
            new Filter("value", ">=", 10),
            new Filter("id", "in", List.of(4, 5, 6)),
            new Filter("value", "is_not_null", null));
    assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS.withFilters(filters)))
        .isEqualTo(Map.of(5L, 10L, 6L, 12L));

    Map<Long, Long> foldedRows = new HashMap<>();
    List<Integer> buckets = List.of(1, 6);
    try (ChangelogReader reader =
        table.openChangelogReader(
            ChangelogRequest.startAfter(0).withEndSnapshotId(snapshotId).withBuckets(buckets))) {
      for (ChangelogBatch batch; (batch = reader.readBatch()) != null; ) {
        CounterTable.foldBatch(batch.rows(), foldedRows);
      }
    }
    assertThat(foldedRows)
        .hasSizeBetween(1, 99)
        .isEqualTo(CounterTable.scanRows(table, ScanRequest.ALL_ROWS.withBuckets(buckets)));
  }

  @Test
  void continuesAndReplaysNamedWriter() {
    Table table = CounterTable.createTable(client, "replay", Map.of());
    try (VectorSchemaRoot first =
            ArrowValues.createBatch(
                table.getSchema(), List.of(List.of(1, 1)), client.getAllocator());
        VectorSchemaRoot second =
            ArrowValues.createBatch(
                table.getSchema(), List.of(List.of(1, 2)), client.getAllocator());
        VectorSchemaRoot nullKey =
            ArrowValues.createBatch(
                table.getSchema(), List.of(Arrays.asList(null, 2)), client.getAllocator())) {
      CommitResult original;
      try (TableWriter writer = table.openWriter("loader")) {
        original = writer.commitRows(first);
      }
      try (TableWriter writer = table.openWriter("loader")) {
        assertErrorCode(ErrorCode.INVALID_ARGUMENT, () -> writer.commitRows(nullKey));
        assertThat(writer.commitRows(second).sequence()).isEqualTo(2);
      }
      try (TableWriter writer = table.openWriter("loader", 1)) {
        assertThat(writer.commitRows(first))
            .isEqualTo(new CommitResult(1, original.snapshotId(), original.commitIndex(), true));
        assertErrorCode(ErrorCode.SEQUENCE_REUSED, () -> writer.commitRows(first));
      }
    }
    assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(Map.of(1L, 2L));
  }

  @Test
  void transfersRowsLargerThanOneMessage() {
    Schema schema =
        new Schema(
            List.of(
                Field.notNullable("id", new ArrowType.Int(32, true)),
                Field.nullable("content", ArrowType.Binary.INSTANCE)));
    Table table = client.createTable("large", schema, List.of("id"));
    byte[] content = new byte[16_000_000];
    new Random(2).nextBytes(content);
    commitRows(table, List.of(1, new byte[] {1}), List.of(2, content), List.of(3, new byte[0]));
    try (LookupSession session = table.openLookupSession()) {
      assertThat(Arrays.equals((byte[]) session.lookUpRow(2).orElseThrow().get("content"), content))
          .isTrue();
      assertThat((byte[]) session.lookUpRow(3).orElseThrow().get("content")).isEmpty();
      assertThat(session.lookUpRow(4)).isEmpty();
    }
  }

  @Test
  void movesConsumerThroughSeveralInstancesButNotThroughLateRequest() throws IOException {
    Table first = CounterTable.createTable(client, "late_consumer", Map.of());
    Table second = client.openTable("late_consumer");
    long snapshotId = commitRows(first, List.of(1, 1)).snapshotId();
    first.setConsumer("billing", snapshotId);
    second.setConsumer("billing", 0);
    first.setConsumer("billing", snapshotId);
    try (StockFlightClient late = new StockFlightClient(cluster.getEndpoint(1))) {
      String request = "{'table':'late_consumer','consumer':'billing','expected_version':0";
      assertThat(
              late.runAction("set_consumer", request + ",'snapshot_id':0}")
                  .get("applied")
                  .asBoolean())
          .isFalse();
      assertThat(late.runAction("delete_consumer", request + "}").get("applied").asBoolean())
          .isFalse();
    }
    assertThat(second.findConsumer("billing").orElseThrow().snapshotId()).isEqualTo(snapshotId);
    second.deleteConsumer("billing");
    assertThat(first.listConsumers()).isEmpty();
  }

  @Test
  void keepsLaterCommitAndTagWhenRestoreAndTagDeletionAreRepeated() throws IOException {
    Table table = CounterTable.createTable(client, "late_restore", Map.of());
    long first = commitRows(table, List.of(1, 1)).snapshotId();
    long second = commitRows(table, List.of(1, 2)).snapshotId();
    String restore =
        "{'table':'late_restore','snapshot_id':%d,'base_snapshot_id':%d,'writer_id':'restore'}"
            .formatted(first, second);
    try (StockFlightClient late = new StockFlightClient(cluster.getEndpoint(1))) {
      var reply = late.runAction("restore_table", restore);
      commitRows(table, List.of(1, 3));
      assertThat(late.runAction("restore_table", restore)).isEqualTo(reply);
      assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(Map.of(1L, 3L));

      table.createTag("moved", first);
      table.deleteTag("moved");
      table.createTag("moved", second);
      late.runAction(
          "delete_tag", "{'table':'late_restore','tag':'moved','snapshot_id':" + first + "}");
      assertThat(table.getTaggedSnapshotId("moved")).isEqualTo(second);
    }
  }

  @Test
  void reportsTypedErrors() {
    Table table = CounterTable.createTable(client, "errors", Map.of());
    assertErrorCode(
        ErrorCode.TABLE_EXISTS, () -> CounterTable.createTable(client, "errors", Map.of()));
    assertErrorCode(
        ErrorCode.SNAPSHOT_NOT_FOUND,
        () -> table.openScanner(ScanRequest.ALL_ROWS.withSnapshotId(99L)));
    assertErrorCode(
        ErrorCode.SNAPSHOT_NOT_FOUND,
        () -> table.openChangelogReader(ChangelogRequest.startAfter(99)));
    assertErrorCode(
        ErrorCode.INVALID_ARGUMENT,
        () -> table.openScanner(ScanRequest.ALL_ROWS.withColumns(List.of("absent"))));
    table.dropTable();
    CounterTable.createTable(client, "errors", Map.of());
    assertErrorCode(ErrorCode.TABLE_NOT_FOUND, table::describeTable);
    assertErrorCode(ErrorCode.TABLE_NOT_FOUND, () -> table.openScanner(ScanRequest.ALL_ROWS));
  }

  @Test
  void refusesPositionsThatADroppedTableCanHaveIssued() {
    Table dropped = CounterTable.createTable(client, "recreated", Map.of());
    String storedText =
        dropped.createPosition(commitRows(dropped, List.of(1, 1)).snapshotId()).toString();
    dropped.dropTable();
    Table table = CounterTable.createTable(client, "recreated", Map.of());
    commitRows(table, List.of(2, 2));
    commitRows(table, List.of(3, 3));

    for (String text : List.of(storedText, "1")) {
      assertErrorCode(
          ErrorCode.TABLE_NOT_FOUND,
          () ->
              table.openChangelogReader(
                  ChangelogRequest.startAfter(ChangelogPosition.parsePosition(text))));
    }
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(table.createPosition(1)))) {
      assertThat(reader.readBatch().snapshotId()).isEqualTo(2);
    }
    assertThat(CounterTable.foldChanges(table)).isEqualTo(Map.of(2L, 2L, 3L, 3L));
  }

  @Test
  void refusesBytesInFilterOfStringColumn() {
    Table table = CounterTable.createTable(client, "text_filter", Map.of());
    table.alterTable(
        List.of(TableChange.addColumn("text", "string"), TableChange.addColumn("blob", "binary")));
    List<Filter> filters = List.of(new Filter("text", "in", List.of(new byte[] {1})));
    assertErrorCode(
        ErrorCode.INVALID_ARGUMENT,
        () -> table.openScanner(ScanRequest.ALL_ROWS.withFilters(filters)).close());
    assertErrorCode(
        ErrorCode.INVALID_ARGUMENT,
        () ->
            table.openChangelogReader(ChangelogRequest.startAfter(0).withFilters(filters)).close());
    assertThat(
            CounterTable.scanRows(
                table,
                ScanRequest.ALL_ROWS.withFilters(List.of(new Filter("blob", "=", new byte[] {1})))))
        .isEmpty();
  }

  @Test
  void followerResumesAfterEveryBatchAndAfterItsSnapshotExpires() {
    Table table =
        CounterTable.createTable(
            client, "followed", Map.of("snapshot_retention", "1ms", "changelog_retention", "1ms"));
    Map<Long, Long> expectedRows = new HashMap<>();
    Random random = new Random(3);
    long scannedId = CounterTable.commitChanges(client, table, random, 5, expectedRows);
    Map<Long, Long> foldedRows = new HashMap<>();
    String firstPosition;
    try (TableFollower follower = table.openFollower(FollowRequest.startAt("job", null))) {
      firstPosition = follower.getPosition();
    }
    long endId = CounterTable.commitChanges(client, table, random, 3, expectedRows);
    table.compactTable();
    do {
      table.expireSnapshots();
    } while (table.describeTable().earliestSnapshotId() <= scannedId);

    String position = firstPosition;
    for (boolean isDone = false; !isDone; ) {
      try (TableFollower follower = table.openFollower(FollowRequest.startAt("job", position))) {
        FollowBatch batch = follower.readBatch();
        if (batch.rows().getRowCount() > 1 && position.endsWith(":0")) {
          // The position of a follower whose gateway sent the first row in a batch of its own.
          try (VectorSchemaRoot firstRow = batch.rows().slice(0, 1)) {
            CounterTable.foldBatch(firstRow, foldedRows);
          }
          position = position.replaceFirst("0$", "1");
        } else {
          CounterTable.foldBatch(batch.rows(), foldedRows);
          position = batch.position();
          isDone = batch.isEndOfSnapshot() && batch.snapshotId() == endId;
        }
      }
    }
    assertThat(foldedRows).isEqualTo(expectedRows);
    assertErrorCode(
        ErrorCode.SNAPSHOT_EXPIRED,
        () -> table.openFollower(FollowRequest.startAt("job", firstPosition)));
    assertErrorCode(
        ErrorCode.INVALID_ARGUMENT, () -> table.openFollower(FollowRequest.startAt("job", "7")));
  }

  @Test
  void readsChangesAfterTimeWithTheirCommitTime() {
    Table table = CounterTable.createTable(client, "timed", Map.of());
    commitRows(table, List.of(1, 1));
    ChangelogPosition position = table.findPosition(Instant.now());
    assertThat(position).isEqualTo(table.createPosition(1));
    commitRows(table, List.of(2, 2));
    try (ChangelogReader reader =
        table.openChangelogReader(ChangelogRequest.startAfter(position).withCommitTime(true))) {
      Instant time =
          Instant.ofEpochMilli(
              (Long) reader.readBatch().rows().getVector("_commit_time").getObject(0));
      assertThat(table.findPosition(time).snapshotId()).isEqualTo(2);
      assertThat(table.findPosition(time.minusMillis(1)).snapshotId()).isEqualTo(1);
    }
  }

  @Test
  void renameEndsOpenStreamsAndIsAppliedOnce() throws IOException {
    Table table = CounterTable.createTable(client, "before_rename", Map.of());
    commitRows(table, List.of(1, 1));
    Table renamed;
    try (ChangelogReader reader = table.openChangelogReader(ChangelogRequest.startAfter(1))) {
      renamed = table.renameTable("after_rename");
      assertErrorCode(ErrorCode.TABLE_NOT_FOUND, reader::readBatch);
    }
    assertErrorCode(ErrorCode.TABLE_NOT_FOUND, () -> commitRows(table, List.of(2, 2)));
    assertThat(CounterTable.foldChanges(renamed)).isEqualTo(Map.of(1L, 1L));

    String repetition =
        "{'table':'before_rename','table_id':'%s','new_name':'after_rename','expected_rename_count':0}"
            .formatted(table.getTableId());
    try (StockFlightClient late = new StockFlightClient(cluster.getEndpoint(1))) {
      late.runAction("rename_table", repetition);
      renamed.renameTable("before_rename");
      assertThatThrownBy(() -> late.runAction("rename_table", repetition))
          .hasMessageContaining("TABLE_NOT_FOUND");
    }
    assertThat(table.describeTable().renameCount()).isEqualTo(2);
  }

  @Test
  void describesEveryNode() throws IOException {
    assertThat(client.describeNodes())
        .extracting(NodeStatistics::pid)
        .containsExactlyInAnyOrder(
            cluster.getProcessId(0), cluster.getProcessId(1), cluster.getProcessId(2));
  }
}
