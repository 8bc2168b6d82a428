package io.foldlake.changelog;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.Columns;
import io.foldlake.format.RowBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restricts changes to the rows that match filters, so that folding the result gives the filtered
 * table: an update that takes a row into the filter becomes an insert, and one that takes it out a
 * delete.
 *
 * @param skipsUnchangedUpdates whether to omit an update whose two images are equal in all selected
 *     columns
 */
public record ChangeFilter(
    List<ColumnDefinition> selectedColumns,
    List<ColumnFilter> filters,
    boolean skipsUnchangedUpdates) {
  /** The changes of one batch that pass, which are decoded on demand. */
  public static final class Selection {
    private static final int MAX_NULL_BYTES = 2 << 20;

    private final ChangelogBatch batch;
    private final Function<ColumnDefinition, Column> decoder;
    private final Map<Integer, Column> decodedColumns = new HashMap<>();
    private final int[] rowIndexes;
    private int rowCount;
    private int decodedRowCount;

    /** By row of the batch; null while no change has another kind than the stored one. */
    private byte @Nullable [] changedKinds;

    private Selection(
        ChangelogBatch batch, Function<ColumnDefinition, Column> decoder, int[] rowIndexes) {
      this.batch = batch;
      this.decoder = decoder;
      this.rowIndexes = rowIndexes;
      this.rowCount = rowIndexes.length;
    }

    public int getRowCount() {
      return rowCount;
    }

    public boolean hasRemainingRows() {
      return decodedRowCount < rowCount;
    }

    /**
     * Returns the next changes in {@code columns}, which can include {@link ChangeColumns}: all of
     * them, unless columns that were added since would make them too large. The two images of an
     * update stay together.
     */
    public RowBatch decodeNextRows(List<ColumnDefinition> columns) {
      long absentCount =
          columns.stream()
              .filter(column -> !batch.hasColumn(column))
              .mapToLong(column -> column.type().countRowSlots())
              .sum();
      int from = decodedRowCount;
      int to =
          absentCount == 0
              ? rowCount
              : (int) Math.min(rowCount, from + MAX_NULL_BYTES / Long.BYTES / absentCount);
      if (to < rowCount
          && ChangeColumns.decodeKind((BytesColumn) getColumn(ChangeColumns.KIND), rowIndexes[to])
              == ChangelogWriter.UPDATE_AFTER) {
        to++;
      }
      decodedRowCount = to;
      List<Column> selected =
          columns.stream().map(column -> selectRows(column, from, decodedRowCount)).toList();
      // A stream can wait for its client between two calls, and then holds no decoded batch.
      decodedColumns.clear();
      return new RowBatch(to - from, selected);
    }

    private Column selectRows(ColumnDefinition column, int from, int to) {
      if (!batch.hasColumn(column)) {
        return Columns.createNulls(column.type(), to - from);
      }
      return to - from == batch.getRowCount()
          ? getColumn(column)
          : Columns.selectRows(getColumn(column), rowIndexes, from, to);
    }

    private Column getColumn(ColumnDefinition column) {
      return changedKinds != null && column.equals(ChangeColumns.KIND)
          ? ChangeColumns.encodeKinds(changedKinds, 0, changedKinds.length)
          : decodedColumns.computeIfAbsent(column.fieldId(), _ -> decoder.apply(column));
    }
  }

  /** Returns the selected columns, followed by that of each filter. */
  public List<ColumnDefinition> listUsedColumns() {
    return Stream.concat(selectedColumns.stream(), filters.stream().map(ColumnFilter::column))
        .toList();
  }

  /** Returns whether every change passes as it is. */
  public boolean isEmpty() {
    return filters.isEmpty() && !skipsUnchangedUpdates;
  }

  /**
   * Returns those of the ascending {@code rowIndexes} that pass, reusing the array. If all rows of
   * the batch pass, they have their stored kinds.
   *
   * @param decoder returns a whole column of the batch
   */
  public Selection selectChanges(
      ChangelogBatch batch, Function<ColumnDefinition, Column> decoder, int[] rowIndexes) {
    Selection selection = new Selection(batch, decoder, rowIndexes);
    for (int index = 0; index < filters.size() && selection.rowCount > 0; index++) {
      ColumnFilter filter = filters.get(index);
      selection.rowCount =
          filter.filterRows(selection.getColumn(filter.column()), rowIndexes, selection.rowCount);
    }
    boolean canSplitUpdates = selection.rowCount < rowIndexes.length;
    if (selection.rowCount > 0 && (canSplitUpdates || skipsUnchangedUpdates)) {
      resolveUpdates(selection);
    }
    return selection;
  }

  private void resolveUpdates(Selection selection) {
    byte[] kinds = ChangeColumns.decodeKinds((BytesColumn) selection.getColumn(ChangeColumns.KIND));
    List<Column> comparedColumns =
        skipsUnchangedUpdates
            ? selectedColumns.stream()
                .filter(selection.batch::hasColumn)
                .map(selection::getColumn)
                .toList()
            : List.of();
    RowBatch compared = new RowBatch(kinds.length, comparedColumns);
    int[] rows = selection.rowIndexes;
    int keptCount = 0;
    for (int index = 0; index < selection.rowCount; index++) {
      int row = rows[index];
      if (kinds[row] == ChangelogWriter.UPDATE_BEFORE
          && index + 1 < selection.rowCount
          && rows[index + 1] == row + 1) {
        index++;
        if (!skipsUnchangedUpdates || !compared.isSameRow(row, compared, row + 1)) {
          rows[keptCount++] = row;
          rows[keptCount++] = row + 1;
        }
        continue;
      }
      if (kinds[row] == ChangelogWriter.UPDATE_BEFORE
          || kinds[row] == ChangelogWriter.UPDATE_AFTER) {
        kinds[row] =
            kinds[row] == ChangelogWriter.UPDATE_BEFORE
                ? ChangelogWriter.DELETE
                : ChangelogWriter.INSERT;
        selection.changedKinds = kinds;
      }
      rows[keptCount++] = row;
    }
    selection.rowCount = keptCount;
  }
}
