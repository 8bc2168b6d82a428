package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;

import io.foldlake.common.ErrorCode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client's table id must not be that of stored objects that the coordinators do not know. */
class TableIdScenarioTest {
  private static void checkTableId(Scenario scenario, String tableId) {
    scenario.cluster.callAsOperator(
        scenario.cluster.chooseNode(),
        service -> {
          service.checkNoUnrecoveredTable(tableId);
          return true;
        });
  }

  @Test
  void refusesTheIdOfAnUnrecoveredTable() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          String tableId = scenario.readState().tableId();
          scenario.cluster.replaceCoordinators();
          scenario.cluster.waitUntil("every node runs", scenario.cluster::isEveryNodeRunning);
          assertFailure(ErrorCode.TABLE_EXISTS, () -> checkTableId(scenario, tableId));
          checkTableId(scenario, "00000000000000a1");
          scenario.sleepSeconds(10);
          scenario.cluster.callAsOperator(
              scenario.cluster.chooseNode(), service -> service.recoverTables(false, false));
          checkTableId(scenario, tableId);
        });
  }
}
