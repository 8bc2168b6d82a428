package io.foldlake.server.protocol;

import io.foldlake.table.metadata.BucketDelta;
import io.foldlake.table.metadata.Snapshot;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
  public BitSet toBucketSet() {
    BitSet bucketSet = new BitSet();
    Arrays.stream(buckets).forEach(bucketSet::set);
    return bucketSet;
  }

  public boolean hasSameVersions(BucketVersions other) {
    return Arrays.equals(buckets, other.buckets) && Arrays.equals(versions, other.versions);
  }

  /**
   * Returns the versions in the successor that {@code deltas} produce, which has no manifest yet.
   */
  public BucketVersions applyDeltas(List<BucketDelta> deltas) {
    long[] newVersions = versions.clone();
    deltas.forEach(
        delta -> newVersions[Arrays.binarySearch(buckets, delta.bucket())] = delta.version());
    return new BucketVersions(null, snapshotId + 1, definitionSnapshotId, buckets, newVersions);
  }

  /** Returns the same versions as those of a later snapshot, which has no manifest yet. */
  public BucketVersions advanceTo(long laterSnapshotId) {
    return new BucketVersions(null, laterSnapshotId, definitionSnapshotId, buckets, versions);
  }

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
