package io.foldlake.recovery;

import io.foldlake.server.ServerContext;
import java.util.List;

/** Tells whether the object store has the catalog of an unrecovered cluster. Thread-safe. */
final class LostClusterProbe {
  private final ServerContext context;

  /** A listing asks every storage node, and only a new generation adds nodes to ask. */
  private volatile long cleanGenerationVersion = -1;

  LostClusterProbe(ServerContext context) {
    this.context = context;
  }

  boolean hasLostCluster() {
    long version = context.membership().getView().placement().getCurrentGeneration().version();
    if (version == cleanGenerationVersion) {
      return false;
    }
    String clusterId = context.coordinator().getClusterId();
    List<String> otherIds =
        CatalogCopy.parseNames(context.store().list(CatalogCopy.NAMESPACE)).stream()
            .map(CatalogCopy.Name::clusterId)
            .filter(id -> !id.equals(clusterId))
            .toList();
    List<RecoveryMarker> markers =
        otherIds.isEmpty() ? List.of() : RecoveryMarker.listMarkers(context.store());
    boolean isFound = otherIds.stream().anyMatch(id -> !RecoveryMarker.isRecovered(markers, id));
    if (!isFound) {
      cleanGenerationVersion = version;
    }
    return isFound;
  }
}
