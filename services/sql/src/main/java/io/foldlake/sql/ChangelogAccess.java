package io.foldlake.sql;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableDefinition;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;

/** Reads changelogs for queries. */
public interface ChangelogAccess {
  /**
   * Returns the function from a snapshot id to its changes in order, which include at least those
   * that match {@code filters}. It is called with ascending ids, up to {@code endSnapshotId}.
   * Calling and iterating block.
   */
  LongFunction<Iterator<RowBatch>> openChanges(
      TableHandle table,
      TableDefinition definition,
      List<ColumnDefinition> columns,
      List<ColumnFilter> filters,
      long endSnapshotId);
}
