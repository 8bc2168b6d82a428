package io.foldlake.table.compaction;

import org.jspecify.annotations.Nullable;

/**
 * Decides when a bucket merges and which adjacent runs.
 *
 * <p>A bucket merges as late as its run bound allows. It then takes the range of runs whose sizes
 * have the highest entropy, which is the logarithm of the range's effective fan-in: the most
 * progress towards one run for each byte rewritten. See journal/merge-policy.md.
 */
final class MergePolicy {
  /** Beyond this many runs, probes and open cursors cost more than the rewrites that they save. */
  private static final int MAX_USEFUL_RUN_COUNT = 48;

  /** The fixed cost of a run, in bytes rewritten. It also gives an empty run a weight. */
  private static final int RUN_OVERHEAD_BYTES = 1024;

  /**
   * The least entropy, an effective fan-in of 3, of a large range that is older than a pending
   * compaction. The best of the runs that one leaves can be poor, such as the whole bucket and one
   * small run, and the choice is wider once it has finished.
   */
  private static final double MIN_ENTROPY_BEFORE_BUSY_RUN = StrictMath.log(3);

  private final int delayRunCount;

  /** The runs {@code [from, to)}, which hold {@code sizeBytes}. */
  record RunRange(int from, int to, long sizeBytes) {}

  MergePolicy(int maxSortedRuns) {
    delayRunCount = Math.min(maxSortedRuns * 3 / 4, MAX_USEFUL_RUN_COUNT);
  }

  /** Returns whether commits to a bucket with {@code runCount} runs can be delayed. */
  boolean isUrgent(int runCount) {
    return runCount >= delayRunCount;
  }

  /**
   * Returns the run count from which {@code bucket} merges. It leaves room for the snapshots that
   * are published during a small merge, and differs between buckets, so that their merges drift
   * apart.
   */
  int getTriggerRunCount(int bucket, boolean hasLargeMerge) {
    int headroom =
        hasLargeMerge ? delayRunCount / 8 : delayRunCount / 6 + bucket % (1 + delayRunCount / 12);
    return Math.max(3, delayRunCount - Math.max(2, headroom));
  }

  /**
   * Returns the best range of two or more runs that are not busy and hold at most {@code maxBytes},
   * if any.
   */
  @Nullable RunRange chooseRange(
      long[] runBytes, boolean[] isBusy, long maxBytes, long smallMergeBytes) {
    // A long merge leaves room for young runs, so that commits continue.
    int maxLargeRunCount = Math.max(2, delayRunCount - 3);
    double[] weightedLogarithms = new double[runBytes.length];
    for (int index = 0; index < runBytes.length; index++) {
      double weight = (double) runBytes[index] + RUN_OVERHEAD_BYTES;
      weightedLogarithms[index] = weight * StrictMath.log(weight);
    }
    RunRange best = null;
    double bestEntropy = -1;
    double minEntropy = -1;
    for (int to = runBytes.length; to >= 2; to--) {
      if (isBusy[to - 1]) {
        minEntropy = MIN_ENTROPY_BEFORE_BUSY_RUN;
      }
      long sizeBytes = 0;
      double weightedLogarithmSum = 0;
      for (int from = to - 1; from >= 0 && !isBusy[from]; from--) {
        sizeBytes += runBytes[from];
        weightedLogarithmSum += weightedLogarithms[from];
        int runCount = to - from;
        if (sizeBytes > maxBytes
            || runCount > (sizeBytes > smallMergeBytes ? maxLargeRunCount : MAX_USEFUL_RUN_COUNT)) {
          break;
        }
        double weight = (double) sizeBytes + (double) runCount * RUN_OVERHEAD_BYTES;
        double entropy = StrictMath.log(weight) - weightedLogarithmSum / weight;
        if (runCount >= 2
            && entropy > bestEntropy
            && (sizeBytes <= smallMergeBytes || entropy > minEntropy)) {
          best = new RunRange(from, to, sizeBytes);
          bestEntropy = entropy;
        }
      }
    }
    return best;
  }
}
