package io.foldlake.benchmarks.workload;

/**
 * Selects the keys whose whole history a run records: a hash sample and the hottest key.
 *
 * @param mask a key is sampled when its hash has none of these bits
 * @param mergeRule what a recorded state consists of
 */
public record KeySample(long hottestKey, long mask, MergeRule mergeRule) {
  private static final long MAX_EXPECTED_EVENT_COUNT = 200_000;

  /** Returns the densest sample that bounds the recorded rows and changes of a run. */
  public static KeySample createSample(Traffic traffic, long runSeconds) {
    long eventCount = traffic.rowCount() + traffic.changesPerSecond() * runSeconds;
    long mask = Long.highestOneBit(eventCount / MAX_EXPECTED_EVENT_COUNT | 1) * 2 - 1;
    return new KeySample(traffic.getHotKey(0), mask, traffic.mergeRule());
  }

  public boolean containsKey(long key) {
    return (Hashing.mixBits(key) & mask) == 0 || key == hottestKey;
  }
}
