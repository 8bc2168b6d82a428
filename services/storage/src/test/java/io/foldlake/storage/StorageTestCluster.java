package io.foldlake.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.Placement;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.PlacementPlanner;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.runtime.ClockSteps;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Storage nodes in one process. The test acts as the coordinator: it sets suspicions, and runs the
 * real planner on a clock that advances 5 s a step.
 */
final class StorageTestCluster implements AutoCloseable {
  final NavigableMap<String, TestNode> nodes = new ConcurrentSkipListMap<>();
  final Map<String, StorageStatus> statuses = new ConcurrentHashMap<>();

  private final Path root;
  private final PlacementPlanner planner = new PlacementPlanner();
  private final NavigableSet<String> suspectedNodeIds = new TreeSet<>();
  private PlacementMap map;
  private long plannerNanos;
  private volatile ClusterView view = ClusterView.createEmpty();

  /** Starts nodes {@code n0}, {@code n1} and so on, each in its own failure domain. */
  StorageTestCluster(Path root, int nodeCount, int replicaCount) {
    this.root = root;
    map = PlacementMap.createEmpty(replicaCount);
    for (int index = 0; index < nodeCount; index++) {
      startNode("n" + index);
    }
    runPlanner();
    runPlanner();
  }

  /** Returns the content of an object, which is a function of its name and size. */
  static ByteBuffer createContent(String name, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(name.hashCode()).nextBytes(content);
    return ByteBuffer.wrap(content);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("time left until " + description)
          .isPositive();
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  ClusterView getView() {
    return view;
  }

  TestNode getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  List<TestNode> getReplicas(String name) {
    int groupIndex = StorageCluster.computeGroupIndex(name);
    return new Placement(view.placement())
        .getGroup(groupIndex).getReplicaIds().stream().map(nodes::get).toList();
  }

  TestNode getNonReplica(String name) {
    return nodes.values().stream()
        .filter(node -> !getReplicas(name).contains(node))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the running nodes that have a copy of {@code name}. */
  List<TestNode> listHolders(String name) {
    return nodes.values().stream().filter(node -> !node.isStopped && node.hasCopy(name)).toList();
  }

  /** Stores {@code count} objects of {@code sizeBytes} through a node, and returns their names. */
  List<String> putObjects(String nodeId, String prefix, int count, int sizeBytes) {
    List<String> names =
        IntStream.range(0, count).mapToObj(index -> "t/" + index + "/" + prefix).toList();
    names.forEach(name -> getNode(nodeId).store.put(name, List.of(createContent(name, sizeBytes))));
    return names;
  }

  /** Starts a node, or restarts it on its directory. */
  TestNode startNode(String nodeId) {
    return startNode(nodeId, true);
  }

  synchronized TestNode startNode(String nodeId, boolean startsRepair) {
    TestNode node = new TestNode(this, nodeId, "host-" + nodeId, root.resolve(nodeId));
    nodes.put(nodeId, node);
    suspectedNodeIds.remove(nodeId);
    publishView();
    if (startsRepair) {
      node.storage.start(OrphanCollector.NONE);
    }
    return node;
  }

  /** Stops a node and lets the coordinator suspect it. */
  synchronized void killNode(String nodeId) {
    getNode(nodeId).close();
    suspectedNodeIds.add(nodeId);
    publishView();
  }

  synchronized void runPlanner() {
    publishView();
    plannerNanos += Duration.ofSeconds(5).toNanos();
    map = planner.planPlacement(view, statuses, plannerNanos).orElse(map);
    publishView();
  }

  /** Runs the planner until the map consists of exactly {@code nodeIds}, in one generation. */
  void waitForMembers(String... nodeIds) {
    waitUntil(
        "the members are " + List.of(nodeIds),
        () -> {
          runPlanner();
          PlacementMap current = view.placement();
          return current.generations().size() == 1 && current.listNodeIds().equals(Set.of(nodeIds));
        });
  }

  long sumUnderReplicatedCounts() {
    return nodes.values().stream()
        .filter(node -> !node.isStopped)
        .mapToLong(node -> node.storage.getStatus().underReplicatedCount())
        .sum();
  }

  /** Waits until exactly the replicas hold each object, and the nodes report that. */
  void waitForReplication(Collection<String> names) {
    waitUntil(
        "each object is on exactly its replicas",
        () ->
            names.stream()
                .allMatch(
                    name -> Set.copyOf(listHolders(name)).equals(Set.copyOf(getReplicas(name)))));
    waitUntil("underReplicatedCount is 0", () -> sumUnderReplicatedCounts() == 0);
  }

  /** Reads each replica's copy from its own disk. */
  void assertCopiesAreIntact(Collection<String> names, int sizeBytes) {
    for (String name : names) {
      for (TestNode node : getReplicas(name)) {
        assertThat(node.storage.getObjects().readRange(name, 0, sizeBytes + 1).content())
            .as("%s on %s", name, node.nodeId)
            .isEqualTo(createContent(name, sizeBytes));
      }
    }
  }

  private void publishView() {
    SortedMap<String, NodeInfo> infos = new TreeMap<>();
    nodes.forEach((nodeId, node) -> infos.put(nodeId, node.getLocalNode()));
    ClusterView next =
        new ClusterView(
            infos, new TreeSet<>(suspectedNodeIds), map, new TreeMap<>(), ClockSteps.NONE);
    if (!next.equals(view)) {
      view = next;
      nodes.values().forEach(TestNode::notifyListeners);
    }
  }

  @Override
  public void close() {
    nodes.values().forEach(TestNode::close);
  }
}
