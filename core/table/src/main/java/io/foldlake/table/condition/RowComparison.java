package io.foldlake.table.condition;

import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowEncoder;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.files.SliceId;
import io.foldlake.table.files.SliceStore;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.FetchedRows;
import io.foldlake.table.read.KeySearch;
import io.foldlake.table.read.SliceMatches;
import io.foldlake.table.read.SortedKeys;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the keys that have different rows in two states of one bucket. */
final class RowComparison {
  /** The pages, the decompressed pages and the rows. */
  private static final int COPY_COUNT = 3;

  private final SliceStore store;
  private final TableDefinition definition;
  private final BucketState base;
  private final BucketState current;

  /** Both states are read with the columns of {@code definition}. */
  RowComparison(
      SliceStore store, TableDefinition definition, BucketState base, BucketState current) {
    this.store = store;
    this.definition = definition;
    this.base = base;
    this.current = current;
  }

  /** Returns the indexes of the ascending, distinct {@code keyRows} whose rows differ. */
  BitSet findChangedKeys(RowBatch keyRows) {
    BitSet changedRows = new BitSet();
    int[] candidateRows = findCandidates(KeyColumn.encodeKeys(definition.schema(), keyRows));
    if (candidateRows.length > 0) {
      SortedKeys keys =
          SortedKeys.sortKeys(
              definition, keyRows.selectRows(candidateRows, 0, candidateRows.length));
      compareRows(
          findRows(keys, base),
          findRows(keys, current),
          keys.getKeyCount(),
          key -> changedRows.set(candidateRows[key]));
    }
    return changedRows;
  }

  /**
   * Returns the indexes of the keys that a slice of only one state holds. Common slices keep their
   * order, so every other key has the same row. This spares the search of the large, old runs.
   */
  private int[] findCandidates(KeyColumn keys) {
    List<SortedRun> runs =
        Stream.concat(removeCommonSlices(base, current), removeCommonSlices(current, base))
            .toList();
    boolean[] isStored = KeySearch.findStoredKeys(store, definition.schema(), keys, runs);
    return IntStream.range(0, isStored.length).filter(key -> isStored[key]).toArray();
  }

  private static Stream<SortedRun> removeCommonSlices(BucketState state, BucketState other) {
    Set<SliceId> otherIds = SliceId.collectIds(other.runs());
    return state.runs().stream()
        .map(run ->
            run.slices().stream().filter(slice -> !otherIds.contains(SliceId.of(slice))).toList())
        .filter(slices -> !slices.isEmpty())
        .map(slices -> new SortedRun(0, slices, List.of()));
  }

  private List<SliceMatches> findRows(SortedKeys keys, BucketState state) {
    return KeySearch.findRows(store, definition.schema(), keys, _ -> state).getFirst();
  }

  /** Compares in steps of at most a batch of rows, or of one key. Each reserves its memory. */
  private void compareRows(
      List<SliceMatches> baseMatches,
      List<SliceMatches> currentMatches,
      int keyCount,
      IntConsumer changedKeyVisitor) {
    int stepKeyCount = keyCount;
    for (int from = 0; from < keyCount; ) {
      int fromKey = from;
      int toKey = from + Math.min(keyCount - from, stepKeyCount);
      long sizeBytes =
          FetchedRows.estimateRows(definition.schema(), baseMatches, fromKey, toKey).totalBytes()
              + FetchedRows.estimateRows(definition.schema(), currentMatches, fromKey, toKey)
                  .totalBytes();
      boolean isCompared =
          (toKey - fromKey == 1 || sizeBytes <= store.getLimits().getBatchBytes())
              && HeapGuard.callWithMemory(
                  COPY_COUNT * sizeBytes,
                  () ->
                      tryCompareStep(
                          baseMatches, currentMatches, fromKey, toKey, changedKeyVisitor));
      stepKeyCount = isCompared ? 2 * (toKey - fromKey) : (toKey - fromKey) / 2;
      from = isCompared ? toKey : fromKey;
    }
  }

  /** Returns false if there are several keys and their rows are far above their estimate. */
  private boolean tryCompareStep(
      List<SliceMatches> baseMatches,
      List<SliceMatches> currentMatches,
      int fromKey,
      int toKey,
      IntConsumer changedKeyVisitor) {
    FetchedRows before = fetchRows(baseMatches, fromKey, toKey);
    FetchedRows after = before == null ? null : fetchRows(currentMatches, fromKey, toKey);
    if (before == null || after == null) {
      return false;
    }
    for (int key = fromKey; key < toKey; key++) {
      if (!isSameRow(before, after, key - fromKey)) {
        changedKeyVisitor.accept(key);
      }
    }
    return true;
  }

  private @Nullable FetchedRows fetchRows(List<SliceMatches> matches, int fromKey, int toKey) {
    return FetchedRows.fetchRows(
        store,
        definition.schema(),
        RowEncoder.NONE,
        matches,
        fromKey,
        toKey,
        2 * store.getLimits().getBatchBytes());
  }

  private static boolean isSameRow(FetchedRows before, FetchedRows after, int index) {
    int beforeSource = before.sourceIndexes()[index];
    int afterSource = after.sourceIndexes()[index];
    if (beforeSource == FetchedRows.ABSENT || afterSource == FetchedRows.ABSENT) {
      return beforeSource == afterSource;
    }
    return before
        .sources()
        .get(beforeSource)
        .isSameRow(
            before.rowIndexes()[index],
            after.sources().get(afterSource),
            after.rowIndexes()[index]);
  }
}
