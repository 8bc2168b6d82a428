package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The check of a table's stored copies. */
class VerificationScenarioTest {
  private static List<String> findLostObjects(Scenario scenario) {
    return findLostObjects(scenario, scenario.cluster.chooseNode());
  }

  private static List<String> findLostObjects(Scenario scenario, SimulatedNode gateway) {
    return scenario.callTable(gateway, table -> table.findLostObjects(10));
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
  void reportsReadErrorsAsUnavailableAndNotAsLoss() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          scenario.cluster.setInterceptor(call -> {
            if (!call.getMethodName().equals("findLostObjects")) {
              return call.invokeMethod();
            }
            setErrorProbability(scenario, 1);
            try {
              return call.invokeMethod();
            } finally {
              setErrorProbability(scenario, 0);
            }
          });

          Scenario.assertFailure(ErrorCode.DATA_UNAVAILABLE, () -> findLostObjects(scenario));

          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          assertThat(findLostObjects(scenario)).isEmpty();
        });
  }

  private static void setErrorProbability(Scenario scenario, double probability) {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.getDisk().setConditions(probability, Duration.ofMillis(1), false);
    }
  }

  @Test
  void waitsForAStalledDiskOnlyOnce() {
    runScenario(
        Map.of(),
        scenario -> {
          for (int key = 0; key < 260; key++) {
            scenario.commitRows(put(key % 2, "v" + key));
          }
          SimulatedNode holder = findHolder(scenario, getChangelogName(scenario, 259));
          holder.getDisk().setConditions(0, Duration.ofDays(1000), false);
          long startNanos = scenario.cluster.getClient().getNanoTime();

          // Not through callTable, whose timeout is below that of a storage call.
          SimulatedNode gateway = scenario.findOtherNode(holder);
          var check =
              gateway
                  .getProcess()
                  .submit(() ->
                      gateway
                          .getTableService()
                          .openTable(SimulatedTable.NAME, null)
                          .findLostObjects(10));
          assertThat(check.join()).isEmpty();

          // A call times out after 60 s of simulated time.
          assertThat(Duration.ofNanos(scenario.cluster.getClient().getNanoTime() - startNanos))
              .isLessThan(Duration.ofSeconds(90));
          setErrorProbability(scenario, 0);
          scenario.cluster.cutPower();
          scenario.sleepSeconds(10);
        });
  }

  @Test
  void ignoresAnObjectThatExpiresWhileAHolderIsDown() {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          scenario.commitRows(put(1, "a"));
          SimulatedNode holder = findHolder(scenario, getChangelogName(scenario, 1));
          Scenario.HeldCall call = scenario.holdNextCall("findLostObjects");
          var check =
              scenario.cluster.startTask(() ->
                  assertThat(findLostObjects(scenario, scenario.findOtherNode(holder))).isEmpty());
          call.arrival().join();
          scenario.commitRows(put(1, "b"));
          scenario.sleepSeconds(3);
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().changelogFloor()).isGreaterThan(1);
          holder.crashNode(false, Duration.ofSeconds(20));
          call.release().complete(null);
          check.join();
          scenario.sleepSeconds(30);
        });
  }

  private static SimulatedNode findHolder(Scenario scenario, String name) {
    String tableId = scenario.readState().tableId();
    return scenario.cluster.getNodes().reversed().stream()
        .filter(node -> node.hashDurableObjects(tableId).containsKey(name))
        .findFirst()
        .orElseThrow();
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
