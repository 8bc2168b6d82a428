package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Histories of commits and failovers that have lost, duplicated or misreported writes in other
 * table stores.
 */
class CommitScenarioTest {
  @Test
  void deliversLastChangeOfIdleTableWithoutCompaction() {
    runScenario(
        Map.of(),
        Duration.ofHours(1),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          CompletableFuture<Long> notice =
              scenario.callTable(
                  scenario.findOtherNode(committer), table -> table.awaitSnapshotAfter(0));
          scenario.commitRows(put(1, "a"));
          assertThat(scenario.cluster.getClient().await(notice, Duration.ofSeconds(2))).isTrue();
          assertThat(notice.join()).isEqualTo(1);

          notice =
              scenario.callTable(
                  scenario.findOtherNode(committer), table -> table.awaitSnapshotAfter(1));
          // The committer dies after the head update and before it tells anyone.
          scenario.interceptNextCall(
              "updateHead",
              call -> {
                Object state = call.invokeMethod();
                call.node.crashNode(true, Duration.ofSeconds(3));
                return state;
              });
          var _ =
              scenario.callTable(
                  committer, table -> TABLE.submitCommit(table, null, 0, List.of(put(2, "b"))));
          assertThat(scenario.cluster.getClient().await(notice, Duration.ofSeconds(2))).isTrue();
          assertThat(scenario.readChanges()).containsExactly("+I 1=a", "+I 2=b");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesBucketsFromOwnerThatCannotReachGateway(boolean hasOtherWriter) {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          // With two owners, at least one is not the committer, so a gateway can reach the
          // committer and not that owner.
          scenario.growToTwoOwners();
          List<String> owners = scenario.callTable(committer, TableHandle::getBucketOwners);
          SimulatedNode gateway =
              scenario.cluster.getNodes().reversed().stream()
                  .filter(node -> !node.equals(committer) && !owners.contains(node.getNodeId()))
                  .findFirst()
                  .orElseThrow();
          SimulatedNode owner =
              scenario.cluster.getNodes().stream()
                  .filter(node -> !node.equals(committer) && owners.contains(node.getNodeId()))
                  .findFirst()
                  .orElseThrow();
          // Both ends must still reach the coordinator leader, or one of them would be suspected.
          scenario
              .cluster
              .getLogGroup()
              .electLeader(
                  scenario.cluster.getNodes().stream()
                      .filter(node -> !node.equals(owner) && !node.equals(gateway))
                      .findFirst()
                      .orElseThrow()
                      .getAddress());
          scenario.sleepSeconds(2);
          scenario.cluster.getNetwork().blockLink(owner.getAddress(), gateway.getAddress());
          long startNanos = scenario.cluster.getLoop().getNowNanos();

          scenario.cluster.waitUntil(
              "a commit through that gateway succeeds",
              () -> {
                if (hasOtherWriter) {
                  scenario.sendCommit(committer, null, 0, putRange(0, 20, "z"));
                }
                return scenario
                        .sendCommit(gateway, Scenario.WRITER_ID, 1, putRange(0, 20, "y"))
                        .snapshotId()
                    > 0;
              });

          assertThat(Duration.ofNanos(scenario.cluster.getLoop().getNowNanos() - startNanos))
              .as("simulated time")
              .isLessThan(Duration.ofSeconds(1));
          scenario.sleepSeconds(2);
          assertThat(scenario.callTable(committer, TableHandle::getBucketOwners))
              .doesNotContain(owner.getNodeId());
          scenario.cluster.getNetwork().healLinks();
        });
  }

  @Test
  void keepsLastOperationOfKeyAcrossSpillFiles() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(3, "old"));
          List<History.Operation> operations =
              new ArrayList<>(List.of(put(1, "a"), put(2, "a"), put(3, "a")));
          operations.addAll(List.of(putRange(100, 1100, "x".repeat(100))));
          operations.addAll(List.of(put(1, "b"), delete(2), put(3, "new")));
          scenario.commitRows(operations.toArray(History.Operation[]::new));
          assertThat(scenario.readChanges())
              .filteredOn(change -> !change.endsWith("x"))
              .containsExactlyInAnyOrder("+I 3=old", "+I 1=b", "-U 3=old", "+U 3=new");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsLostReplyOfHeadUpdateAsUnknownAndAppliesRetryOnce(boolean isError) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.interceptNextCall(
              "updateHead",
              call -> {
                call.invokeMethod();
                if (isError) {
                  throw new SimulatedProcess.InjectedError();
                }
                throw new FoldlakeException(ErrorCode.COMMIT_UNKNOWN, "the reply was lost");
              });
          assertFailure(
              ErrorCode.COMMIT_UNKNOWN,
              () -> scenario.sendCommit(scenario.cluster.chooseNode(), WRITER_ID, 1, put(1, "a")));
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.commitSequence(1, put(1, "a")))
              .isEqualTo(new CommitResult(1, 0, true));
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void fencesHeadUpdateThatArrivesAfterItsTimeout() {
    runScenario(
        Map.of(),
        scenario -> {
          CompletableFuture<CallInterceptor.Call> lateCall = new CompletableFuture<>();
          scenario.interceptNextCall(
              "updateHead",
              call -> {
                lateCall.complete(call);
                throw new FoldlakeException(ErrorCode.COMMIT_UNKNOWN, "the request is delayed");
              });
          assertFailure(
              ErrorCode.COMMIT_UNKNOWN,
              () -> scenario.sendCommit(scenario.cluster.chooseNode(), WRITER_ID, 1, put(1, "a")));
          // This answer states that sequence 1 is not applied, so the late update must not apply
          // it.
          assertFailure(ErrorCode.SEQUENCE_GAP, () -> scenario.commitSequence(2, put(2, "b")));
          lateCall.join().invokeMethod();
          assertThat(scenario.readChanges()).isEmpty();
          assertThat(scenario.commitSequence(1, put(1, "a")))
              .isEqualTo(new CommitResult(1, 0, false));
        });
  }

  @Test
  void ignoresUnpublishedStateWhenFormerOwnerReturns() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          SimulatedNode first = scenario.findCommitter();
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var _ =
              scenario.callTable(
                  first,
                  table -> TABLE.submitCommit(table, null, 0, List.of(put(1, "unpublished"))));
          update.arrival().join();
          scenario.deposeCommitter(first);
          scenario.commitSequence(2, put(1, "b"));
          scenario.cluster.getNetwork().healLinks();
          update.release().complete(null);
          scenario.sleepSeconds(2);
          scenario.findCommitter().crashNode(false, Duration.ofSeconds(3));
          scenario.commitSequence(3, put(1, "c"));
          assertThat(scenario.findCommitter()).isEqualTo(first);
          assertThat(scenario.readChanges())
              .containsExactly("+I 1=a", "-U 1=a", "+U 1=b", "-U 1=b", "+U 1=c");
        });
  }

  @Test
  void givesNoBucketsToWorkersThatHaveJustJoined() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          List<String> owners = scenario.queryTable(TableHandle::getBucketOwners);
          assertThat(owners).isNotEmpty();
          for (int count = 0; count < 12; count++) {
            scenario.cluster.addNode();
          }
          scenario.sleepSeconds(3);
          scenario.commitRows(put(1, "b"));
          assertThat(scenario.queryTable(TableHandle::getBucketOwners)).isEqualTo(owners);
        });
  }

  @Test
  void keepsAcknowledgedCommitOnAllReplicasAfterPowerLoss() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          CommitResult result = scenario.commitSequence(1, put(1, "a"));
          scenario
              .cluster
              .getNodes()
              .forEach(
                  node -> node.crashNode(true, Duration.ofSeconds(node.equals(committer) ? 5 : 1)));
          assertThat(scenario.commitSequence(1, put(1, "a")))
              .isEqualTo(new CommitResult(result.snapshotId(), 0, true));
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
          new StorageChecker(scenario.cluster, List.of()).checkTable(SimulatedTable.NAME);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversCommitThatBeganFirstAndFinishedLast(boolean restartsCommitter) {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          SimulatedNode gateway = scenario.findOtherNode(committer);
          try (CommitBuilder first =
              scenario.callTable(gateway, table -> table.beginCommit(null, 0))) {
            TABLE.appendOperations(first, List.of(put(1, "a")), 1);
            long position = scenario.commitRows(put(2, "b"));
            scenario.callCoordinator(
                (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", position));
            if (restartsCommitter) {
              committer.crashNode(false, Duration.ofSeconds(1));
              scenario.sleepSeconds(4);
            }
            assertThat(
                    scenario
                        .cluster
                        .callGateway(gateway, _ -> Futures.join(first.submitCommit()))
                        .snapshotId())
                .isEqualTo(scenario.readState().consumers().get("reader").snapshotId() + 1);
          }
          assertThat(scenario.readChanges()).containsExactly("+I 2=b", "+I 1=a");
        });
  }

  @Test
  void admitsCommitsWhoseRowsOrBeforeImagesExceedMemory() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 1000, "x".repeat(1000)));
          SimulatedNode gateway = scenario.cluster.chooseNode();
          CompletableFuture<?> otherWriter =
              scenario.cluster.startTask(
                  () -> scenario.sendCommit(gateway, null, 0, put(2000, "b")));
          scenario.sendCommit(gateway, null, 0, putRange(0, 1000, "y"));
          otherWriter.join();
          assertThat(scenario.scanRows(null))
              .hasSize(1001)
              .containsEntry(999L, "y")
              .containsEntry(2000L, "b");
        });
  }

  @Test
  void givesSnapshotToCommitsThatChangeNothing() {
    runScenario(
        Map.of(),
        scenario -> {
          assertThat(
                  List.of(
                      scenario.commitRows(delete(9)),
                      scenario.commitRows(put(1, "a")),
                      scenario.commitRows(delete(9)),
                      scenario.commitRows()))
              .containsExactly(1L, 2L, 3L, 4L);
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 4));
          assertThat(scenario.readState().consumers().get("reader").snapshotId()).isEqualTo(4);
        });
  }

  @Test
  void refusesCommitsAtRunBoundAndRecovers() {
    runScenario(
        Map.of("max_sorted_runs", "4"),
        Duration.ofSeconds(20),
        scenario -> {
          for (int index = 0; index < 4; index++) {
            scenario.commitRows(put(1, "v" + index));
          }
          assertFailure(ErrorCode.BACKPRESSURE, () -> scenario.commitRows(put(1, "refused")));
          scenario.commitSequence(1, put(1, "last"));
          assertThat(scenario.readChanges()).endsWith("-U 1=v3", "+U 1=last");
        });
  }
}
