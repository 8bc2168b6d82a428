package io.foldlake.benchmarks.workload;

import io.foldlake.common.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The keys of one commit of the preload: those from {@code fromKey} to below {@code toKey} that
 * fall into {@code bucket} of {@code bucketCount}. A count of 1 selects the whole range.
 */
public record PreloadPart(long fromKey, long toKey, int bucket, int bucketCount) {
  private static final int MEAN_ROW_COUNT = 65_536;

  /** Divides the keys below {@code rowCount}, in key order and then bucket order. */
  public static List<PreloadPart> listParts(long rowCount, int bucketCount) {
    List<PreloadPart> parts = new ArrayList<>();
    long rangeSize = (long) MEAN_ROW_COUNT * bucketCount;
    for (long fromKey = 0; fromKey < rowCount; fromKey += rangeSize) {
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        parts.add(
            new PreloadPart(fromKey, Math.min(fromKey + rangeSize, rowCount), bucket, bucketCount));
      }
    }
    return parts;
  }

  /** Returns the first key from {@code key} on, or {@code toKey} if there is none. */
  public long findNextKey(long key) {
    long nextKey = key;
    while (nextKey < toKey && KeyHash.getBucket(KeyHash.hashLong(nextKey), bucketCount) != bucket) {
      nextKey++;
    }
    return nextKey;
  }

  public long[] listKeys() {
    return LongStream.iterate(findNextKey(fromKey), key -> key < toKey, key -> findNextKey(key + 1))
        .toArray();
  }
}
