package io.foldlake.server.protocol;

import io.foldlake.table.metadata.Snapshot;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The versions of some buckets in snapshot {@code snapshotId}, which is at or before that of {@code
 * headManifest}.
 *
 * @param definitionSnapshotId identifies the definition of that snapshot
 */
public record BucketVersions(
    @Nullable String headManifest,
    long snapshotId,
    long definitionSnapshotId,
    int[] buckets,
    long[] versions) {
  public static BucketVersions describeBuckets(Snapshot head, Snapshot snapshot, BitSet bucketSet) {
    int[] buckets = bucketSet.stream().toArray();
    long[] versions = new long[buckets.length];
    Arrays.setAll(versions, index -> snapshot.getBuckets().get(buckets[index]).version());
    return new BucketVersions(
        head.getManifestName(),
        snapshot.getSnapshotId(),
        snapshot.getDefinition().history().snapshotId(),
        buckets,
        versions);
  }
}
