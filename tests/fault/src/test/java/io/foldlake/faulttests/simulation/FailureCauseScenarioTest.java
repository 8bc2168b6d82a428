package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A failed prepare costs an owner its buckets only if the owner is the cause. */
class FailureCauseScenarioTest {
  @Test
  void keepsOwnersWhileNoNodeCanReadAFile() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          scenario.cluster.cutPower();
          scenario.cluster.awaitStart();
          failDataReads(scenario, _ -> true);
          scenario.sleepSeconds(30);
          List<String> owners = readOwners(scenario);
          assertThat(owners).doesNotHaveDuplicates();

          for (int count = 0; count < 3; count++) {
            assertThat(scenario.tryCommit(scenario.findCommitter(), put(1, "b"))).isFalse();
            assertThat(readOwners(scenario)).isEqualTo(owners);
          }
        });
  }

  @Test
  void replacesTheOnlyOwnerThatCannotReadAFile() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 20, "a"));
          scenario.cluster.cutPower();
          scenario.cluster.awaitStart();
          scenario.sleepSeconds(30);
          String owner = readOwners(scenario).getFirst();
          failDataReads(scenario, node -> node.getNodeId().equals(owner));

          assertThat(scenario.tryCommit(scenario.findCommitter(), putRange(0, 20, "b"))).isTrue();

          scenario.sleepSeconds(1);
          assertThat(readOwners(scenario)).doesNotContain(owner);
        });
  }

  /** Each failed attempt takes 6 s, and further commits that need the file arrive during it. */
  @Test
  void publishesOtherCommitsWhileThoseThatNeedAnUnreadableFileKeepArriving() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 20, "a"));
          scenario.cluster.cutPower();
          scenario.cluster.setInterceptor(call -> {
            if (CommitDelayScenarioTest.isDataCall(call, "read")) {
              call.node.getProcess().sleep(Duration.ofSeconds(3));
              throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no holder answers");
            }
            return call.invokeMethod();
          });
          scenario.cluster.awaitStart();
          scenario.sleepSeconds(30);
          SimulatedNode committer = scenario.findCommitter();
          List<CompletableFuture<CommitResult>> results = new ArrayList<>();
          for (int second = 0; second < 20; second++) {
            List<History.Operation> rows = List.of(put(second, "b"));
            var _ =
                scenario.callTable(
                    committer, table -> Scenario.TABLE.submitCommit(table, null, 0, rows));
            if (second == 2) {
              results.addAll(
                  scenario.callTable(
                      committer,
                      table ->
                          List.of(
                              Scenario.TABLE.submitCommit(
                                  table, "first", 1, List.of(put(1000, "b"))),
                              Scenario.TABLE.submitCommit(table, "first", 2, List.of(put(1, "b"))),
                              Scenario.TABLE.submitCommit(
                                  table, "first", 3, List.of(put(1001, "b"))),
                              Scenario.TABLE.submitCommit(
                                  table, "second", 1, List.of(put(1002, "b"))))));
            }
            scenario.sleepSeconds(1);
          }
          assertThat(Futures.join(results.get(0)).snapshotId())
              .isEqualTo(Futures.join(results.get(3)).snapshotId());
          results
              .subList(1, 3)
              .forEach(result ->
                  Scenario.assertFailure(
                      ErrorCode.TEMPORARILY_REFUSED, () -> Futures.join(result)));
          scenario.sleepSeconds(20);
        });
  }

  private static void failDataReads(Scenario scenario, Predicate<SimulatedNode> isAffected) {
    scenario.cluster.setInterceptor(call -> {
      if (CommitDelayScenarioTest.isDataCall(call, "read") && isAffected.test(call.node)) {
        throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "no intact copy");
      }
      return call.invokeMethod();
    });
  }

  @Test
  void keepsOwnersWhileAGatewayIsSlow() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = findIdleGateway(scenario);
          List<String> owners = readOwners(scenario);

          // Its spill files take several seconds to read.
          gateway.getHardware().setDiskSlowdown(20_000);
          for (int count = 0; count < 2; count++) {
            assertThat(scenario.tryCommit(gateway, putRange(0, 40, "x".repeat(1000)))).isFalse();
          }
          gateway.getHardware().setDiskSlowdown(1);

          scenario.sleepSeconds(1);
          assertThat(readOwners(scenario)).isEqualTo(owners);
        });
  }

  @Test
  void replacesTheOnlyOwnerThatCannotReachAGateway() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          SimulatedNode gateway = findIdleGateway(scenario);
          String committerId = scenario.findCommitter().getNodeId();
          String owner =
              readOwners(scenario).stream()
                  .filter(nodeId -> !nodeId.equals(committerId))
                  .findFirst()
                  .orElseThrow();

          scenario.cluster.getNetwork().blockLink(owner + ":1", gateway.getAddress());
          for (int count = 0; count < 2; count++) {
            assertThat(scenario.tryCommit(gateway, putRange(0, 20, "b"))).isTrue();
          }

          scenario.sleepSeconds(1);
          assertThat(readOwners(scenario)).doesNotContain(owner);
        });
  }

  @Test
  void keepsLargeCommitThroughPauseOfItsGateway() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode gateway = findIdleGateway(scenario);
          Scenario.HeldCall write = scenario.holdNextCall("put");
          CompletableFuture<CommitResult> result =
              scenario.callTable(
                  gateway,
                  table ->
                      TABLE.submitCommit(
                          table, null, 0, List.of(putRange(0, 400, "x".repeat(1000)))));
          write.arrival().join();

          gateway.getProcess().pauseProcess(Duration.ofMillis(900));
          write.release().complete(null);

          assertThat(result.join().snapshotId()).isPositive();
        });
  }

  /** Returns a node that is neither the committer, nor an owner, nor the coordinators' leader. */
  private static SimulatedNode findIdleGateway(Scenario scenario) {
    SimulatedNode committer = scenario.findCommitter();
    scenario.cluster.getLogGroup().electLeader(committer.getAddress());
    scenario.sleepSeconds(30);
    List<String> owners = readOwners(scenario);
    return scenario.cluster.getNodes().reversed().stream()
        .filter(node -> !node.equals(committer) && !owners.contains(node.getNodeId()))
        .findFirst()
        .orElseThrow();
  }

  private static List<String> readOwners(Scenario scenario) {
    return scenario.callTable(scenario.findCommitter(), TableHandle::getBucketOwners);
  }
}
