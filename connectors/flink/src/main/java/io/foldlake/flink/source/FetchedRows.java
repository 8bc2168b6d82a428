package io.foldlake.flink.source;

import java.util.List;
import org.apache.flink.table.data.RowData;

/** What a {@link BucketFetcher} hands to its reader. */
sealed interface FetchedRows {
  /** The next rows of the scan of a bucket. */
  record ScanBatch(int bucket, RowData[] rows) implements FetchedRows {}

  /** Changes of a snapshot, which a {@link SnapshotEnd} completes. */
  record ChangeBatch(RowData[] rows) implements FetchedRows {}

  /** Says that everything up to the snapshot was handed over for the buckets. */
  record SnapshotEnd(List<Integer> buckets, long snapshotId) implements FetchedRows {}

  record Failure(Throwable error) implements FetchedRows {}

  record EndOfInput() implements FetchedRows {}
}
