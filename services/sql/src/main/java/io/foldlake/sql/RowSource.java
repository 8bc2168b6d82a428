package io.foldlake.sql;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.WorkClass;
import java.util.Iterator;
import java.util.List;

/** The rows of one call of a table function. */
interface RowSource {
  /** Rows that one thread reads. Opening and iterating can block. */
  interface Split {
    Iterator<RowBatch> openSplit();

    default WorkClass getWorkClass() {
      return WorkClass.BULK;
    }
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
