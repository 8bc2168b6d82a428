package io.foldlake.table.metadata;

import org.jspecify.annotations.Nullable;

/**
 * A published commit that has a writer id.
 *
 * @param sourcePosition how far the writer had read its input, in the writer's own notation
 */
public record WriterCommit(
    String writerId,
    long sequence,
    long contentHash,
    long snapshotId,
    int commitIndex,
    @Nullable String sourcePosition) {}
