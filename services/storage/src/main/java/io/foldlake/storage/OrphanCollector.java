package io.foldlake.storage;

import java.util.concurrent.CompletableFuture;

/** The user of the file service, which alone knows the objects that it still needs. */
public interface OrphanCollector {
  /** For a file service whose objects are all needed. */
  OrphanCollector NONE = _ -> CompletableFuture.completedFuture(null);

  /**
   * Completes once the unneeded objects of {@code namespace} are deleted, also from this node. Does
   * not block.
   */
  CompletableFuture<?> collectOrphans(String namespace);
}
