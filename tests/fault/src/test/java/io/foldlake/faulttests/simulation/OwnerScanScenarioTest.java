package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.api.PlanResults;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plans that run on the owners of a table while one of them fails. */
class OwnerScanScenarioTest {
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void continuesAfterTheLastResultOfAFailedOwner(boolean isGrouped, boolean isPaused) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          for (int key = 150; key < 600; key += 150) {
            scenario.commitRows(putRange(key, key + 150, "y".repeat(10_000)));
          }
          List<String> owners =
              scenario.callTable(scenario.findCommitter(), TableHandle::getBucketOwners);
          List<SimulatedNode> nodes = scenario.cluster.getNodes();
          SimulatedNode owner =
              nodes.stream()
                  .filter(node -> owners.contains(node.getNodeId()))
                  .findFirst()
                  .orElseThrow();
          SimulatedNode gateway =
              nodes.stream()
                  .filter(node -> !owners.contains(node.getNodeId()))
                  .findFirst()
                  .orElseThrow();
          var resultCount = new AtomicInteger();
          Runnable failOwner =
              () -> {
                if (resultCount.incrementAndGet() != 2) {
                  return;
                }
                if (isPaused) {
                  owner.getProcess().pauseProcess(Duration.ofSeconds(20));
                } else {
                  owner.crashNode(false, Duration.ofSeconds(20));
                }
              };
          Map<Long, String> rows =
              scenario.callTable(
                  gateway,
                  table ->
                      scenario.simulatedTable.scanOnOwners(
                          table, table.readHead().snapshot(), isGrouped, _ -> failOwner.run()));
          assertThat(resultCount.get()).isGreaterThan(4);
          scenario.sleepSeconds(30);
          assertThat(rows).hasSize(600).isEqualTo(scenario.scanRows(null));
        });
  }

  @Test
  void readsDiscardedResultsAgain() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();

          Map<Long, String> rows =
              scenario.callTable(
                  scenario.findCommitter(),
                  table ->
                      scenario.simulatedTable.scanOnOwners(
                          table, table.readHead().snapshot(), false, PlanResults::stopReadAhead));
          assertThat(rows).hasSize(150).isEqualTo(scenario.scanRows(null));
        });
  }
}
