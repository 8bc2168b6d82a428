package io.foldlake.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.PlacementMap.Member;
import io.foldlake.runtime.ClockSteps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
  private static final long STEP_MILLIS = 250;

  private final PlacementPlanner planner = new PlacementPlanner();
  private final SortedMap<String, NodeInfo> nodes = new TreeMap<>();
  private final NavigableSet<String> suspectedNodeIds = new TreeSet<>();
  private final Map<String, StorageStatus> statuses = new HashMap<>();
  private PlacementMap map = PlacementMap.createEmpty(3);
  private long nanoTime = -Duration.ofSeconds(5).toNanos();

  @Test
  void createsFirstMapWithinSecondOfEnoughNodes() {
    registerNodes("a", "b");
    advanceTime(5000);
    assertThat(map.generations()).isEmpty();
    registerNodes("c");
    advanceTime(1000);
    assertThat(listMemberIds()).containsExactly("a", "b", "c");
  }

  @Test
  void batchesNodesOfStartingCluster() {
    for (int index = 0; index < 1000; index++) {
      registerNodes("n" + index);
      advanceTime(index % 4 == 3 ? STEP_MILLIS : 0);
    }
    advanceTime(20_000);
    assertThat(listMemberIds()).hasSize(1000);
    assertThat(map.version()).isLessThanOrEqualTo(7);
  }

  @Test
  void spacesGenerationsOfSlowlyStartingCluster() {
    for (int index = 0; index < 100; index++) {
      registerNodes("n" + index);
      advanceTime(2000);
    }
    assertThat(map.version()).isLessThanOrEqualTo(17);
  }

  @Test
  void removesNodeThatRestartsWithoutTheStorageRole() {
    startCluster("a", "b", "c", "d");
    nodes.put("d", new NodeInfo("d", "d:1", null, List.of(NodeRole.WORKER), "d", false));
    statuses.remove("d");
    advanceTime(7000);
    reportRepaired("a", "b", "c");
    assertThat(map.containsNode("d")).isFalse();
  }

  @Test
  void removesNodeOnlyAfterUninterruptedSuspicion() {
    startCluster("a", "b", "c", "d");
    suspectedNodeIds.add("d");
    advanceTime(25_000);
    suspectedNodeIds.clear();
    advanceTime(STEP_MILLIS);
    suspectedNodeIds.add("d");
    advanceTime(25_000);
    assertThat(map.version()).isEqualTo(1);
    advanceTime(7000);
    assertThat(listMemberIds()).containsExactly("a", "b", "c");

    reportRepaired("a", "b", "c");
    assertThat(map.containsNode("d")).isFalse();
  }

  @Test
  void keepsLostNodeOfThreeUntilItIsReplaced() {
    startCluster("a", "b", "c");
    nodes.remove("c");
    advanceTime(60_000);
    assertThat(map.version()).isEqualTo(1);
    registerNodes("d");
    advanceTime(2000);
    assertThat(listMemberIds()).containsExactly("a", "b", "d");
  }

  @Test
  void keepsLostFailureDomainOfThree() {
    for (String nodeId : List.of("a1", "a2", "b1", "b2", "c1", "c2")) {
      registerNode(nodeId, nodeId.substring(0, 1), false);
    }
    advanceTime(1000);
    suspectedNodeIds.addAll(List.of("c1", "c2"));
    advanceTime(60_000);
    assertThat(map.version()).isEqualTo(1);
  }

  @Test
  void dropsRemovedNodesOfANeededFailureDomain() {
    startThreeFailureDomains();
    suspectedNodeIds.add("c2");
    nodes.remove("c1");
    advanceTime(60_000);
    assertThat(listMemberIds()).containsExactly("a1", "a2", "b1", "b2", "c2");
    nodes.remove("c2");
    advanceTime(7000);
    reportRepaired("a1", "a2", "b1", "b2");
    assertThat(map.listNodeIds()).containsExactlyInAnyOrder("a1", "a2", "b1", "b2");
  }

  @Test
  void keepsOnlyDrainingStorageNodesOfANeededFailureDomain() {
    startThreeFailureDomains();
    nodes.put("c1", new NodeInfo("c1", "c1:1", null, List.of(NodeRole.WORKER), "c", false));
    registerNode("c2", "c", true);
    advanceTime(60_000);
    assertThat(listMemberIds()).containsExactly("a1", "a2", "b1", "b2", "c2");
  }

  @Test
  void prefersSuspectedNodeToRemovedNodeForTheReplicaCount() {
    startCluster("a", "b", "c", "d");
    suspectedNodeIds.add("d");
    advanceTime(30_000);
    nodes.remove("c");
    advanceTime(7000);
    assertThat(listMemberIds()).containsExactly("a", "b", "d");
  }

  @Test
  void keepsFormerGenerationUntilEveryHolderHasRepaired() {
    startCluster("a", "b", "c", "d");
    registerNode("d", "d", true);
    advanceTime(2000);
    assertThat(listMemberIds()).containsExactly("a", "b", "c");
    reportRepaired("a", "b", "c");
    assertThat(map.containsNode("d")).isTrue();
    reportRepaired("d");
    assertThat(map.containsNode("d")).isFalse();
  }

  @Test
  void boundsGenerationsOfFlappingNode() {
    startCluster("a", "b", "c", "d");
    for (int index = 0; index < 10; index++) {
      registerNode("d", "d", index % 2 == 0);
      advanceTime(20_000);
    }
    assertThat(map.version()).isEqualTo(11);
    assertThat(map.generations()).hasSize(2);
  }

  @Test
  void addsANodeOnlyOnceItHasRecordedTheCluster() {
    startCluster("a", "b", "c");
    registerNodes("d");
    statuses.put("d", new StorageStatus(0, 0, 0, 0, 0, 0, 0, false, 0, 0, false, false, 0, true));
    advanceTime(20_000);
    assertThat(listMemberIds()).containsExactly("a", "b", "c");
    reportRepaired("d");
    advanceTime(2000);
    assertThat(listMemberIds()).containsExactly("a", "b", "c", "d");
  }

  private void startThreeFailureDomains() {
    for (String nodeId : List.of("a1", "a2", "b1", "b2", "c1", "c2")) {
      registerNode(nodeId, nodeId.substring(0, 1), false);
    }
    advanceTime(1000);
  }

  private void startCluster(String... nodeIds) {
    registerNodes(nodeIds);
    advanceTime(1000);
  }

  private void registerNodes(String... nodeIds) {
    Stream.of(nodeIds).forEach(nodeId -> registerNode(nodeId, nodeId, false));
  }

  private void registerNode(String nodeId, String failureDomain, boolean isDraining) {
    nodes.put(
        nodeId,
        new NodeInfo(
            nodeId, nodeId + ":1", null, List.of(NodeRole.STORAGE), failureDomain, isDraining));
  }

  private void reportRepaired(String... nodeIds) {
    for (String nodeId : nodeIds) {
      statuses.put(
          nodeId,
          new StorageStatus(
              0,
              0,
              0,
              0,
              0,
              0,
              map.getCurrentGeneration().version(),
              false,
              0,
              0,
              false,
              false,
              0,
              false));
    }
    advanceTime(STEP_MILLIS);
  }

  private void advanceTime(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += STEP_MILLIS) {
      nanoTime += Duration.ofMillis(STEP_MILLIS).toNanos();
      ClusterView view =
          new ClusterView(nodes, suspectedNodeIds, map, new TreeMap<>(), ClockSteps.NONE);
      map = planner.planPlacement(view, statuses, nanoTime).orElse(map);
    }
  }

  private List<String> listMemberIds() {
    return map.getCurrentGeneration().members().stream().map(Member::nodeId).toList();
  }
}
