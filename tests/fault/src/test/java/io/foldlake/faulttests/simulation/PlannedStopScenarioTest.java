package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.PlacementMap;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that hand over their work before they stop. */
class PlannedStopScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsWhileEveryLiveWorkerIsDraining(boolean losesCommitter) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          SimulatedNode committer = scenario.findCommitter();
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            if (!losesCommitter || !node.equals(committer)) {
              scenario.callCoordinator(
                  (coordinator, _) -> coordinator.setNodeDraining(node.getNodeId(), true));
            }
          }
          if (losesCommitter) {
            committer.crashNode(false, Duration.ofSeconds(30));
          }
          scenario.sleepSeconds(5);

          assertThat(scenario.tryCommit(scenario.findOtherNode(committer), put(1, "later")))
              .isTrue();
          RecoverySteps.createTable(scenario, "other");
          assertThat(RecoverySteps.scanTable(scenario, "other")).containsOnlyKeys(1L);
          scenario.sleepSeconds(30);
        });
  }

  /** Commits without a writer id through all running gateways in turn, until {@code task} ends. */
  private static Duration measureLongestCommitGap(Scenario scenario, CompletableFuture<?> task) {
    EventLoop loop = scenario.cluster.getLoop();
    long acknowledgedNanos = loop.getNowNanos();
    long maxGapNanos = 0;
    List<Long> failedKeys = new ArrayList<>();
    while (!task.isDone()) {
      for (SimulatedNode gateway : scenario.cluster.getNodes()) {
        long key = 1000 + loop.getNowNanos();
        try {
          if (gateway.isServing()) {
            scenario.sendCommit(gateway, null, 0, put(key, "v"));
            maxGapNanos = Math.max(maxGapNanos, loop.getNowNanos() - acknowledgedNanos);
            acknowledgedNanos = loop.getNowNanos();
          }
        } catch (FoldlakeException e) {
          failedKeys.add(key);
          // A request can arrive as the process exits, and then gets no answer.
          if (gateway.isServing()) {
            assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.TEMPORARILY_REFUSED);
          }
        }
        scenario.cluster.getClient().sleep(Duration.ofMillis(20));
      }
    }
    maxGapNanos = Math.max(maxGapNanos, loop.getNowNanos() - acknowledgedNanos);
    assertThat(scenario.scanRows(null).keySet()).noneMatch(failedKeys::contains);
    return Duration.ofNanos(maxGapNanos);
  }

  private static PlacementMap getPlacement(Scenario scenario) {
    return scenario.cluster.getLeader().getContext().membership().getView().placement();
  }

  @Test
  void rollingRestartKeepsCommitsWithin500MillisAndMovesNoCopy() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          PlacementMap placement = getPlacement(scenario);
          CompletableFuture<?> restarts =
              scenario.cluster.startTask(() -> {
                for (SimulatedNode node : scenario.cluster.getNodes()) {
                  node.stopNode(Duration.ofSeconds(2));
                  scenario.sleepSeconds(5);
                }
              });
          assertThat(measureLongestCommitGap(scenario, restarts))
              .isLessThan(Duration.ofMillis(500));
          assertThat(getPlacement(scenario)).isEqualTo(placement);
          assertThat(scenario.findCommitter().getContext().membership().getView().nodes().values())
              .noneMatch(node -> node.isDraining());
        });
  }

  @Test
  void drainedNodesGiveUpLeadershipTableAndBuckets() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          List<SimulatedNode> drained =
              List.of(scenario.cluster.getLeader(), scenario.findCommitter());
          CompletableFuture<?> drain =
              scenario.cluster.startTask(() -> {
                drained.forEach(node ->
                    scenario.callCoordinator(
                        (coordinator, _) -> coordinator.setNodeDraining(node.getNodeId(), true)));
                scenario.sleepSeconds(20);
              });
          assertThat(measureLongestCommitGap(scenario, drain)).isLessThan(Duration.ofMillis(500));
          assertThat(drained)
              .doesNotContain(scenario.cluster.getLeader(), scenario.findCommitter());
          assertThat(scenario.callTable(scenario.findCommitter(), TableHandle::getBucketOwners))
              .doesNotContainAnyElementsOf(drained.stream().map(SimulatedNode::getNodeId).toList());
        });
  }

  @Test
  void nodesThatStopTogetherDoNotWaitForEachOther() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 8, "a"));
          List<CompletableFuture<?>> stops = new ArrayList<>();
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            stops.add(scenario.cluster.startTask(() -> node.stopNode(Duration.ofSeconds(5))));
          }
          scenario.sleepSeconds(3);
          assertThat(stops).allMatch(CompletableFuture::isDone);
          scenario.sleepSeconds(10);
        });
  }
}
