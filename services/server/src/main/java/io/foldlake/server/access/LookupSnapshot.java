package io.foldlake.server.access;

import io.foldlake.server.protocol.SnapshotVersions;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A published snapshot as lookups read it: by its bucket versions.
 *
 * @param headManifest that of this snapshot or of a later one
 * @param loader reads its manifests, for a bucket version that this node has not cached
 */
record LookupSnapshot(
    SnapshotVersions versions,
    @Nullable String headManifest,
    TableDefinition definition,
    Supplier<Snapshot> loader) {
  long getSnapshotId() {
    return versions.snapshotId();
  }
}
