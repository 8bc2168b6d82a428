package io.foldlake.server.committer;

import io.foldlake.server.protocol.CommitterProtocol.CommitDescriptor;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.server.protocol.SizeSample;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Estimates how the rows of an attempt are distributed, so that owners can cut bounded chunks. */
final class SizeEstimates {
  private SizeEstimates() {}

  /**
   * Takes the samples of spilled rows, and spreads every other commit evenly over its buckets,
   * unless the key samples show that a bucket has much more.
   */
  static List<SizeSample> estimateSizes(List<PendingCommit> commits, int bucketCount) {
    long[] bucketBytes = new long[bucketCount];
    List<SizeSample> estimates = new ArrayList<>();
    SortedMap<Integer, List<SizeSample>> keySamples = new TreeMap<>();
    for (PendingCommit commit : commits) {
      CommitDescriptor descriptor = commit.getDescriptor();
      BitSet buckets = commit.getBuckets();
      if (buckets.isEmpty()) {
        continue;
      }
      estimates.addAll(descriptor.samples());
      for (SizeSample sample : descriptor.keySamples()) {
        keySamples.computeIfAbsent(sample.position().bucket(), _ -> new ArrayList<>()).add(sample);
      }
      if (descriptor.samples().isEmpty()) {
        long shareBytes = descriptor.sizeBytes() / buckets.cardinality() + 1;
        for (int bucket = buckets.nextSetBit(0);
            bucket >= 0;
            bucket = buckets.nextSetBit(bucket + 1)) {
          bucketBytes[bucket] += shareBytes;
        }
      }
    }
    keySamples.forEach((bucket, samples) -> {
      // A cut inside a bucket makes the gateways compare keys, so only a hot bucket gets any.
      if (samples.size() >= SizeSample.KEY_SAMPLES_PER_CHUNK) {
        estimates.addAll(samples);
        bucketBytes[bucket] = 0;
      } else {
        long sampledBytes = samples.stream().mapToLong(SizeSample::sizeBytes).sum();
        bucketBytes[bucket] = Math.max(bucketBytes[bucket], sampledBytes / 2);
      }
    });
    for (int bucket = 0; bucket < bucketBytes.length; bucket++) {
      if (bucketBytes[bucket] > 0) {
        estimates.add(new SizeSample(KeyPosition.atBucketStart(bucket), bucketBytes[bucket]));
      }
    }
    estimates.sort(SizeSample.ORDER);
    return estimates;
  }
}
