package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.RecoverySteps.callService;
import static io.foldlake.faulttests.simulation.RecoverySteps.copyCoordinatorState;
import static io.foldlake.faulttests.simulation.RecoverySteps.readCoordinator;
import static io.foldlake.faulttests.simulation.RecoverySteps.recoverTables;
import static io.foldlake.faulttests.simulation.RecoverySteps.scanTable;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.Coordinator;
import io.foldlake.coordinator.TableState;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.RecoveryReport;
import io.foldlake.server.api.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs seeded sequences of an operator's steps, with reverted and lost coordinators among them, and
 * compares all tables with a model. {@code -DseedCount} runs more seeds.
 */
class RandomRecoveryScenarioTest {
  private static final int STEP_COUNT = 40;
  private static final int MAX_NODE_COUNT = 9;
  private static final Duration MAX_DURATION = Duration.ofMinutes(6);

  /** Each commit adds one key, so the row count is also the id of the head. */
  private record ModelTable(String tableId, Map<Long, String> rows) {}

  private final TreeMap<String, ModelTable> tables = new TreeMap<>();
  private final List<byte[]> oldStates = new ArrayList<>();
  private final List<SimulatedNode> drainedNodes = new ArrayList<>();
  private Scenario scenario;
  private SplittableRandom random;
  private SimulatedNode copiedNode;
  private SimulatedDisk oldDisk;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesNoChangeAndIssuesNoSnapshotIdTwice(long seed) {
    random = new SplittableRandom(seed);
    List<Runnable> steps =
        List.of(
            this::createTable,
            this::commitRow,
            this::commitRow,
            this::renameTable,
            this::dropTable,
            this::addNodes,
            this::drainNode,
            this::copyDirectories,
            this::revertCoordinators,
            this::loseCoordinators,
            () -> scenario.sleepSeconds(random.nextInt(45)));
    Scenario.runScenario(
        Map.of(),
        started -> {
          scenario = started;
          copyDirectories();
          for (int index = 0;
              index < STEP_COUNT
                  && scenario.cluster.getLoop().getNowNanos() < MAX_DURATION.toNanos();
              index++) {
            if (tables.isEmpty()) {
              createTable();
            }
            chooseElement(steps).run();
          }
          revertCoordinators();
        });
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private String chooseTableName() {
    return chooseElement(List.copyOf(tables.keySet()));
  }

  /** Prefers the names that earlier tables had. */
  private String findUnusedName() {
    return LongStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "t" + index)
        .filter(name -> !tables.containsKey(name))
        .findFirst()
        .orElseThrow();
  }

  private void createTable() {
    String name = findUnusedName();
    tables.put(
        name,
        new ModelTable(RecoverySteps.createTable(scenario, name), new TreeMap<>(Map.of(1L, name))));
  }

  private void commitRow() {
    String name = chooseTableName();
    long key = tables.get(name).rows().size() + 1L;
    long snapshotId =
        callService(
            scenario,
            service ->
                Futures.join(
                        Scenario.TABLE.submitCommit(
                            service.openTable(name, null), null, 0, List.of(put(key, "value"))))
                    .snapshotId());
    assertThat(snapshotId).isEqualTo(key);
    tables.get(name).rows().put(key, "value");
  }

  private void renameTable() {
    String newName = findUnusedName();
    ModelTable table = tables.remove(chooseTableName());
    scenario.callCoordinator((coordinator, _) ->
        coordinator.renameTable(
            table.tableId(), newName, coordinator.getTable(table.tableId()).renameCount()));
    tables.put(newName, table);
  }

  private void dropTable() {
    ModelTable table = tables.remove(chooseTableName());
    scenario.callCoordinator((coordinator, _) -> coordinator.dropTable(table.tableId()));
  }

  private void addNodes() {
    for (int count = random.nextInt(1, 4);
        count > 0 && scenario.cluster.getNodes().size() < MAX_NODE_COUNT;
        count--) {
      scenario.cluster.addNode();
    }
    scenario.sleepSeconds(random.nextInt(1, 10));
  }

  private void drainNode() {
    SimulatedNode node = chooseElement(scenario.cluster.getNodes());
    if (scenario.cluster.getNodes().size() - drainedNodes.size() > SimulatedCluster.REPLICA_COUNT) {
      drainedNodes.add(node);
      scenario.callCoordinator(
          (coordinator, _) -> coordinator.setNodeDraining(node.getNodeId(), true));
      scenario.sleepSeconds(random.nextInt(10));
    }
  }

  private void copyDirectories() {
    oldStates.add(copyCoordinatorState(scenario));
    copiedNode = chooseElement(scenario.cluster.getNodes());
    oldDisk = copiedNode.getDisk().copyDisk();
  }

  /** The nodes without a coordinator start up to 20 s later. */
  private void revertCoordinators() {
    scenario.cluster.getNodes().stream()
        .skip(3)
        .forEach(node -> node.crashNode(true, Duration.ofSeconds(random.nextInt(1, 20))));
    scenario.cluster.revertCoordinators(chooseElement(oldStates));
    revertOneDisk();
    checkTables();
  }

  private void loseCoordinators() {
    scenario.cluster.replaceCoordinators();
    revertOneDisk();
    scenario.cluster.waitUntil(
        "the tables are recovered",
        () -> {
          assertThat(recoverTables(scenario, false))
              .extracting(RecoveryReport::error)
              .containsOnlyNulls();
          return true;
        });
    oldStates.clear();
    oldStates.add(copyCoordinatorState(scenario));
    checkTables();
  }

  private void revertOneDisk() {
    if (random.nextBoolean()) {
      copiedNode.replaceDisk(oldDisk.copyDisk());
    }
  }

  private void checkTables() {
    scenario.cluster.waitUntil("every node runs", scenario.cluster::isEveryNodeRunning);
    scenario.sleepSeconds(10);
    assertThat(callService(scenario, TableService::hasLostCluster)).isFalse();
    assertThat(readCoordinator(scenario, Coordinator::listTables))
        .extracting(TableState::tableName)
        .filteredOn(name -> !name.equals(SimulatedTable.NAME))
        .containsExactlyElementsOf(tables.keySet());
    tables.forEach((name, table) -> assertThat(scanTable(scenario, name)).isEqualTo(table.rows()));
  }
}
