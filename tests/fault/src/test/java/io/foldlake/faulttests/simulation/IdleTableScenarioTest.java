package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** A table without users has no committer, and is still maintained. */
class IdleTableScenarioTest {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(45);

  private static void waitUntilIdle(Scenario scenario) {
    scenario.cluster.waitUntil(
        "the table is idle",
        IDLE_TIMEOUT,
        () ->
            scenario.readState().committerNodeId() == null
                && scenario.cluster.getNodes().stream()
                    .allMatch(node -> node.getCounter("active_tables") == 0));
  }

  private static List<String> listObjects(Scenario scenario) {
    String tableId = scenario.readState().tableId();
    SimulatedNode node = scenario.cluster.chooseNode();
    return scenario.cluster.callGateway(node, _ -> node.getStore().list(tableId));
  }

  private static long countObjects(Scenario scenario, String extension) {
    return listObjects(scenario).stream().filter(name -> name.endsWith(extension)).count();
  }

  @Test
  void staysIdleThroughARestartUntilACommit() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          waitUntilIdle(scenario);
          long term = scenario.readState().term();
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          scenario.sleepSeconds(10);
          assertThat(scenario.scanRows(1L)).isEqualTo(Map.of(1L, "a"));
          assertThat(scenario.readState().term()).isEqualTo(term);
          assertThat(scenario.commitRows(put(1, "b"))).isEqualTo(2);
        });
  }

  @Test
  void keepsACommitThatRevertedCoordinatorsTakeForAnIdleTable() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          waitUntilIdle(scenario);
          byte[] idleState = scenario.cluster.getLogGroup().getState().encodeSnapshot();
          scenario.commitRows(put(1, "b"));
          scenario.cluster.revertCoordinators(idleState);
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "b"));
        });
  }

  @Test
  void releasesItsMetadata() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          LongSupplier usedBytes =
              () ->
                  scenario.cluster.getNodes().stream()
                      .mapToLong(node -> node.getCounter("metadata_used_bytes"))
                      .sum();
          assertThat(usedBytes.getAsLong()).isPositive();
          scenario.sleepSeconds(100);
          assertThat(usedBytes.getAsLong()).isZero();
          assertThat(scenario.commitRows(put(1, "b"))).isEqualTo(2);
        });
  }

  @Test
  void expiresWhenRetentionEndsAndWhenAConsumerOrATagIsRemoved() {
    runScenario(
        Map.of("snapshot_retention", "40s", "changelog_retention", "40s"),
        scenario -> {
          scenario.commitRows(putRange(0, 8, "a"));
          scenario.commitRows(putRange(0, 8, "b"));
          scenario.runTableTask(TableHandle::compactTable);
          scenario.callCoordinator((coordinator, tableId) -> {
            coordinator.setConsumer(tableId, "reader", 1);
            coordinator.createTag(tableId, "first", 1);
          });
          waitUntilIdle(scenario);
          assertThat(scenario.readState().snapshotFloor()).isZero();
          scenario.readChanges();

          scenario.sleepSeconds(18);
          TableState state = scenario.readState();
          assertThat(state.committerNodeId()).isNull();
          assertThat(state.snapshotFloor()).isEqualTo(state.headSnapshotId());
          assertThat(state.changelogFloor()).isEqualTo(1);

          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.setConsumer(tableId, "reader", state.headSnapshotId()));
          scenario.sleepSeconds(13);
          assertThat(countObjects(scenario, ".changelog")).as("the tag's unflushed file").isOne();

          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.deleteTag(tableId, "first", null));
          scenario.sleepSeconds(13);
          assertThat(countObjects(scenario, ".changelog")).isZero();
        });
  }

  @Test
  void finishesCompactionsAfterItsCommitterFailed() {
    runScenario(
        Map.of("max_sorted_runs", "4"),
        Duration.ofSeconds(5),
        scenario -> {
          for (int index = 0; index < 3; index++) {
            scenario.commitRows(putRange(0, 8, "v" + index));
          }
          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          scenario.sleepSeconds(5);
          waitUntilIdle(scenario);
          assertThat(scenario.queryTable(TableHandle::readHead).snapshot().getBuckets())
              .allSatisfy(bucket -> assertThat(bucket.runs()).hasSizeLessThan(3));
        });
  }

  @Test
  void acceptsACommitDuringTheLastPassAndDuringTheSuspension() {
    for (String methodName : List.of("visitPages", "suspendTable")) {
      runScenario(
          Map.of(),
          scenario -> {
            scenario.commitRows(put(1, "a"));
            Scenario.HeldCall held = scenario.holdNextCall(methodName);
            held.arrival().join();
            CompletableFuture<?> commit =
                scenario.cluster.startTask(() -> scenario.commitRows(put(1, "b")));
            scenario.sleepSeconds(1);
            held.release().complete(null);
            Futures.join(commit);
            assertThat(scenario.commitRows(put(1, "c"))).isEqualTo(3);
          });
    }
  }

  @Test
  void reportsALostObjectWithoutStartingACommitter() {
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "40s"),
        scenario -> {
          scenario.commitRows(put(1, "a"));
          String name =
              listObjects(scenario).stream()
                  .filter(each -> each.endsWith(".changelog"))
                  .findFirst()
                  .orElseThrow();
          scenario.runTableTask(TableHandle::compactTable);
          scenario.commitRows(put(2, "b"));
          waitUntilIdle(scenario);
          TableState state = scenario.readState();
          SimulatedNode node = scenario.cluster.chooseNode();
          scenario.cluster.callGateway(
              node,
              service -> {
                node.getStore().delete(List.of(name));
                for (boolean isRefreshed : List.of(true, false)) {
                  assertThat(
                          Futures.join(service.auditTable(state, isRefreshed))
                              .missingObjects()
                              .count())
                      .isEqualTo(1);
                }

                return true;
              });
          assertThat(scenario.readState().term()).isEqualTo(state.term());
          scenario.cluster.waitUntil(
              "the lost object has expired",
              () -> scenario.readState().changelogFloor() == state.headSnapshotId());
        });
  }
}
