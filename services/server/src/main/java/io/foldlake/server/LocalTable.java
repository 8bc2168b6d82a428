package io.foldlake.server;

import io.foldlake.table.TableEngine;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.TableDefinition;
import java.util.function.Supplier;

/** What one node caches of one table, shared by its committer, owner and gateway roles. */
public record LocalTable(
    String tableId,
    Supplier<String> nameLookup,
    TableDefinition initialDefinition,
    SnapshotLog snapshotLog,
    TableEngine engine,
    BucketStateCache bucketStates) {
  /** Returns the name that this node has last heard of. */
  public String tableName() {
    return nameLookup.get();
  }
}
