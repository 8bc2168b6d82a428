package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanOutput.Function;
import io.foldlake.table.scan.ScanPlan;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the owners compute for the table of one {@code SELECT}. To DuckDB it is a table with
 * additional columns, and the columns that DuckDB then reads determine the {@link ScanPlan}: in a
 * grouped one, each that is no aggregate is a key. So DuckDB can evaluate any expression of the
 * keys.
 */
final class Reduction {
  /** A column after the table's own. A filter column is a copy that only the WHERE clause reads. */
  record ExtraColumn(String name, ScanOutput output, boolean isFilterColumn) {}

  private final List<ColumnDefinition> tableColumns;
  private final List<ExtraColumn> extraColumns;
  private final ScanPlan.@Nullable TopN topN;

  /**
   * The predicates on filter columns that DuckDB has left to the owners. They are kept here, since
   * the optimizer binds a table function again when it copies a plan.
   */
  private final List<ColumnFilter> acceptedFilters = new CopyOnWriteArrayList<>();

  /** The reduction is grouped if {@code topN} is null. */
  Reduction(
      List<ColumnDefinition> tableColumns,
      List<ExtraColumn> extraColumns,
      ScanPlan.@Nullable TopN topN) {
    this.tableColumns = tableColumns;
    this.extraColumns = extraColumns;
    this.topN = topN;
  }

  /**
   * Returns all columns. Throws INVALID_ARGUMENT if the snapshot has other columns than expected.
   */
  List<ColumnDefinition> extendColumns(List<ColumnDefinition> snapshotColumns) {
    if (!snapshotColumns.equals(tableColumns)) {
      throw FoldlakeException.invalidArgument("the snapshot has other columns than the latest one");
    }
    Stream<ColumnDefinition> extras =
        extraColumns.stream()
            .map(column ->
                new ColumnDefinition(
                    0, column.name(), column.output().getType(tableColumns), true));
    return Stream.concat(tableColumns.stream(), extras).toList();
  }

  private ScanOutput getOutput(int index) {
    return index < tableColumns.size()
        ? new ScanOutput(Function.VALUE, index)
        : extraColumns.get(index - tableColumns.size()).output();
  }

  /** Returns the table's column that has the same values as the column at {@code index}. */
  @Nullable ColumnDefinition findTableColumn(int index) {
    ScanOutput output = getOutput(index);
    return output.function() == Function.VALUE ? tableColumns.get(output.columnIndex()) : null;
  }

  boolean isFilterColumn(int index) {
    return index >= tableColumns.size()
        && extraColumns.get(index - tableColumns.size()).isFilterColumn();
  }

  void acceptFilters(List<ColumnFilter> filters) {
    acceptedFilters.addAll(filters);
  }

  /** {@code filters} are those that DuckDB evaluates again. */
  ScanPlan createPlan(List<Integer> columnIndexes, List<ColumnFilter> filters) {
    // If DuckDB evaluates a part of the WHERE clause, the owners cannot know the first rows.
    boolean hasOpenPredicate = columnIndexes.stream().anyMatch(this::isFilterColumn);
    return new ScanPlan(
        columnIndexes.stream().map(this::getOutput).toList(),
        Stream.concat(acceptedFilters.stream(), filters.stream()).toList(),
        topN == null,
        hasOpenPredicate ? null : topN);
  }
}
