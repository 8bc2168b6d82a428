package io.foldlake.cluster;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The storage members from which {@link Placement} computes every placement group's holders.
 *
 * @param version rises by one with every change
 * @param generations member sets, newest first; older ones remain until their holders are drained
 */
public record PlacementMap(long version, int replicaCount, List<Generation> generations) {
  /** A storage node in a generation. */
  public record Member(String nodeId, String failureDomain) {}

  /** The storage members, in id order, that map version {@code version} introduced. */
  public record Generation(long version, List<Member> members) {}

  /** Returns the map of a new cluster, which has no members. */
  public static PlacementMap createEmpty(int replicaCount) {
    return new PlacementMap(0, replicaCount, List.of());
  }

  /** With fewer failure domains than replicas, each node counts as a domain of its own. */
  public static List<Member> resolveFailureDomains(List<Member> members, int replicaCount) {
    return members.stream().map(Member::failureDomain).distinct().count() >= replicaCount
        ? members
        : members.stream().map(member -> new Member(member.nodeId(), member.nodeId())).toList();
  }

  /** Returns the newest generation; that of an empty map has version 0 and no members. */
  public Generation getCurrentGeneration() {
    return generations.isEmpty() ? new Generation(0, List.of()) : generations.getFirst();
  }

  /** Returns the ids of the members of all generations, which are the nodes that can hold data. */
  public NavigableSet<String> listNodeIds() {
    NavigableSet<String> nodeIds = new TreeSet<>();
    for (Generation generation : generations) {
      generation.members().forEach(member -> nodeIds.add(member.nodeId()));
    }
    return nodeIds;
  }

  /** Returns whether a node can hold data. It is false once the node is drained. */
  public boolean containsNode(String nodeId) {
    return generations.stream()
        .flatMap(generation -> generation.members().stream())
        .anyMatch(member -> member.nodeId().equals(nodeId));
  }
}
