package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static io.foldlake.faulttests.simulation.Scenario.runWideScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Buckets that change their owner while the table takes commits. */
class OwnershipScenarioTest {
  @Test
  void preloadsALargeBucketBeforeItMoves() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 20, "x".repeat(10_000)));
          SimulatedNode committer = scenario.findCommitter();
          String firstOwner = readOwners(scenario, committer).getFirst();
          for (int key = 20; key < 400; key += 20) {
            scenario.commitRows(putRange(key, key + 20, "x".repeat(10_000)));
          }
          scenario.sleepSeconds(3);
          List<String> owners = readOwners(scenario, committer);
          long preloadCount = scenario.cluster.sumCounter("preloaded_buckets");
          // A drained worker still answers, so its bucket moves only after a preload.
          scenario.callCoordinator(
              (coordinator, _) -> coordinator.setNodeDraining(firstOwner, true));
          scenario.cluster.waitUntil(
              "the drained worker has no bucket",
              () -> !readOwners(scenario, scenario.findCommitter()).contains(firstOwner));
          assertThat(owners).contains(firstOwner);
          assertThat(scenario.cluster.sumCounter("preloaded_buckets")).isGreaterThan(preloadCount);
          scenario.commitRows(putRange(0, 400, "y"));
        });
  }

  @Test
  void takesTheLateAnswerOfAPausedOwnerAndReturnsItsBuckets() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          scenario.growToTwoOwners();
          scenario.cluster.getLogGroup().electLeader(committer.getAddress());
          scenario.sleepSeconds(30);
          List<String> owners = readOwners(scenario, committer);
          SimulatedNode owner =
              scenario.cluster.getNodes().stream()
                  .filter(node -> !node.equals(committer) && owners.contains(node.getNodeId()))
                  .findFirst()
                  .orElseThrow();

          // Once the other owner has finished, no successor can store a file.
          CompletableFuture<Void> successorArrival = new CompletableFuture<>();
          CompletableFuture<Void> release = new CompletableFuture<>();
          long holdFromNanos = scenario.cluster.getLoop().getNowNanos() + 250_000_000;
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("put")
                && call.arguments[0].toString().endsWith(".changelog")
                && !call.node.equals(owner)
                && scenario.cluster.getLoop().getNowNanos() > holdFromNanos) {
              successorArrival.complete(null);
              release.join();
            }
            return call.invokeMethod();
          });
          owner.getProcess().pauseProcess(Duration.ofSeconds(2));
          scenario.sendCommit(committer, null, 0, putRange(0, 20, "y"));
          assertThat(successorArrival).isDone();
          release.complete(null);

          scenario.sleepSeconds(1);
          assertThat(readOwners(scenario, committer)).isEqualTo(owners);
          assertThat(scenario.readChanges())
              .filteredOn(change -> change.endsWith("=y"))
              .hasSize(20);
        });
  }

  @Test
  void returnsItsBucketsToAPausedCommitter() {
    runScenario(
        Map.of(),
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          // The first nodes are the coordinators.
          SimulatedNode gateway =
              scenario.cluster.getNodes().stream()
                  .filter(node -> !node.equals(committer))
                  .findFirst()
                  .orElseThrow();
          scenario.growToTwoOwners();
          scenario.cluster.getLogGroup().electLeader(gateway.getAddress());
          scenario.sleepSeconds(30);
          scenario.sendCommit(gateway, null, 0, putRange(0, 20, "y"));
          List<String> owners = readOwners(scenario, gateway);
          assertThat(owners).contains(committer.getNodeId());

          committer.getProcess().pauseProcess(Duration.ofSeconds(2));
          scenario.sleepSeconds(4);
          assertThat(scenario.findCommitter()).isNotEqualTo(committer);
          assertThat(readOwners(scenario, gateway)).isEqualTo(owners);
        });
  }

  @Test
  void keepsTheOwnersOfASmallBusyTableAcrossAChangeOfCommitter() {
    runWideScenario(
        8,
        scenario -> {
          SimulatedNode committer = scenario.findCommitter();
          SimulatedNode gateway = scenario.findOtherNode(committer);
          // The backlog of this commit adds owners, which the table's size does not justify.
          scenario.commitRows(putRange(0, 1500, "x".repeat(1000)));
          scenario.sendCommit(gateway, null, 0, putRange(0, 20, "y"));
          List<String> owners = readOwners(scenario, gateway);
          assertThat(Set.copyOf(owners)).hasSize(4);

          committer.getProcess().pauseProcess(Duration.ofSeconds(2));
          scenario.sleepSeconds(4);
          assertThat(scenario.findCommitter()).isNotEqualTo(committer);
          assertThat(readOwners(scenario, gateway)).isEqualTo(owners);
        });
  }

  private static List<String> readOwners(Scenario scenario, SimulatedNode node) {
    return scenario.callTable(node, TableHandle::getBucketOwners);
  }
}
