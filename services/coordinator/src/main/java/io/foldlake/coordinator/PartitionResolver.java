package io.foldlake.coordinator;

import static java.util.Objects.requireNonNull;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.PlacementMap.Member;
import io.foldlake.coordinator.ReachabilityTracker.Reachability;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the side that continues when the data nodes are partitioned and all reach the leader. No
 * node can make that choice, since there need not be a side with a majority. Not thread-safe.
 */
final class PartitionResolver {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionResolver.class);

  /** A commit needs two copies, so a smaller side could not continue. */
  private static final int MIN_PEER_COUNT = 2;

  private Set<String> excludedNodeIds = Set.of();

  /** Returns the nodes of the other sides. */
  Set<String> getExcludedNodeIds() {
    return excludedNodeIds;
  }

  /**
   * @param allReports by id, for the nodes of {@code view} that send heartbeats
   * @param isSaturated whether overload can explain missing answers, so that no side is newly
   *     excluded
   */
  void applyReports(Map<String, Reachability> allReports, ClusterView view, boolean isSaturated) {
    if (excludedNodeIds.isEmpty()
        && !hasUnreachableNode(allReports, allReports.keySet(), allReports.keySet())) {
      return;
    }
    // A dedicated gateway can reach several sides without connecting them.
    Map<String, Reachability> reports = new HashMap<>();
    Set<String> gatewayTargetIds = new HashSet<>();
    allReports.forEach((nodeId, report) -> {
      if (PeerMonitor.isDedicatedGateway(requireNonNull(view.nodes().get(nodeId)))) {
        gatewayTargetIds.addAll(report.reachableNodeIds());
      } else {
        reports.put(nodeId, report);
      }
    });
    NodeRole peerRole = PeerMonitor.getPeerRole(view);
    List<Set<String>> components = findConnectedComponents(reports);
    // The files of a committer's latest commits can be on its own side only.
    Set<String> chosenIds =
        components.stream()
            .filter(ids ->
                countNodes(view, ids, peerRole) >= MIN_PEER_COUNT
                    && canCommit(view, ids, gatewayTargetIds))
            .max(
                Comparator.<Set<String>>comparingLong(ids -> countNodes(view, ids, peerRole))
                    .thenComparing(ids -> !excludedNodeIds.containsAll(ids))
                    .thenComparingLong(ids -> countCommitters(view, ids)))
            .orElse(reports.keySet());
    Set<String> excludedIds = new TreeSet<>();
    for (Set<String> ids : components) {
      if (!chosenIds.containsAll(ids)
          && (!Collections.disjoint(excludedNodeIds, ids)
              || (!isSaturated && hasUnreachableNode(reports, ids, chosenIds)))) {
        excludedIds.addAll(ids);
      }
    }
    excludedIds.addAll(findCutOffGateways(allReports, view, chosenIds, excludedIds));
    if (!excludedIds.equals(excludedNodeIds)) {
      LOG.info("The nodes outside the chosen side of a partition are now nodeIds={}", excludedIds);
    }
    excludedNodeIds = excludedIds;
  }

  /** Returns the dedicated gateways that reach only excluded nodes, so that clients leave them. */
  private static List<String> findCutOffGateways(
      Map<String, Reachability> reports,
      ClusterView view,
      Set<String> chosenIds,
      Set<String> excludedIds) {
    return reports.entrySet().stream()
        .filter(report ->
            PeerMonitor.isDedicatedGateway(requireNonNull(view.nodes().get(report.getKey())))
                && !Collections.disjoint(report.getValue().reachableNodeIds(), excludedIds)
                && Collections.disjoint(report.getValue().reachableNodeIds(), chosenIds)
                && !Collections.disjoint(report.getValue().unreachableNodeIds(), chosenIds))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns whether {@code nodeIds} have every data role of the cluster, and can acknowledge a put.
   * {@code gatewayTargetIds} are the nodes that a dedicated gateway reaches.
   */
  private static boolean canCommit(
      ClusterView view, Set<String> nodeIds, Set<String> gatewayTargetIds) {
    int replicaCount = view.placement().replicaCount();
    List<Member> members =
        PlacementMap.resolveFailureDomains(
            view.nodes().values().stream()
                .filter(
                    node -> node.roles().contains(NodeRole.STORAGE) && acceptsCopies(view, node))
                .map(node -> new Member(node.nodeId(), node.failureDomain()))
                .toList(),
            replicaCount);
    long domainCount =
        members.stream()
            .filter(member -> nodeIds.contains(member.nodeId()))
            .map(Member::failureDomain)
            .distinct()
            .count();
    return (members.isEmpty() || domainCount > replicaCount / 2)
        && hasRole(view, nodeIds, NodeRole.WORKER)
        && (hasRole(view, nodeIds, NodeRole.GATEWAY)
            || !Collections.disjoint(nodeIds, gatewayTargetIds));
  }

  private static boolean acceptsCopies(ClusterView view, NodeInfo node) {
    return !node.isDraining()
        || view.placement().getCurrentGeneration().members().stream()
            .anyMatch(member -> member.nodeId().equals(node.nodeId()));
  }

  /** Also true for a role that no node of the cluster has. */
  private static boolean hasRole(ClusterView view, Set<String> nodeIds, NodeRole role) {
    return countNodes(view, nodeIds, role) > 0
        || countNodes(view, view.nodes().keySet(), role) == 0;
  }

  private static boolean hasUnreachableNode(
      Map<String, Reachability> reports, Set<String> reporterIds, Set<String> targetIds) {
    return reporterIds.stream()
        .flatMap(nodeId -> requireNonNull(reports.get(nodeId)).unreachableNodeIds().stream())
        .anyMatch(targetIds::contains);
  }

  private static long countNodes(ClusterView view, Set<String> nodeIds, NodeRole role) {
    return nodeIds.stream()
        .filter(nodeId -> requireNonNull(view.nodes().get(nodeId)).roles().contains(role))
        .count();
  }

  private static long countCommitters(ClusterView view, Set<String> nodeIds) {
    return view.tables().values().stream()
        .filter(
            table -> table.committerNodeId() != null && nodeIds.contains(table.committerNodeId()))
        .count();
  }

  /** Returns the components in the order of their lowest ids. */
  private static List<Set<String>> findConnectedComponents(Map<String, Reachability> reports) {
    SortedMap<String, List<String>> neighborIds = new TreeMap<>();
    reports.keySet().forEach(nodeId -> neighborIds.put(nodeId, new ArrayList<>()));
    reports.forEach((nodeId, report) -> {
      for (String peerId : report.reachableNodeIds()) {
        if (reports.containsKey(peerId)) {
          requireNonNull(neighborIds.get(nodeId)).add(peerId);
          requireNonNull(neighborIds.get(peerId)).add(nodeId);
        }
      }
    });
    List<Set<String>> components = new ArrayList<>();
    while (!neighborIds.isEmpty()) {
      Set<String> component = new HashSet<>();
      ArrayDeque<String> pendingIds = new ArrayDeque<>(List.of(neighborIds.firstKey()));
      while (!pendingIds.isEmpty()) {
        String nodeId = pendingIds.remove();
        if (component.add(nodeId)) {
          pendingIds.addAll(requireNonNull(neighborIds.remove(nodeId)));
        }
      }
      components.add(component);
    }
    return components;
  }
}
