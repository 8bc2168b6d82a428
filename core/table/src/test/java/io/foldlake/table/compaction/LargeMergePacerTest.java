package io.foldlake.table.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeMergePacerTest {
  private static final int SLICE_BYTES = 4000;

  private final LargeMergePacer pacer = new LargeMergePacer(new SizeLimits(SLICE_BYTES, 8));
  private long lastRunId;

  @Test
  void spacesMergesByTheCommittedBytes() {
    assertThat(countPlansAfterMerge(12_000, 500)).isEqualTo(3);
    assertThat(countPlansAfterMerge(12_000, 1000)).isEqualTo(1);
  }

  @Test
  void allowsAQuarterSliceForEachPlanOfTinyCommits() {
    assertThat(countPlansAfterMerge(12_000, 1)).isEqualTo(11);
  }

  @Test
  void boundsTheDebtOfAHugeMerge() {
    assertThat(countPlansAfterMerge(1L << 40, 1)).isEqualTo(16);
  }

  @Test
  void stopsThrottlingWhenCommitsStop() {
    List<BucketState> states = createStates(1);
    pacer.startPlan(states);
    pacer.recordMerge(12_000);
    assertThat(pacer.isThrottling()).isTrue();

    pacer.startPlan(states);
    pacer.recordMerge(12_000);

    assertThat(pacer.isThrottling()).isFalse();
  }

  /** Returns the number of plans until the next merge is allowed. */
  private int countPlansAfterMerge(long mergeBytes, long commitBytes) {
    pacer.startPlan(createStates(commitBytes));
    pacer.recordMerge(mergeBytes);
    int planCount = 0;
    for (; pacer.isThrottling(); planCount++) {
      pacer.startPlan(createStates(commitBytes));
    }
    return planCount;
  }

  private List<BucketState> createStates(long commitBytes) {
    var file = new ObjectRef(ObjectRef.Kind.DATA, 0, 0, ++lastRunId, 1);
    var slice = new Slice(file, 1, 0, 1, 0, commitBytes, "", "", 0);
    return List.of(
        new BucketState(
            0, lastRunId, 1, List.of(new SortedRun(lastRunId, List.of(slice), List.of()))));
  }
}
