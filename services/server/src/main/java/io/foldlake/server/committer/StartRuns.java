package io.foldlake.server.committer;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.SortedRun;
import java.util.Collections;
import java.util.List;

/**
 * Tracks which runs of a bucket hold the rows that it had at the start of a {@link FullCompaction}.
 * They are its oldest. A merge that joins them all began after their last delete, and so applies
 * every one.
 */
final class StartRuns {
  private final List<Long> startRunIds;
  private List<Long> runIds;
  private int runCount;
  private int newCommitCount;
  private boolean hasCommits;

  StartRuns(BucketState state) {
    startRunIds = listRunIds(state);
    runIds = startRunIds;
    runCount = runIds.size();
  }

  void recordCommit() {
    hasCommits = true;
    newCommitCount++;
  }

  void followState(BucketState state) {
    List<Long> newRunIds = listRunIds(state);
    runCount = runCount == 0 ? 0 : countRuns(newRunIds);
    runIds = newRunIds;
    newCommitCount = 0;
  }

  /** A run whose inputs cannot be told from the run ids counts as holding such rows. */
  private int countRuns(List<Long> newRunIds) {
    for (int index = runCount - 1; index < runIds.size(); index++) {
      int newIndex = newRunIds.indexOf(runIds.get(index));
      if (newIndex >= 0) {
        return index < runCount ? newIndex + 1 : newIndex;
      }
    }
    return Math.max(Math.min(1, newRunIds.size()), newRunIds.size() - newCommitCount);
  }

  /** A bucket that takes commits may never have a single run, so later runs do not count. */
  boolean isMergedBesideCommits() {
    return hasCommits && runCount <= 1 && Collections.disjoint(runIds, startRunIds);
  }

  private static List<Long> listRunIds(BucketState state) {
    return state.runs().stream().map(SortedRun::runId).toList();
  }
}
