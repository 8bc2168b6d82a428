package io.foldlake.flink.source;

import io.foldlake.flink.rows.BinaryRows;
import java.util.List;

/** What a {@link BucketFetcher} hands to its reader. */
sealed interface FetchedRows {
  /** The next rows of the scan of a bucket. */
  record ScanBatch(int bucket, BinaryRows rows, int firstRowIndex) implements FetchedRows {}

  /** Changes of a snapshot, which a {@link SnapshotEnd} completes. */
  record ChangeBatch(BinaryRows rows) implements FetchedRows {}

  /** Says that everything up to the snapshot was handed over for the buckets. */
  record SnapshotEnd(List<Integer> buckets, long snapshotId) implements FetchedRows {}

  record Failure(Throwable error) implements FetchedRows {}

  record EndOfInput() implements FetchedRows {}
}
