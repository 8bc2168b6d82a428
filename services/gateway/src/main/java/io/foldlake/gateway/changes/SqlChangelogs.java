package io.foldlake.gateway.changes;

import io.foldlake.changelog.ChangeFilter;
import io.foldlake.changelog.ChangelogBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.api.TableHandle;
import io.foldlake.sql.ChangelogAccess;
import io.foldlake.table.metadata.TableDefinition;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads changelogs for queries, without the cache that live readers depend on. */
public record SqlChangelogs(Scheduler scheduler) implements ChangelogAccess {
  /** A key's bucket is a small part of a snapshot, so round trips would set the pace. */
  private static final int KEY_READ_AHEAD_COUNT = 8;

  @Override
  public LongFunction<Iterator<RowBatch>> openChanges(
      TableHandle table,
      TableDefinition definition,
      List<ColumnDefinition> columns,
      List<ColumnFilter> filters,
      long endSnapshotId) {
    FileSelection files =
        FileSelection.selectAllFiles(definition.bucketCount(), columns)
            .restrictToKeys(definition, filters);
    int readAheadCount = files.isByKey() ? KEY_READ_AHEAD_COUNT : 0;
    Map<Long, CompletableFuture<Stream<ChangelogBatch>>> startedReads = new HashMap<>();
    return snapshotId -> {
      for (long laterId = snapshotId + 1;
          laterId <= Math.min(endSnapshotId, snapshotId + readAheadCount);
          laterId++) {
        startedReads.computeIfAbsent(
            laterId,
            id ->
                CompletableFuture.supplyAsync(
                    () -> startRead(table, id, files), scheduler.getExecutor(WorkClass.BULK)));
      }
      CompletableFuture<Stream<ChangelogBatch>> started = startedReads.remove(snapshotId);
      return decodeBatches(
          (started == null ? startRead(table, snapshotId, files) : Futures.join(started))
              .iterator(),
          columns);
    };
  }

  /** Divides a batch that the nulls of columns that were added since would make too large. */
  private static Iterator<RowBatch> decodeBatches(
      Iterator<ChangelogBatch> batches, List<ColumnDefinition> columns) {
    var filter = new ChangeFilter(columns, List.of(), false);
    return new Iterator<>() {
      private ChangeFilter.@Nullable Selection selection;

      @Override
      public boolean hasNext() {
        return selection != null || batches.hasNext();
      }

      @Override
      public RowBatch next() {
        if (selection == null) {
          ChangelogBatch batch = batches.next();
          Map<ColumnDefinition, Column> decodedColumns = new HashMap<>();
          selection =
              filter.selectChanges(
                  batch,
                  column -> decodedColumns.computeIfAbsent(column, batch::decodeColumn),
                  IntStream.range(0, batch.getRowCount()).toArray());
        }
        RowBatch rows = selection.decodeNextRows(columns);
        selection = selection.hasRemainingRows() ? selection : null;
        return rows;
      }
    };
  }

  /** Reads the first segment at once, and each later one when it is reached. */
  private static Stream<ChangelogBatch> startRead(
      TableHandle table, long snapshotId, FileSelection files) {
    List<ChangelogSegment> segments = ChangelogSegment.listSegments(table, snapshotId, files);
    List<ChangelogBatch> firstBatches =
        segments.isEmpty() ? List.of() : segments.getFirst().readBatches();
    return IntStream.range(0, segments.size())
        .boxed()
        .flatMap(index -> (index == 0 ? firstBatches : segments.get(index).readBatches()).stream());
  }
}
