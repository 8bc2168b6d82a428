package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The times of docs/guarantees.md in virtual time, which counts timeouts, polling intervals and
 * round trips, but not the load of the machine that runs the test.
 */
class PromisedTimeScenarioTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(20);
  private static final int ROW_COUNT = 20;

  enum Fault {
    CRASH,
    PAUSE,
    PARTITION
  }

  @Test
  void deliversTheFirstCommitToEveryGatewayWithin2Seconds() {
    runScenario(
        Map.of(),
        scenario -> {
          List<CompletableFuture<?>> deliveries =
              scenario.cluster.getNodes().stream()
                  .<CompletableFuture<?>>map(
                      node -> scenario.cluster.startTask(() -> awaitFirstChanges(scenario, node)))
                  .toList();
          scenario.sleepSeconds(1);

          scenario.commitSequence(1, putRange(0, ROW_COUNT, "first"));

          assertThat(measureTime(scenario, () -> deliveries.forEach(CompletableFuture::join)))
              .isLessThan(Duration.ofSeconds(2));
        });
  }

  /** Each node fails in a run of its own, so the leader, the committer and each owner do. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void commitsAndDeliversWithin2SecondsOfAFault(Fault fault) {
    for (int nodeIndex : List.of(0, 1, 2, 3)) {
      runScenario(
          Map.of(),
          scenario -> {
            scenario.growToTwoOwners();
            scenario.commitRows(putRange(0, ROW_COUNT, "before"));
            SimulatedNode node = scenario.cluster.getNodes().get(nodeIndex);
            SimulatedNode gateway = scenario.findOtherNode(node);

            injectFault(scenario, fault, node);

            assertThat(measureTime(scenario, () -> awaitDelivery(scenario, gateway)))
                .as("the first delivery after fault=%s of node=%s", fault, node.getNodeId())
                .isLessThan(Duration.ofSeconds(2));
            scenario.cluster.getClient().sleep(FAULT_DURATION);
          });
    }
  }

  private static void injectFault(Scenario scenario, Fault fault, SimulatedNode node) {
    switch (fault) {
      case CRASH -> node.crashNode(false, FAULT_DURATION);
      case PAUSE -> node.getProcess().pauseProcess(FAULT_DURATION);
      case PARTITION -> scenario.isolateNode(node);
    }
  }

  private static void awaitFirstChanges(Scenario scenario, SimulatedNode gateway) {
    List<History.Change> changes =
        scenario.callTable(
            gateway,
            table -> {
              Futures.join(table.awaitSnapshotAfter(0));
              return scenario.simulatedTable.readChanges(table, 1);
            });
    assertThat(changes).hasSize(ROW_COUNT);
  }

  private static void awaitDelivery(Scenario scenario, SimulatedNode gateway) {
    AtomicLong acknowledgedId = new AtomicLong();
    scenario.cluster.waitUntil(
        "a commit is acknowledged",
        () -> {
          try {
            acknowledgedId.set(
                scenario.commitSequence(gateway, 1, putRange(0, ROW_COUNT, "after")).snapshotId());
            return true;
          } catch (FoldlakeException e) {
            assertThat(e.getCode().isRetryable()).as(e.getMessage()).isTrue();
            return false;
          }
        });
    long snapshotId = acknowledgedId.get();
    List<History.Change> changes =
        scenario.callTable(
            gateway,
            table -> {
              Futures.join(table.awaitSnapshotAfter(snapshotId - 1));
              return scenario.simulatedTable.readChanges(table, snapshotId);
            });
    assertThat(changes).filteredOn(change -> "after".equals(change.value())).hasSize(ROW_COUNT);
  }

  private static Duration measureTime(Scenario scenario, Runnable action) {
    long startNanos = scenario.cluster.getLoop().getNowNanos();
    action.run();
    return Duration.ofNanos(scenario.cluster.getLoop().getNowNanos() - startNanos);
  }
}
