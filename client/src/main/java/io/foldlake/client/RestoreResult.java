package io.foldlake.client;

/** The commit in {@code snapshotId} undid the changes up to {@code baseSnapshotId}. */
public record RestoreResult(
    long snapshotId, long baseSnapshotId, long upsertCount, long deleteCount) {}
