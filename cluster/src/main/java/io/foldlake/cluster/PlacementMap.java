package io.foldlake.cluster;

import java.util.List;

/**
 * The storage members from which every placement group's replicas and spares are computed.
 *
 * @param generations member sets, newest first; older ones remain until their holders are drained
 */
public record PlacementMap(long version, int replicaCount, List<Generation> generations) {
  /** The storage members of one map version. */
  public record Generation(long version, List<String> nodeIds) {}
}
