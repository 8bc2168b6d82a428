package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.api.TableHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The check of a table's stored copies. */
class VerificationScenarioTest {
  private static List<String> findLostObjects(Scenario scenario) {
    return scenario.callTable(scenario.cluster.chooseNode(), table -> table.findLostObjects(10));
  }

  private static String getChangelogName(Scenario scenario, long snapshotId) {
    return scenario.queryTable(table -> {
      table.readHead();
      return table.getChangelogFiles(snapshotId).getFirst().file().getName(table.getTableId());
    });
  }

  @Test
  void findsLostChangelogFilesAtTheEndsOfEachRangeOfSnapshots() {
    runScenario(
        Map.of(),
        scenario -> {
          for (int key = 0; key < 260; key++) {
            scenario.commitRows(put(key % 2, "v" + key));
          }
          List<String> names = new ArrayList<>();
          for (long snapshotId : List.of(1L, 255L, 256L, 260L)) {
            names.add(getChangelogName(scenario, snapshotId));
          }
          assertThat(findLostObjects(scenario)).isEmpty();
          List<SimulatedNode> nodes = scenario.cluster.getNodes();
          nodes.forEach(node -> names.forEach(node::damageCopy));

          assertThat(findLostObjects(scenario)).isEqualTo(names);

          // The second flip of each bit restores the copies for the scenario's final check.
          nodes.forEach(node -> names.forEach(node::damageCopy));
          assertThat(findLostObjects(scenario)).isEmpty();
        });
  }

  @Test
  void reportsNoObjectThatExpiresDuringTheCheck() {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          scenario.commitRows(put(1, "a"));
          var release = new CompletableFuture<Void>();
          var arrival = new CompletableFuture<Void>();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("findLostObjects")) {
              arrival.complete(null);
              release.join();
            }
            return call.invokeMethod();
          });
          var check =
              scenario.cluster.startTask(() -> assertThat(findLostObjects(scenario)).isEmpty());
          arrival.join();
          scenario.commitRows(put(1, "b"));
          scenario.sleepSeconds(3);
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().changelogFloor()).isGreaterThan(1);
          release.complete(null);
          check.join();
        });
  }
}
