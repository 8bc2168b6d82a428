package io.foldlake.coordinator;

import io.foldlake.cluster.ClusterView;
import io.foldlake.cluster.StorageStatus;
import java.util.SortedMap;

/** The coordinator leader's knowledge of the cluster; {@code storage} is keyed by node id. */
public record ClusterStatus(
    ClusterView view, String leaderNodeId, SortedMap<String, StorageStatus> storage) {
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
