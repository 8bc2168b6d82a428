package io.foldlake.server.access;

/** The snapshot that a lookup reads. Lookups with equal selectors can share a batch. */
sealed interface SnapshotSelector {
  /** A retained snapshot, which the coordinator has to confirm. */
  record ById(long snapshotId) implements SnapshotSelector {}

  /** The latest head that the gateway has heard of when the batch starts. */
  record LastKnown() implements SnapshotSelector {}

  record Resolved(LookupSnapshot snapshot) implements SnapshotSelector {}
}
