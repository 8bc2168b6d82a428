package io.foldlake.cluster;

import java.util.Map;
import java.util.Optional;

/**
 * Decides when the placement map changes. The coordinator leader calls one instance about once a
 * second.
 */
public final class PlacementPlanner {
  /**
   * Returns the map that should replace {@code view.placement()}, if any. {@code statuses} is keyed
   * by node id.
   */
  public Optional<PlacementMap> planPlacement(
      ClusterView view, Map<String, StorageStatus> statuses, long nanoTime) {
    throw new UnsupportedOperationException();
  }
}
