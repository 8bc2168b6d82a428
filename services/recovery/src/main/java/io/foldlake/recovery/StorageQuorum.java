package io.foldlake.recovery;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeRole;
import io.foldlake.cluster.PlacementMap;
import io.foldlake.cluster.PlacementMap.Member;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.store.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The storage nodes that a listing needs in order to show every acknowledged object. Under the
 * generation of its put, such an object is in a majority of {@code replicaCount} failure domains.
 *
 * @param emptyNodeIds the nodes that have lost their files, and so do not count
 */
record StorageQuorum(List<MemberSet> memberSets, Set<String> emptyNodeIds) {
  /** Accepts every listing. */
  static final StorageQuorum NONE = new StorageQuorum(List.of(), Set.of());

  /** The members of one generation, with the failure domains that separate its copies. */
  record MemberSet(int replicaCount, List<Member> members) {
    MemberSet selectMembers(Predicate<String> isSelected) {
      return new MemberSet(
          replicaCount,
          members.stream().filter(member -> isSelected.test(member.nodeId())).toList());
    }

    /** Returns whether these members and {@code otherCopyCount} copies can acknowledge a put. */
    boolean canAcknowledgePut(int otherCopyCount) {
      return members.stream().map(Member::failureDomain).distinct().count() + otherCopyCount
          > replicaCount / 2;
    }
  }

  static StorageQuorum ofPlacement(PlacementMap map, Set<String> emptyNodeIds) {
    return new StorageQuorum(
        map.generations().stream()
            .map(generation ->
                PlacementMap.resolveFailureDomains(generation.members(), map.replicaCount()))
            .map(members -> new MemberSet(map.replicaCount(), members))
            .toList(),
        emptyNodeIds);
  }

  /** An operator accepts the loss only of stopped nodes. A running one that fails can recover. */
  static StorageQuorum ofRunningNodes(ClusterView view) {
    List<Member> members =
        view.listLiveNodes(NodeRole.STORAGE).stream()
            .map(node -> new Member(node.nodeId(), node.nodeId()))
            .toList();
    return new StorageQuorum(List.of(new MemberSet(1, members)), Set.of());
  }

  /** A catalog copy does not have the failure domains, so each node counts as one. */
  static StorageQuorum ofCopy(CatalogCopy copy, Set<String> emptyNodeIds) {
    List<Member> members = copy.storageNodeIds().stream().map(id -> new Member(id, id)).toList();
    return new StorageQuorum(List.of(new MemberSet(copy.replicaCount(), members)), emptyNodeIds);
  }

  /** Returns the nodes without which {@code listing} can lack an object, or none if it cannot. */
  List<String> findMissingNodes(ObjectStore.Listing listing) {
    return listNodesOfMajorities(selectMembers(listing, false));
  }

  /** Returns the members that {@code listing} lacks, however few they are. */
  List<String> findUnlistedNodes(ObjectStore.Listing listing) {
    return new StorageQuorum(memberSets, Set.of())
        .selectMembers(listing, false).stream()
            .flatMap(set -> set.members().stream())
            .map(Member::nodeId)
            .distinct()
            .sorted()
            .toList();
  }

  /** Returns the empty nodes if they alone can have acknowledged a put, and otherwise none. */
  List<String> findEmptyMajority() {
    return listNodesOfMajorities(
        memberSets.stream().map(set -> set.selectMembers(emptyNodeIds::contains)).toList());
  }

  private static List<String> listNodesOfMajorities(List<MemberSet> sets) {
    return sets.stream()
        .filter(set -> set.canAcknowledgePut(0))
        .flatMap(set -> set.members().stream())
        .map(Member::nodeId)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns whether an object has only damaged copies, and too few for an acknowledged put even if
   * each missing failure domain had one.
   */
  boolean isDamagedLeftover(ObjectStore.Listing listing, String name) {
    Integer copyCount = listing.damagedCopyCounts().get(name);
    return copyCount != null && !canHaveAcknowledged(listing, copyCount);
  }

  /** Returns whether {@code copyCount} copies and the missing failure domains suffice for a put. */
  boolean canHaveAcknowledged(ObjectStore.Listing listing, int copyCount) {
    return memberSets.isEmpty()
        || selectMembers(listing, false).stream()
            .anyMatch(missing -> missing.canAcknowledgePut(copyCount));
  }

  /** Returns whether a member is listed, and the listed nodes can form a map that takes puts. */
  boolean canServeWith(ObjectStore.Listing listing, int joiningNodeCount) {
    return selectMembers(listing, true).stream()
        .limit(1)
        .allMatch(
            listed -> !listed.members().isEmpty() && listed.canAcknowledgePut(joiningNodeCount));
  }

  /** Returns the quorum of a cluster that has only the nodes of {@code listing}. */
  StorageQuorum retainListedNodes(ObjectStore.Listing listing) {
    return new StorageQuorum(selectMembers(listing, true), emptyNodeIds);
  }

  private List<MemberSet> selectMembers(ObjectStore.Listing listing, boolean isListed) {
    Set<String> listedIds = listing.nodeIds();
    return memberSets.stream()
        .map(set ->
            set.selectMembers(id ->
                isListed
                    == (listedIds == null
                        || (listedIds.contains(id) && !emptyNodeIds.contains(id)))))
        .toList();
  }

  /**
   * Lists twice. One listing can miss an object that moves to other nodes, but only if it has
   * arrived there before the next.
   */
  static ObjectStore.Listing listMovingObjects(ObjectStore store, String namespace) {
    ObjectStore.Listing first = store.listWithNodes(namespace);
    Set<String> names = new TreeSet<>(first.names());
    names.addAll(store.list(namespace));
    return new ObjectStore.Listing(List.copyOf(names), first.nodeIds(), first.damagedCopyCounts());
  }

  /** Throws TEMPORARILY_REFUSED rather than return the names of an incomplete listing. */
  List<String> requireComplete(ObjectStore.Listing listing) {
    List<String> missingIds = findMissingNodes(listing);
    if (!missingIds.isEmpty()) {
      throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, describeMissingNodes(missingIds));
    }
    return listing.names();
  }

  static String describeMissingNodes(List<String> nodeIds) {
    return "storage nodes=%s do not answer or have come back empty, and may have held the only copies of the latest changes"
        .formatted(nodeIds);
  }
}
