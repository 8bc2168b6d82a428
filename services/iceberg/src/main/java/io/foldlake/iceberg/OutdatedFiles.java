package io.foldlake.iceberg;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.SnapshotReader;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.DefinitionHistory;
import io.foldlake.table.metadata.Snapshot;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Has the files that engines would misread after a schema change rewritten when their table is
 * loaded. PyIceberg and Trino evaluate a filter in the type that a widened column has in the file,
 * and PyIceberg takes {@code !=} for true where a file lacks an added column. Thread-safe.
 */
final class OutdatedFiles {
  private static final Duration COMPACTION_TIMEOUT = Duration.ofSeconds(20);

  private final Scheduler scheduler;
  private final Map<String, CompletableFuture<Void>> compactionsByTableId =
      new ConcurrentHashMap<>();

  OutdatedFiles(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Opens the latest snapshot once it has no such file. Throws TEMPORARILY_REFUSED. */
  SnapshotReader openLatestSnapshot(TableHandle table, boolean needsAddedColumns) {
    long deadlineNanos = scheduler.getNanoTime() + COMPACTION_TIMEOUT.toNanos();
    while (true) {
      SnapshotReader reader = table.openSnapshot(null);
      if (!hasOutdatedFiles(reader.getSnapshot(), needsAddedColumns)) {
        return reader;
      }
      reader.close();
      CompletableFuture<Void> compaction = startCompaction(table);
      Duration timeout = Duration.ofNanos(deadlineNanos - scheduler.getNanoTime());
      if (timeout.isNegative() || !scheduler.await(compaction, timeout)) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED,
            "table=%s is being compacted after a schema change; load it again later"
                .formatted(table.getTableName()));
      }
      Futures.join(compaction);
    }
  }

  /** Concurrent loads share one compaction, which continues after their timeout. */
  private CompletableFuture<Void> startCompaction(TableHandle table) {
    CompletableFuture<Void> compaction =
        compactionsByTableId.computeIfAbsent(
            table.getTableId(),
            _ -> CompletableFuture.runAsync(table::compactTable, scheduler::execute));
    return compaction.whenComplete(
        (_, _) -> compactionsByTableId.remove(table.getTableId(), compaction));
  }

  private static boolean hasOutdatedFiles(Snapshot snapshot, boolean needsAddedColumns) {
    long minSchemaSnapshotId =
        snapshot.getDefinition().history().revisions().stream()
            .filter(revision ->
                revision.changesType() || (needsAddedColumns && revision.before() == null))
            .mapToLong(DefinitionHistory.Revision::snapshotId)
            .max()
            .orElse(0);
    return snapshot.getBuckets().stream()
        .flatMap(bucket -> bucket.runs().stream())
        .flatMap(run -> run.slices().stream())
        .anyMatch(slice -> slice.schemaSnapshotId() < minSchemaSnapshotId);
  }
}
