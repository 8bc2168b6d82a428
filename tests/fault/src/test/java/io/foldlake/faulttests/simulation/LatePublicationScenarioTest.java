package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention counts from a snapshot's publication, which can be long after its timestamp. */
class LatePublicationScenarioTest {
  private static Map<String, String> createOptions(String retention) {
    return Map.of("snapshot_retention", retention, "changelog_retention", retention);
  }

  private static void restartNodes(Scenario scenario) {
    scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
  }

  private static void assertHistoryExpired(Scenario scenario) {
    TableState state = scenario.readState();
    assertThat(state.snapshotFloor()).isEqualTo(state.headSnapshotId());
    assertThat(state.changelogFloor()).isEqualTo(state.headSnapshotId());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsHistoryAfterADelayedHeadUpdate(boolean restartsNodes, boolean raisesTimestampFloor) {
    runScenario(
        createOptions("60s"),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var commit = scenario.cluster.startTask(() -> scenario.commitSequence(1, put(2, "b")));
          update.arrival().join();
          scenario.sleepSeconds(1);
          var floorUpdate =
              scenario.cluster.startTask(() -> {
                if (raisesTimestampFloor) {
                  scenario.runTableTask(table -> table.raiseTimestampFloor(Duration.ZERO));
                }
              });
          scenario.sleepSeconds(30);
          update.release().complete(null);
          commit.join();
          floorUpdate.join();
          scenario.readChanges();
          if (restartsNodes) {
            restartNodes(scenario);
          }

          scenario.sleepSeconds(55);
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().snapshotFloor()).isEqualTo(1);
          assertThat(scenario.scanRows(1L)).containsOnlyKeys(1L);
          assertThat(scenario.readSnapshotChanges(2)).hasSize(1);

          scenario.sleepSeconds(30);
          assertHistoryExpired(scenario);
        });
  }

  @Test
  void expiresAlthoughEachCommitterCrashesWithinTheRetention() {
    runScenario(
        createOptions("60s"),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          scenario.readChanges();
          for (int index = 0; index < 7; index++) {
            scenario.findCommitter().crashNode(true, Duration.ofSeconds(1));
            scenario.sleepSeconds(15);
          }
          assertHistoryExpired(scenario);
        });
  }

  @Test
  void expiresAnIdleTableWhoseTimestampFloorKeepsRising() {
    runScenario(
        createOptions("120s"),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          scenario.readChanges();
          for (int index = 0; index < 3; index++) {
            scenario.runTableTask(table -> table.raiseTimestampFloor(Duration.ZERO));
            scenario.sleepSeconds(50);
          }
          assertHistoryExpired(scenario);
        });
  }
}
