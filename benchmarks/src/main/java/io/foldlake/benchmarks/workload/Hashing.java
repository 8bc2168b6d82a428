package io.foldlake.benchmarks.workload;

/** Integer hashing for the generator and the digests. */
public final class Hashing {
  private Hashing() {}

  /** The SplitMix64 output function, a bijection. */
  public static long mixBits(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /** Maps uniform bits to {@code [0, bound)} by their high end, without a division. */
  public static long reduceToRange(long bits, long bound) {
    return Math.unsignedMultiplyHigh(bits, bound);
  }
}
