package io.foldlake.cluster;

import org.jspecify.annotations.Nullable;

/** A table and its committer; {@code committerNodeId} is null before the first term. */
public record TableAssignment(
    String tableId, String tableName, @Nullable String committerNodeId, long term) {}
