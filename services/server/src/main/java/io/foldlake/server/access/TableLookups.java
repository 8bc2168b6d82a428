package io.foldlake.server.access;

import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.ServerCounters;
import io.foldlake.server.api.TableHandle.LookupResponse;
import io.foldlake.table.TableEngine;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the lookups of one table, and decides which of them read the head. Thread-safe. */
final class TableLookups {
  /** Rows that wait for the read of the head count against no memory limit. */
  private static final int MAX_SPECULATIVE_BYTES = 16 << 10;

  private final Scheduler scheduler;
  private final HeadTracker headTracker;
  private final SnapshotResolver resolver;
  private final CommitterChannel channel;
  private final ServerCounters counters;
  private final LookupSnapshots snapshots;
  private final LookupRouter router;
  private final HeadReader<LookupSnapshot> headReader;
  private final LookupBatcher headLookups;

  /** Separate, so that no other lookup waits behind their calls to the coordinator. */
  private final LookupBatcher snapshotLookups;

  /** {@code isAbandoned} says whether the caller has cancelled the lookup. */
  private record Lookup(RowBatch keyRows, BooleanSupplier isAbandoned) {}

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
    headReader = new HeadReader<>(scheduler, snapshots::readHead, router::getOwnerCount);
    headLookups = new LookupBatcher(scheduler, resolver, snapshots, router);
    snapshotLookups = new LookupBatcher(scheduler, resolver, snapshots, router);
  }

  /** See {@link io.foldlake.server.api.TableHandle#lookUpRows}. */
  CompletableFuture<LookupResponse> lookUpRows(@Nullable Long snapshotId, RowBatch keyRows) {
    return startLookup(
        keyRows,
        lookup ->
            snapshotId == null
                ? lookUpLatestRows(lookup, 1)
                : snapshotLookups.lookUpRows(
                    new SnapshotSelector.ById(snapshotId), keyRows, lookup.isAbandoned()));
  }

  /** See {@link io.foldlake.server.api.TableHandle#lookUpRecentRows}. */
  CompletableFuture<LookupResponse> lookUpRecentRows(long minSnapshotId, RowBatch keyRows) {
    // Without a committer, the known head can be that of a dropped or recovered table.
    boolean knowsHead = headTracker.getSnapshotId() >= minSnapshotId && channel.isFollowingHead();
    return startLookup(
        keyRows,
        lookup ->
            (knowsHead ? lookUpKnownRows(lookup) : lookUpLatestRows(lookup, 1))
                .thenApply(response -> {
                  resolver.checkSnapshotPublished(
                      "min_snapshot_id", minSnapshotId, response.snapshotId());
                  return response;
                }));
  }

  private CompletableFuture<LookupResponse> startLookup(
      RowBatch keyRows, Function<Lookup, CompletableFuture<LookupResponse>> start) {
    long startNanos = scheduler.getNanoTime();
    CompletableFuture<LookupResponse> result = new CompletableFuture<>();
    var _ =
        start
            .apply(new Lookup(keyRows, result::isDone))
            .whenComplete((response, failure) -> {
              if (failure == null) {
                counters.recordLookup(scheduler.getNanoTime() - startNanos);
                result.complete(response);
              } else {
                result.completeExceptionally(Futures.unwrapFailure(failure));
              }
            });
    return result;
  }

  private CompletableFuture<LookupResponse> lookUpKnownRows(Lookup lookup) {
    LookupSnapshot known = snapshots.findKnownHead();
    return retryIfExpired(
        lookup,
        1,
        known != null
            ? lookUpInHead(lookup, known)
            : headLookups.lookUpRows(
                new SnapshotSelector.LastKnown(), lookup.keyRows(), lookup.isAbandoned()));
  }

  /**
   * A few keys are looked up in the known head while the head is read. That answer counts only if
   * the read returns the same manifest. A local key needs no round trip, and costs less when it is
   * searched after the read, together with the others that waited for it.
   */
  private CompletableFuture<LookupResponse> lookUpLatestRows(Lookup lookup, int readCount) {
    int keyCount = lookup.keyRows().rowCount();
    boolean isSmall = keyCount < LookupBatcher.SMALL_BATCH_KEY_COUNT;
    // The known head is taken first, so that it cannot be later than the head that is read.
    LookupSnapshot known = isSmall ? snapshots.findKnownHead() : null;
    if (known == null
        || known.versions().meanRowBytes() * keyCount > MAX_SPECULATIVE_BYTES
        || (keyCount == 1 && router.ownsKey(known, lookup.keyRows()))) {
      return retryIfExpired(
          lookup, readCount, headReader.searchHead(!isSmall, head -> lookUpInHead(lookup, head)));
    }
    CompletableFuture<LookupSnapshot> latest = headReader.requestHead(false);
    CompletableFuture<@Nullable LookupResponse> speculative =
        lookUpInHead(lookup, known)
            .thenApply(response ->
                response.result().rows().getSizeBytes() <= MAX_SPECULATIVE_BYTES ? response : null);
    return retryIfExpired(
        lookup,
        readCount,
        latest.thenCompose(head ->
            head.versions().hasManifest(known.versions().manifestName())
                ? speculative.thenCompose(response ->
                    response == null
                        ? lookUpInHead(lookup, head)
                        : CompletableFuture.completedFuture(response))
                : lookUpInHead(lookup, head)));
  }

  private CompletableFuture<LookupResponse> retryIfExpired(
      Lookup lookup, int readCount, CompletableFuture<LookupResponse> response) {
    return response.exceptionallyCompose(failure ->
        SnapshotResolver.shouldRetry(Futures.unwrapFailure(failure), readCount)
            ? lookUpLatestRows(lookup, readCount + 1)
            : response);
  }

  /** Does not block. A single key whose row is cached on this node needs no thread switch. */
  private CompletableFuture<LookupResponse> lookUpInHead(Lookup lookup, LookupSnapshot head) {
    TableEngine.LookupResult cached =
        lookup.keyRows().rowCount() == 1 && !router.needsReservation(head, 1)
            ? router.findCachedRows(head, lookup.keyRows())
            : null;
    if (cached == null) {
      return headLookups.lookUpRows(
          new SnapshotSelector.Resolved(head), lookup.keyRows(), lookup.isAbandoned());
    }
    channel.markInUse();
    return CompletableFuture.completedFuture(
        new LookupResponse(head.getSnapshotId(), head.definition().schema(), cached));
  }
}
