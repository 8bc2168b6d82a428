package io.foldlake.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.common.ErrorCode;
import io.foldlake.coordinator.PinKind;
import io.foldlake.coordinator.Requester;
import io.foldlake.coordinator.TableState;
import io.foldlake.coordinator.TokenState;
import io.foldlake.runtime.RecordCodec;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorStateTest {
  private static final String TABLE_ID = "00000000000000a1";
  private static final PlacementMap INITIAL_PLACEMENT = PlacementMap.createEmpty(3);

  private final CoordinatorState state = new CoordinatorState();
  private long timeMillis = 1_000_000;

  @BeforeEach
  void createTableWithTenSnapshots() {
    applyCommand(new Command.CreateTable(TABLE_ID, "orders", new byte[] {7}, false));
    applyCommand(new Command.RaiseTerm(TABLE_ID, 0, "n0"));
    for (int snapshotId = 1; snapshotId <= 10; snapshotId++) {
      applyCommand(new Command.UpdateHead(TABLE_ID, 1, snapshotId, "m" + snapshotId, 0));
    }
  }

  private Outcome applyCommand(Command command) {
    return applyRequest(null, command);
  }

  private Outcome applyRequest(RequestId requestId, Command command) {
    return state.applyEntry(
        LogEntry.decodeEntry(new LogEntry(timeMillis, requestId, command).encodeEntry()));
  }

  private List<Long> raiseFloors(
      long snapshotFloor, long changelogFloor, long minimumConsumerSnapshotId) {
    TableState table =
        applyCommand(
                new Command.RaiseFloors(
                    TABLE_ID, 1, snapshotFloor, changelogFloor, minimumConsumerSnapshotId))
            .table();
    return List.of(table.snapshotFloor(), table.changelogFloor());
  }

  @Test
  void updatesHeadOnlyWithCurrentTermNextSnapshotAndRetainedEpoch() {
    applyCommand(new Command.AdvanceCollectionEpoch(TABLE_ID, 1, 0));
    TableState table = applyCommand(new Command.AdvanceCollectionEpoch(TABLE_ID, 1, 99)).table();
    assertThat(List.of(table.orphanFloor(), table.collectionEpoch())).containsExactly(1L, 2L);
    for (Command refused :
        List.of(
            new Command.UpdateHead(TABLE_ID, 0, 11, "x", 1),
                new Command.UpdateHead(TABLE_ID, 2, 11, "x", 1),
            new Command.UpdateHead(TABLE_ID, 1, 10, "x", 1),
                new Command.UpdateHead(TABLE_ID, 1, 12, "x", 1),
            new Command.UpdateHead(TABLE_ID, 1, 11, "x", 0),
                new Command.RaiseTerm(TABLE_ID, 0, "n1"),
            new Command.RaiseFloors(TABLE_ID, 0, 5, 5, 0),
                new Command.AdvanceCollectionEpoch(TABLE_ID, 0, 2))) {
      Outcome outcome = applyCommand(refused);
      assertThat(outcome.isApplied()).as("%s", refused).isFalse();
      assertThat(outcome.table()).isEqualTo(table);
    }
    assertThat(
            applyCommand(new Command.UpdateHead(TABLE_ID, 1, 11, "m11", 1)).table().headManifest())
        .isEqualTo("m11");
  }

  @Test
  void givesEachHeadUpdateOfBatchItsOwnOutcome() {
    applyCommand(new Command.CreateTable("other", "other", new byte[0], false));
    var update = new Command.UpdateHead(TABLE_ID, 1, 11, "m11", 0);
    var batch =
        new Command.UpdateHeads(
            List.of(
                new Command.UpdateHead("dropped", 1, 1, "x", 0),
                new Command.UpdateHead(TABLE_ID, 0, 11, "fenced", 0),
                update,
                new Command.UpdateHead(TABLE_ID, 1, 11, "late", 0),
                new Command.UpdateHead("other", 0, 1, "o1", 0)));
    var requestId = new RequestId(1, 0, 0, state.getVersion());
    List<String> expected =
        List.of("TABLE_NOT_FOUND", "false m10", "true m11", "false m11", "true o1");

    assertThat(describeUpdates(applyRequest(requestId, batch))).isEqualTo(expected);
    assertThat(
            describeUpdates(
                applyCommand(
                    new Command.UpdateHeads(
                        List.of(new Command.UpdateHead("other", 0, 2, "o2", 0), update)))))
        .containsExactly("true o2", "false m11");
    state.restoreSnapshot(state.encodeSnapshot());
    assertThat(describeUpdates(applyRequest(requestId, batch))).isEqualTo(expected);
  }

  private static List<String> describeUpdates(Outcome batch) {
    return batch.updateOutcomes().stream()
        .map(outcome ->
            outcome.table() == null
                ? String.valueOf(outcome.errorCode())
                : outcome.isApplied() + " " + outcome.table().headManifest())
        .toList();
  }

  @Test
  void limitsFloorsByHeadPinsAndConsumers() {
    applyCommand(new Command.SetPin(TABLE_ID, "scan", 6, 1_000));
    applyCommand(new Command.SetConsumer(TABLE_ID, "slow", 2, null));
    applyCommand(new Command.SetConsumer(TABLE_ID, "fast", 8, null));
    assertThat(raiseFloors(99, 99, 0)).containsExactly(6L, 2L);
    assertThat(raiseFloors(0, 0, 0)).containsExactly(6L, 2L);
    assertThat(raiseFloors(99, 99, 3)).containsExactly(6L, 6L);
    timeMillis += 1_001;
    assertThat(raiseFloors(99, 99, 0)).containsExactly(10L, 8L);
    applyCommand(new Command.DeleteConsumer(TABLE_ID, "fast", null));
    assertThat(raiseFloors(99, 99, 0)).containsExactly(10L, 10L);
  }

  @Test
  void refusesReferencesOutsideTheRetainedRange() {
    applyCommand(new Command.CreateTag(TABLE_ID, "audit", 1));
    raiseFloors(6, 4, 0);
    Map<Command, ErrorCode> expectedCodes =
        Map.of(
            new Command.SetConsumer(TABLE_ID, "c", 3, null), ErrorCode.SNAPSHOT_EXPIRED,
            new Command.SetConsumer(TABLE_ID, "c", 11, null), ErrorCode.SNAPSHOT_NOT_FOUND,
            new Command.SetConsumer(TABLE_ID, "c", -1, null), ErrorCode.INVALID_ARGUMENT,
            new Command.SetPin(TABLE_ID, "p", 5, 10), ErrorCode.SNAPSHOT_EXPIRED,
            new Command.SetPin(TABLE_ID, "p", 6, 0), ErrorCode.INVALID_ARGUMENT,
            new Command.CreateTag(TABLE_ID, "t", 5), ErrorCode.SNAPSHOT_EXPIRED,
            new Command.CreateTag(TABLE_ID, "audit", 7), ErrorCode.INVALID_ARGUMENT,
            new Command.CreateTable("other", "orders", new byte[0], false), ErrorCode.TABLE_EXISTS,
            new Command.DropTable("other", null), ErrorCode.TABLE_NOT_FOUND,
            new Command.RemoveNode("n9"), ErrorCode.INVALID_ARGUMENT);
    List<TableState> tables = state.listTables();
    expectedCodes.forEach((command, code) ->
        assertThat(applyCommand(command).errorCode()).as("%s", command).isEqualTo(code));
    assertThat(state.listTables()).isEqualTo(tables);
    assertThat(applyCommand(new Command.CreateTag(TABLE_ID, "audit", 1)).isApplied()).isTrue();
    assertThat(applyCommand(new Command.SetConsumer(TABLE_ID, "c", 4, null)).isApplied()).isTrue();
  }

  private TableAssignment getAssignment() {
    return state
        .createViewDelta(ViewDelta.NO_VERSION, INITIAL_PLACEMENT)
        .changedTables()
        .getFirst();
  }

  @Test
  void suspendsOnlyTheCurrentTerm() {
    assertThat(applyCommand(new Command.SuspendTable(TABLE_ID, 0, 5)).isApplied()).isFalse();
    assertThat(getAssignment()).isEqualTo(new TableAssignment(TABLE_ID, "orders", "n0", 1, 0));
    applyCommand(new Command.SuspendTable(TABLE_ID, 1, 5));
    assertThat(getAssignment()).isEqualTo(new TableAssignment(TABLE_ID, "orders", null, 1, 5));
  }

  @Test
  void makesMaintenanceDueWhenATagOrAConsumerReleasesObjects() {
    long laterMillis = 2 * timeMillis;
    applyCommand(new Command.CreateTag(TABLE_ID, "audit", 1));
    applyCommand(new Command.SetConsumer(TABLE_ID, "slow", 0, null));
    applyCommand(new Command.SetConsumer(TABLE_ID, "fast", 8, null));
    applyCommand(new Command.DeleteTag(TABLE_ID, "audit", null));
    applyCommand(new Command.SuspendTable(TABLE_ID, 1, laterMillis));
    assertThat(getAssignment().maintenanceMillis()).isEqualTo(timeMillis + 10_000);

    applyCommand(new Command.RaiseTerm(TABLE_ID, 1, "n0"));
    applyCommand(new Command.SuspendTable(TABLE_ID, 2, laterMillis));
    applyCommand(new Command.SetConsumer(TABLE_ID, "fast", 9, null));
    applyCommand(new Command.SetConsumer(TABLE_ID, "slow", 0, null));
    assertThat(getAssignment().maintenanceMillis()).isEqualTo(laterMillis);
    applyCommand(new Command.SetConsumer(TABLE_ID, "slow", 1, null));
    assertThat(getAssignment().maintenanceMillis()).isEqualTo(timeMillis + 10_000);
  }

  @Test
  void readsSnapshotsOfEachFormatVersion() throws IOException {
    Map<Integer, TableAssignment> expectedByVersion =
        Map.of(
            1, new TableAssignment(TABLE_ID, "orders", "n0", 1, 0),
            2, new TableAssignment(TABLE_ID, "orders", "n0", 1, 0),
            3, new TableAssignment(TABLE_ID, "orders", null, 1, 5));
    for (var expected : expectedByVersion.entrySet()) {
      try (InputStream fixture = getClass().getResourceAsStream("state-v" + expected.getKey())) {
        state.restoreSnapshot(fixture.readAllBytes());
      }
      assertThat(getAssignment()).isEqualTo(expected.getValue());
      assertThat(state.listTables().getFirst().headManifest()).isEqualTo("m1");
    }
  }

  @Test
  void dropsATableOnlyAtTheExpectedSnapshot() {
    assertThat(applyCommand(new Command.DropTable(TABLE_ID, 9L))).isEqualTo(Outcome.NOT_APPLIED);
    assertThat(state.listTables()).hasSize(1);
    assertThat(applyCommand(new Command.DropTable(TABLE_ID, 10L))).isEqualTo(Outcome.APPLIED);
    assertThat(state.listTables()).isEmpty();
  }

  @Test
  void boundsConsumerCount() {
    for (int index = 0; index < Limits.MAX_CONSUMER_COUNT; index++) {
      applyCommand(new Command.SetConsumer(TABLE_ID, "c" + index, 1, null)).requireSuccess();
    }
    assertThat(applyCommand(new Command.SetConsumer(TABLE_ID, "extra", 1, null)).errorCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(applyCommand(new Command.SetConsumer(TABLE_ID, "c0", 2, null)).isApplied()).isTrue();
  }

  @Test
  void keepsTokensAndTheirVersionInSnapshot() {
    var kept = new TokenState("kept", "reader", new TreeMap<>(Map.of("orders", "read")), 1);
    applyCommand(new Command.PutToken(kept));
    applyCommand(new Command.PutToken(new TokenState("deleted", "other", kept.rights(), 2)));
    applyCommand(new Command.DeleteToken("deleted"));
    var restored = new CoordinatorState();
    restored.restoreSnapshot(state.encodeSnapshot());
    assertThat(restored.listTokensIfModified(state.getVersion() - 1)).containsExactly(kept);
    assertThat(restored.listTokensIfModified(state.getVersion())).isNull();
  }

  @Test
  void answersRepeatedRequestWithItsFirstOutcomeAlsoAfterSnapshot() {
    RequestId request = new RequestId(1, 0, 0, 0);
    applyRequest(request, new Command.RaiseTerm(TABLE_ID, 1, "n1"));
    applyCommand(new Command.RaiseTerm(TABLE_ID, 2, "n2"));
    state.restoreSnapshot(state.encodeSnapshot());
    Outcome repeated = applyRequest(request, new Command.RaiseTerm(TABLE_ID, 1, "n1"));
    assertThat(repeated.isApplied()).isTrue();
    assertThat(repeated.table().term()).isEqualTo(2);
  }

  @Test
  void refusesDelayedRequestWhoseOutcomeWasDiscarded() {
    Command delayed = new Command.SetConsumer(TABLE_ID, "c", 1, null);
    Command filler = new Command.DeletePin(TABLE_ID, "p");
    RequestId acknowledged = new RequestId(-1, 0, 0, state.getVersion());
    applyRequest(acknowledged, delayed);
    applyRequest(
        new RequestId(-1, 1, 1, state.getVersion()),
        new Command.SetConsumer(TABLE_ID, "c", 9, null));
    assertThat(applyRequest(acknowledged, delayed).errorCode()).isEqualTo(ErrorCode.COMMIT_UNKNOWN);
    for (int clientId = 0; clientId < RequestHistory.MAX_CLIENT_COUNT; clientId++) {
      applyRequest(new RequestId(clientId, 0, 0, state.getVersion()), filler).requireSuccess();
    }
    applyRequest(new RequestId(-1, 2, 0, state.getVersion()), filler).requireSuccess();
    assertThat(applyRequest(acknowledged, delayed).errorCode()).isEqualTo(ErrorCode.COMMIT_UNKNOWN);
    for (int sequence = 3; sequence < RequestHistory.MAX_OUTCOMES_PER_CLIENT + 3; sequence++) {
      applyRequest(new RequestId(-1, sequence, 2, state.getVersion()), filler).requireSuccess();
    }
    assertThat(applyRequest(new RequestId(-1, 2, 2, state.getVersion()), delayed).errorCode())
        .isEqualTo(ErrorCode.COMMIT_UNKNOWN);
    assertThat(state.listTables().getFirst().consumers().get("c").snapshotId()).isEqualTo(9);
  }

  @Test
  void replicaThatRestoresSnapshotsStaysEqualAndDeltasReproduceTheView() {
    SplittableRandom random = new SplittableRandom(1);
    CoordinatorState replica = new CoordinatorState();
    replica.restoreSnapshot(state.encodeSnapshot());
    ClusterView view = ClusterView.createEmpty();
    long viewVersion = ViewDelta.NO_VERSION;
    for (int step = 0; step < 3_000; step++) {
      LogEntry entry =
          new LogEntry(
              timeMillis += random.nextInt(-5, 20),
              new RequestId(random.nextInt(4), Math.max(0, step - random.nextInt(8)), step - 6, 0),
              generateCommand(random, step));
      assertThat(
              RecordCodec.encodeRecord(
                  replica.applyEntry(LogEntry.decodeEntry(entry.encodeEntry()))))
          .isEqualTo(RecordCodec.encodeRecord(state.applyEntry(entry)));
      if (random.nextInt(10) == 0) {
        byte[] snapshot = replica.encodeSnapshot();
        assertThat(snapshot).isEqualTo(state.encodeSnapshot());
        replica = new CoordinatorState();
        replica.restoreSnapshot(snapshot);
        ViewDelta delta = replica.createViewDelta(viewVersion, INITIAL_PLACEMENT);
        view = delta.version() > viewVersion ? delta.applyTo(view) : view;
        viewVersion = delta.version();
        assertThat(view)
            .isEqualTo(
                state
                    .createViewDelta(ViewDelta.NO_VERSION, INITIAL_PLACEMENT)
                    .applyTo(ClusterView.createEmpty()));
      }
    }
    assertThat(view.placement().version()).isPositive();
  }

  private static Command generateCommand(SplittableRandom random, int step) {
    String tableId = "t" + random.nextInt(2);
    String name = "n" + random.nextInt(4);
    long number = random.nextInt(3);
    return switch (random.nextInt(18)) {
      case 0 -> new Command.CreateTable(tableId, name, new byte[] {(byte) step}, false);
      case 1 -> new Command.DropTable("t" + random.nextInt(20), null);
      case 2 -> new Command.ForgetDroppedTable(tableId, number == 0);
      case 3 -> new Command.RaiseTerm(tableId, number, name);
      case 4 -> new Command.UpdateHead(tableId, random.nextInt(4), number, name, number);
      case 5 -> new Command.RaiseFloors(tableId, random.nextInt(4), number, number, 0);
      case 6 -> new Command.AdvanceCollectionEpoch(tableId, random.nextInt(4), number);
      case 7 -> new Command.SetConsumer(tableId, name, number, null);
      case 8 -> new Command.DeleteConsumer(tableId, name, null);
      case 9 -> new Command.SetPin(tableId, name, number, 100);
      case 10 -> new Command.DeletePin(tableId, name);
      case 11 -> new Command.CreateTag(tableId, name, number);
      case 12 -> new Command.DeleteTag(tableId, name, null);
      case 13 ->
          new Command.RegisterNode(
              new NodeInfo(name, "host:" + number, null, List.of(NodeRole.STORAGE), name, false));
      case 14 -> new Command.SetNodeDraining(name, random.nextBoolean());
      case 15 -> new Command.RemoveNode(name);
      case 16 -> new Command.SuspendTable(tableId, random.nextInt(4), step);
      default -> new Command.SetPlacement(number, new PlacementMap(number + 1, 3, List.of()));
    };
  }

  @Test
  void refusesANodeWithAnotherObjectStore() {
    var node = new NodeInfo("n0", "host:1", null, List.of(NodeRole.WORKER), "host", false);
    assertThat(applyCommand(new Command.RegisterNode(node)).isApplied()).isTrue();
    assertThat(applyCommand(new Command.RegisterNode(node, "s3://bucket/")).errorDetail())
        .isEqualTo("node=n0 has object-store=s3://bucket/, but the cluster has object-store=none");
  }

  @Test
  void detectsEveryCorruptedOrTruncatedSnapshotByte() {
    byte[] snapshot = state.encodeSnapshot();
    for (int offset = 0; offset < snapshot.length; offset++) {
      byte[] corrupted = snapshot.clone();
      corrupted[offset] ^= 1;
      for (byte[] damaged : List.of(corrupted, Arrays.copyOf(snapshot, offset))) {
        assertThatThrownBy(() -> state.restoreSnapshot(damaged))
            .hasMessageStartingWith("DATA_UNAVAILABLE");
      }
    }
    byte[] laterVersion = new RecordEnvelope<>("FLCS", 7, String.class).encodeRecord("");
    assertThatThrownBy(() -> state.restoreSnapshot(laterVersion))
        .isInstanceOf(RecordEnvelope.UnsupportedVersionException.class);
    assertThat(state.encodeSnapshot()).isEqualTo(snapshot);
  }

  @Test
  void refusesEveryRequestForAFormerName() {
    applyCommand(new Command.RenameTable(TABLE_ID, "archive", 0));
    var requester = new Requester(null, true, null, "orders");
    assertThat(
            List.<Command>of(
                new Command.SetConsumer(TABLE_ID, "job", 1, null, false, requester),
                new Command.DeleteConsumer(TABLE_ID, "job", null, requester),
                new Command.SetPin(TABLE_ID, "pin", 1, 1000, PinKind.CLIENT, null, requester),
                new Command.DeletePin(TABLE_ID, "pin", null, requester),
                new Command.CreateTag(TABLE_ID, "tag", 1, null, "orders"),
                new Command.DeleteTag(TABLE_ID, "tag", null, null, true, "orders"),
                new Command.DropTable(TABLE_ID, null, "orders")))
        .allSatisfy(command ->
            assertThat(applyCommand(command))
                .isEqualTo(
                    Outcome.createFailure(ErrorCode.TABLE_NOT_FOUND, "table=orders was renamed")));
    assertThat(applyCommand(new Command.DropTable(TABLE_ID, null, "archive")))
        .isEqualTo(Outcome.APPLIED);
  }

  @Test
  void keepsTheLastSnapshotIdOfADroppedNameInItsSnapshot() {
    applyCommand(new Command.DropTable(TABLE_ID, null));
    applyCommand(new Command.ForgetDroppedTable(TABLE_ID, false));
    CoordinatorState restored = new CoordinatorState();
    restored.restoreSnapshot(state.encodeSnapshot());
    for (String name : List.of("orders", "other")) {
      restored.applyEntry(
          new LogEntry(timeMillis, null, new Command.CreateTable(name, name, new byte[0], false)));
    }
    assertThat(restored.listTables())
        .extracting(TableState::maxDroppedSnapshotId)
        .containsExactly(10L, 0L);
  }

  @Test
  void appliesTheSnapshotIdOfAnEvictedNameToEveryName() {
    DroppedNames names = new DroppedNames(1);
    names.recordDrop(state.listTables().getFirst());
    applyCommand(new Command.CreateTable("short", "short", new byte[0], false));
    names.recordDrop(applyCommand(new Command.UpdateHead("short", 0, 1, "m1", 0)).table());
    assertThat(List.of("orders", "short", "other"))
        .extracting(names::getMaxSnapshotId)
        .containsExactly(10L, 1L, 1L);
  }

  @Test
  void readsEntryOfFormatVersion1() {
    LogEntry entry = new LogEntry(5, new RequestId(1, 2, 2, 3), new Command.DropTable("t", null));
    String stored =
        "464c434501bf6a74696d654d696c6c69730569726571756573744964bf68636c69656e7449640168736571"
            + "75656e636502756c6f7765737450656e64696e6753657175656e6365026f6f627365727665645665727369"
            + "6f6e03ff67636f6d6d616e64bf6944726f705461626c65bf677461626c6549646174ffffff5f352cfe";
    assertThat(LogEntry.decodeEntry(HexFormat.of().parseHex(stored))).isEqualTo(entry);
  }
}
