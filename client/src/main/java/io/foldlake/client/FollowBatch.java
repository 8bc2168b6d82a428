package io.foldlake.client;

import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Changes from a {@link TableFollower}, in which the scanned rows are inserts.
 *
 * @param rows as in {@link ChangelogBatch}. Can be empty, and is valid until the next call
 * @param position a text from which a new follower continues directly after this batch
 * @param isEndOfSnapshot whether the batches so far fold to exactly the snapshot
 * @param isSchemaChange as in {@link ChangelogBatch}
 */
public record FollowBatch(
    VectorSchemaRoot rows,
    String position,
    long snapshotId,
    boolean isEndOfSnapshot,
    boolean isSchemaChange) {}
