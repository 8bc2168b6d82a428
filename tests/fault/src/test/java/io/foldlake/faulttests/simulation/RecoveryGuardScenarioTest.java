package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.RecoverySteps.callService;
import static io.foldlake.faulttests.simulation.RecoverySteps.copyCoordinatorState;
import static io.foldlake.faulttests.simulation.RecoverySteps.createTable;
import static io.foldlake.faulttests.simulation.RecoverySteps.emptyDisks;
import static io.foldlake.faulttests.simulation.RecoverySteps.readCoordinator;
import static io.foldlake.faulttests.simulation.RecoverySteps.recoverTables;
import static io.foldlake.faulttests.simulation.RecoverySteps.replaceStorageNodes;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.TableState;
import io.foldlake.server.api.RecoveryReport;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableService;
import io.foldlake.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery, and the requests that precede it, must not delete, publish or disclose. */
class RecoveryGuardScenarioTest {
  @Test
  void namesTheDrainedNodesThatHaveServedAnotherCluster() {
    runScenario(
        Map.of(),
        scenario -> {
          replaceStorageNodes(scenario)
              .forEach(node -> node.crashNode(true, Duration.ofSeconds(30)));
          scenario.cluster.replaceCoordinators();
          emptyDisks(scenario, 3);
          scenario.sleepSeconds(10);

          assertThatThrownBy(() ->
                  scenario.cluster.callGateway(
                      scenario.cluster.getNodes().getFirst(),
                      service ->
                          service.createTable("new", Scenario.TABLE.createDefinition(1, Map.of()))))
              .hasMessageContaining("empty the data directories of nodes=[n3]");
          scenario.sleepSeconds(25);
          recoverTables(scenario, false);
        });
  }

  @Test
  void reportsNoRefusalAfterItHasAddedTables() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          scenario.cluster.replaceCoordinators();
          scenario.sleepSeconds(10);
          scenario.interceptNextCall(
              "delete",
              _ -> {
                throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "injected outage");
              });

          assertThatThrownBy(() ->
                  scenario.cluster.callGateway(
                      scenario.cluster.chooseNode(),
                      service -> service.recoverTables(false, false)))
              .hasMessageContainingAll("COMMIT_UNKNOWN", "injected outage");
          assertThat(scenario.scanRows(null)).containsOnlyKeys(0L);
        });
  }

  @Test
  void refusesToCreateATableWithTheIdOfAnUnrecoveredOne() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          String tableId = scenario.readState().tableId();
          scenario.cluster.replaceCoordinators();
          scenario.sleepSeconds(10);

          assertThatThrownBy(() ->
                  callService(
                      scenario,
                      service ->
                          service.createTable(
                              SimulatedTable.NAME,
                              tableId,
                              Scenario.TABLE.createDefinition(2, Map.of()),
                              false)))
              .hasMessageContainingAll("TABLE_EXISTS", tableId, "cluster recover");
          assertThat(recoverTables(scenario, false)).hasSize(1);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog/", ".manifest"})
  void givesUpNoIntactObjectWhoseReadFails(String namePart) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(0, "first"));
          scenario.cluster.replaceCoordinators();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().startsWith("read")
                && call.arguments[0].toString().contains(namePart)) {
              throw new FoldlakeException(ErrorCode.DATA_UNAVAILABLE, "the request was throttled");
            }
            return call.invokeMethod();
          });
          try {
            assertThat(recoverTables(scenario, true))
                .singleElement()
                .extracting(RecoveryReport::error)
                .asString()
                .contains("throttled");
          } catch (FoldlakeException e) {
            assertThat(e).hasMessageContaining("throttled");
          }
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);

          assertThat(recoverTables(scenario, false).getFirst().snapshotId()).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsADamagedCatalogCopyThatItLeavesOut(boolean isReverted) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.sleepSeconds(12);
          byte[] oldState = copyCoordinatorState(scenario);
          SimulatedNode node = scenario.cluster.chooseNode();
          List<String> earlierNames =
              scenario.cluster.callGateway(node, _ -> node.getStore().list("catalog"));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.createTag(tableId, "lost", 0));
          String name =
              scenario.cluster.callGateway(node, _ -> node.getStore().list("catalog")).stream()
                  .filter(each -> !earlierNames.contains(each))
                  .findFirst()
                  .orElseThrow();
          scenario.cluster.getNodes().forEach(each -> each.damageCopy(name));
          if (isReverted) {
            scenario.cluster.revertCoordinators(oldState);
          } else {
            scenario.cluster.replaceCoordinators();
          }

          assertThat(recoverTables(scenario, true))
              .anySatisfy(report -> assertThat(report.error()).contains(name));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesUpNothingWhileRunningNodesFailTheirListings(boolean isReverted) {
    runScenario(
        Map.of(),
        scenario -> {
          byte[] oldState = copyCoordinatorState(scenario);
          scenario.commitRows(put(0, "first"));
          scenario.commitRows(put(0, "second"));
          scenario.sleepSeconds(1);
          String tableId = scenario.readState().tableId();
          scenario.cluster.setInterceptor(call ->
              !call.getMethodName().startsWith("list")
                      || call.arguments == null
                      || !call.arguments[0].equals(tableId)
                  ? call.invokeMethod()
                  : call.getMethodName().equals("list")
                      ? List.of()
                      : new ObjectStore.Listing(List.of(), Set.of(), Map.of()));
          if (isReverted) {
            scenario.cluster.revertCoordinators(oldState);
          } else {
            scenario.cluster.replaceCoordinators();
          }
          emptyDisks(scenario, 2);
          try {
            assertThat(recoverTables(scenario, true))
                .singleElement()
                .extracting(RecoveryReport::error)
                .asString()
                .contains("do not answer");
          } catch (FoldlakeException e) {
            assertThat(e).hasMessageContaining("do not answer");
          }
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          recoverTables(scenario, true);

          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(0L, "second"));
        });
  }

  @Test
  void operatorCanGiveUpATableWithoutItsFiles() {
    runScenario(
        Map.of(),
        scenario -> {
          String tableId = createTable(scenario, "damaged");
          scenario.sleepSeconds(12);
          for (SimulatedNode node : scenario.cluster.getNodes()) {
            node.hashDurableObjects(tableId).keySet().forEach(node::removeCopy);
          }
          scenario.cluster.replaceCoordinators();

          assertThat(recoverTables(scenario, false).getFirst().error())
              .contains("DATA_UNAVAILABLE");
          assertThat(callService(scenario, TableService::hasLostCluster)).isTrue();
          assertThat(recoverTables(scenario, true).getFirst().error()).contains("DATA_UNAVAILABLE");
          assertThat(callService(scenario, TableService::hasLostCluster)).isFalse();
        });
  }

  @Test
  void unconfirmedTableIsNotNamedOutsideItsOwnState() {
    runScenario(
        Map.of(),
        scenario -> {
          byte[] oldState = copyCoordinatorState(scenario);
          String tableId = createTable(scenario, "secret");
          String name =
              readCoordinator(scenario, coordinator -> coordinator.getTable(tableId))
                  .headManifest();
          scenario.cluster.getNodes().forEach(node -> node.damageCopy(name));
          scenario.cluster.revertCoordinators(oldState);

          assertThat(recoverTables(scenario, false))
              .extracting(RecoveryReport::tableName)
              .containsExactly("secret");
          assertThat(readCoordinator(scenario, Coordinator::getClusterStatus).catalogProblem())
              .isNull();
          assertThatThrownBy(
                  () -> readCoordinator(scenario, coordinator -> coordinator.getTable(tableId)))
              .hasMessageContaining(name)
              .hasMessageNotContaining("secret");
        });
  }

  @Test
  void onlyTheRecoveryReportNamesTheTableThatFailsTheCheck() {
    runScenario(
        Map.of(),
        scenario -> {
          byte[] oldState = copyCoordinatorState(scenario);
          String tableId = createTable(scenario, "secret");
          String name =
              readCoordinator(scenario, coordinator -> coordinator.getTable(tableId))
                  .headManifest();
          scenario.cluster.getNodes().forEach(node -> node.damageCopy(name));
          // The check waits while a missing node can have an intact copy.
          scenario.cluster.destroyNode(scenario.cluster.getNodes().getLast());
          scenario.cluster.revertCoordinators(oldState);
          scenario.sleepSeconds(10);

          List<RecoveryReport> reports =
              callService(scenario, service -> service.recoverTables(true, true));
          assertThat(reports)
              .filteredOn(report -> !report.notes().isEmpty())
              .extracting(RecoveryReport::tableName)
              .containsExactly("secret");
          assertThat(readCoordinator(scenario, Coordinator::getClusterStatus).catalogProblem())
              .contains(name)
              .doesNotContain("secret");
          recoverTables(scenario, true);
        });
  }

  @Test
  void publishesNoManifestBeforeATimeThatWasResolved() {
    runScenario(
        Map.of(),
        scenario -> {
          storeUnpublishedManifest(scenario);
          long timeMillis = scenario.queryTable(TableHandle::getClusterTimeMillis);
          TableState state = scenario.readState();
          scenario.callCoordinator((coordinator, tableId) ->
              coordinator.raiseTimestampFloor(tableId, state.term(), timeMillis));
          scenario.cluster.cutPower();

          assertThat(scenario.scanRows(null)).containsOnlyKeys(0L);
        });
  }

  @Test
  void publishesNoManifestThatFormatVersionOneLeft() {
    runScenario(
        Map.of(),
        scenario -> {
          storeUnpublishedManifest(scenario);
          SimulatedNode node = scenario.cluster.chooseNode();
          scenario.cluster.callGateway(
              node,
              _ -> {
                ObjectStore store = node.getStore();
                List<String> names = store.list("catalog");
                store.put(
                    names.getFirst().replace("catalog/1/", "catalog/0/"),
                    List.of(store.readObject(names.getFirst())));
                store.delete(names);
                return true;
              });
          for (int restartCount = 0; restartCount < 2; restartCount++) {
            scenario.cluster.cutPower();
            assertThat(scenario.scanRows(null)).containsOnlyKeys(0L);
          }
        });
  }

  private static void storeUnpublishedManifest(Scenario scenario) {
    scenario.commitRows(put(0, "first"));
    Scenario.HeldCall update = scenario.holdNextCall("updateHead");
    var _ =
        scenario.cluster.startTask(
            () -> scenario.tryCommit(scenario.cluster.chooseNode(), put(1, "unpublished")));
    update.arrival().join();
    scenario.sleepSeconds(1);
  }
}
