package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.rpc.Transport;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.protocol.CommitterProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rules that apply each commit at most once. */
class SequenceScenarioTest {
  @Test
  void writerStartsAgainAfterItsRetentionOnAnOtherwiseIdleTable() {
    runScenario(
        Map.of("writer_retention", "20s"),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          scenario.commitSequence(2, put(1, "b"));
          scenario.sleepSeconds(15);
          assertThat(scenario.commitSequence(1, put(1, "a")).isDuplicate()).isTrue();
          scenario.sleepSeconds(6);

          assertThat(scenario.commitSequence(1, put(1, "a")).isDuplicate()).isFalse();
          assertThat(scenario.commitSequence(1, put(1, "a")).isDuplicate()).isTrue();
          assertThat(scenario.commitSequence(2, put(1, "c")).isDuplicate()).isFalse();
          assertThat(scenario.readChanges())
              .filteredOn(change -> change.startsWith("+"))
              .containsExactly("+I 1=a", "+U 1=b", "+U 1=a", "+U 1=c");
        });
  }

  @Test
  void appliesDuplicatedSubmissionOnce() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          scenario.cluster.getNetwork().duplicateRequests(CommitterProtocol.SUBMIT);
          scenario.sendCommit(gateway, null, 0, put(1, "a"));
          scenario.sleepSeconds(1);
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void deposedCommitterDoesNotAnswerFromItsStaleHistory() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          String tableId = scenario.readState().tableId();
          SimulatedNode deposed = scenario.findCommitter();
          CommitterProtocol.CommitDescriptor descriptor =
              new CommitterProtocol.CommitDescriptor(
                  1,
                  WRITER_ID,
                  3,
                  0,
                  null,
                  null,
                  0,
                  0,
                  new long[0],
                  1,
                  List.of(),
                  List.of(),
                  0,
                  null,
                  null,
                  Map.of(),
                  null,
                  false,
                  null,
                  null);
          scenario.deposeCommitter(deposed);
          // Through the deposed node, this commit would stop its committer before the one below.
          scenario.commitSequence(scenario.findOtherNode(deposed), 2, put(1, "b"));

          // A gateway that has not heard of the new term sends sequence 3, which is a gap only in
          // the stale history.
          Transport gateway =
              scenario.cluster.getNetwork().connectProcess("stale:1", scenario.cluster.getClient());
          Duration timeout = Duration.ofSeconds(2);
          long sessionId =
              gateway
                  .call(
                      deposed.getAddress(),
                      CommitterProtocol.OPEN,
                      new CommitterProtocol.OpenRequest(tableId, "stale", List.of()),
                      timeout)
                  .join()
                  .sessionId();
          gateway
              .call(
                  deposed.getAddress(),
                  CommitterProtocol.SUBMIT,
                  new CommitterProtocol.SubmitRequest(sessionId, 0, List.of(descriptor)),
                  timeout)
              .join();
          List<CommitterProtocol.CommitOutcome> outcomes = new ArrayList<>();
          scenario.cluster.waitUntil(
              "the commit has an outcome",
              () ->
                  outcomes.addAll(
                      gateway
                          .call(
                              deposed.getAddress(),
                              CommitterProtocol.POLL,
                              new CommitterProtocol.PollRequest(
                                  sessionId, 0, 1, -1, 0, Long.MAX_VALUE),
                              timeout)
                          .join()
                          .outcomes()));
          assertThat(outcomes)
              .extracting(CommitterProtocol.CommitOutcome::errorCode)
              .containsExactly(ErrorCode.TEMPORARILY_REFUSED);
        });
  }

  @Test
  void refusesPipelinedSuccessorOfReusedSequence() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          List<CompletableFuture<CommitResult>> results =
              scenario.queryTable(table -> {
                try (CommitBuilder first = table.beginCommit(WRITER_ID, 1)) {
                  TABLE.appendOperations(first, List.of(put(1, "other")), 1);
                  CompletableFuture<CommitResult> firstResult = first.submitCommit();
                  try (CommitBuilder second = first.beginNextCommit()) {
                    TABLE.appendOperations(second, List.of(put(2, "b")), 1);
                    return List.of(firstResult, second.submitCommit());
                  }
                }
              });
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> Futures.join(results.get(0)));
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, () -> Futures.join(results.get(1)));
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void tellsDeleteFromUpsertOfNeighbouringKey() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitSequence(1, delete(2));
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> scenario.commitSequence(1, put(3, "")));
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> scenario.commitSequence(1, put(2, "")));
        });
  }

  @Test
  void remembersLast64SequencesAfterTheirSnapshotsExpire() {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          List<CommitResult> results = new ArrayList<>();
          for (int sequence = 1; sequence <= 65; sequence++) {
            results.add(scenario.commitSequence(sequence, put(sequence, "a")));
            scenario.readChanges();
          }
          scenario.sleepSeconds(4);
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          assertThat(scenario.commitSequence(2, put(2, "a")))
              .isEqualTo(new CommitResult(results.get(1).snapshotId(), 0, true));
          assertFailure(ErrorCode.SEQUENCE_TOO_OLD, () -> scenario.commitSequence(1, put(1, "a")));
        });
  }

  @Test
  void forgetsWriterAfterWriterRetention() {
    runScenario(
        Map.of("writer_retention", "60s"),
        scenario -> {
          scenario.commitSequence(1, put(1, "a"));
          scenario.commitSequence(2, put(1, "b"));
          shiftClocks(scenario, List.of(scenario.findCommitter()), 60);
          assertThat(scenario.commitSequence(2, put(1, "b")).isDuplicate()).isTrue();
          for (int offsetMinutes : List.of(-60, 60)) {
            shiftClocks(scenario, scenario.cluster.getNodes(), offsetMinutes);
            assertThat(scenario.commitSequence(2, put(1, "b")).isDuplicate()).isTrue();
          }
          scenario.sleepSeconds(49);
          scenario.commitRows();
          assertThat(scenario.commitSequence(2, put(1, "b")).isDuplicate()).isTrue();
          scenario.sleepSeconds(6);
          scenario.commitRows();
          assertFailure(ErrorCode.SEQUENCE_GAP, () -> scenario.commitSequence(2, put(1, "b")));
          assertThat(scenario.commitSequence(1, put(1, "c")).isDuplicate()).isFalse();
          // The history of the writer's first use stays expired when the clocks go back.
          shiftClocks(scenario, scenario.cluster.getNodes(), 0);
          assertThat(scenario.commitSequence(2, put(1, "d")).isDuplicate()).isFalse();
          assertThat(scenario.commitSequence(1, put(1, "c")).isDuplicate()).isTrue();
        });
  }

  /** Sets the clocks, lets heartbeats report them for 2 s, and publishes a snapshot. */
  private static void shiftClocks(Scenario scenario, List<SimulatedNode> nodes, int offsetMinutes) {
    nodes.forEach(node -> node.shiftClock(Duration.ofMinutes(offsetMinutes)));
    scenario.sleepSeconds(2);
    scenario.commitRows();
  }
}
