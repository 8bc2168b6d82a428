package io.foldlake.coordinator;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.StorageStatus;
import io.foldlake.rpc.NodeVersion;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator leader's knowledge of the cluster.
 *
 * @param storage by node id
 * @param versions by node id, of the nodes that have sent this leader a heartbeat
 * @param catalogProblem why the leader cannot confirm its catalog and serves no table, or null
 */
public record ClusterStatus(
    ClusterView view,
    String leaderNodeId,
    SortedMap<String, StorageStatus> storage,
    SortedMap<String, NodeVersion> versions,
    @Nullable String catalogProblem) {
  /** Returns whether copies are still moving to the latest generation of the placement map. */
  public boolean isRebalancing() {
    return view.placement().generations().size() > 1;
  }

  public long countUnderReplicatedObjects() {
    return storage.entrySet().stream()
        .filter(entry -> view.isAlive(entry.getKey()))
        .mapToLong(entry -> entry.getValue().underReplicatedCount())
        .sum();
  }
}
