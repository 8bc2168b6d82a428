package io.foldlake.table.prepare;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.Columns;
import io.foldlake.format.RowBatch;
import io.foldlake.table.files.SliceWriter;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.read.SortedKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A chunk's rows in (bucket, key, commit) order. The rows of key {@code k} start at {@code
 * keys.groupStarts()[k]}.
 */
public record SortedChanges(ChangeBatch rows, int[] commitIndexes, SortedKeys keys) {
  /**
   * Sorts one or more batches whose rows are in commit order. Reordering a whole column at once
   * loads each cache line once, whereas gathering bucket by bucket, for the changelog and again for
   * the data file, would load it once per row.
   */
  public static SortedChanges sortChanges(
      TableDefinition definition, List<ChangeBatch> batches, List<int[]> batchCommitIndexes) {
    List<RowBatch> sources = batches.stream().map(ChangeBatch::rows).toList();
    List<Integer> keyIndexes = definition.schema().keyIndexes();
    RowBatch keyRows =
        RowBatch.concatenateBatches(
            sources.stream().map(source -> source.selectColumns(keyIndexes)).toList());
    int rowCount = keyRows.rowCount();
    int[] unsortedCommitIndexes = concatenateCommitIndexes(sources, batchCommitIndexes, rowCount);
    BitSet unsortedDeletes = SliceWriter.concatenateDeletes(batches);
    SortedKeys keys = SortedKeys.sortKeys(definition, keyRows);
    int[] rowOrder = keys.rowOrder();
    BitSet deletes = new BitSet(rowCount);
    int[] commitIndexes = new int[rowCount];
    for (int index = 0; index < rowCount; index++) {
      commitIndexes[index] = unsortedCommitIndexes[rowOrder[index]];
      if (unsortedDeletes.get(rowOrder[index])) {
        deletes.set(index);
      }
    }
    return new SortedChanges(
        new ChangeBatch(reorderRows(sources, rowOrder), deletes), commitIndexes, keys);
  }

  /** Sorts consecutive batches of one commit, whose index is 0. */
  static SortedChanges sortCommit(TableDefinition definition, List<ChangeBatch> batches) {
    return sortChanges(
        definition,
        batches,
        batches.stream().map(batch -> new int[batch.rows().rowCount()]).toList());
  }

  private static RowBatch reorderRows(List<RowBatch> sources, int[] rowOrder) {
    if (sources.size() == 1) {
      return sources.getFirst().selectRows(rowOrder, 0, rowOrder.length);
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < sources.getFirst().columns().size(); index++) {
      columns.add(
          Columns.selectRows(
              Columns.concatenateColumns(RowBatch.getColumns(sources, index)),
              rowOrder,
              0,
              rowOrder.length));
    }
    return new RowBatch(rowOrder.length, List.copyOf(columns));
  }

  private static int[] concatenateCommitIndexes(
      List<RowBatch> sources, List<int[]> batchCommitIndexes, int rowCount) {
    int[] commitIndexes = new int[rowCount];
    int firstRow = 0;
    for (int index = 0; index < sources.size(); index++) {
      System.arraycopy(
          batchCommitIndexes.get(index), 0, commitIndexes, firstRow, sources.get(index).rowCount());
      firstRow += sources.get(index).rowCount();
    }
    for (int row = 1; row < rowCount; row++) {
      if (commitIndexes[row] < commitIndexes[row - 1]) {
        throw new IllegalArgumentException(
            "commitIndex=%d of row=%d follows commitIndex=%d"
                .formatted(commitIndexes[row], row, commitIndexes[row - 1]));
      }
    }
    return commitIndexes;
  }
}
