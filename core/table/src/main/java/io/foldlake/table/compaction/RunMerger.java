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
  private final KeyColumn[] keys;
  private final int[][] candidateRows;
  private final int[] candidateCounts;
  private final int[] nextCandidates;
  private final int[] sourceIndexes;

  /**
   * A binary heap of runs by current key and then newest first, with the keys' prefixes in signed
   * order.
   */
  private final int[] heapRuns;

  private final long[] heapPrefixes;
  private int heapSize;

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
    heapRuns = new int[runCount];
    heapPrefixes = new long[runCount];
  }

  void mergeRuns() {
    for (int run = 0; run < cursors.size(); run++) {
      if (loadBatch(run)) {
        heapRuns[heapSize] = run;
        heapPrefixes[heapSize++] = getPrefix(run);
      }
    }
    for (int index = heapSize / 2 - 1; index >= 0; index--) {
      siftDown(index, heapRuns[index], heapPrefixes[index]);
    }
    KeyColumn previousKeys = null;
    int previousRow = 0;
    long previousPrefix = 0;
    while (heapSize > 0) {
      int run = heapRuns[0];
      int row = getRow(run);
      if (heapPrefixes[0] == previousPrefix
          && previousKeys != null
          && keys[run].compareKey(row, previousKeys, previousRow) == 0) {
        requireTombstone(run, row);
      } else if (output.addRow(sourceIndexes[run], row)) {
        flushOutput();
      }
      previousKeys = keys[run];
      previousRow = row;
      previousPrefix = heapPrefixes[0];
      if (++nextCandidates[run] < candidateCounts[run] || loadBatch(run)) {
        siftDown(0, run, getPrefix(run));
      } else if (--heapSize > 0) {
        siftDown(0, heapRuns[heapSize], heapPrefixes[heapSize]);
      }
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

  private long getPrefix(int run) {
    return keys[run].prefixes()[getRow(run)] ^ Long.MIN_VALUE;
  }

  private void siftDown(int startIndex, int run, long prefix) {
    int index = startIndex;
    for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
      if (child + 1 < heapSize) {
        long left = heapPrefixes[child];
        long right = heapPrefixes[child + 1];
        if (left != right) {
          child += right < left ? 1 : 0;
        } else if (isBefore(heapRuns[child + 1], heapRuns[child])) {
          child++;
        }
      }
      if (prefix < heapPrefixes[child]
          || (prefix == heapPrefixes[child] && isBefore(run, heapRuns[child]))) {
        break;
      }
      heapRuns[index] = heapRuns[child];
      heapPrefixes[index] = heapPrefixes[child];
      index = child;
    }
    heapRuns[index] = run;
    heapPrefixes[index] = prefix;
  }

  private boolean isBefore(int run, int otherRun) {
    int order = keys[run].compareKey(getRow(run), keys[otherRun], getRow(otherRun));
    return order < 0 || (order == 0 && run > otherRun);
  }
}
