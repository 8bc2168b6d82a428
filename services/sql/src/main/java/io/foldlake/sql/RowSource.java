package io.foldlake.sql;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import java.util.Iterator;
import java.util.List;

/** The rows of one call of a table function. */
interface RowSource {
  /** Rows that one thread reads. Opening and iterating can block. */
  interface Split {
    Iterator<RowBatch> openSplit();
  }

  List<ColumnDefinition> getColumns();

  long estimateRowCount();

  /** Returns whether the source has one split, whose order a query must keep. */
  default boolean isOrdered() {
    return true;
  }

  /** Returns splits that hold at least the rows that match all {@code filters}. */
  List<Split> createSplits(List<Integer> columnIndexes, List<ColumnFilter> filters);
}
