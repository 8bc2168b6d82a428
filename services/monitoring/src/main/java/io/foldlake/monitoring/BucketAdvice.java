package io.foldlake.monitoring;

import io.foldlake.table.metadata.TableDefinition;

/** Decides how many buckets a table needs, from the size of its data files. */
final class BucketAdvice {
  /** With fewer, the owners' shares are uneven, and every snapshot waits for the largest. */
  private static final int BUCKETS_PER_WORKER = 4;

  /** A table with smaller buckets gains little from more owners. */
  private static final long MIN_DIVIDED_BYTES = 256L << 20;

  /** A bucket is merged by one thread, and loaded whole by its next owner. */
  private static final long MAX_BUCKET_BYTES = 4L << 30;

  private BucketAdvice() {}

  /** Returns {@code bucketCount} times the least power of two that suffices. */
  static int computeNeededCount(int bucketCount, long dataBytes, int workerCount) {
    int count = bucketCount;
    while (2 * count <= TableDefinition.MAX_BUCKET_COUNT
        && dataBytes / count
            > (count < BUCKETS_PER_WORKER * workerCount ? MIN_DIVIDED_BYTES : MAX_BUCKET_BYTES)) {
      count *= 2;
    }
    return count;
  }
}
