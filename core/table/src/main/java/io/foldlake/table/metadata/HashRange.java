package io.foldlake.table.metadata;

import io.foldlake.common.KeyHash;

/** The key hashes of one of {@code bucketCount} buckets. */
public record HashRange(int bucket, int bucketCount) {
  public boolean containsHash(long hash) {
    return KeyHash.getBucket(hash, bucketCount) == bucket;
  }
}
