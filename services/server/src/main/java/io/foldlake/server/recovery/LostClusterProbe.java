package io.foldlake.server.recovery;

import io.foldlake.server.ServerContext;

/** Tells whether the object store has the catalog of another cluster id. Thread-safe. */
public final class LostClusterProbe {
  private final ServerContext context;

  /** A listing asks every storage node, and only a new generation adds nodes to ask. */
  private volatile long cleanGenerationVersion = -1;

  public LostClusterProbe(ServerContext context) {
    this.context = context;
  }

  public boolean hasLostCluster() {
    long version = context.membership().getView().placement().getCurrentGeneration().version();
    if (version == cleanGenerationVersion) {
      return false;
    }
    String clusterId = context.coordinator().getClusterId();
    boolean isFound =
        CatalogCopy.parseNames(context.store().list(CatalogCopy.NAMESPACE)).stream()
            .anyMatch(name -> !name.clusterId().equals(clusterId));
    if (!isFound) {
      cleanGenerationVersion = version;
    }
    return isFound;
  }
}
