package io.foldlake.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.TableAssignment;
import io.foldlake.coordinator.ReachabilityTracker.Reachability;
import io.foldlake.runtime.ClockSteps;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class PartitionResolverTest {
  private final PartitionResolver resolver = new PartitionResolver();
  private String committerNodeId = "d";
  private boolean isSaturated;
  private String drainedNodeId = "";
  private Function<String, List<NodeRole>> getRoles = _ -> List.of(NodeRole.WORKER);
  private UnaryOperator<String> getDomain = id -> id;

  /** Each letter of {@code sides} is a node that reaches only the nodes of its string. */
  private Set<String> findExcludedNodes(String... sides) {
    List<String> allIds = List.of(String.join("", sides).split(""));
    SortedMap<String, NodeInfo> nodes = new TreeMap<>();
    Map<String, Reachability> reports = new TreeMap<>();
    for (String side : sides) {
      List<String> sideIds = allIds.stream().filter(side::contains).toList();
      List<String> otherIds = allIds.stream().filter(id -> !side.contains(id)).toList();
      for (String id : sideIds) {
        nodes.put(
            id,
            new NodeInfo(
                id,
                id + ":1",
                null,
                getRoles.apply(id),
                getDomain.apply(id),
                id.equals(drainedNodeId)));
        reports.put(id, new Reachability(sideIds, otherIds));
      }
    }
    var tables = new TreeMap<>(Map.of("t", new TableAssignment("t", "t", committerNodeId, 1, 0)));
    resolver.applyReports(
        reports,
        new ClusterView(
            nodes, new TreeSet<>(), PlacementMap.createEmpty(3), tables, ClockSteps.NONE),
        isSaturated);
    return resolver.getExcludedNodeIds();
  }

  @Test
  void keepsTheCommittersSideUntilThePartitionEnds() {
    assertThat(findExcludedNodes("ab", "cd", "e")).containsExactly("a", "b", "e");
    committerNodeId = "a";
    isSaturated = true;
    assertThat(findExcludedNodes("ab", "cd", "e")).containsExactly("a", "b", "e");
    assertThat(findExcludedNodes("abcde")).isEmpty();
  }

  @Test
  void choosesTheOtherSideOnceItIsLarger() {
    assertThat(findExcludedNodes("ab", "cd")).containsExactly("a", "b");
    assertThat(findExcludedNodes("ab", "d")).containsExactly("d");
  }

  @Test
  void keepsNoSideThatIsOneFailureDomain() {
    getRoles = _ -> List.of(NodeRole.STORAGE, NodeRole.WORKER);
    getDomain = id -> id.equals("d") ? "c" : id;
    assertThat(findExcludedNodes("ab", "cd")).containsExactly("c", "d");
  }

  @Test
  void keepsNoSideWithoutAGateway() {
    getRoles =
        id ->
            id.equals("a") ? List.of(NodeRole.WORKER, NodeRole.GATEWAY) : List.of(NodeRole.WORKER);
    assertThat(findExcludedNodes("ab", "cd")).containsExactly("c", "d");
  }

  @Test
  void keepsNoSideWhoseSecondFailureDomainIsDrained() {
    getRoles = _ -> List.of(NodeRole.STORAGE, NodeRole.WORKER);
    drainedNodeId = "c";
    assertThat(findExcludedNodes("ab", "cd")).containsExactly("c", "d");
  }

  @Test
  void excludesNoNodeUnderOverload() {
    assertThat(findExcludedNodes("a", "b", "c", "d")).isEmpty();
    isSaturated = true;
    assertThat(findExcludedNodes("ab", "cd")).isEmpty();
  }

  @Test
  void countsAnAnswerAfterTheEndOfItsRound() {
    var tracker = new ReachabilityTracker();
    var previousProbe = new CompletableFuture<Void>();
    Reachability reachability = Reachability.UNKNOWN;
    for (int round = 0; round < 3; round++) {
      var probe = new CompletableFuture<Void>();
      tracker.addProbes(Map.of("late", probe, "silent", new CompletableFuture<Void>()));
      previousProbe.complete(null);
      previousProbe = probe;
      reachability = tracker.finishRound();
    }
    assertThat(reachability).isEqualTo(new Reachability(List.of("late"), List.of("silent")));
  }
}
