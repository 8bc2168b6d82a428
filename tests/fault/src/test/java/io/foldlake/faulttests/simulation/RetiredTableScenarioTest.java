package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.state.DroppedNames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk returns after the coordinator has finished the deletion of a dropped table. */
class RetiredTableScenarioTest {
  private static final String UNKNOWN_ID = "0000000000000001";

  @ParameterizedTest
  @ValueSource(ints = {100, 600_000})
  void deletesOnlyTheObjectsOfTheDroppedTable(int sizeBytes) {
    Scenario.runScenario(
        Map.of(),
        scenario -> {
          SimulatedCluster cluster = scenario.cluster;
          SimulatedNode node = cluster.getNodes().getLast();
          scenario.commitRows(Scenario.put(1, "a"));
          String droppedId =
              cluster.callGateway(
                  node,
                  service ->
                      service
                          .createTable("dropped", Scenario.TABLE.createDefinition(1, Map.of()))
                          .getTableId());
          cluster.callGateway(
              node,
              _ -> {
                for (int key = 0; key < 8; key++) {
                  for (String id : List.of(droppedId, UNKNOWN_ID)) {
                    node.getStore()
                        .put(id + "/" + key + "/a", List.of(ByteBuffer.allocate(sizeBytes)));
                  }
                }
                return true;
              });
          SimulatedDisk oldDisk = node.getDisk().copyDisk();
          scenario.callCoordinator((coordinator, _) -> coordinator.dropTable(droppedId));
          scenario.sleepSeconds(30);
          assertThat(countCopies(cluster, droppedId)).isZero();
          scenario.callCoordinator((coordinator, liveId) -> {
            coordinator.forgetDroppedTable(droppedId);
            coordinator.importDroppedNames(
                new DroppedNames.Image(new TreeMap<>(), 0, List.of(liveId)));
          });
          // The restart empties the nodes' memory of deleted names.
          cluster.cutPower();
          node.replaceDisk(oldDisk);
          assertThat(countCopies(cluster, droppedId)).isPositive();

          scenario.sleepSeconds(360);

          assertThat(countCopies(cluster, droppedId)).isZero();
          assertThat(countCopies(cluster, UNKNOWN_ID)).isEqualTo(3 * 8);
        });
  }

  private static int countCopies(SimulatedCluster cluster, String tableId) {
    return cluster.getNodes().stream()
        .mapToInt(node -> node.hashDurableObjects(tableId).size())
        .sum();
  }
}
