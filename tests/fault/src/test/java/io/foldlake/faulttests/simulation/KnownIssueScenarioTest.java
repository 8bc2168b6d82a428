package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.TableRescale;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs that stop or delay commits. Each has a file in journal/bugs. */
class KnownIssueScenarioTest {
  @Test
  @ExpectedToFail(
      value = "STOP-37: spill files have no timeout",
      withExceptions = AssertionError.class)
  void answersALargeCommitWhileItsGatewaysDiskStalls() {
    Scenario.runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = scenario.findOtherNode(scenario.findCommitter());
          gateway.getSpillDisk().stallWrites();

          // Unlike callGateway, this has no timeout of the client.
          CompletableFuture<?> answer =
              gateway
                  .getProcess()
                  .submit(() ->
                      Futures.join(
                          scenario.simulatedTable.submitCommit(
                              gateway.getTableService().openTable(SimulatedTable.NAME, null),
                              null,
                              0,
                              List.of(putRange(0, 60, "a".repeat(1000))))));
          scenario.sleepSeconds(60);

          assertThat(answer).as("an acknowledgement or an error").isDone();
        });
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-17: a stream stages its commits with its first bucket count",
      withExceptions = AssertionError.class)
  void preparesACommitOfAStreamFromBeforeARescaleInAsFewChunksAsANewOne() {
    Scenario.runWideScenario(
        1,
        scenario ->
            scenario.callTable(
                scenario.findCommitter(),
                table -> {
                  try (CommitBuilder first = table.beginCommit("earlier", 1)) {
                    countPreparedChunks(scenario, first);
                    TableRescale.rescaleTable(table, 256, null);
                    try (CommitBuilder earlier = first.beginNextCommit();
                        CommitBuilder later = table.beginCommit("later", 1)) {
                      long expectedChunkCount = countPreparedChunks(scenario, later);

                      assertThat(countPreparedChunks(scenario, earlier))
                          .as("the chunks of the earlier stream's commit")
                          .isLessThanOrEqualTo(2 * expectedChunkCount);
                    }
                  }
                  return true;
                }));
  }

  private static long countPreparedChunks(Scenario scenario, CommitBuilder commit) {
    long initialChunkCount = scenario.cluster.sumCounter("prepare_chunks");
    scenario.simulatedTable.appendOperations(
        commit, List.of(putRange(0, 12, "a".repeat(1000))), 100);
    Futures.join(commit.submitCommit());
    return scenario.cluster.sumCounter("prepare_chunks") - initialChunkCount;
  }

  @Test
  @ExpectedToFail(
      value = "STOP-49: a committer keeps its table after any number of failed writes",
      withExceptions = AssertionError.class)
  void commitsWhileTheStoreRefusesOnlyTheCommitter() {
    Scenario.runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          SimulatedNode committer = scenario.findCommitter();
          scenario.cluster.setInterceptor(call -> {
            if (call.node.equals(committer) && call.getMethodName().startsWith("put")) {
              throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "injected status=503");
            }
            return call.invokeMethod();
          });

          SimulatedNode gateway = scenario.findOtherNode(committer);
          boolean isCommitted = false;
          for (int attempt = 0; attempt < 12 && !isCommitted; attempt++) {
            isCommitted = scenario.tryCommit(gateway, put(1, "b"));
            scenario.sleepSeconds(5);
          }

          assertThat(isCommitted).as("a commit within a minute").isTrue();
        });
  }
}
