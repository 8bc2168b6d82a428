package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.RunOrigin;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StartRunsTest {
  private final StartRuns runs = new StartRuns(createState(1, 2, 3));

  private static BucketState createState(long... runIds) {
    return new BucketState(
        0,
        0,
        0,
        LongStream.of(runIds)
            .mapToObj(id -> new SortedRun(createRunId(id), List.of(), List.of()))
            .toList());
  }

  /** One digit stands for a commit's run, more for a merge, and a sign for a partial merge. */
  private static long createRunId(long id) {
    RunOrigin origin =
        id < 0 ? RunOrigin.PARTIAL_MERGE : id < 10 ? RunOrigin.COMMIT : RunOrigin.COMPLETE_MERGE;
    return origin.createRunId(id << 8);
  }

  /** Publishes a commit after which the bucket has {@code runIds}. */
  private boolean isMergedAfterCommit(long... runIds) {
    runs.recordCommit();
    runs.followState(createState(runIds));
    return runs.isMergedBesideCommits();
  }

  @Test
  void waitsForOneMergeOfAllStartRuns() {
    // The merge of runs 1 and 2 can have begun before run 3 deleted one of their rows.
    assertThat(isMergedAfterCommit(12, 3, 4)).isFalse();
    assertThat(isMergedAfterCommit(12, 34, 5)).isFalse();
    assertThat(isMergedAfterCommit(1234, 5, 6)).isTrue();
  }

  @Test
  void acceptsAMergeThatIsInstalledWithACommit() {
    assertThat(isMergedAfterCommit(123, 4)).isTrue();
  }

  @Test
  void waitsAfterTwoMergesThatOneSnapshotInstalls() {
    assertThat(isMergedAfterCommit(1, 2, 3, 4)).isFalse();
    assertThat(isMergedAfterCommit(12, 34, 5)).isFalse();
  }

  @Test
  void waitsAfterMergesThatAreInstalledBesideACommitWithoutRun() {
    assertThat(isMergedAfterCommit(1, 2, 3, 4)).isFalse();
    assertThat(isMergedAfterCommit(12, 34)).isFalse();
    assertThat(isMergedAfterCommit(1234)).isTrue();
  }

  @Test
  void waitsAfterAMergeThatKeptDeletedRows() {
    assertThat(isMergedAfterCommit(-123, 4)).isFalse();
    assertThat(isMergedAfterCommit(1234, 5)).isTrue();
  }
}
