package io.foldlake.server.committer;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.RunOrigin;
import io.foldlake.table.metadata.SortedRun;
import java.util.List;

/**
 * Tracks which runs of a bucket hold the rows that it had at the start of a {@link FullCompaction}.
 * They are its oldest. A merge that joins them all began after their last delete, and so applies
 * every one, unless it keeps a slice with deleted rows.
 */
final class StartRuns {
  private List<Long> runIds;
  private int runCount;
  private boolean hasCommits;
  private boolean isMerged;

  StartRuns(BucketState state) {
    runIds = listRunIds(state);
    runCount = runIds.size();
  }

  void recordCommit() {
    hasCommits = true;
  }

  void followState(BucketState state) {
    List<Long> newRunIds = listRunIds(state);
    runCount = runCount == 0 ? 0 : countRuns(newRunIds);
    isMerged |=
        runCount == 0
            || (runCount == 1
                && !runIds.contains(newRunIds.getFirst())
                && RunOrigin.COMPLETE_MERGE.isOriginOf(newRunIds.getFirst()));
    runIds = newRunIds;
  }

  /** A run whose inputs cannot be told from the run ids counts as holding such rows. */
  private int countRuns(List<Long> newRunIds) {
    for (int index = runCount - 1; index < runIds.size(); index++) {
      int newIndex = newRunIds.indexOf(runIds.get(index));
      if (newIndex >= 0) {
        return index < runCount ? newIndex + 1 : newIndex;
      }
    }
    int count = newRunIds.size();
    while (count > 0
        && !runIds.contains(newRunIds.get(count - 1))
        && RunOrigin.COMMIT.isOriginOf(newRunIds.get(count - 1))) {
      count--;
    }
    return count;
  }

  /** A bucket that takes commits may never have a single run, so later runs do not count. */
  boolean isMergedBesideCommits() {
    return hasCommits && isMerged;
  }

  private static List<Long> listRunIds(BucketState state) {
    return state.runs().stream().map(SortedRun::runId).toList();
  }
}
