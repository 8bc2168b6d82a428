package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.Workload;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * What the writers, readers and analysts of one driver share.
 *
 * @param baseSnapshotId the snapshot before the first change
 * @param base the summary of the whole table at that snapshot
 * @param acknowledgedSnapshotId the latest snapshot that a writer of this driver has been given
 */
record TrafficContext(
    Workload workload,
    long baseSnapshotId,
    RowSummary base,
    Violations violations,
    LongAccumulator acknowledgedSnapshotId) {
  TrafficContext(Workload workload, long baseSnapshotId, RowSummary base, Violations violations) {
    this(
        workload, baseSnapshotId, base, violations, new LongAccumulator(Math::max, baseSnapshotId));
  }

  /** Returns the generator of a writer, or with a larger index one that only draws keys. */
  ChangeGenerator createGenerator(int index) {
    return new ChangeGenerator(
        workload.traffic(), base.maxKey() + 1, index, workload.writerCount());
  }
}
