package io.foldlake.cluster;

import io.foldlake.runtime.ClockSteps;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * An immutable, possibly stale description of the cluster. It decides who does work, never what is
 * safe.
 *
 * @param nodes by node id
 * @param suspectedNodeIds nodes whose heartbeats the coordinator leader misses
 * @param tables by table id
 */
public record ClusterView(
    SortedMap<String, NodeInfo> nodes,
    NavigableSet<String> suspectedNodeIds,
    PlacementMap placement,
    SortedMap<String, TableAssignment> tables,
    ClockSteps clockSteps) {
  /** Returns the view of a node that has not reached the coordinator yet. */
  public static ClusterView createEmpty() {
    return new ClusterView(
        Collections.emptySortedMap(),
        Collections.emptyNavigableSet(),
        new PlacementMap(0, 0, List.of()),
        Collections.emptySortedMap(),
        ClockSteps.NONE);
  }

  /** Returns a copy in which exactly {@code nodeIds} are suspected. */
  public ClusterView replaceSuspicions(Collection<String> nodeIds) {
    return new ClusterView(
        nodes,
        Collections.unmodifiableNavigableSet(new TreeSet<>(nodeIds)),
        placement,
        tables,
        clockSteps);
  }

  /** Returns a copy in which {@code nodeIds} are draining too. */
  public ClusterView markDraining(Collection<String> nodeIds) {
    if (nodeIds.isEmpty()) {
      return this;
    }
    SortedMap<String, NodeInfo> marked = new TreeMap<>(nodes);
    nodeIds.forEach(nodeId -> marked.computeIfPresent(nodeId, (_, node) -> node.markDraining()));
    return new ClusterView(
        Collections.unmodifiableSortedMap(marked), suspectedNodeIds, placement, tables, clockSteps);
  }

  /** Returns the part of the view that does not change when tables become active or idle. */
  public ClusterView withoutTables() {
    return new ClusterView(
        nodes, suspectedNodeIds, placement, Collections.emptySortedMap(), clockSteps);
  }

  public boolean isAlive(String nodeId) {
    return nodes.containsKey(nodeId) && !suspectedNodeIds.contains(nodeId);
  }

  /** Returns the nodes with {@code role} that are not suspected, in id order. */
  public List<NodeInfo> listLiveNodes(NodeRole role) {
    return nodes.values().stream()
        .filter(node -> node.roles().contains(role) && isAlive(node.nodeId()))
        .toList();
  }
}
