package io.foldlake.server.committer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.Placement;
import io.foldlake.cluster.PlacementMap;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnerPlacementTest {
  private static final int BUCKET_COUNT = 256;

  @ParameterizedTest
  @ValueSource(ints = {4, 16, 56, 64, 1000})
  void givesEveryBucketToReplicaWithinEvenShare(int workerCount) {
    List<String> workers = listWorkers(workerCount);
    List<List<String>> replicas = listReplicas(workers);
    List<String> owners = OwnerPlacement.assignBuckets(workers, _ -> true, BUCKET_COUNT, replicas);
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      assertThat(replicas.get(bucket)).contains(owners.get(bucket));
      assertThat(Collections.frequency(owners, owners.get(bucket)))
          .isLessThanOrEqualTo(Math.ceilDiv(BUCKET_COUNT, workerCount));
    }
  }

  @Test
  void movesOnlyFailedWorkersBucketsAndKeepsThemOnReplicas() {
    List<String> workers = listWorkers(56);
    List<List<String>> replicas = listReplicas(workers);
    List<String> before = OwnerPlacement.assignBuckets(workers, _ -> true, BUCKET_COUNT, replicas);
    List<String> after =
        OwnerPlacement.assignBuckets(
            workers, worker -> !worker.equals("n7"), BUCKET_COUNT, replicas);
    assertThat(before).contains("n7");
    assertThat(after).doesNotContain("n7");
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      assertThat(before.get(bucket)).isIn("n7", after.get(bucket));
      assertThat(replicas.get(bucket)).contains(after.get(bucket));
    }
  }

  @Test
  void usesOnlyRequestedNumberOfOwners() {
    List<String> workers = listWorkers(56);
    List<String> owners =
        OwnerPlacement.assignBuckets(workers, _ -> true, 2, listReplicas(workers));
    assertThat(Collections.frequency(owners, "n0")).isEqualTo(128);
    assertThat(Collections.frequency(owners, "n1")).isEqualTo(128);
  }

  @Test
  void reservesCommitterOfManyOwnersUnlessLargestShareWouldGrow() {
    assertThat(OwnerPlacement.shouldReserveCommitter(61, BUCKET_COUNT)).isTrue();
    assertThat(OwnerPlacement.shouldReserveCommitter(64, BUCKET_COUNT)).isFalse();
    assertThat(OwnerPlacement.shouldReserveCommitter(3, 4)).isFalse();
  }

  @Test
  void reservesAllCoordinatorsOfALargeClusterOrNone() {
    assertThat(
            OwnerPlacement.selectReservedCoordinators(
                createView(60), listWorkers(60), BUCKET_COUNT))
        .containsExactly("n0", "n1", "n2");
    for (int workerCount : List.of(16, 54)) {
      assertThat(
              OwnerPlacement.selectReservedCoordinators(
                  createView(workerCount), listWorkers(workerCount), BUCKET_COUNT))
          .isEmpty();
    }
  }

  @Test
  void prefersNoCoordinatorAsCommitterOfALargeCluster() {
    ClusterView view = createView(32);
    for (int index = 0; index < 100; index++) {
      assertThat(CommitterChoice.findNode(view, "table" + index, null)).isNotIn("n0", "n1", "n2");
    }
  }

  @Test
  void makesTheCommitterAndItsSuccessorEachOthersSpare() {
    ClusterView view = createView(60);
    for (int index = 0; index < 100; index++) {
      String tableId = "table" + index;
      String committer = requireNonNull(CommitterChoice.findNode(view, tableId, null));
      ClusterView stopView = view.markDraining(List.of(committer));
      String successor = requireNonNull(CommitterChoice.findNode(stopView, tableId, null));
      assertThat(OwnerPlacement.findSpareCommitter(view, tableId, committer, BUCKET_COUNT))
          .isEqualTo(successor);
      for (ClusterView laterView : List.of(stopView, view)) {
        assertThat(OwnerPlacement.findSpareCommitter(laterView, tableId, successor, BUCKET_COUNT))
            .isEqualTo(committer);
      }
    }
  }

  @Test
  void reservesNoSpareCommitterIfLargestShareWouldGrow() {
    for (int workerCount : List.of(16, 56, 64)) {
      assertThat(
              OwnerPlacement.findSpareCommitter(
                  createView(workerCount), "table", "n3", BUCKET_COUNT))
          .isNull();
    }
  }

  /** The first three workers are also coordinators. */
  private static ClusterView createView(int workerCount) {
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    for (String nodeId : listWorkers(workerCount)) {
      List<NodeRole> roles =
          nodes.size() < 3
              ? List.of(NodeRole.COORDINATOR, NodeRole.WORKER)
              : List.of(NodeRole.WORKER);
      nodes.put(nodeId, new NodeInfo(nodeId, nodeId + ":1", null, roles, nodeId, false));
    }
    ClusterView empty = ClusterView.createEmpty();
    return new ClusterView(
        nodes, empty.suspectedNodeIds(), empty.placement(), empty.tables(), empty.clockSteps());
  }

  private static List<String> listWorkers(int workerCount) {
    return IntStream.range(0, workerCount).mapToObj(index -> "n" + index).toList();
  }

  private static List<List<String>> listReplicas(List<String> nodeIds) {
    List<PlacementMap.Member> members =
        nodeIds.stream().sorted().map(nodeId -> new PlacementMap.Member(nodeId, nodeId)).toList();
    Placement placement =
        new Placement(new PlacementMap(1, 3, List.of(new PlacementMap.Generation(1, members))));
    return IntStream.range(0, BUCKET_COUNT)
        .mapToObj(bucket ->
            placement.getGroup(Placement.computeGroupIndex("table", bucket)).getReplicaIds())
        .toList();
  }
}
