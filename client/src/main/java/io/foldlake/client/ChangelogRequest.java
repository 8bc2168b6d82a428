package io.foldlake.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a changelog reader reads. A null component selects no end, every column or every bucket.
 *
 * @param afterSnapshotId the last snapshot that the caller has processed
 * @param endSnapshotId the last snapshot to read, inclusive
 */
public record ChangelogRequest(
    long afterSnapshotId,
    @Nullable Long endSnapshotId,
    @Nullable List<String> columns,
    @Nullable List<Integer> buckets) {

  /** Returns a request that follows every change after the snapshot. */
  public static ChangelogRequest startAfter(long snapshotId) {
    return new ChangelogRequest(snapshotId, null, null, null);
  }

  public ChangelogRequest withEndSnapshotId(@Nullable Long endSnapshotId) {
    return new ChangelogRequest(afterSnapshotId, endSnapshotId, columns, buckets);
  }

  public ChangelogRequest withColumns(@Nullable List<String> columns) {
    return new ChangelogRequest(afterSnapshotId, endSnapshotId, columns, buckets);
  }

  public ChangelogRequest withBuckets(@Nullable List<Integer> buckets) {
    return new ChangelogRequest(afterSnapshotId, endSnapshotId, columns, buckets);
  }
}
