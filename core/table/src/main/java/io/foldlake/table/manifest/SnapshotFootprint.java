package io.foldlake.table.manifest;

import io.foldlake.table.metadata.BucketState;
import java.util.List;

/**
 * An estimate of the heap that a decoded snapshot holds.
 *
 * @param lineage equal for the snapshots that were derived from one load, and so share runs
 * @param replacedBytes what the snapshot from which this one was derived does not share with it
 */
record SnapshotFootprint(Object lineage, long bucketBytes, long chainBytes, long replacedBytes) {
  static SnapshotFootprint measureBuckets(List<BucketState> buckets) {
    return new SnapshotFootprint(
        new Object(), buckets.stream().mapToLong(BucketState::estimateHeapBytes).sum(), 0, 0);
  }

  long totalBytes() {
    return bucketBytes + chainBytes;
  }

  /** Returns the footprint of a successor that has the buckets {@code after}. */
  @SuppressWarnings("ReferenceEquality")
  SnapshotFootprint deriveFootprint(
      List<BucketState> before, List<BucketState> after, List<ChainLink> chain) {
    if (before.size() != after.size()) {
      // The halves of a split share no runs with their parent.
      return measureBuckets(after).deriveFootprint(after, after, chain);
    }
    long newBucketBytes = bucketBytes;
    long newReplacedBytes = (long) Integer.BYTES * (before.size() + chain.size());
    for (int bucket = 0; bucket < after.size(); bucket++) {
      BucketState previous = before.get(bucket);
      if (previous != after.get(bucket)) {
        long growthBytes = after.get(bucket).estimateGrowthBytes(previous);
        newBucketBytes += growthBytes;
        newReplacedBytes += previous.estimateListBytes() + Math.max(0, -growthBytes);
      }
    }
    long newChainBytes = chain.stream().mapToLong(link -> link.heapBytes).sum();
    // Snapshot 0 has no chain and no runs, so each load that starts from it is a new lineage.
    return new SnapshotFootprint(
        chainBytes == 0 ? new Object() : lineage,
        newBucketBytes,
        newChainBytes,
        newReplacedBytes + Math.max(0, chainBytes - newChainBytes));
  }
}
