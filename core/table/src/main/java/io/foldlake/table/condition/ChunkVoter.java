package io.foldlake.table.condition;

import static java.util.Objects.requireNonNull;

import io.foldlake.format.RowBatch;
import io.foldlake.table.files.ParallelLoop;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.SortedKeys;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Votes on the keys that conditional commits write in one chunk. */
public final class ChunkVoter {
  private final SliceStore store;
  private final TableDefinition definition;
  private final RowBatch keyRows;
  private final int[] commitIndexes;
  private final SortedKeys keys;

  /** Gives the base snapshots of the commits. */
  public interface BaseStates {
    long getSnapshotId(int commitIndex);

    /** Returns the states that {@code buckets} have in a base snapshot, in their order. Blocks. */
    List<BucketState> loadStates(long snapshotId, List<Integer> buckets);
  }

  /** The rows of one bucket whose commits have the same base snapshot, in key order. */
  private record BaseRows(IntStream.Builder keyIndexes, IntStream.Builder rows) {}

  /** {@code commitIndexes} has the commit of each of {@code keyRows}, and never decreases. */
  public ChunkVoter(
      SliceStore store, TableDefinition definition, RowBatch keyRows, int[] commitIndexes) {
    this.store = store;
    this.definition = definition;
    this.keyRows = keyRows;
    this.commitIndexes = commitIndexes;
    keys = SortedKeys.sortKeys(definition, keyRows);
  }

  public Vote computeVote(Map<Integer, BucketState> currentStates, BaseStates baseStates) {
    Map<Integer, IntStream.Builder> rowsByCommit = new TreeMap<>();
    // One base is in memory at a time. In ascending order, each is derived from the previous one.
    groupRows(baseStates)
        .forEach((snapshotId, rowsByBucket) ->
            findChangedRows(
                    baseStates.loadStates(snapshotId, List.copyOf(rowsByBucket.keySet())),
                    currentStates,
                    rowsByBucket)
                .forEach(row ->
                    rowsByCommit
                        .computeIfAbsent(commitIndexes[row], _ -> IntStream.builder())
                        .add(row)));
    Map<Integer, Vote.ChangedKeys> changedKeys = new TreeMap<>();
    rowsByCommit.forEach((commitIndex, builder) -> {
      int[] rows = builder.build().toArray();
      changedKeys.put(
          commitIndex, new Vote.ChangedKeys(rows.length, keyRows.selectRows(rows, 0, rows.length)));
    });
    // Combining applies the size limit.
    return Vote.combineVotes(List.of(new Vote(changedKeys, findOverlaps())));
  }

  /** Returns one row for each commit and key, by base snapshot id and then by bucket. */
  private Map<Long, Map<Integer, BaseRows>> groupRows(BaseStates baseStates) {
    Map<Long, Map<Integer, BaseRows>> rowsByBase = new TreeMap<>();
    for (int bucketIndex = 0; bucketIndex < keys.getBucketCount(); bucketIndex++) {
      int bucket = keys.getBucket(bucketIndex);
      Map<Integer, BaseRows> rowsByCommit = new HashMap<>();
      Function<Integer, BaseRows> findRows =
          commitIndex ->
              rowsByBase
                  .computeIfAbsent(baseStates.getSnapshotId(commitIndex), _ -> new TreeMap<>())
                  .computeIfAbsent(
                      bucket, _ -> new BaseRows(IntStream.builder(), IntStream.builder()));
      for (int key = keys.bucketStarts()[bucketIndex];
          key < keys.bucketStarts()[bucketIndex + 1];
          key++) {
        int previousCommitIndex = -1;
        for (int index = keys.groupStarts()[key]; index < keys.groupStarts()[key + 1]; index++) {
          int row = keys.rowOrder()[index];
          if (commitIndexes[row] != previousCommitIndex) {
            previousCommitIndex = commitIndexes[row];
            BaseRows target = rowsByCommit.computeIfAbsent(previousCommitIndex, findRows);
            target.keyIndexes().add(key);
            target.rows().add(row);
          }
        }
      }
    }
    return rowsByBase;
  }

  /** Returns those rows of one base snapshot whose keys have changed since. */
  private IntStream findChangedRows(
      List<BucketState> bases,
      Map<Integer, BucketState> currentStates,
      Map<Integer, BaseRows> rowsByBucket) {
    int[][] changedRows = new int[bases.size()][];
    ParallelLoop.runIterations(
        store.getScheduler(),
        changedRows.length,
        index -> {
          BucketState base = bases.get(index);
          BucketState current = requireNonNull(currentStates.get(base.bucket()));
          changedRows[index] =
              base.version() == current.version()
                  ? new int[0]
                  : selectChangedRows(
                          requireNonNull(rowsByBucket.get(base.bucket())), base, current)
                      .toArray();
        });
    return Arrays.stream(changedRows).flatMapToInt(Arrays::stream);
  }

  private IntStream selectChangedRows(BaseRows baseRows, BucketState base, BucketState current) {
    int[] rows = baseRows.rows().build().toArray();
    int[] keyIndexes = baseRows.keyIndexes().build().toArray();
    int[] distinctRows = new int[rows.length];
    int[] distinctIndexes = new int[rows.length];
    int distinctCount = 0;
    for (int index = 0; index < rows.length; index++) {
      if (index == 0 || keyIndexes[index] != keyIndexes[index - 1]) {
        distinctRows[distinctCount++] = rows[index];
      }
      distinctIndexes[index] = distinctCount - 1;
    }
    BitSet changedKeys =
        new RowComparison(store, definition, base, current)
            .findChangedKeys(keyRows.selectRows(distinctRows, 0, distinctCount));
    return IntStream.range(0, rows.length)
        .filter(index -> changedKeys.get(distinctIndexes[index]))
        .map(index -> rows[index]);
  }

  private List<List<Integer>> findOverlaps() {
    Set<List<Integer>> overlaps = new LinkedHashSet<>();
    int[] rowOrder = keys.rowOrder();
    for (int key = 0; key < keys.getKeyCount(); key++) {
      int from = keys.groupStarts()[key];
      int to = keys.groupStarts()[key + 1];
      if (commitIndexes[rowOrder[from]] != commitIndexes[rowOrder[to - 1]]) {
        overlaps.add(
            Arrays.stream(rowOrder, from, to)
                .mapToObj(row -> commitIndexes[row])
                .distinct()
                .toList());
      }
    }
    return List.copyOf(overlaps);
  }
}
