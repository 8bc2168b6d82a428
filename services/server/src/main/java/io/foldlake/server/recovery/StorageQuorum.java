package io.foldlake.server.recovery;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.storage.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The storage nodes that a listing needs in order to show every acknowledged object, which is on a
 * majority of {@code replicaCount} nodes.
 *
 * @param emptyNodeIds those of {@code nodeIds} that have lost their files, and so do not count
 */
record StorageQuorum(int replicaCount, Collection<String> nodeIds, Set<String> emptyNodeIds) {
  /** Accepts every listing. */
  static final StorageQuorum NONE = new StorageQuorum(0, List.of(), Set.of());

  /** Returns the nodes without which {@code listing} can lack an object, or none if it cannot. */
  List<String> findMissingNodes(ObjectStore.Listing listing) {
    List<String> missingIds = findUnlistedNodes(listing);
    return missingIds.size() > replicaCount / 2 ? missingIds : List.of();
  }

  /**
   * Returns whether an object has only damaged copies, and too few for an acknowledged put even if
   * each missing node had one.
   */
  boolean isDamagedLeftover(ObjectStore.Listing listing, String name) {
    Integer copyCount = listing.damagedCopyCounts().get(name);
    return copyCount != null && copyCount + findUnlistedNodes(listing).size() <= replicaCount / 2;
  }

  private List<String> findUnlistedNodes(ObjectStore.Listing listing) {
    Set<String> listedIds = listing.nodeIds();
    return nodeIds.stream()
        .filter(id -> listedIds != null && (!listedIds.contains(id) || emptyNodeIds.contains(id)))
        .sorted()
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
