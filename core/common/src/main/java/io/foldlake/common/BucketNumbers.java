package io.foldlake.common;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts bucket numbers between two bucket counts of one table, of which one is the other times a
 * power of two. Buckets are hash ranges, so doubling divides bucket b into 2b and 2b + 1.
 */
public final class BucketNumbers {
  private BucketNumbers() {}

  /** Returns the bucket among {@code toCount} that has the least hash of {@code bucket}. */
  public static int convertBucket(int bucket, int fromCount, int toCount) {
    return bucket * toCount / fromCount;
  }

  /** Returns the buckets among {@code toCount} that overlap {@code bucket}. */
  public static IntStream streamOverlapping(int bucket, int fromCount, int toCount) {
    int first = convertBucket(bucket, fromCount, toCount);
    return IntStream.range(first, first + Math.max(1, toCount / fromCount));
  }

  /** Returns a new set of the buckets among {@code toCount} that overlap {@code buckets}. */
  public static BitSet convertBuckets(BitSet buckets, int fromCount, int toCount) {
    BitSet converted = new BitSet();
    buckets.stream()
        .flatMap(bucket -> streamOverlapping(bucket, fromCount, toCount))
        .forEach(converted::set);
    return converted;
  }

  /**
   * Returns the owner of each of {@code toCount} buckets, or none if {@code owners} is empty. A
   * bucket that spans several of {@code owners} gets the first.
   */
  public static List<String> convertOwners(List<String> owners, int toCount) {
    return owners.isEmpty() || owners.size() == toCount
        ? owners
        : IntStream.range(0, toCount)
            .mapToObj(bucket -> owners.get(convertBucket(bucket, toCount, owners.size())))
            .toList();
  }
}
