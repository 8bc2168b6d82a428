package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.client.LookupSession;
import io.foldlake.client.ScanRequest;
import io.foldlake.client.Table;
import io.foldlake.common.ChangelogPosition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Snapshot references of the Java client on a table that has the name of a dropped one. */
class RecreatedTableTest extends RunningClusterTest {
  @Override
  int getNodeCount() {
    return 1;
  }

  private static List<Runnable> listCalls(Table table, ChangelogPosition snapshot) {
    ScanRequest request = ScanRequest.ALL_ROWS.withSnapshot(snapshot);
    return List.of(
        () -> table.openScanner(request).close(),
        () -> table.computeTotals(request),
        () -> table.openLookupSessionAt(snapshot).close(),
        () -> table.openLookupSessionAt(snapshot, List.of("value")).close(),
        () -> table.visitWriters(snapshot, _ -> {}),
        () -> table.setConsumer("job", snapshot),
        () -> table.pinSnapshot("pin", snapshot),
        () -> table.createTag("tag", snapshot),
        () -> table.restoreTable(snapshot));
  }

  private static List<Runnable> listCalls(Table table, long snapshotId) {
    ScanRequest request = ScanRequest.ALL_ROWS.withSnapshotId(snapshotId);
    return List.of(
        () -> table.openScanner(request).close(),
        () -> table.computeTotals(request),
        () -> table.openLookupSession(snapshotId).close(),
        () -> table.openLookupSession(snapshotId, List.of("value")).close(),
        () -> table.visitWriters(snapshotId, _ -> {}),
        () -> table.setConsumer("job", snapshotId),
        () -> table.pinSnapshot("pin", snapshotId),
        () -> table.createTag("tag", snapshotId),
        () -> table.restoreTable(snapshotId));
  }

  /** Returns the last snapshot of the dropped table. */
  private ChangelogPosition createAndDropTable(String name) {
    Table table = CounterTable.createTable(client, name, Map.of());
    commitRows(table, List.of(1, 1));
    ChangelogPosition snapshot = table.describeTable().toPosition();
    table.dropTable();
    return snapshot;
  }

  @Test
  void refusesTheSnapshotIdOfADroppedTable() {
    ChangelogPosition dropped = createAndDropTable("refusing");
    Table table = CounterTable.createTable(client, "refusing", Map.of());
    assertThat(commitRows(table, List.of(2, 2)).snapshotId()).isEqualTo(dropped.snapshotId());
    commitRows(table, List.of(3, 3));

    for (List<Runnable> calls :
        List.of(listCalls(table, dropped), listCalls(table, dropped.snapshotId()))) {
      assertThat(calls)
          .allSatisfy(
              call -> assertThatThrownBy(call::run).hasMessageStartingWith("TABLE_NOT_FOUND"));
    }

    assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS))
        .isEqualTo(Map.of(2L, 2L, 3L, 3L));
    assertThat(table.listTags()).isEmpty();
    assertThat(table.listConsumers()).isEmpty();
  }

  @Test
  void acceptsItsOwnPositionWithTheSameSnapshotId() {
    ChangelogPosition dropped = createAndDropTable("positions");
    Table table = CounterTable.createTable(client, "positions", Map.of());
    ChangelogPosition own = table.createPosition(commitRows(table, List.of(2, 2)).snapshotId());
    assertThat(own.snapshotId()).isEqualTo(dropped.snapshotId());
    commitRows(table, List.of(2, 3));

    try (LookupSession session = table.openLookupSessionAt(own)) {
      assertThat(session.lookUpRow(2)).contains(Map.of("id", 2L, "value", 2L));
    }
    listCalls(table, own).forEach(Runnable::run);

    assertThat(table.getTaggedPosition("tag")).isEqualTo(own);
    assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(Map.of(2L, 2L));
  }

  @Test
  void acceptsASnapshotIdThatTheDroppedTableDidNotIssue() {
    createAndDropTable("numbers");
    Table table = CounterTable.createTable(client, "numbers", Map.of());
    commitRows(table, List.of(2, 2));
    long snapshotId = commitRows(table, List.of(2, 3)).snapshotId();
    commitRows(table, List.of(2, 4));

    listCalls(table, snapshotId).forEach(Runnable::run);

    assertThat(CounterTable.scanRows(table, ScanRequest.ALL_ROWS)).isEqualTo(Map.of(2L, 3L));
  }
}
