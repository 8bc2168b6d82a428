package io.foldlake.sql;

import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowBatch;
import io.foldlake.server.api.TableHandle;
import java.util.Iterator;
import java.util.List;

/** Reads changelogs for queries. */
public interface ChangelogAccess {
  /** Returns the changes of one snapshot in order. Iterating blocks. */
  Iterator<RowBatch> readChanges(
      TableHandle table, long snapshotId, List<ColumnDefinition> columns);
}
