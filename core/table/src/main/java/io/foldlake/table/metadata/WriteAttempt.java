package io.foldlake.table.metadata;

/**
 * Who wrote a manifest. Only a recovery without the coordinator's head needs it, to order the
 * manifests of one snapshot id.
 *
 * @param number rises with each manifest that the committer of {@code term} writes
 */
public record WriteAttempt(long snapshotId, long term, long number) {}
