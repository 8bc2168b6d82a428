package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A running read keeps its snapshot, whatever else kept that snapshot when the read began. */
class ReadPinScenarioTest {
  private static void replaceAndExpireRows(Scenario scenario, long sequence) {
    scenario.commitSequence(sequence, put(1, "replacement" + sequence));
    scenario.runTableTask(TableHandle::compactTable);
    scenario.readChanges();
    scenario.sleepSeconds(12);
    scenario.runTableTask(TableHandle::expireSnapshots);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsASnapshotWhoseTagIsDeletedDuringTheRead(boolean isBelowFloor) {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          long snapshotId = scenario.commitRows(put(1, "tagged"));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.createTag(tableId, "tag", snapshotId));
          if (isBelowFloor) {
            replaceAndExpireRows(scenario, 1);
          }
          SnapshotReader reader =
              scenario.callTable(gateway, table -> table.openSnapshot(snapshotId));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.deleteTag(tableId, "tag", null));
          replaceAndExpireRows(scenario, isBelowFloor ? 2 : 1);

          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(snapshotId);
          scenario.callTable(
              gateway,
              table -> {
                try (reader) {
                  assertThat(Scenario.TABLE.lookUpRows(table, snapshotId, 0, List.of(1L)).rows())
                      .isEqualTo(Map.of(1L, "tagged"));
                  return assertThat(Scenario.TABLE.scanRows(reader))
                      .isEqualTo(Map.of(1L, "tagged"));
                }
              });
          assertFailure(ErrorCode.SNAPSHOT_EXPIRED, () -> scenario.scanRows(snapshotId));
          scenario.sleepSeconds(1);
          assertThat(scenario.readState().listKeptSnapshotIds()).isEmpty();
        });
  }

  @Test
  void pinsANewReadAfterTheLeaseOfAnOpenOneHasEnded() {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          long expiredId = scenario.commitRows(put(1, "first"));
          var _ = scenario.callTable(gateway, table -> table.openSnapshot(null));
          gateway.getProcess().pauseProcess(Duration.ofSeconds(100));
          scenario.sleepSeconds(35);
          replaceAndExpireRows(scenario, 1);
          scenario.sleepSeconds(70);
          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(expiredId);

          long snapshotId =
              scenario.callTable(
                  gateway, table -> table.openSnapshot(null).getSnapshot().getSnapshotId());
          Map<Long, String> expectedRows = scenario.scanRows(snapshotId);
          replaceAndExpireRows(scenario, 2);
          assertThat(scenario.readState().listKeptSnapshotIds()).containsExactly(snapshotId);
          assertThat(scenario.scanRows(snapshotId)).isEqualTo(expectedRows);
        });
  }
}
