package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.WriterCommit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rules by which a takeover of a writer id stops its former instances. */
class FencingScenarioTest {
  @Test
  void refusesFormerEpochAtEverySequenceAfterCheckpointsAndPowerLoss() {
    runScenario(
        Map.of(),
        scenario -> {
          long formerEpoch = takeOver(scenario, 0);
          commitRows(scenario, formerEpoch, 2, put(1, "a"));
          long epoch = takeOver(scenario, formerEpoch);
          commitRows(scenario, epoch, 4, put(2, "b"));
          for (int index = 0; index < 70; index++) {
            scenario.commitRows();
          }
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));

          assertThat(commitRows(scenario, formerEpoch, 2, put(1, "a")).isDuplicate()).isTrue();
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> commitRows(scenario, formerEpoch, 3));
          assertFailure(
              ErrorCode.SEQUENCE_REUSED, () -> commitRows(scenario, formerEpoch, 4, put(2, "b")));
          assertFailure(
              ErrorCode.SEQUENCE_REUSED,
              () -> commitRows(scenario, formerEpoch, 5, put(3, "stale")));
          commitRows(scenario, epoch, 5, put(3, "c"));
          assertThat(scenario.readChanges()).containsExactly("+I 1=a", "+I 2=b", "+I 3=c");
        });
  }

  @Test
  void ignoresLateAttemptOfTakeover() {
    runScenario(
        Map.of(),
        scenario -> {
          long epoch = takeOver(scenario, 0);
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> takeOver(scenario, 0));
          assertThat(commitRows(scenario, epoch, 2, put(1, "a")).isDuplicate()).isFalse();
        });
  }

  @Test
  void givesOneOfTwoConcurrentTakeoversTheWriter() {
    runScenario(
        Map.of(),
        scenario -> {
          List<CompletableFuture<CommitResult>> results =
              scenario.queryTable(table ->
                  List.of(
                      table.takeOverWriter(WRITER_ID, 0L, SimulatedTable.NAME),
                      table.takeOverWriter(WRITER_ID, 0L, SimulatedTable.NAME)));
          long epoch = Futures.join(results.get(0)).snapshotId();
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> Futures.join(results.get(1)));
          assertThat(readLastCommit(scenario).writerEpoch()).isEqualTo(epoch);
        });
  }

  @Test
  void takesOverAmongPipelinedCommitsAndKeepsTheirLastPosition() {
    runScenario(
        Map.of(),
        scenario -> {
          long formerEpoch = takeOver(scenario, 0);
          List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
          CompletableFuture<CommitResult> takeover =
              scenario.queryTable(table -> {
                for (long sequence = 2; sequence <= 4; sequence++) {
                  commits.add(submitCommit(table, formerEpoch, sequence, put(sequence, "former")));
                }
                CompletableFuture<CommitResult> result =
                    table.takeOverWriter(WRITER_ID, formerEpoch, SimulatedTable.NAME);
                // The former instance keeps four commits in flight until the takeover is published.
                for (int index = 0; !result.isDone(); index++) {
                  commits.add(
                      submitCommit(table, formerEpoch, index + 5, put(index + 5, "former")));
                  scenario
                      .cluster
                      .getClient()
                      .await(commits.get(index).handle((_, _) -> true), Duration.ofSeconds(5));
                  assertThat(index).isLessThan(20);
                }
                return result;
              });
          long epoch = Futures.join(takeover).snapshotId();
          long publishedCount =
              commits.stream()
                  .filter(commit -> commit.handle((_, error) -> error == null).join())
                  .count();

          WriterCommit last = readLastCommit(scenario);
          assertThat(publishedCount).isBetween(3L, commits.size() - 1L);
          assertThat(last.writerEpoch()).isEqualTo(epoch);
          assertThat(last.sequence()).isEqualTo(publishedCount + 2);
          assertThat(last.sourcePosition()).isEqualTo(Long.toString(publishedCount + 1));
          assertThat(scenario.scanRows(null)).hasSize((int) publishedCount);
        });
  }

  @Test
  void refusesFormerEpochAfterTheWriterHasExpired() {
    runScenario(
        Map.of("writer_retention", "1s"),
        scenario -> {
          long formerEpoch = takeOver(scenario, 0);
          scenario.sleepSeconds(2);
          scenario.commitRows();
          takeOver(scenario, 0);
          assertFailure(
              ErrorCode.SEQUENCE_REUSED,
              () -> commitRows(scenario, formerEpoch, 2, put(1, "stale")));
        });
  }

  private static long takeOver(Scenario scenario, long expectedEpoch) {
    return scenario
        .queryTable(table ->
            Futures.join(table.takeOverWriter(WRITER_ID, expectedEpoch, SimulatedTable.NAME)))
        .snapshotId();
  }

  private static CommitResult commitRows(
      Scenario scenario, long epoch, long sequence, History.Operation... operations) {
    return scenario.queryTable(
        table -> Futures.join(submitCommit(table, epoch, sequence, operations)));
  }

  private static CompletableFuture<CommitResult> submitCommit(
      TableHandle table, long epoch, long sequence, History.Operation... operations) {
    try (CommitBuilder commit = table.beginCommit(WRITER_ID, sequence)) {
      commit.setWriterEpoch(epoch);
      TABLE.appendOperations(commit, List.of(operations), 100);
      commit.setSourcePosition(Long.toString(sequence));
      return commit.submitCommit();
    }
  }

  private static WriterCommit readLastCommit(Scenario scenario) {
    return scenario.queryTable(
        table -> table.readHead().snapshot().getLastWriterCommit(WRITER_ID).orElseThrow());
  }
}
