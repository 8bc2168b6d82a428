package io.foldlake.server;

import io.foldlake.table.TableEngine;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.TableDefinition;

/** What one node caches of one table, shared by its committer, owner and gateway roles. */
public record LocalTable(
    String tableId,
    String tableName,
    TableDefinition initialDefinition,
    SnapshotLog snapshotLog,
    TableEngine engine,
    BucketStateCache bucketStates) {}
