package io.foldlake.table.metadata;

import java.util.List;

/**
 * The difference between two states of a bucket.
 *
 * @param addedRuns in ascending order of their index in the new state
 */
public record BucketDelta(
    int bucket,
    long baseVersion,
    long version,
    long liveRowCount,
    List<Long> removedRunIds,
    List<AddedRun> addedRuns) {
  /** A run and its index in the new state. */
  public record AddedRun(int runIndex, SortedRun run) {}

  public static BucketDelta computeDelta(BucketState base, BucketState result) {
    throw new UnsupportedOperationException();
  }

  /** Throws IllegalStateException unless {@code base} has the version {@code baseVersion}. */
  public BucketState applyTo(BucketState base) {
    throw new UnsupportedOperationException();
  }
}
