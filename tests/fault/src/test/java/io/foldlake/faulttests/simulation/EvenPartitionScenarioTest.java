package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.RecoverySteps.createTable;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four data nodes are split two and two, while all reach the coordinators. */
class EvenPartitionScenarioTest {
  private static final int TABLE_COUNT = 8;

  @Test
  void servesEveryTableOnTheChosenSide() {
    assertThat(findStoppedTables(false)).isEmpty();
  }

  @Test
  void servesATableWhoseLastCommitWasOnTheExcludedSide() {
    assertThat(findStoppedTables(true)).isEmpty();
  }

  private static List<String> findStoppedTables(boolean commitsOnBothSides) {
    List<String> stoppedNames = new ArrayList<>();
    runScenario(
        Map.of(),
        scenario -> {
          List<SimulatedNode> nodes = scenario.cluster.getNodes();
          List<String> names =
              IntStream.range(0, TABLE_COUNT).mapToObj(index -> "t" + index).toList();
          names.forEach(name -> createTable(scenario, name));
          for (SimulatedNode first : nodes.subList(0, 2)) {
            for (SimulatedNode second : nodes.subList(2, 4)) {
              scenario.cluster.getNetwork().blockDataLink(first.getAddress(), second.getAddress());
              scenario.cluster.getNetwork().blockDataLink(second.getAddress(), first.getAddress());
            }
          }
          List<CompletableFuture<?>> commits = new ArrayList<>();
          for (SimulatedNode node : commitsOnBothSides ? nodes : List.<SimulatedNode>of()) {
            names.forEach(name ->
                commits.add(scenario.cluster.startTask(() -> tryCommit(scenario, node, name))));
          }
          scenario.cluster.waitUntil(
              "the commits have ended", () -> commits.stream().allMatch(CompletableFuture::isDone));
          scenario.sleepSeconds(20);
          names.stream()
              .filter(name -> nodes.stream().noneMatch(node -> tryCommit(scenario, node, name)))
              .forEach(stoppedNames::add);
          scenario.cluster.getNetwork().healLinks();
          scenario.sleepSeconds(10);
        });
    return stoppedNames;
  }

  private static boolean tryCommit(Scenario scenario, SimulatedNode node, String tableName) {
    try {
      scenario.cluster.callGateway(
          node,
          service ->
              Futures.join(
                  Scenario.TABLE.submitCommit(
                      service.openTable(tableName, null), null, 0, List.of(put(2, "later")))));
      return true;
    } catch (FoldlakeException e) {
      if (!SimulatedCluster.isCausedByFault(e)) {
        throw e;
      }
      return false;
    }
  }
}
