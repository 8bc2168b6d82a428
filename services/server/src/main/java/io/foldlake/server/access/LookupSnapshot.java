package io.foldlake.server.access;

import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.server.protocol.SnapshotVersions;
import io.foldlake.table.metadata.TableDefinition;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A published snapshot as lookups read it: by its bucket versions.
 *
 * @param headManifest that of this snapshot or of a later one
 */
record LookupSnapshot(
    SnapshotVersions versions, @Nullable String headManifest, TableDefinition definition) {
  long getSnapshotId() {
    return versions.snapshotId();
  }

  BucketVersions selectBuckets(BitSet buckets) {
    return versions.selectBuckets(headManifest, buckets);
  }
}
