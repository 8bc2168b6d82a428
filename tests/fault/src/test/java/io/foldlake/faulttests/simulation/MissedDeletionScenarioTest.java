package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.SHORT_RETENTION;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.StorageStatus;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Objects whose deletion a storage node has missed, or a committer has not finished. */
class MissedDeletionScenarioTest {
  private static Set<String> listNames(String tableId, List<SimulatedNode> nodes) {
    Set<String> names = new TreeSet<>();
    nodes.forEach(node -> names.addAll(node.hashDurableObjects(tableId).keySet()));
    return names;
  }

  private static long countUnderReplicatedObjects(Scenario scenario) {
    return scenario.cluster.callGateway(
        scenario.cluster.chooseNode(),
        service ->
            service.getCoordinator().getClusterStatus().storage().values().stream()
                .mapToLong(StorageStatus::underReplicatedCount)
                .sum());
  }

  private static List<SimulatedNode> listPeers(Scenario scenario, SimulatedNode node) {
    return scenario.cluster.getNodes().stream().filter(other -> !other.equals(node)).toList();
  }

  /** Returns the node that then has the most objects. */
  private static SimulatedNode writeSnapshots(Scenario scenario, String tableId) {
    for (int index = 0; index < 30; index++) {
      scenario.commitRows(putRange(0, 8, "v" + index));
    }
    scenario.runTableTask(TableHandle::compactTable);
    scenario.readChanges();
    return Collections.max(
        listPeers(scenario, scenario.findCommitter()),
        Comparator.comparingInt(node -> node.hashDurableObjects(tableId).size()));
  }

  /**
   * Stops a node for 25 s, in which its peers delete objects and then restart, so that they
   * remember no deletion. Returns the names that only the stopped node has.
   */
  private static Set<String> missDeletions(
      Scenario scenario, String tableId, SimulatedNode absent) {
    List<SimulatedNode> peers = listPeers(scenario, absent);
    absent.crashNode(false, Duration.ofSeconds(25));
    scenario.sleepSeconds(8);
    for (SimulatedNode peer : peers) {
      peer.crashNode(false, Duration.ofMillis(100));
      scenario.sleepSeconds(4);
    }
    Set<String> names = listNames(tableId, List.of(absent));
    names.removeAll(listNames(tableId, peers));
    assertThat(names).hasSizeGreaterThan(10);
    return names;
  }

  @Test
  void deletesTheExpiredObjectsOfAReturningNodeWithoutCopyingThem() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          String tableId = scenario.readState().tableId();
          SimulatedNode absent = writeSnapshots(scenario, tableId);
          Set<String> expiredNames = missDeletions(scenario, tableId, absent);
          List<SimulatedNode> nodes = scenario.cluster.getNodes();
          for (int sample = 0; sample < 300; sample++) {
            scenario.cluster.getClient().sleep(Duration.ofMillis(100));
            assertThat(listNames(tableId, listPeers(scenario, absent)))
                .doesNotContainAnyElementsOf(expiredNames);
          }
          assertThat(listNames(tableId, nodes)).doesNotContainAnyElementsOf(expiredNames);
        });
  }

  @Test
  void clearsTheStatusAfterExpiredObjectsReturnDamaged() {
    runScenario(
        SHORT_RETENTION,
        scenario -> {
          String tableId = scenario.readState().tableId();
          SimulatedNode absent = writeSnapshots(scenario, tableId);
          missDeletions(scenario, tableId, absent).forEach(absent::damageCopy);
          scenario.sleepSeconds(30);
          assertThat(countUnderReplicatedObjects(scenario)).isZero();
        });
  }

  @Test
  void replicatesTheLastCopyOfALiveObjectWhileNoCollectionEnds() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 8, "a"));
          String tableId = scenario.readState().tableId();
          String name = scenario.readState().headManifest();
          List<SimulatedNode> holders =
              scenario.cluster.getNodes().stream()
                  .filter(node -> node.hashDurableObjects(tableId).containsKey(name))
                  .toList();
          Scenario.HeldCall collection = scenario.holdNextCall("advanceCollectionEpoch");
          holders.stream().skip(1).forEach(node -> node.removeCopy(name));
          scenario.cluster.waitUntil(
              "a collection is requested", Duration.ofMinutes(2), collection.arrival()::isDone);
          scenario.sleepSeconds(22);
          assertThat(holders).allMatch(node -> node.hashDurableObjects(tableId).containsKey(name));
          collection.release().complete(null);
        });
  }

  @Test
  void collectsOrphansWhileEveryTermIsShorterThanTheInterval() {
    Scenario.runScenario(
        Duration.ofSeconds(30),
        scenario -> {
          String tableId = scenario.readState().tableId();
          String name = new ObjectRef(ObjectRef.Kind.DATA, 0, 0, 1, 1).getName(tableId);
          SimulatedNode writer = scenario.cluster.chooseNode();
          scenario.cluster.callGateway(
              writer,
              _ -> {
                writer.getStore().put(name, List.of(ByteBuffer.allocate(1)));
                return true;
              });
          for (int sequence = 1; sequence <= 12; sequence++) {
            scenario.commitSequence(sequence, putRange(0, 8, "v" + sequence));
            scenario.sleepSeconds(13);
            scenario.findCommitter().crashNode(false, Duration.ofSeconds(1));
          }
          assertThat(listNames(tableId, scenario.cluster.getNodes())).doesNotContain(name);
        });
  }
}
