package io.foldlake.table.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The policy on sizes alone: equal runs arrive, none overlaps, and a merge takes one snapshot. */
final class MergePolicyTest {
  private static final long RUN_BYTES = 100_000;

  /** The bounds are those of a fixed fan-in of 4, which needs as many runs as this policy. */
  @ParameterizedTest
  @CsvSource({"500,4.0", "2500,5.0", "40000,7.0"})
  void rewritesLessThanFixedFanInWithinRunBound(int snapshotCount, double maxRewriteCount) {
    MergePolicy policy = new MergePolicy(32);
    List<Long> runs = new ArrayList<>();
    long rewrittenBytes = 0;
    for (int snapshot = 0; snapshot < snapshotCount; snapshot++) {
      runs.add(RUN_BYTES);
      assertThat(policy.isUrgent(runs.size())).isFalse();
      if (runs.size() >= policy.getTriggerRunCount(0, false)) {
        MergePolicy.RunRange range =
            policy.chooseRange(
                runs.stream().mapToLong(Long::longValue).toArray(),
                new boolean[runs.size()],
                Long.MAX_VALUE,
                Long.MAX_VALUE);
        runs.subList(range.from(), range.to()).clear();
        runs.add(range.from(), range.sizeBytes());
        rewrittenBytes += range.sizeBytes();
      }
    }
    assertThat((double) rewrittenBytes / RUN_BYTES / snapshotCount).isLessThan(maxRewriteCount);
  }

  @Test
  void waitsForPendingMergeUnlessOlderRunsHaveGoodFanIn() {
    MergePolicy policy = new MergePolicy(32);
    boolean[] isBusy = {false, false, false, false, true, true, false};
    long[] unevenBytes = {1_000_000_000, 40_000_000, 9_000_000, 9_000_000, 1000, 1000, 1000};
    assertThat(policy.chooseRange(unevenBytes, isBusy, Long.MAX_VALUE, 0)).isNull();
    long[] evenBytes = {9_000_000, 9_000_000, 9_000_000, 9_000_000, 1000, 1000, 1000};
    assertThat(policy.chooseRange(evenBytes, isBusy, Long.MAX_VALUE, 0))
        .isEqualTo(new MergePolicy.RunRange(0, 4, 36_000_000));
  }

  @Test
  void choosesOnlyAdjacentIdleRunsWithinSizeLimit() {
    MergePolicy policy = new MergePolicy(32);
    long[] runBytes = {9_000_000, 9_000_000, 9_000_000, 9_000_000, 50_000, 50_000, 50_000};
    boolean[] isBusy = new boolean[runBytes.length];
    assertThat(policy.chooseRange(runBytes, isBusy, Long.MAX_VALUE, 0).from()).isZero();
    assertThat(policy.chooseRange(runBytes, isBusy, 1_000_000, 1_000_000))
        .isEqualTo(new MergePolicy.RunRange(4, 7, 150_000));
    isBusy[5] = true;
    assertThat(policy.chooseRange(runBytes, isBusy, 1_000_000, 1_000_000)).isNull();
  }
}
