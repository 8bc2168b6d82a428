package io.foldlake.table.metadata;

import java.util.ArrayList;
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
    long rowCountAdjustment,
    List<Long> removedRunIds,
    List<AddedRun> addedRuns) {
  /** A run and its index in the new state. */
  public record AddedRun(int runIndex, SortedRun run) {}

  /** Returns the delta whose application to {@code base} gives {@code result}. */
  public static BucketDelta computeDelta(BucketState base, BucketState result) {
    List<Long> removedRunIds = new ArrayList<>();
    List<AddedRun> addedRuns = new ArrayList<>();
    List<SortedRun> remainingRuns = base.runs();
    for (int runIndex = 0; runIndex < result.runs().size(); runIndex++) {
      SortedRun run = result.runs().get(runIndex);
      int baseIndex = remainingRuns.indexOf(run);
      if (baseIndex < 0) {
        addedRuns.add(new AddedRun(runIndex, run));
      } else {
        remainingRuns.subList(0, baseIndex).forEach(removed -> removedRunIds.add(removed.runId()));
        remainingRuns = remainingRuns.subList(baseIndex + 1, remainingRuns.size());
      }
    }
    remainingRuns.forEach(removed -> removedRunIds.add(removed.runId()));
    return new BucketDelta(
        base.bucket(),
        base.version(),
        result.version(),
        result.liveRowCount(),
        result.rowCountAdjustment(),
        List.copyOf(removedRunIds),
        List.copyOf(addedRuns));
  }

  /** Throws IllegalStateException unless {@code base} has the version {@code baseVersion}. */
  public BucketState applyTo(BucketState base) {
    if (base.bucket() != bucket || base.version() != baseVersion) {
      throw new IllegalStateException(
          "delta of bucket=%d baseVersion=%d does not apply to bucket=%d version=%d"
              .formatted(bucket, baseVersion, base.bucket(), base.version()));
    }
    List<SortedRun> runs = new ArrayList<>(base.runs());
    for (long runId : removedRunIds) {
      if (!runs.removeIf(run -> run.runId() == runId)) {
        throw new IllegalStateException(
            "bucket=%d version=%d has no run with runId=%d".formatted(bucket, baseVersion, runId));
      }
    }
    for (AddedRun added : addedRuns) {
      runs.add(added.runIndex(), added.run());
    }
    return new BucketState(bucket, version, liveRowCount, rowCountAdjustment, List.copyOf(runs));
  }
}
