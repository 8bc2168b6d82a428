package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.RecoverySteps.assertRefusal;
import static io.foldlake.faulttests.simulation.RecoverySteps.callService;
import static io.foldlake.faulttests.simulation.RecoverySteps.copyCoordinatorState;
import static io.foldlake.faulttests.simulation.RecoverySteps.createTable;
import static io.foldlake.faulttests.simulation.RecoverySteps.emptyDisks;
import static io.foldlake.faulttests.simulation.RecoverySteps.readHeadWallTime;
import static io.foldlake.faulttests.simulation.RecoverySteps.recoverTables;
import static io.foldlake.faulttests.simulation.RecoverySteps.replaceStorageNodes;
import static io.foldlake.faulttests.simulation.RecoverySteps.scanTable;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.foldlake.server.api.RecoveryReport;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage nodes are missing, empty or new while the coordinators are checked or recovered. */
class MissingNodeRecoveryScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToGoOnWithoutALostCatalogWhoseHoldersAreDown(boolean createsTable) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          String tableId = scenario.readState().tableId();
          scenario.cluster.replaceCoordinators();
          recoverTables(scenario, false);
          replaceStorageNodes(scenario)
              .forEach(node -> node.crashNode(true, Duration.ofSeconds(20)));
          scenario.cluster.replaceCoordinators();
          scenario.sleepSeconds(10);

          assertThatThrownBy(() ->
                  scenario.cluster.callGateway(
                      scenario.cluster.getNodes().getFirst(),
                      service ->
                          createsTable
                              ? service.createTable(
                                  SimulatedTable.NAME,
                                  tableId,
                                  Scenario.TABLE.createDefinition(2, Map.of()),
                                  false)
                              : service.recoverTables(false, true)))
              .hasMessageContaining("[added0, added1, added2]");
          scenario.sleepSeconds(20);
          assertThat(recoverTables(scenario, false)).hasSize(1);
        });
  }

  /** The scenario ends by reading every retained snapshot and its changes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesUpNoHistoryWhoseLastCopyIsOnAMissingNode(boolean isReverted) {
    runScenario(
        Map.of(),
        scenario -> {
          byte[] oldState = copyCoordinatorState(scenario);
          scenario.commitRows(put(0, "first"));
          scenario.sleepSeconds(1);
          String tableId = scenario.readState().tableId();
          Map<SimulatedNode, String> changelogNames = new LinkedHashMap<>();
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.hashDurableObjects(tableId).keySet().stream()
                .filter(name -> name.endsWith(".changelog"))
                .findFirst()
                .ifPresent(name -> changelogNames.put(node, name));
          }
          scenario.commitRows(put(0, "second"));
          scenario.runTableTask(TableHandle::compactTable);
          scenario.sleepSeconds(1);
          SimulatedNode holder = List.copyOf(changelogNames.keySet()).getLast();
          changelogNames.remove(holder);
          changelogNames.forEach(SimulatedNode::removeCopy);
          holder.crashNode(true, Duration.ofSeconds(40));
          if (isReverted) {
            scenario.cluster.revertCoordinators(oldState);
            scenario.sleepSeconds(30);
          } else {
            scenario.cluster.replaceCoordinators();
            scenario.sleepSeconds(10);
            assertThat(recoverTables(scenario, false).getFirst().error())
                .contains("start nodes=[%s]".formatted(holder.getNodeId()));
          }
          scenario.sleepSeconds(40);
          if (!isReverted) {
            assertThat(recoverTables(scenario, false).getFirst().error()).isNull();
          }

          assertThat(scenario.readState().changelogFloor()).isZero();
          assertThat(scenario.readState().snapshotFloor()).isZero();
        });
  }

  @Test
  void createsATableAfterARecoveryThatFoundNone() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.sendCommit(scenario.cluster.chooseNode(), null, 0, put(0, "first"));
          String tableId = scenario.readState().tableId();
          scenario.sleepSeconds(12);
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.hashDurableObjects(tableId).keySet().forEach(node::removeCopy);
          }
          scenario.cluster.replaceCoordinators();
          emptyDisks(scenario, 2);
          assertThat(recoverTables(scenario, true).getFirst().error()).contains("DATA_UNAVAILABLE");

          scenario.cluster.callGateway(
              scenario.cluster.chooseNode(),
              service ->
                  service.createTable(
                      SimulatedTable.NAME,
                      null,
                      Scenario.TABLE.createDefinition(2, Map.of()),
                      false));
          assertThat(scenario.commitRows(put(0, "restored"))).isEqualTo(1);
          assertThatThrownBy(() -> scenario.readState().checkPosition(null, 1))
              .hasMessageStartingWith("TABLE_NOT_FOUND");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToShiftSnapshotTimesAfterMissingDisksReturn(boolean acceptsShift) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          String tableId = scenario.readState().tableId();
          // Within the 10 s between catalog copies, so that the head is later than the last copy.
          scenario.sleepSeconds(5);
          scenario.commitRows(put(1, "later"));
          long expectedMillis = readHeadWallTime(scenario);
          List<SimulatedNode> nodes = scenario.cluster.getNodes();
          for (SimulatedNode node : nodes.subList(2, nodes.size())) {
            node.hashDurableObjects(tableId).keySet().forEach(node::removeCopy);
          }
          scenario.cluster.replaceCoordinators();
          List<SimulatedDisk> missingDisks =
              nodes.stream().limit(2).map(SimulatedNode::getDisk).toList();
          emptyDisks(scenario, 2);
          assertThat(recoverTables(scenario, true).getFirst().error()).contains("DATA_UNAVAILABLE");
          String otherId = createTable(scenario, "other");
          scenario.sleepSeconds(5);
          scenario.cluster.cutPower();
          for (int index = 0; index < missingDisks.size(); index++) {
            nodes.get(index).replaceDisk(missingDisks.get(index));
          }
          scenario.sleepSeconds(20);

          assertThatThrownBy(() -> recoverTables(scenario, false))
              .hasMessageContainingAll(
                  "INVALID_ARGUMENT", "table=" + SimulatedTable.NAME + " would move by shift_ms=");
          if (!acceptsShift) {
            callService(
                scenario,
                service -> {
                  service.getCoordinator().dropTable(otherId);
                  return true;
                });
          }
          assertThat(recoverTables(scenario, acceptsShift))
              .singleElement()
              .extracting(RecoveryReport::error)
              .isNull();
          scenario.sleepSeconds(2);
          assertThat(scenario.scanRows(null)).containsOnlyKeys(0L, 1L);
          if (acceptsShift) {
            assertThat(readHeadWallTime(scenario)).isGreaterThan(expectedMillis + 1000);
          } else {
            assertThat(readHeadWallTime(scenario)).isCloseTo(expectedMillis, within(1000L));
          }
        });
  }

  @Test
  void restartDoesNotEndTheRefusalForTwoEmptiedNodes() {
    runScenario(
        Map.of(),
        scenario -> {
          byte[] oldState = copyCoordinatorState(scenario);
          createTable(scenario, "later");
          scenario.cluster.revertCoordinators(oldState);
          emptyDisks(scenario, 2);
          for (int restartCount = 0; restartCount < 2; restartCount++) {
            scenario.sleepSeconds(10);
            assertRefusal(scenario, "[n0, n1]");
            scenario.cluster.cutPower();
          }
          recoverTables(scenario, true);
        });
  }

  @Test
  void nodesThatNeverRestartedDoNotCountAsEmptied() {
    runScenario(
        Map.of(),
        scenario -> {
          replaceStorageNodes(scenario);
          byte[] oldState = copyCoordinatorState(scenario);
          createTable(scenario, "later");
          scenario.cluster.getNodes().stream()
              .limit(3)
              .forEach(node -> node.crashNode(false, Duration.ofSeconds(1)));
          scenario.cluster.getLogGroup().getState().restoreSnapshot(oldState);
          scenario.sleepSeconds(10);

          assertThat(scanTable(scenario, "later")).hasSize(1);
        });
  }

  @Test
  void newNodesInPlaceOfLostOnesEndTheWait() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          replaceStorageNodes(scenario).stream().skip(1).forEach(scenario.cluster::destroyNode);
          scenario.cluster.cutPower();
          scenario.cluster.addNode();
          scenario.cluster.addNode();
          scenario.sleepSeconds(45);

          assertThat(scenario.tryCommit(scenario.cluster.chooseNode(), put(1, "later"))).isTrue();
        });
  }
}
