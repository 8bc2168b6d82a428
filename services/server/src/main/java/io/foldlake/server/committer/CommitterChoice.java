package io.foldlake.server.committer;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.NodeInfo;
import io.foldlake.cluster.NodeRole;
import org.jspecify.annotations.Nullable;

/** The rule by which gateways and workers agree on the node that runs a table's committer. */
public final class CommitterChoice {
  private CommitterChoice() {}

  /**
   * Returns the node that a gateway asks: {@code committerNodeId} if it is alive, otherwise the
   * table's preferred live worker, or null if there is none.
   */
  public static @Nullable String findNode(
      ClusterView view, String tableId, @Nullable String committerNodeId) {
    return findLiveWorker(view, committerNodeId) != null
        ? committerNodeId
        : findPreferredNode(view, tableId);
  }

  /** Returns whether {@code nodeId} may begin a term. */
  static boolean shouldCommit(
      ClusterView view, String tableId, @Nullable String committerNodeId, String nodeId) {
    if (nodeId.equals(committerNodeId)) {
      return true;
    }
    return findLiveWorker(view, committerNodeId) == null
        && nodeId.equals(findPreferredNode(view, tableId));
  }

  /** Returns whether {@code nodeId} is draining, and another worker can take its table. */
  static boolean shouldHandOver(ClusterView view, String tableId, String nodeId) {
    NodeInfo node = view.nodes().get(nodeId);
    return node != null && node.isDraining() && findUndrainedNode(view, tableId) != null;
  }

  private static @Nullable NodeInfo findLiveWorker(ClusterView view, @Nullable String nodeId) {
    NodeInfo node = nodeId == null || !view.isAlive(nodeId) ? null : view.nodes().get(nodeId);
    return node != null && node.roles().contains(NodeRole.WORKER) ? node : null;
  }

  /** A draining worker is chosen only if no other is alive. */
  private static @Nullable String findPreferredNode(ClusterView view, String tableId) {
    String nodeId = findUndrainedNode(view, tableId);
    return nodeId != null
        ? nodeId
        : OwnerPlacement.rankAllWorkers(view, tableId).stream()
            .filter(view::isAlive)
            .findFirst()
            .orElse(null);
  }

  private static @Nullable String findUndrainedNode(ClusterView view, String tableId) {
    return OwnerPlacement.rankCommitters(view, tableId).stream()
        .filter(view::isAlive)
        .findFirst()
        .orElse(null);
  }
}
