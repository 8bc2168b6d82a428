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
   * Returns the time of snapshots and retention, which advances no faster than real time and can
   * step back slightly. {@link ClusterView#clockSteps} converts it for users. It is 0 while the
   * view is empty.
   */
  long getClusterTimeMillis();

  /** Calls {@code listener}, which must not block, after each change of the view. */
  void addViewListener(Consumer<ClusterView> listener);

  /** Sets the status that later heartbeats carry. */
  void setStorageStatus(StorageStatus status);
}
