package io.foldlake.cluster;

import org.jspecify.annotations.Nullable;

/**
 * A table and its committer.
 *
 * @param committerNodeId null while the table is idle
 * @param maintenanceMillis the cluster time from which the table needs a committer even if nothing
 *     uses it; 0 if it has one
 */
public record TableAssignment(
    String tableId,
    String tableName,
    @Nullable String committerNodeId,
    long term,
    long maintenanceMillis) {
  public static final long NEVER_MILLIS = Long.MAX_VALUE;
}
