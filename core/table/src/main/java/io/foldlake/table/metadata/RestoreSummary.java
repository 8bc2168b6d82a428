package io.foldlake.table.metadata;

/**
 * What a restore committed: the difference from {@code baseSnapshotId} to {@code targetSnapshotId}.
 * It answers a repetition after those snapshots have expired.
 */
public record RestoreSummary(
    long targetSnapshotId, long baseSnapshotId, long upsertCount, long deleteCount) {}
