package io.foldlake.server.api;

/**
 * The position of a published commit; {@code isDuplicate} is set when an earlier request had
 * published it.
 */
public record CommitResult(long snapshotId, int commitIndex, boolean isDuplicate) {}
