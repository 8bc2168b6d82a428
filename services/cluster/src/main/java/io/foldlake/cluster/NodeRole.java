package io.foldlake.cluster;

/** A function that a node performs. A node has any subset. */
public enum NodeRole {
  COORDINATOR,
  STORAGE,
  WORKER,
  GATEWAY
}
