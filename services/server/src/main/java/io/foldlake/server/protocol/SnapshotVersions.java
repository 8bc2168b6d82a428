package io.foldlake.server.protocol;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SortedRun;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway needs of a published snapshot to route lookups without reading its manifest.
 *
 * @param versions by bucket
 * @param meanRowBytes the mean size of the stored rows
 */
public record SnapshotVersions(
    long snapshotId,
    @Nullable String manifestName,
    long definitionSnapshotId,
    long[] versions,
    long meanRowBytes,
    long firstBucketRowCount) {
  /** Keys are hashed, so buckets with this many rows show the mean row size of their table. */
  private static final int SAMPLED_ROW_COUNT = 100_000;

  public static SnapshotVersions describeSnapshot(Snapshot snapshot) {
    List<BucketState> buckets = snapshot.getBuckets();
    long[] versions = new long[buckets.size()];
    Arrays.setAll(versions, bucket -> buckets.get(bucket).version());
    return new SnapshotVersions(
        snapshot.getSnapshotId(),
        snapshot.getManifestName(),
        snapshot.getDefinition().history().snapshotId(),
        versions,
        estimateRowBytes(buckets),
        buckets.getFirst().liveRowCount());
  }

  private static long estimateRowBytes(List<BucketState> buckets) {
    long sizeBytes = 0;
    long rowCount = 0;
    for (BucketState bucket : buckets) {
      for (SortedRun run : bucket.runs()) {
        for (Slice slice : run.slices()) {
          sizeBytes += slice.decodedBytes();
          rowCount += slice.rowCount();
        }
      }
      if (rowCount >= SAMPLED_ROW_COUNT) {
        break;
      }
    }
    return sizeBytes / Math.max(1, rowCount);
  }

  /** Compares manifests, since a recovery can issue a snapshot id again. */
  public boolean hasManifest(@Nullable String name) {
    return Objects.equals(manifestName, name);
  }

  /** {@code headManifest} is that of this snapshot or of a later one. */
  public BucketVersions selectBuckets(@Nullable String headManifest, BitSet bucketSet) {
    int[] buckets = bucketSet.stream().toArray();
    long[] selected = new long[buckets.length];
    Arrays.setAll(selected, index -> versions[buckets[index]]);
    return new BucketVersions(headManifest, snapshotId, definitionSnapshotId, buckets, selected);
  }
}
