package io.foldlake.benchmarks.workload;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that determine a table's rows and its stream of changes.
 *
 * @param rowCount the preloaded rows, with keys from 0
 * @param changesPerSecond the rate of all writers together
 * @param hotBucket null unless one bucket takes an extra share of the updates and deletes
 */
public record Traffic(
    long seed,
    long rowCount,
    long changesPerSecond,
    Skew skew,
    @Nullable HotBucket hotBucket,
    MergeRule mergeRule) {
  /** Moves {@code percent} of the drawn keys into bucket 0 of {@code bucketCount}. */
  public record HotBucket(int percent, int bucketCount) {
    /**
     * Returns the first key of the bucket from {@code key} on, or {@code key} if none is below
     * {@code endKey}.
     */
    long moveKey(long key, long endKey) {
      long movedKey = new PreloadPart(key, endKey, 0, bucketCount).findNextKey(key);
      return movedKey < endKey ? movedKey : key;
    }
  }

  public Traffic(long seed, long rowCount, long changesPerSecond, Skew skew) {
    this(seed, rowCount, changesPerSecond, skew, null, MergeRule.LAST_WRITE);
  }

  /** The distribution of the 80% of updates and deletes that are not uniform. */
  public enum Skew {
    /** A fixed set of 2% of the keys, with Zipf exponent 0.8. */
    ZIPF,
    /**
     * 75 points on a window of 1.3% of the keys that moves by one key per insert, 5 on 1,000 keys.
     */
    MOVING
  }

  public static long drawSeed() {
    return ThreadLocalRandom.current().nextLong(1_000_000_000_000L);
  }

  /** Returns the key of a rank in the hot set. Ranks are scattered over the preloaded keys. */
  public long getHotKey(long rank) {
    return Hashing.reduceToRange(Hashing.mixBits(rank - seed), rowCount);
  }
}
