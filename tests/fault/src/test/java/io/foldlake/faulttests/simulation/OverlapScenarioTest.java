package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableAlteration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Rounds that are prepared while an earlier one is not published. */
class OverlapScenarioTest {
  /** Submits a commit, and waits until it can have a round of its own. */
  private static CompletableFuture<CommitResult> submitCommit(
      Scenario scenario, SimulatedNode gateway, long sequence, History.Operation... operations) {
    CompletableFuture<CommitResult> result =
        scenario.callTable(
            gateway, table -> TABLE.submitCommit(table, WRITER_ID, sequence, List.of(operations)));
    scenario.cluster.getClient().sleep(ServerSettings.GROUP_INTERVAL.plusMillis(50));
    return result;
  }

  /** Submits the values {@code v1} to {@code vCOUNT} of key 1, as the sequences from 1. */
  private static List<CompletableFuture<CommitResult>> submitUpdates(
      Scenario scenario, SimulatedNode gateway, int count) {
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int sequence = 1; sequence <= count; sequence++) {
      results.add(submitCommit(scenario, gateway, sequence, put(1, "v" + sequence)));
    }
    return results;
  }

  private static List<Long> awaitSnapshotIds(List<CompletableFuture<CommitResult>> results) {
    return results.stream().map(result -> Futures.join(result).snapshotId()).toList();
  }

  private static long findKey(int bucket) {
    return LongStream.range(1000, 2000)
        .filter(key -> Scenario.getBucket(key) == bucket)
        .findFirst()
        .orElseThrow();
  }

  private static long countPrepares(Scenario scenario) {
    return scenario.cluster.sumCounter("prepare_chunks");
  }

  @Test
  void preparesTwoSuccessorsOnceAndShowsNoneBeforeItsPublication() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var results = submitUpdates(scenario, gateway, 4);

          assertThat(countPrepares(scenario)).isEqualTo(3);
          assertThat(results).noneMatch(CompletableFuture::isDone);
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            assertThat(
                    scenario
                        .callTable(node, table -> TABLE.lookUpRows(table, null, 0, List.of(1L)))
                        .rows())
                .isEmpty();
          }
          update.release().complete(null);

          assertThat(awaitSnapshotIds(results)).containsExactly(1L, 2L, 3L, 4L);
          assertThat(countPrepares(scenario)).isEqualTo(4);
          assertThat(scenario.readChanges())
              .containsExactly(
                  "+I 1=v1", "-U 1=v1", "+U 1=v2", "-U 1=v2", "+U 1=v3", "-U 1=v3", "+U 1=v4");
        });
  }

  @Test
  void preparesSuccessorsAgainAfterRefusedHeadUpdate() {
    runScenario(
        Map.of(),
        scenario -> {
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var results = submitUpdates(scenario, scenario.findCommitter(), 3);

          // The orphan floor passes the files of all three rounds, which are then deleted.
          scenario.runTableTask(TableHandle::expireSnapshots);
          update.release().complete(null);

          assertThat(awaitSnapshotIds(results)).containsExactly(1L, 1L, 1L);
          assertThat(scenario.readChanges())
              .containsExactly("+I 1=v1", "-U 1=v1", "+U 1=v2", "-U 1=v2", "+U 1=v3");
        });
  }

  @Test
  void publishesNoSuccessorInPlaceOfRefusedRound() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          TableState unchanged = scenario.readState();
          var release = new CompletableFuture<Void>();
          scenario.interceptNextCall("updateHead", _ -> release.thenApply(_ -> unchanged).join());
          var results = submitUpdates(scenario, gateway, 2);

          release.complete(null);

          assertThat(awaitSnapshotIds(results)).containsExactly(1L, 1L);
          assertThat(scenario.readChanges()).containsExactly("+I 1=v1", "-U 1=v1", "+U 1=v2");
        });
  }

  @Test
  void refusesSuccessorsOfRoundWithUnknownOutcome() {
    runScenario(
        Map.of(),
        scenario -> {
          var release = new CompletableFuture<Void>();
          scenario.interceptNextCall(
              "updateHead",
              call -> {
                call.invokeMethod();
                release.join();
                throw new FoldlakeException(ErrorCode.COMMIT_UNKNOWN, "the reply was lost");
              });
          var results = submitUpdates(scenario, scenario.findCommitter(), 2);
          assertThat(countPrepares(scenario)).isEqualTo(2);

          release.complete(null);

          assertFailure(ErrorCode.COMMIT_UNKNOWN, () -> Futures.join(results.get(0)));
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, () -> Futures.join(results.get(1)));
          assertThat(scenario.commitSequence(2, put(1, "other")))
              .isEqualTo(new CommitResult(2, 0, false));
          assertThat(scenario.readChanges()).containsExactly("+I 1=v1", "-U 1=v1", "+U 1=other");
        });
  }

  @Test
  void answersRepetitionOfCommitInFlightOnlyAfterItsPublication() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          submitUpdates(scenario, gateway, 2);

          var repetition = submitCommit(scenario, scenario.findOtherNode(gateway), 1, put(1, "v1"));
          assertThat(repetition).isNotDone();
          update.release().complete(null);

          assertThat(Futures.join(repetition)).isEqualTo(new CommitResult(1, 0, true));
          assertThat(scenario.readChanges()).containsExactly("+I 1=v1", "-U 1=v1", "+U 1=v2");
        });
  }

  @Test
  void discardsCallThatBuildsOnResultThatWasNotChosen() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          SimulatedNode committer = scenario.findCommitter();
          List<String> owners = scenario.callTable(committer, TableHandle::getBucketOwners);
          int bucket = owners.get(0).equals(committer.getNodeId()) ? 1 : 0;
          long key = findKey(bucket);
          long firstId = scenario.commitRows(put(key, "a"));
          long prepareCount = countPrepares(scenario);
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          scenario.cluster.getNodes().stream()
              .filter(node -> node.getNodeId().equals(owners.get(bucket)))
              .forEach(owner -> owner.getProcess().pauseProcess(Duration.ofSeconds(3)));

          var results =
              List.of(
                  submitCommit(
                      scenario, committer, 1, put(key, "b"), put(findKey(1 - bucket), "b")),
                  submitCommit(scenario, committer, 2, put(key, "c")));
          scenario.sleepSeconds(4);

          // The other owner and a substitute prepared the first round, and the resumed owner both.
          assertThat(countPrepares(scenario) - prepareCount).isEqualTo(4);
          update.release().complete(null);
          assertThat(awaitSnapshotIds(results)).containsExactly(firstId + 1, firstId + 2);
          assertThat(scenario.callTable(committer, TableHandle::getBucketOwners)).isEqualTo(owners);
          assertThat(scenario.readChanges()).endsWith("-U " + key + "=b", "+U " + key + "=c");
        });
  }

  @Test
  void appliesEveryCommitIfBucketsMoveAwayAndBackDuringRound() {
    Scenario.runWideScenario(
        16,
        scenario -> {
          SimulatedCluster cluster = scenario.cluster;
          scenario.commitRows(Scenario.putRange(10_000, 13_000, "x".repeat(1000)));
          SimulatedNode committer = scenario.findCommitter();
          SimulatedNode paused = scenario.findOtherNode(committer);
          awaitOwnerCount(scenario, committer, 4);
          paused.getProcess().pauseProcess(Duration.ofSeconds(3));
          awaitOwnerCount(scenario, committer, 3);
          var prepares = new CompletableFuture<Void>();
          cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("hasSpaceForCommits") && !call.node.equals(committer)) {
              prepares.join();
            }
            return call.invokeMethod();
          });
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var results =
              new ArrayList<>(
                  List.of(
                      submitCommit(scenario, committer, 1, Scenario.putRange(1000, 1100, "a"))));
          scenario.sleepSeconds(4);
          for (long key = 2000; key < 2040; key++) {
            List<History.Operation> row = List.of(put(key, "b"));
            results.add(
                scenario.callTable(committer, table -> TABLE.submitCommit(table, null, 0, row)));
          }

          // The resumed worker gets its buckets back as the second group closes, and loses them
          // again.
          prepares.complete(null);
          scenario.sleepSeconds(1);
          paused.getProcess().pauseProcess(Duration.ofSeconds(5));
          scenario.sleepSeconds(3);
          update.release().complete(null);

          assertThat(scenario.scanRows(awaitSnapshotIds(results).getLast()).keySet())
              .containsAll(LongStream.range(2000, 2040).boxed().toList());
        });
  }

  private static void awaitOwnerCount(Scenario scenario, SimulatedNode committer, int ownerCount) {
    scenario.cluster.waitUntil(
        "the table has ownerCount=" + ownerCount,
        () ->
            Set.copyOf(scenario.callTable(committer, TableHandle::getBucketOwners)).size()
                == ownerCount);
  }

  @Test
  void countsRoundsInFlightAgainstMaxSortedRuns() {
    runScenario(
        Map.of("max_sorted_runs", "4"),
        Duration.ofSeconds(2),
        scenario -> {
          for (long key = 1; key <= 3; key++) {
            scenario.commitRows(put(1, "old" + key));
          }
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var results = submitUpdates(scenario, scenario.findCommitter(), 3);
          update.release().complete(null);

          for (long snapshotId : awaitSnapshotIds(results)) {
            int runCount =
                scenario.queryTable(table -> {
                  try (SnapshotReader reader = table.openSnapshot(snapshotId)) {
                    return reader
                        .getSnapshot()
                        .getBuckets()
                        .get(Scenario.getBucket(1))
                        .runs()
                        .size();
                  }
                });
            assertThat(runCount).isLessThanOrEqualTo(4);
          }
        });
  }

  @Test
  void fencesCommitThatArrivesWhileTakeoverIsInFlight() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          scenario.commitSequence(1, put(1, "a"));
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var takeover =
              scenario.callTable(
                  gateway, table -> table.takeOverWriter(WRITER_ID, null, SimulatedTable.NAME));
          update.arrival().join();

          var stale = submitCommit(scenario, gateway, 2, put(1, "stale"));
          update.release().complete(null);

          assertThat(Futures.join(takeover).snapshotId()).isEqualTo(2);
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> Futures.join(stale));
        });
  }

  @Test
  void startsNoRoundWhileAlterationIsInFlight() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          scenario.commitSequence(1, put(1, "a"));
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var alteration =
              new TableAlteration(List.of(), new TreeMap<>(Map.of("max_sorted_runs", "8")));
          var _ = scenario.callTable(gateway, table -> table.alterTable(alteration, null, null));
          update.arrival().join();

          var result = submitCommit(scenario, gateway, 2, put(1, "b"));

          assertThat(countPrepares(scenario)).isEqualTo(1);
          update.release().complete(null);
          assertThat(Futures.join(result).snapshotId()).isEqualTo(3);
        });
  }
}
