package io.foldlake.benchmarks.workload;

import static io.foldlake.benchmarks.workload.Hashing.reduceToRange;

import java.util.SplittableRandom;

/**
 * Generates the keys and operations of one writer: 10% inserts, 88% updates and 2% deletes.
 *
 * <p>Holds no state per row. All writers draw updates and deletes from the same keys; only inserted
 * keys are partitioned among them. An update of a deleted key writes it again. Not thread-safe.
 */
public final class ChangeGenerator {
  private static final int CONTENDED_KEY_COUNT = 1000;

  /** One minus the Zipf exponent. The inverse distribution function is then a fifth power. */
  private static final double ZIPF_COMPLEMENT = 0.2;

  private static final double ZIPF_LOWER_BOUND = Math.pow(0.5, ZIPF_COMPLEMENT);

  private final Traffic traffic;
  private final long firstInsertKey;
  private final int writerIndex;
  private final int writerCount;
  private final long hotKeyCount;
  private final double zipfRange;
  private final SplittableRandom random;
  private long estimatedInsertCount;
  private long insertCount;
  private long key;
  private boolean delete;

  /**
   * Creates the generator of one of {@code writerCount} writers.
   *
   * @param firstInsertKey a key above all keys of the table
   */
  public ChangeGenerator(Traffic traffic, long firstInsertKey, int writerIndex, int writerCount) {
    this.traffic = traffic;
    this.firstInsertKey = firstInsertKey;
    this.writerIndex = writerIndex;
    this.writerCount = writerCount;
    double hotFraction = traffic.skew() == Traffic.Skew.ZIPF ? 0.02 : 0.013;
    hotKeyCount = Math.max(1, (long) (traffic.rowCount() * hotFraction));
    zipfRange = Math.pow((double) hotKeyCount + 0.5, ZIPF_COMPLEMENT) - ZIPF_LOWER_BOUND;
    long streamSeed = Hashing.mixBits(traffic.seed() + firstInsertKey) + writerIndex;
    random = new SplittableRandom(Hashing.mixBits(streamSeed));
  }

  /** Advances to the next change, which {@link #getKey} and {@link #isDelete} then describe. */
  public void generateChange() {
    long percentile = reduceToRange(random.nextLong(), 100);
    delete = percentile >= 98;
    if (percentile < 10) {
      key = firstInsertKey + insertCount * writerCount + writerIndex;
      insertCount++;
      estimatedInsertCount = insertCount * writerCount;
    } else {
      key = drawKey();
    }
  }

  public long getKey() {
    return key;
  }

  public boolean isDelete() {
    return delete;
  }

  /** Moves the hot set of a generator that only calls {@link #drawKey} to a time in the run. */
  public void setElapsedMicros(long elapsedMicros) {
    estimatedInsertCount = elapsedMicros / 1000 * traffic.changesPerSecond() / 10_000;
  }

  /** Draws a key from the distribution of updates and deletes. */
  public long drawKey() {
    long drawnKey = drawSkewedKey();
    Traffic.HotBucket hotBucket = traffic.hotBucket();
    return hotBucket != null && reduceToRange(random.nextLong(), 100) < hotBucket.percent()
        ? hotBucket.moveKey(drawnKey, firstInsertKey)
        : drawnKey;
  }

  private long drawSkewedKey() {
    long percentile = reduceToRange(random.nextLong(), 100);
    if (percentile >= 80) {
      return reduceToRange(random.nextLong(), firstInsertKey + estimatedInsertCount);
    }
    if (traffic.skew() == Traffic.Skew.ZIPF) {
      double root = ZIPF_LOWER_BOUND + random.nextDouble() * zipfRange;
      double square = root * root;
      return traffic.getHotKey((long) (square * square * root - 0.5));
    }
    if (percentile < 5) {
      return traffic.getHotKey(reduceToRange(random.nextLong(), CONTENDED_KEY_COUNT));
    }
    long windowStart = CONTENDED_KEY_COUNT + estimatedInsertCount;
    return traffic.getHotKey(windowStart + reduceToRange(random.nextLong(), hotKeyCount));
  }
}
