package io.foldlake.client;

import org.jspecify.annotations.Nullable;

/**
 * The last published commit of a writer. Without one, {@code sequence} and {@code snapshotId} are
 * 0.
 */
public record WriterDescription(long sequence, long snapshotId, @Nullable String sourcePosition) {}
