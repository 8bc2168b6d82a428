package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static io.foldlake.faulttests.simulation.Scenario.runWideScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bounds of the delay that other work causes to a commit. */
class CommitDelayScenarioTest {
  @Test
  void refusesACommitThatTheRoundOfAnotherTableDelays() {
    runWideScenario(
        4096,
        scenario -> {
          scenario.commitRows(putRange(0, 5000, "a"));
          SimulatedNode committer = scenario.findCommitter();
          TableHandle neighbour =
              scenario.cluster.callGateway(
                  committer,
                  service -> {
                    for (int index = 0; ; index++) {
                      TableHandle table =
                          service.createTable(
                              "other" + index, null, TABLE.createDefinition(4096, Map.of()), false);
                      Futures.join(TABLE.submitCommit(table, null, 0, List.of()));
                      if (committer
                          .getNodeId()
                          .equals(table.readHead().state().committerNodeId())) {
                        Futures.join(
                            TABLE.submitCommit(table, null, 0, List.of(putRange(0, 5000, "a"))));
                        return table;
                      }
                    }
                  });
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var longCommit =
              scenario.cluster.callGateway(
                  committer, _ -> TABLE.submitCommit(neighbour, null, 0, List.of(put(1, "b"))));
          update.arrival().join();
          var delayed =
              scenario.callTable(
                  committer, table -> TABLE.submitCommit(table, null, 0, List.of(put(1, "b"))));
          scenario.sleepSeconds(7);

          assertThat(delayed).isDone();
          assertFailure(ErrorCode.BACKPRESSURE, () -> Futures.join(delayed));
          update.release().complete(null);
          longCommit.join();
          scenario.commitRows(put(2, "b"));
          assertThat(scenario.scanRows(null)).containsEntry(1L, "a").containsEntry(2L, "b");
        });
  }

  @Test
  void refusesARestoreThatDelaysAWriterTooLongUnderAMergeRule() {
    runScenario(
        Rule.PARTIAL_UPDATE,
        scenario -> {
          long targetId = scenario.commitRows(putRange(0, 40, "a".repeat(10_000)));
          scenario.commitRows(putRange(0, 40, "b"));
          scenario.sleepSeconds(5);
          Scenario.HeldCall write = holdNextDataWrite(scenario);
          var restore =
              scenario.cluster.startTask(() ->
                  assertFailure(
                      ErrorCode.LIMIT_EXCEEDED,
                      () ->
                          scenario.queryTable(table ->
                              TableRestore.restoreTable(table, targetId, null, "restore"))));
          write.arrival().join();
          var commit = scenario.cluster.startTask(() -> scenario.commitSequence(1, put(100, "c")));
          scenario.sleepSeconds(20);

          assertThat(commit).isCompleted();
          write.release().complete(null);
          restore.join();
          assertThat(scenario.scanRows(null))
              .containsEntry(0L, "b#null")
              .containsEntry(100L, "c#null");
        });
  }

  @Test
  void refusesARestoreWhosePreparationDelaysAWriterTooLong() {
    runScenario(
        Map.of(),
        scenario -> {
          long targetId = scenario.commitRows(putRange(0, 40, "a".repeat(10_000)));
          scenario.commitRows(putRange(0, 40, "b"));
          scenario.sleepSeconds(5);
          Scenario.HeldCall write = holdNextDataWrite(scenario);
          var restore =
              scenario.cluster.startTask(() ->
                  assertFailure(
                      ErrorCode.LIMIT_EXCEEDED,
                      () ->
                          scenario.queryTable(table ->
                              TableRestore.restoreTable(table, targetId, null, "restore"))));
          write.arrival().join();
          var commit = scenario.cluster.startTask(() -> scenario.commitSequence(1, put(100, "c")));
          scenario.sleepSeconds(20);

          assertThat(commit).isCompleted();
          write.release().complete(null);
          restore.join();
          assertThat(scenario.scanRows(null)).containsEntry(0L, "b").containsEntry(100L, "c");
        });
  }

  @Test
  void publishesASmallCommitBesideALargeOneUnderAMergeRule() {
    List<Boolean> outcomes = new ArrayList<>();
    runScenario(
        Rule.FIRST_ROW,
        scenario -> {
          Scenario.HeldCall write = holdNextDataWrite(scenario);
          var large =
              scenario.cluster.startTask(() ->
                  scenario.tryCommit(
                      scenario.findCommitter(), putRange(0, 40, "a".repeat(10_000))));
          write.arrival().join();
          var small = scenario.cluster.startTask(() -> scenario.commitSequence(1, put(100, "b")));
          scenario.sleepSeconds(2);
          outcomes.add(small.isDone());
          write.release().complete(null);
          large.join();
          small.join();
        });
    assertThat(outcomes).containsExactly(true);
  }

  @Test
  void publishesACommitWhoseGroupHasOneThatNeedsAnUnreadableFile() {
    List<Boolean> outcomes = new ArrayList<>();
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          scenario.cluster.cutPower();
          scenario.cluster.setInterceptor(call -> {
            if (isDataCall(call, "read")) {
              throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no intact copy");
            }
            return call.invokeMethod();
          });
          scenario.cluster.awaitStart();
          scenario.sleepSeconds(10);
          SimulatedNode committer = scenario.findCommitter();
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var first = scenario.cluster.startTask(() -> scenario.tryCommit(committer));
          update.arrival().join();
          var group =
              scenario.callTable(
                  committer,
                  table ->
                      List.of(
                          TABLE.submitCommit(table, null, 0, List.of(put(1, "b"))),
                          TABLE.submitCommit(table, null, 0, List.of(put(1000, "b")))));
          scenario.sleepSeconds(1);
          update.release().complete(null);
          first.join();
          group.forEach(
              commit -> outcomes.add(commit.handle((result, _) -> result != null).join()));
        });
    assertThat(outcomes).containsExactly(false, true);
  }

  static Scenario.HeldCall holdNextDataWrite(Scenario scenario) {
    var held = new Scenario.HeldCall(new CompletableFuture<>(), new CompletableFuture<>());
    scenario.cluster.setInterceptor(call -> {
      if (isDataCall(call, "put") && held.arrival().complete(null)) {
        held.release().join();
      }
      return call.invokeMethod();
    });
    return held;
  }

  private static boolean isDataCall(CallInterceptor.Call call, String methodPrefix) {
    return call.getMethodName().startsWith(methodPrefix)
        && call.arguments[0].toString().endsWith(".parquet");
  }
}
