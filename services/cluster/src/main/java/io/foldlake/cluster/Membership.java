package io.foldlake.cluster;

import java.util.function.Consumer;

/** One node's connection to the cluster: it sends heartbeats and receives views. */
public interface Membership {
  NodeInfo getLocalNode();

  /** Returns the latest view without blocking. The instance changes only when its content does. */
  ClusterView getView();

  /**
   * Fetches a view that includes every change committed before the call. Throws
   * TEMPORARILY_REFUSED.
   */
  ClusterView refreshView();

  /**
   * Returns the median of the running nodes' wall clocks, or this node's own until that is known.
   * It can step back slightly. Retention uses it, so that one wrong clock expires nothing early or
   * late.
   */
  long getClusterTimeMillis();

  /** Calls {@code listener}, which must not block, after each change of the view. */
  void addViewListener(Consumer<ClusterView> listener);

  /** Sets the status that later heartbeats carry. */
  void setStorageStatus(StorageStatus status);
}
