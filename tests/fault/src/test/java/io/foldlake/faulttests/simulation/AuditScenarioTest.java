package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The status learns of a lost object in every state of the table's committer. */
class AuditScenarioTest {
  private static long countMissingObjects(Scenario scenario, SimulatedNode node, TableState state) {
    return scenario.cluster.callGateway(
        node, service -> Futures.join(service.auditTable(state, true)).missingObjects().count());
  }

  /** Runs {@code check} while no node has the object {@code name}. */
  private static void runWithoutObject(
      Scenario scenario, SimulatedNode node, String name, Runnable check) {
    ByteBuffer content =
        scenario.cluster.callGateway(
            node,
            _ -> {
              ByteBuffer bytes = node.getStore().readObject(name);
              node.getStore().delete(List.of(name));
              return bytes;
            });
    check.run();
    // A running node refuses the name of an object that it has deleted.
    scenario.cluster.cutPower();
    scenario.sleepSeconds(10);
    scenario.cluster.callGateway(
        node,
        _ -> {
          node.getStore().put(name, List.of(content));
          return true;
        });
  }

  @Test
  void reportsALostHeadThatKeepsTheCommitterFromStarting() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          TableState state = scenario.readState();
          SimulatedNode committer = scenario.findCommitter();
          SimulatedNode node = scenario.findOtherNode(committer);
          runWithoutObject(
              scenario,
              node,
              state.headManifest(),
              () -> {
                committer.crashNode(false, Duration.ofMillis(100));
                scenario.sleepSeconds(10);
                assertThat(countMissingObjects(scenario, node, state)).isEqualTo(1);
              });
          scenario.sleepSeconds(5);
          assertThat(countMissingObjects(scenario, node, state)).isZero();
        });
  }

  @Test
  void reportsALostObjectSoonAfterAnAuditThatWaitedForANode() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          TableState state = scenario.readState();
          SimulatedNode node = scenario.cluster.chooseNode();
          Scenario.HeldCall listing = scenario.holdNextCall("visitPages");
          assertThat(countMissingObjects(scenario, node, state)).isZero();
          scenario.sleepSeconds(4);
          listing.release().complete(null);
          for (int second = 0; second < 6; second++) {
            scenario.commitRows(put(1, "v" + second));
            scenario.sleepSeconds(1);
          }
          runWithoutObject(
              scenario,
              node,
              scenario.readState().headManifest(),
              () -> assertThat(countMissingObjects(scenario, node, state)).isEqualTo(1));
        });
  }
}
