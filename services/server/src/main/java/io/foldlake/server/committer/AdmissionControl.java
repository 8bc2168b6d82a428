package io.foldlake.server.committer;

import io.foldlake.common.BucketNumbers;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Bounds compaction debt. A snapshot adds several runs to a bucket only if they fit, and a bucket
 * takes commits only while it has fewer than {@code max_sorted_runs}, so no snapshot exceeds the
 * bound. From three quarters of it, each further run lengthens the pause between the bucket's
 * commits.
 */
final class AdmissionControl {
  private static final long PAUSE_PER_RUN_NANOS = CommitQueue.GROUP_INTERVAL_NANOS;

  private long[] lastCommitNanos;

  AdmissionControl(int bucketCount, long nowNanos) {
    lastCommitNanos = new long[bucketCount];
    Arrays.fill(lastCommitNanos, nowNanos - Duration.ofHours(1).toNanos());
  }

  /** Returns the buckets that cannot take a commit now. */
  BitSet findDelayedBuckets(Snapshot head, long nowNanos) {
    int maxRunCount = head.getDefinition().options().maxSortedRuns();
    int pacedRunCount = head.getDefinition().options().getPacedSortedRuns();
    followBucketCount(head.getBuckets().size());
    BitSet buckets = new BitSet();
    for (BucketState state : head.getBuckets()) {
      int runCount = state.runs().size();
      int excessCount = runCount - pacedRunCount + 1;
      if (runCount >= maxRunCount
          || nowNanos - lastCommitNanos[state.bucket()] < excessCount * PAUSE_PER_RUN_NANOS) {
        buckets.set(state.bucket());
      }
    }
    return buckets;
  }

  /** Returns those of {@code buckets} that pause after each commit. */
  static BitSet selectPacedBuckets(Snapshot head, BitSet buckets) {
    int pacedRunCount = head.getDefinition().options().getPacedSortedRuns();
    BitSet paced = new BitSet();
    buckets.stream()
        .filter(bucket -> head.getBuckets().get(bucket).runs().size() >= pacedRunCount)
        .forEach(paced::set);
    return paced;
  }

  /** Returns whether no bucket is delayed after {@code roundCount} more snapshots. */
  static boolean hasHeadroom(Snapshot head, int roundCount) {
    int pacedRunCount = head.getDefinition().options().getPacedSortedRuns();
    return head.getBuckets().stream()
        .allMatch(state -> state.runs().size() + roundCount < pacedRunCount);
  }

  /** Returns the buckets that are at the bound. */
  static BitSet findFullBuckets(Snapshot head) {
    BitSet buckets = new BitSet();
    int maxRunCount = head.getDefinition().options().maxSortedRuns();
    head.getBuckets()
        .forEach(state -> buckets.set(state.bucket(), state.runs().size() >= maxRunCount));
    return buckets;
  }

  private void followBucketCount(int bucketCount) {
    long[] previous = lastCommitNanos;
    if (previous.length < bucketCount) {
      lastCommitNanos = new long[bucketCount];
      Arrays.setAll(
          lastCommitNanos,
          bucket -> previous[BucketNumbers.convertBucket(bucket, bucketCount, previous.length)]);
    }
  }

  void recordCommits(BitSet buckets, long closeNanos) {
    buckets.stream().forEach(bucket -> lastCommitNanos[bucket] = closeNanos);
  }
}
