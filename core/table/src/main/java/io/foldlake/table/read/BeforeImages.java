package io.foldlake.table.read;

import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SortedRun;

/** Estimates the old rows that a commit reads, and writes to the changelog. */
public final class BeforeImages {
  /** Keys are hashed, so a few buckets represent the table. */
  private static final int SAMPLED_BUCKET_COUNT = 16;

  private BeforeImages() {}

  /** Returns the mean size in memory of the stored rows, or 0 if there is none. */
  public static long estimateRowBytes(Snapshot snapshot) {
    TableSchema schema = snapshot.getDefinition().schema();
    long totalBytes = 0;
    long totalRowCount = 0;
    int bucketCount = 0;
    for (BucketState bucket : snapshot.getBuckets()) {
      if (bucket.liveRowCount() == 0) {
        continue;
      }
      for (SortedRun run : bucket.runs()) {
        for (Slice slice : run.slices()) {
          int rowCount = slice.rowCount() - slice.tombstoneCount();
          totalBytes += rowCount * FetchedRows.estimateRowBytes(schema, slice);
          totalRowCount += rowCount;
        }
      }
      if (++bucketCount == SAMPLED_BUCKET_COUNT) {
        break;
      }
    }
    return totalBytes / Math.max(1, totalRowCount);
  }
}
