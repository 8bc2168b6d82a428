package io.foldlake.gateway;

import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.TableDefinition;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changelog files that one stream reads.
 *
 * @param firstBuckets for one partition of a reader, the first buckets of its files; else null.
 *     Disjoint sets divide the files of every snapshot, whoever owned their buckets at the time
 */
record FileSelection(BitSet buckets, @Nullable BitSet firstBuckets) {
  static FileSelection parseSelection(JsonRequest request, int bucketCount, BitSet buckets) {
    List<Integer> listed = request.findBuckets("first_buckets", bucketCount);
    if (listed == null) {
      return new FileSelection(buckets, null);
    }
    BitSet firstBuckets = new BitSet();
    listed.forEach(firstBuckets::set);
    return new FileSelection(buckets, firstBuckets);
  }

  static FileSelection selectAllFiles() {
    BitSet buckets = new BitSet();
    buckets.set(0, TableDefinition.MAX_BUCKET_COUNT);
    return new FileSelection(buckets, null);
  }

  boolean isPartition() {
    return firstBuckets != null;
  }

  boolean includesFile(ChangelogFile file) {
    return (firstBuckets == null || firstBuckets.get(file.getFirstBucket()))
        && buckets.intersects(file.buckets());
  }

  /** Returns whether a bucket from {@code firstBucket} to {@code lastBucket} is selected. */
  boolean intersectsRange(int firstBucket, int lastBucket) {
    int bucket = buckets.nextSetBit(firstBucket);
    return bucket >= 0 && bucket <= lastBucket;
  }
}
