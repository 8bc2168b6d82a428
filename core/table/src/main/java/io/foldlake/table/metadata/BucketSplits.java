package io.foldlake.table.metadata;

import io.foldlake.common.KeyHash;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides bucket states without reading or writing a file: both halves of a bucket get all its
 * runs, as shared slices. A manifest stores only the new bucket count, so these functions are part
 * of the format in docs/formats/manifest.md. See journal/rescaling.md.
 */
public final class BucketSplits {
  private BucketSplits() {}

  /** Doubles {@code states}, which are all buckets of a snapshot, up to {@code bucketCount}. */
  public static List<BucketState> splitStates(List<BucketState> states, int bucketCount) {
    return states.size() == bucketCount
        ? states
        : IntStream.range(0, bucketCount)
            .mapToObj(bucket -> deriveState(states, bucket, bucketCount))
            .toList();
  }

  /** Returns the element {@code bucket} of {@link #splitStates}. */
  public static BucketState deriveState(List<BucketState> states, int bucket, int bucketCount) {
    if (bucketCount <= states.size()) {
      return states.get(bucket);
    }
    BucketState parent = deriveState(states, bucket / 2, bucketCount / 2);
    var range = new HashRange(bucket, bucketCount);
    long countedRows = (parent.getCountedRows() + bucket % 2) >> 1;
    return new BucketState(
        bucket,
        deriveId(parent.version(), range),
        parent.liveRowCount(),
        countedRows - parent.liveRowCount(),
        parent.runs().stream()
            .map(run ->
                new SortedRun(
                    deriveId(run.runId(), range),
                    run.slices().stream().map(slice -> slice.withOwnRange(range)).toList(),
                    run.positionLists()))
            .toList());
  }

  /** New ids keep cached states and running compactions of the parent from matching a half. */
  private static long deriveId(long parentId, HashRange range) {
    return KeyHash.hashLong(parentId + range.bucketCount() + range.bucket()) | Long.MIN_VALUE;
  }
}
