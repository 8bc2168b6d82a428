package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.RecoverySteps.callService;
import static io.foldlake.faulttests.simulation.RecoverySteps.createTable;
import static io.foldlake.faulttests.simulation.RecoverySteps.recoverTables;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.coordinator.TableState;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** New coordinators use a name of lost ones before {@code cluster recover}. */
class LostNameScenarioTest {
  private static final String NAME = "orders";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesALostPositionInATableCreatedBeforeTheRecovery(boolean isLostTableDropped) {
    runScenario(
        Map.of(),
        scenario -> {
          String lostId = createTable(scenario, NAME);
          if (isLostTableDropped) {
            dropTable(scenario, lostId);
          }
          loseCoordinators(scenario);
          createTable(scenario, "unrelated");
          createTable(scenario, NAME);

          assertRefusesSnapshotId(scenario, NAME);
          recoverTables(scenario, true);
          assertAcceptsSnapshotId(scenario, "unrelated");
        });
  }

  @Test
  void refusesALostPositionInAnEmptyFirstTableCreatedBeforeTheRecovery() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.sendCommit(scenario.cluster.chooseNode(), null, 0, Scenario.put(0, "lost"));
          scenario.cluster.replaceCoordinators();
          scenario.sleepSeconds(10);
          scenario.cluster.callAsOperator(
              scenario.cluster.chooseNode(),
              service ->
                  service.createTable(
                      SimulatedTable.NAME,
                      null,
                      Scenario.TABLE.createDefinition(2, Map.of()),
                      false));
          var state =
              scenario.cluster.callAsOperator(
                  scenario.cluster.chooseNode(),
                  service -> service.openTable(SimulatedTable.NAME, null).readHead().state());
          assertThatThrownBy(() -> state.checkPosition(null, 1))
              .hasMessageStartingWith("TABLE_NOT_FOUND");
        });
  }

  @Test
  void refusesALostPositionInATableRenamedBeforeTheRecovery() {
    runScenario(
        Map.of(),
        scenario -> {
          createTable(scenario, NAME);
          loseCoordinators(scenario);
          String tableId = createTable(scenario, "staging");
          callService(scenario, service -> service.renameTable(tableId, NAME, 0));

          assertRefusesSnapshotId(scenario, NAME);
          recoverTables(scenario, true);
        });
  }

  @Test
  void recoveredTableRefusesThePositionsOfATableThatHadItsNameMeanwhile() {
    runScenario(
        Map.of(),
        scenario -> {
          createTable(scenario, NAME);
          createTable(scenario, "unrelated");
          loseCoordinators(scenario);
          dropTable(scenario, createTable(scenario, NAME));
          recoverTables(scenario, false);

          assertRefusesSnapshotId(scenario, NAME);
          assertAcceptsSnapshotId(scenario, "unrelated");
        });
  }

  @Test
  void recoveredTableAcceptsItsPositionsAfterAnEmptyTableHadItsName() {
    runScenario(
        Map.of(),
        scenario -> {
          createTable(scenario, NAME);
          loseCoordinators(scenario);
          dropTable(scenario, createEmptyTable(scenario));
          recoverTables(scenario, false);

          assertAcceptsSnapshotId(scenario, NAME);
        });
  }

  @Test
  void refusesALostPositionAfterAnEmptyTableKeptTheName() {
    runScenario(
        Map.of(),
        scenario -> {
          createTable(scenario, NAME);
          loseCoordinators(scenario);
          String emptyId = createEmptyTable(scenario);
          recoverTables(scenario, true);
          dropTable(scenario, emptyId);
          createTable(scenario, NAME);

          assertRefusesSnapshotId(scenario, NAME);
        });
  }

  private static String createEmptyTable(Scenario scenario) {
    return callService(
        scenario,
        service ->
            service.createTable(NAME, Scenario.TABLE.createDefinition(1, Map.of())).getTableId());
  }

  private static void loseCoordinators(Scenario scenario) {
    scenario.cluster.replaceCoordinators();
    scenario.sleepSeconds(10);
  }

  private static void dropTable(Scenario scenario, String tableId) {
    callService(
        scenario,
        service -> {
          service.getCoordinator().dropTable(tableId);
          return true;
        });
  }

  private static TableState readState(Scenario scenario, String tableName) {
    return callService(scenario, service -> service.openTable(tableName, null).readHead().state());
  }

  private static void assertRefusesSnapshotId(Scenario scenario, String tableName) {
    TableState state = readState(scenario, tableName);
    state.checkPosition(state.tableId(), 1);
    assertThatThrownBy(() -> state.checkPosition(null, 1))
        .hasMessageStartingWith("TABLE_NOT_FOUND");
  }

  private static void assertAcceptsSnapshotId(Scenario scenario, String tableName) {
    assertThat(readState(scenario, tableName).maxDroppedSnapshotId()).isZero();
  }
}
