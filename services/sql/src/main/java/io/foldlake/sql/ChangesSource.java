package io.foldlake.sql;

import static java.util.function.Predicate.not;

import io.foldlake.changelog.ChangeColumns;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.RowBatch;
import io.foldlake.server.api.CommitTimes;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.scan.ScanPlan;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The changes after {@code afterSnapshotId} and up to {@code endSnapshotId}, in order and in the
 * schema of the latter.
 */
record ChangesSource(
    ChangelogAccess changelogs,
    TableHandle table,
    TableDefinition definition,
    long afterSnapshotId,
    long endSnapshotId)
    implements RowSource {
  private static final int ASSUMED_CHANGES_PER_SNAPSHOT = 1000;
  private static final RowBatch NO_ROWS = new RowBatch(0, List.of());

  @Override
  public List<ColumnDefinition> getColumns() {
    return ChangeColumns.appendCommitTime(
        ChangeColumns.appendChangeColumns(definition.schema().columns()));
  }

  @Override
  public long estimateRowCount() {
    return (endSnapshotId - afterSnapshotId) * ASSUMED_CHANGES_PER_SNAPSHOT;
  }

  @Override
  public List<Split> createSplits(ScanPlan plan) {
    List<Integer> columnIndexes = plan.listInputColumns();
    List<ColumnDefinition> columns = columnIndexes.stream().map(getColumns()::get).toList();
    int timeIndex = columns.indexOf(ChangeColumns.COMMIT_TIME);
    return List.of(() ->
        new Iterator<>() {
          private final LongFunction<Iterator<RowBatch>> changes =
              changelogs.openChanges(
                  table,
                  definition,
                  columns.stream().filter(not(ChangeColumns.COMMIT_TIME::equals)).toList(),
                  plan.filters(),
                  endSnapshotId);
          private long snapshotId = afterSnapshotId;
          private Iterator<RowBatch> batches = Collections.emptyIterator();

          @Override
          public boolean hasNext() {
            return batches.hasNext() || snapshotId < endSnapshotId;
          }

          @Override
          public RowBatch next() {
            if (batches.hasNext()) {
              return timeIndex < 0
                  ? batches.next()
                  : ChangeColumns.insertCommitTime(
                      batches.next(), timeIndex, CommitTimes.getCommitMillis(table, snapshotId));
            }
            // An empty batch lets the caller notice a cancellation between snapshots.
            batches = changes.apply(++snapshotId);
            return NO_ROWS;
          }
        });
  }
}
