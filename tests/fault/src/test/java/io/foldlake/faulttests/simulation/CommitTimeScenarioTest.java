package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.CommitTimes;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Once a time has been resolved to a snapshot, no later snapshot gets that time or an earlier one.
 */
class CommitTimeScenarioTest {
  private static long getWallMillis(Scenario scenario) {
    return scenario.queryTable(
        table -> table.getClockSteps().convertToWallTime(table.getClusterTimeMillis()));
  }

  private static long findPosition(Scenario scenario, SimulatedNode gateway, long timeMillis) {
    return scenario.callTable(
        gateway, table -> CommitTimes.findPositionAt(table, table.readHead().state(), timeMillis));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheSnapshotThatHasItsTimestamp(boolean isCommitterDeposed) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          SimulatedNode committer = scenario.findCommitter();
          SimulatedNode gateway = scenario.findOtherNode(committer);
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var commit = scenario.cluster.startTask(() -> scenario.tryCommit(gateway, put(2, "b")));
          update.arrival().join();
          scenario.cluster.getClient().sleep(Duration.ofMillis(50));
          long timeMillis = getWallMillis(scenario);
          AtomicLong position = new AtomicLong();
          var search =
              scenario.cluster.startTask(
                  () -> position.set(findPosition(scenario, gateway, timeMillis)));
          scenario.sleepSeconds(1);
          if (isCommitterDeposed) {
            scenario.deposeCommitter(committer);
            search.join();
            scenario.cluster.getNetwork().healLinks();
          }
          update.release().complete(null);
          search.join();
          commit.join();
          scenario.commitSequence(1, put(3, "c"));

          assertThat(position.get())
              .isEqualTo(isCommitterDeposed ? 1 : 2)
              .isEqualTo(findPosition(scenario, gateway, timeMillis));
        });
  }

  @Test
  void fencesTheSnapshotInFlightWhenAGatewayRaisesTheFloor() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var commit = scenario.cluster.startTask(() -> scenario.commitSequence(1, put(1, "a")));
          update.arrival().join();
          long timeMillis = getWallMillis(scenario);
          scenario.sleepSeconds(1);
          long floorMillis = scenario.queryTable(TableHandle::getClusterTimeMillis);
          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.raiseTimestampFloorInNewTerm(tableId, "gateway", () -> floorMillis));
          assertThat(findPosition(scenario, gateway, timeMillis)).isZero();
          update.release().complete(null);
          commit.join();
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L);
          assertThat(findPosition(scenario, gateway, timeMillis)).isZero();
        });
  }

  @Test
  void keepsTheFloorInTheNextTerm() {
    runScenario(
        Map.of(),
        scenario -> {
          TableState state = scenario.readState();
          long floorMillis = scenario.queryTable(TableHandle::getClusterTimeMillis) + 60_000;
          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.raiseTimestampFloor(tableId, state.term(), floorMillis));
          scenario.deposeCommitter(scenario.findCommitter());
          long snapshotId = scenario.commitSequence(1, put(1, "a")).snapshotId();
          long timestampMillis = scenario.queryTable(table -> table.getTimestampMillis(snapshotId));
          assertThat(timestampMillis).isEqualTo(floorMillis);
        });
  }

  @Test
  void waitsForANearFutureTimeOfAnIdleTableAndRefusesALaterOne() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          scenario.sleepSeconds(60);
          assertThat(scenario.readState().committerNodeId()).isNull();
          long timeMillis = getWallMillis(scenario) + 800;
          assertFailure(
              ErrorCode.SNAPSHOT_NOT_FOUND,
              () -> findPosition(scenario, gateway, timeMillis + 5000));
          assertThat(findPosition(scenario, gateway, timeMillis)).isZero();
          scenario.commitRows(put(1, "a"));
          assertThat(findPosition(scenario, gateway, timeMillis)).isZero();
        });
  }

  @Test
  void refusesATimeBeforeTheRestoreOfABackup() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          long timeMillis = getWallMillis(scenario) - 60_000;
          assertThat(findPosition(scenario, gateway, timeMillis)).isZero();
          assertFailure(
              ErrorCode.SNAPSHOT_EXPIRED,
              () ->
                  scenario.cluster.callGateway(
                      gateway,
                      service -> {
                        TableHandle table =
                            service.createTable(
                                "restored",
                                null,
                                Scenario.TABLE.createDefinition(1, Map.of()),
                                true);
                        return CommitTimes.findPositionAt(
                            table, table.readHead().state(), timeMillis);
                      }));
        });
  }
}
