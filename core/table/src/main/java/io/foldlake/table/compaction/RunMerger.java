package io.foldlake.table.compaction;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.KeyColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs by key. The inputs are filtered by their deletion vectors first, so a key has at most
 * one live row, and an older row of the same key can only be a tombstone.
 */
final class RunMerger {
  private final List<RunCursor> cursors;
  private final MergeOutput output;
  private final RunCursor.@Nullable Candidates[] batches;
  private final @Nullable KeyColumn[] keys;
  private final int[][] candidateRows;
  private final int[] candidateCounts;
  private final int[] nextCandidates;
  private final int[] sourceIndexes;

  /** {@code cursors} are oldest first. */
  RunMerger(List<RunCursor> cursors, MergeOutput output) {
    this.cursors = cursors;
    this.output = output;
    int runCount = cursors.size();
    batches = new RunCursor.Candidates[runCount];
    keys = new KeyColumn[runCount];
    candidateRows = new int[runCount][];
    candidateCounts = new int[runCount];
    nextCandidates = new int[runCount];
    sourceIndexes = new int[runCount];
  }

  void mergeRuns() {
    KeyTournament tournament = new KeyTournament(cursors.size());
    for (int run = 0; run < cursors.size(); run++) {
      int row = loadBatch(run) ? getRow(run) : 0;
      tournament.addRun(run, keys[run], row);
    }
    for (int run = tournament.getWinner();
        run != KeyTournament.NO_RUN;
        run = tournament.getWinner()) {
      if (tournament.isRepeatedKey()) {
        requireTombstone(run, getRow(run));
      } else if (output.addRow(sourceIndexes[run], getRow(run))) {
        flushOutput();
      }
      int nextRow =
          ++nextCandidates[run] < candidateCounts[run] || loadBatch(run) ? getRow(run) : 0;
      tournament.advanceWinner(keys[run], nextRow);
    }
    output.flushRows();
  }

  private void requireTombstone(int run, int row) {
    RunCursor.Candidates candidates = requireNonNull(batches[run]);
    if (!candidates.batch().tombstones().get(row)) {
      throw new IllegalStateException(
          "superseded row=%d of slice=%s is not marked as deleted"
              .formatted(candidates.batch().firstRow() + row, candidates.mapping().input()));
    }
  }

  private boolean loadBatch(int run) {
    RunCursor.Candidates finished = batches[run];
    batches[run] = null;
    keys[run] = null;
    if (finished != null && output.retireSource(finished)) {
      flushOutput();
    }
    RunCursor.Candidates candidates = cursors.get(run).readCandidates();
    if (candidates == null) {
      return false;
    }
    batches[run] = candidates;
    keys[run] = candidates.batch().keys();
    candidateRows[run] = candidates.rows();
    candidateCounts[run] = candidates.rowCount();
    nextCandidates[run] = 0;
    sourceIndexes[run] = output.addSource(candidates);
    return true;
  }

  private void flushOutput() {
    output.flushRows();
    for (int run = 0; run < batches.length; run++) {
      RunCursor.Candidates candidates = batches[run];
      if (candidates != null) {
        sourceIndexes[run] = output.addSource(candidates);
      }
    }
  }

  private int getRow(int run) {
    return candidateRows[run][nextCandidates[run]];
  }
}
