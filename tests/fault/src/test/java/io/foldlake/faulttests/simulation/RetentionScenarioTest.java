package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.SHORT_RETENTION;
import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.changelog.ChangelogProjection;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.ChangelogFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Races of expiry and orphan collection with readers and commits. */
class RetentionScenarioTest {
  private static void overwriteAndCompact(Scenario scenario, int commitCount) {
    for (int index = 0; index < commitCount; index++) {
      scenario.commitRows(putRange(0, 8, "v" + index));
    }
    scenario.runTableTask(TableHandle::compactTable);
    scenario.readChanges();
  }

  @Test
  void keepsEarliestSnapshotReadableAfterEachDeletion() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          AtomicInteger deletionCount = new AtomicInteger();
          overwriteAndCompact(scenario, 8);
          scenario.cluster.setInterceptor(call -> {
            if (!call.getMethodName().equals("delete")) {
              return call.invokeMethod();
            }
            for (Object name : (Collection<?>) call.arguments[0]) {
              call.node.getStore().delete(List.of((String) name));
              deletionCount.incrementAndGet();
              // Server code would log a typed error and continue, so the check runs in a task whose
              // failure is fatal.
              scenario
                  .cluster
                  .startTask(() -> {
                    scenario.checkStoredObjects(call.node);
                    long floor = scenario.readState().changelogFloor();
                    scenario.callCoordinator((coordinator, tableId) -> {
                      coordinator.setConsumer(tableId, "reader", floor);
                      var _ = coordinator.updateConsumer(tableId, "reader", null, null);
                    });
                  })
                  .join();
            }
            return null;
          });
          scenario.sleepSeconds(15);
          assertThat(deletionCount).hasValueGreaterThan(12);
        });
  }

  @Test
  void expiresNeitherEarlyNorLateWhenCommitterClockJumps() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 0));
          overwriteAndCompact(scenario, 2);
          SimulatedProcess committer = scenario.findCommitter().getProcess();
          committer.shiftClock(Duration.ofDays(365).toMillis());
          scenario.sleepSeconds(1);
          overwriteAndCompact(scenario, 2);
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().changelogFloor()).isZero();

          committer.shiftClock(0);
          overwriteAndCompact(scenario, 2);
          scenario.sleepSeconds(15);
          assertThat(scenario.readState().snapshotFloor())
              .isEqualTo(scenario.readState().headSnapshotId());
        });
  }

  @Test
  void refusesExpiredPositionAndResumesAtFloor() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 0));
          for (int index = 1; index <= 10; index++) {
            scenario.commitRows(put(index, "a"));
          }
          // An unflushed file outlives its changelog's expiry.
          scenario.runTableTask(TableHandle::compactTable);
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          Supplier<List<ByteBuffer>> fileRead =
              scenario.callTable(
                  gateway,
                  table -> {
                    table.readHead();
                    ChangelogFile file = table.getChangelogFiles(1).getFirst();
                    var projection =
                        new ChangelogProjection(
                            1,
                            file.file().sizeBytes(),
                            0,
                            List.of(),
                            file.buckets(),
                            new BitSet(),
                            false);
                    return () -> table.readChangelog(file, projection);
                  });
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 5));
          scenario.sleepSeconds(4);

          assertFailure(
              ErrorCode.SNAPSHOT_EXPIRED,
              () -> scenario.cluster.callGateway(gateway, _ -> fileRead.get()));
          assertFailure(ErrorCode.SNAPSHOT_EXPIRED, () -> scenario.readSnapshotChanges(3));
          assertFailure(
              ErrorCode.SNAPSHOT_EXPIRED,
              () ->
                  scenario.callCoordinator(
                      (coordinator, tableId) -> coordinator.setConsumer(tableId, "late", 2)));
          assertFailure(ErrorCode.SNAPSHOT_EXPIRED, () -> scenario.scanRows(6L));
          assertFailure(ErrorCode.SNAPSHOT_NOT_FOUND, () -> scenario.readSnapshotChanges(51));
          List<History.Change> changes = scenario.readSnapshotChanges(6);
          assertThat(changes).extracting(History.Change::key).containsExactly(6L);
        });
  }

  @Test
  void keepsSnapshotWhileItIsScanned() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          scenario.commitRows(put(1, "a"));
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          try (SnapshotReader reader =
              scenario.callTable(gateway, table -> table.openSnapshot(null))) {
            overwriteAndCompact(scenario, 2);
            // Longer than a lease, which the gateway must renew.
            scenario.sleepSeconds(40);
            Map<Long, String> rows =
                scenario.cluster.callGateway(gateway, _ -> TABLE.scanRows(reader));
            assertThat(rows).isEqualTo(Map.of(1L, "a"));
          }
          scenario.sleepSeconds(3);
          assertFailure(ErrorCode.SNAPSHOT_EXPIRED, () -> scenario.scanRows(1L));
        });
  }

  /** {@code RetentionTest} in the table module fails each operation of a collection in turn. */
  @Test
  void keepsTagWhileReadsOfCollectionFail() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          scenario.commitRows(putRange(0, 8, "tagged"));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.createTag(tableId, "first", 1));
          overwriteAndCompact(scenario, 40);
          AtomicInteger failureCount = new AtomicInteger();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().startsWith("read")
                && scenario.cluster.getLoop().drawChance(0.2)) {
              failureCount.incrementAndGet();
              throw new FoldlakeException(
                  ErrorCode.DATA_UNAVAILABLE, "the read was failed on purpose");
            }
            return call.invokeMethod();
          });
          for (int round = 0; round < 3; round++) {
            // A restart empties the caches, so that the collection has to read.
            scenario
                .cluster
                .getNodes()
                .forEach(node -> node.crashNode(false, Duration.ofSeconds(1)));
            scenario.cluster.waitUntil(
                "a collection completes",
                () -> {
                  scenario.runTableTask(TableHandle::expireSnapshots);
                  return true;
                });
          }
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          assertThat(failureCount).hasPositiveValue();
          assertThat(scenario.readState().snapshotFloor()).isGreaterThan(40);
          assertThat(scenario.scanRows(1L).values()).hasSize(8).containsOnly("tagged");
        });
  }

  @Test
  void preparesAgainWhenOrphanCollectionOvertakesHeadUpdate() {
    runScenario(
        Map.of(),
        scenario -> {
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          CompletableFuture<?> commit =
              scenario.cluster.startTask(() -> scenario.commitRows(put(1, "a")));
          update.arrival().join();
          scenario.runTableTask(TableHandle::expireSnapshots);
          update.release().complete(null);
          commit.join();
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void publishesCommitWhenOrphanCollectionRunsDuringEveryAttempt() {
    runScenario(
        Map.of(),
        scenario -> {
          AtomicInteger attemptCount = new AtomicInteger();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("updateHead") && attemptCount.incrementAndGet() < 10) {
              scenario
                  .cluster
                  .startTask(() -> scenario.runTableTask(TableHandle::expireSnapshots))
                  .join();
            }
            return call.invokeMethod();
          });
          scenario.commitRows(put(1, "a"));
          assertThat(attemptCount).hasValue(2);
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");

          scenario.runTableTask(TableHandle::expireSnapshots);
          TableState state = scenario.readState();
          assertThat(state.orphanFloor()).isEqualTo(state.collectionEpoch() - 1);
        });
  }

  @Test
  void keepsCommitThatLandsJustBeforeOrphanFloorRises() {
    runScenario(
        Map.of(),
        scenario -> {
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          CompletableFuture<?> commit =
              scenario.cluster.startTask(() -> scenario.commitRows(put(1, "a")));
          update.arrival().join();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("advanceCollectionEpoch")
                && (long) call.arguments[2] > 0) {
              update.release().complete(null);
              commit.join();
            }
            return call.invokeMethod();
          });
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().orphanFloor()).isPositive();
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void commitsAndRepairsWhileTheFirstDiskOfEveryNodeIsFull() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          overwriteAndCompact(scenario, 3);
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.getDisk().setConditions(0, Duration.ofMillis(1), true);
            node.addDisk();
          }
          scenario.cluster.cutPower();
          scenario.cluster.addNode();
          scenario.sleepSeconds(5);
          scenario.commitRows(put(1, "second disk"));
          scenario.cluster.getNodes().getFirst().getDisk().corruptFiles(1);

          new StorageChecker(scenario.cluster, List.of()).checkTable(SimulatedTable.NAME);
          assertThat(scenario.scanRows(null)).containsEntry(1L, "second disk");
        });
  }

  @Test
  void collectsDamagedOrphanThatReappearsOnDrainedNode() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          overwriteAndCompact(scenario, 3);
          SimulatedNode drained = scenario.findCommitter();
          SimulatedDisk oldDisk = drained.getDisk().copyDisk();
          scenario.callCoordinator(
              (coordinator, _) -> coordinator.setNodeDraining(drained.getNodeId(), true));
          StorageChecker checker = new StorageChecker(scenario.cluster, List.of(drained));
          scenario.sleepSeconds(10);
          checker.checkTable(SimulatedTable.NAME);

          String tableId = scenario.readState().tableId();
          List<String> liveNames =
              scenario.cluster.getNodes().stream()
                  .flatMap(node -> node.hashDurableObjects(tableId).keySet().stream())
                  .toList();

          // The restart makes the other nodes forget which objects they deleted.
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          oldDisk.corruptFiles(1);
          assertThat(new DurableFiles(List.of(oldDisk)).locateCopies().keySet())
              .as("the damaged orphans")
              .anyMatch(name -> name.startsWith(tableId + "/") && !liveNames.contains(name));
          drained.replaceDisk(oldDisk);
          checker.checkTable(SimulatedTable.NAME);
        });
  }
}
