package io.foldlake.table.metadata;

/** A published commit that has a writer id. */
public record WriterCommit(
    String writerId, long sequence, long contentHash, long snapshotId, int commitIndex) {}
