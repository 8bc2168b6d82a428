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
import io.foldlake.table.metadata.WriterCommit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rules that let a job resume from the source position that it stored with its rows. */
class SourcePositionScenarioTest {
  @Test
  void publishesPositionAndRowsTogetherWhenPowerFailsDuringCommit() {
    runScenario(
        Map.of(),
        scenario -> {
          commitPosition(scenario, 1, "10", put(1, "a"));
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          CompletableFuture<?> commit =
              scenario.cluster.startTask(() -> commitPosition(scenario, 2, "20", put(1, "b")));
          update.arrival().join();
          assertThat(readLastCommit(scenario).sourcePosition()).isEqualTo("10");
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "a"));

          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          commit.join();
          assertThat(readLastCommit(scenario).sourcePosition()).isEqualTo("20");
          assertThat(scenario.readChanges()).containsExactly("+I 1=a", "-U 1=a", "+U 1=b");
        });
  }

  @Test
  void refusesPipelinedCommitsOfFormerInstanceAfterEmptyCommit() {
    runScenario(
        Map.of(),
        scenario -> {
          commitPosition(scenario, 1, "10", put(1, "a"));
          commitPosition(scenario, 2, "10");

          // The former instance has no rows for position 20, so only the position differs.
          List<CompletableFuture<CommitResult>> results =
              scenario.queryTable(table -> {
                try (CommitBuilder first = table.beginCommit(WRITER_ID, 2)) {
                  first.setSourcePosition("20");
                  CompletableFuture<CommitResult> firstResult = first.submitCommit();
                  try (CommitBuilder second = first.beginNextCommit()) {
                    TABLE.appendOperations(second, List.of(put(1, "stale")), 1);
                    second.setSourcePosition("30");
                    return List.of(firstResult, second.submitCommit());
                  }
                }
              });
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> Futures.join(results.get(0)));
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, () -> Futures.join(results.get(1)));
          assertThat(readLastCommit(scenario).sourcePosition()).isEqualTo("10");
          assertThat(scenario.readChanges()).containsExactly("+I 1=a");
        });
  }

  @Test
  void keepsPositionPastWriterRetentionAndCheckpoints() {
    runScenario(
        Map.of("writer_retention", "1s", "snapshot_retention", "1s"),
        scenario -> {
          commitPosition(scenario, 1, "10", put(1, "a"));
          for (int round = 0; round < 3; round++) {
            scenario.sleepSeconds(2);
            for (int index = 0; index < 33; index++) {
              scenario.commitRows();
            }
            assertThat(readLastCommit(scenario).sourcePosition()).isEqualTo("10");
          }
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          assertThat(commitPosition(scenario, 1, "10", put(1, "a")).isDuplicate()).isTrue();
        });
  }

  @Test
  void refusesMissingEmptyAndOversizedPositions() {
    runScenario(
        Map.of(),
        scenario -> {
          commitPosition(scenario, 1, "x".repeat(CommitBuilder.MAX_SOURCE_POSITION_BYTES));
          assertFailure(ErrorCode.INVALID_ARGUMENT, () -> scenario.commitSequence(2, put(1, "a")));
          for (String position : List.of("", "é".repeat(CommitBuilder.MAX_SOURCE_POSITION_BYTES))) {
            assertFailure(ErrorCode.INVALID_ARGUMENT, () -> commitPosition(scenario, 2, position));
          }
          assertThat(readLastCommit(scenario).sequence()).isEqualTo(1);
        });
  }

  private static CommitResult commitPosition(
      Scenario scenario, long sequence, String position, History.Operation... operations) {
    return scenario.queryTable(table -> {
      try (CommitBuilder commit = table.beginCommit(WRITER_ID, sequence)) {
        TABLE.appendOperations(commit, List.of(operations), 100);
        commit.setSourcePosition(position);
        return Futures.join(commit.submitCommit());
      }
    });
  }

  private static WriterCommit readLastCommit(Scenario scenario) {
    return scenario.queryTable(
        table -> table.readHead().snapshot().getLastWriterCommit(WRITER_ID).orElseThrow());
  }
}
