package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.Requester;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Data that nothing releases. */
class UnboundedRetentionScenarioTest {
  @Test
  void dropsTombstonesWithoutAVersionInAFullCompaction() {
    AtomicLong dataBytes = new AtomicLong();
    runScenario(
        Rule.VERSION,
        scenario -> {
          scenario.commitRows(new History.Operation(1, "a", 5L));
          scenario.runTableTask(table -> TableRestore.restoreTable(table, 0, null, null));
          scenario.runTableTask(TableHandle::compactTable);
          dataBytes.set(scenario.queryTable(table -> table.readHead().snapshot().sumDataBytes()));
        });
    assertThat(dataBytes).hasValue(0);
  }

  @Test
  void limitsARenewedPinByConsumerMaxLag() {
    AtomicLong changelogFloor = new AtomicLong();
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "1s", "consumer_max_lag", "5s"),
        scenario -> {
          for (int round = 0; round < 10; round++) {
            if (scenario.readState().snapshotFloor() == 0) {
              scenario.callCoordinator((coordinator, tableId) ->
                  coordinator.updateClientPin(
                      tableId,
                      "client:export",
                      0L,
                      Duration.ofSeconds(4),
                      null,
                      new Requester("reader", false, null, null)));
            }
            scenario.commitRows(Scenario.put(1, "a"));
            scenario.sleepSeconds(2);
          }
          changelogFloor.set(scenario.readState().changelogFloor());
          scenario.sleepSeconds(5);
        });
    assertThat(changelogFloor).hasPositiveValue();
  }

  @Test
  void keepsOnlyThePinnedSnapshotAndItsChangelog() {
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "1s"),
        scenario -> {
          long snapshotId = scenario.commitRows(Scenario.put(1, "pinned"));
          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.updateClientPin(
                  tableId,
                  "client:export",
                  snapshotId,
                  Duration.ofHours(1),
                  null,
                  Requester.UNRESTRICTED));
          replaceRowAndExpire(scenario);
          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(snapshotId + 1);
          assertThat(scenario.readState().changelogFloor()).isEqualTo(snapshotId);
          assertThat(scenario.scanRows(snapshotId)).isEqualTo(Map.of(1L, "pinned"));
        });
  }

  @Test
  void keepsOnlyTheSnapshotOfAStalledReader() {
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "1s"),
        scenario -> {
          long snapshotId = scenario.commitRows(Scenario.put(1, "read"));
          SimulatedNode gateway = scenario.findCommitter();
          SnapshotReader reader = scenario.callTable(gateway, table -> table.openSnapshot(null));
          replaceRowAndExpire(scenario);
          assertThat(scenario.readState().changelogFloor()).isGreaterThan(snapshotId + 1);
          assertThat(scenario.scanRows(snapshotId)).isEqualTo(Map.of(1L, "read"));
          // A client can request the other buckets of its scan from any gateway.
          scenario.callTable(
              scenario.findOtherNode(gateway),
              table -> {
                table.openSnapshot(snapshotId).close();
                return true;
              });
          reader.close();
          scenario.sleepSeconds(3);
          assertThat(scenario.readState().listKeptSnapshotIds()).isEmpty();
        });
  }

  @Test
  void keepsTheSnapshotOfAnIncompleteLongReadForItsResumption() {
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "1s"),
        scenario -> {
          long snapshotId = scenario.commitRows(Scenario.put(1, "read"));
          SnapshotReader reader =
              scenario.callTable(scenario.findCommitter(), table -> table.openSnapshot(null));
          replaceRowAndExpire(scenario);

          reader.keepForResumption();
          reader.close();

          scenario.sleepSeconds(20);
          assertThat(scenario.scanRows(snapshotId)).isEqualTo(Map.of(1L, "read"));
          scenario.sleepSeconds(13);
          assertThat(scenario.readState().listKeptSnapshotIds()).isEmpty();
        });
  }

  @Test
  void opensAPinnedSnapshotWhileTheFloorPassesIt() {
    runScenario(
        Map.of("snapshot_retention", "1s"),
        scenario -> {
          long snapshotId = scenario.commitRows(Scenario.put(1, "pinned"));
          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.updateClientPin(
                  tableId,
                  "client:export",
                  snapshotId,
                  Duration.ofHours(1),
                  null,
                  Requester.UNRESTRICTED));
          scenario.commitRows(Scenario.put(1, "later"));
          var delayCount = new AtomicLong();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("setReadPin") && delayCount.getAndIncrement() == 0) {
              call.node.getProcess().sleep(Duration.ofSeconds(4));
            }
            return call.invokeMethod();
          });
          assertThat(scenario.readState().snapshotFloor()).isLessThanOrEqualTo(snapshotId);

          scenario.callTable(
              scenario.findCommitter(),
              table -> {
                table.openSnapshot(snapshotId).close();
                return true;
              });

          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(snapshotId);
        });
  }

  private static void replaceRowAndExpire(Scenario scenario) {
    for (int index = 0; index < 10; index++) {
      scenario.commitRows(Scenario.put(1, "later" + index));
      scenario.readChanges();
      scenario.sleepSeconds(2);
    }
    scenario.runTableTask(TableHandle::compactTable);
    scenario.readChanges();
    scenario.runTableTask(TableHandle::expireSnapshots);
  }
}
