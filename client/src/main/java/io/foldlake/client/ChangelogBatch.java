package io.foldlake.client;

import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Changes of one snapshot.
 *
 * @param rows the requested columns and {@code _kind}, {@code _snapshot_id} and {@code
 *     _commit_index}. Can be empty, and is valid until the next call of the reader.
 * @param isEndOfSnapshot whether this is the last batch of the snapshot
 * @param isSchemaChange whether the snapshot changed columns. It has no rows, and later batches can
 *     have another root and schema
 */
public record ChangelogBatch(
    VectorSchemaRoot rows, long snapshotId, boolean isEndOfSnapshot, boolean isSchemaChange) {}
