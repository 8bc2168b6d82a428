package io.foldlake.server.access;

import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.api.TableHandle;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the lookups of one table, and decides which of them read the head. Thread-safe. */
final class TableLookups {
  private final Scheduler scheduler;
  private final HeadTracker headTracker;
  private final SnapshotResolver resolver;
  private final CommitterChannel channel;
  private final ServerCounters counters;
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
    var router = new LookupRouter(context, table, channel);
    strictLookups = new LookupBatcher(scheduler, resolver, router, /* readsHead= */ true);
    recentLookups = new LookupBatcher(scheduler, resolver, router, /* readsHead= */ false);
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
      return startLookup(recentLookups, null, keyRows);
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

  private CompletableFuture<TableHandle.LookupResponse> startLookup(
      LookupBatcher batcher, @Nullable Long snapshotId, RowBatch keyRows) {
    long startNanos = scheduler.getNanoTime();
    CompletableFuture<TableHandle.LookupResponse> response =
        batcher.lookUpRows(snapshotId, keyRows);
    var _ = response.thenRun(() -> counters.recordLookup(scheduler.getNanoTime() - startNanos));
    return response;
  }
}
