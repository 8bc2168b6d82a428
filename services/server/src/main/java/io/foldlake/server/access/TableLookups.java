package io.foldlake.server.access;

import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.TableEngine;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the lookups of one table, and decides which of them read the head. Thread-safe. */
final class TableLookups {
  private final Scheduler scheduler;
  private final HeadTracker headTracker;
  private final SnapshotResolver resolver;
  private final CommitterChannel channel;
  private final ServerCounters counters;
  private final LookupSnapshots snapshots;
  private final LookupRouter router;
  private final LookupBatcher strictLookups;

  /** Separate, so that its requests never wait behind a read of the head. */
  private final LookupBatcher recentLookups;

  TableLookups(
      ServerContext context,
      LocalTable table,
      HeadTracker headTracker,
      SnapshotResolver resolver,
      CommitterChannel channel,
      ServerCounters counters) {
    scheduler = context.scheduler();
    this.headTracker = headTracker;
    this.resolver = resolver;
    this.channel = channel;
    this.counters = counters;
    snapshots = new LookupSnapshots(scheduler, table, headTracker, resolver);
    router = new LookupRouter(context, table, channel);
    strictLookups =
        new LookupBatcher(scheduler, resolver, snapshots, router, /* readsHead= */ true);
    recentLookups =
        new LookupBatcher(scheduler, resolver, snapshots, router, /* readsHead= */ false);
  }

  /** See {@link TableHandle#lookUpRows}. */
  CompletableFuture<TableHandle.LookupResponse> lookUpRows(
      @Nullable Long snapshotId, RowBatch keyRows) {
    return startLookup(strictLookups, snapshotId, keyRows);
  }

  /** See {@link TableHandle#lookUpRecentRows}. */
  CompletableFuture<TableHandle.LookupResponse> lookUpRecentRows(
      long minSnapshotId, RowBatch keyRows) {
    // Without a committer, the known head can be that of a dropped or recovered table.
    if (headTracker.getSnapshotId() >= minSnapshotId && channel.isFollowingHead()) {
      TableHandle.LookupResponse cached = keyRows.rowCount() == 1 ? findCachedRow(keyRows) : null;
      return cached != null
          ? CompletableFuture.completedFuture(cached)
          : startLookup(recentLookups, null, keyRows);
    }
    CompletableFuture<TableHandle.LookupResponse> latest = lookUpRows(null, keyRows);
    CompletableFuture<TableHandle.LookupResponse> checked =
        latest.thenApply(response -> {
          resolver.checkSnapshotPublished("min_snapshot_id", minSnapshotId, response.snapshotId());
          return response;
        });
    var _ = checked.whenComplete((_, _) -> latest.cancel(false));
    return checked;
  }

  /** Answers from the known head without a thread switch, or returns null. */
  private TableHandle.@Nullable LookupResponse findCachedRow(RowBatch keyRow) {
    long startNanos = scheduler.getNanoTime();
    LookupSnapshot head = snapshots.findKnownHead();
    if (head == null || router.needsReservation(head, 1)) {
      return null;
    }
    TableEngine.LookupResult result = router.findCachedRows(head, keyRow);
    if (result == null) {
      return null;
    }
    channel.markInUse();
    counters.recordLookup(scheduler.getNanoTime() - startNanos);
    return new TableHandle.LookupResponse(head.getSnapshotId(), head.definition().schema(), result);
  }

  private CompletableFuture<TableHandle.LookupResponse> startLookup(
      LookupBatcher batcher, @Nullable Long snapshotId, RowBatch keyRows) {
    long startNanos = scheduler.getNanoTime();
    CompletableFuture<TableHandle.LookupResponse> response =
        batcher.lookUpRows(snapshotId, keyRows);
    var _ = response.thenRun(() -> counters.recordLookup(scheduler.getNanoTime() - startNanos));
    return response;
  }
}
