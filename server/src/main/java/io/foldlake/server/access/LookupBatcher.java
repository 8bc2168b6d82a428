package io.foldlake.server.access;

import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Scheduler;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.Snapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the lookups of one table. Requests that arrive while others are being served are combined,
 * so that they share one read of the head and one call to each owner. Thread-safe.
 */
final class LookupBatcher {
  private static final int MAX_BATCH_KEY_COUNT = 16_384;
  private static final int SMALL_BATCH_KEY_COUNT = 256;
  private static final int SMALL_BATCH_CONCURRENCY = 2;
  private static final int MAX_CONCURRENCY = 16;

  private final Scheduler scheduler;
  private final SnapshotResolver resolver;
  private final LookupRouter router;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private int queuedKeyCount;
  private int runningCount;

  private record Request(
      @Nullable Long snapshotId,
      RowBatch keyRows,
      CompletableFuture<TableHandle.LookupResponse> response) {}

  LookupBatcher(Scheduler scheduler, SnapshotResolver resolver, LookupRouter router) {
    this.scheduler = scheduler;
    this.resolver = resolver;
    this.router = router;
  }

  CompletableFuture<TableHandle.LookupResponse> lookUpRows(
      @Nullable Long snapshotId, RowBatch keyRows) {
    Request request = new Request(snapshotId, keyRows, new CompletableFuture<>());
    synchronized (this) {
      requests.add(request);
      queuedKeyCount += keyRows.rowCount();
      if (runningCount
          >= (queuedKeyCount < SMALL_BATCH_KEY_COUNT ? SMALL_BATCH_CONCURRENCY : MAX_CONCURRENCY)) {
        return request.response();
      }
      runningCount++;
    }
    scheduler.execute(this::runBatches);
    return request.response();
  }

  private void runBatches() {
    for (List<Request> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      try {
        serveBatch(batch);
      } catch (RuntimeException | OutOfMemoryError e) {
        batch.forEach(request -> request.response().completeExceptionally(e));
      }
    }
  }

  /** Takes consecutive requests for the same snapshot. */
  private synchronized List<Request> takeBatch() {
    List<Request> batch = new ArrayList<>();
    int keyCount = 0;
    while (!requests.isEmpty()
        && (batch.isEmpty()
            || (keyCount + requests.getFirst().keyRows().rowCount() <= MAX_BATCH_KEY_COUNT
                && Objects.equals(
                    batch.getFirst().snapshotId(), requests.getFirst().snapshotId())))) {
      keyCount += requests.getFirst().keyRows().rowCount();
      batch.add(requests.removeFirst());
    }
    queuedKeyCount -= keyCount;
    if (batch.isEmpty()) {
      runningCount--;
    }
    return batch;
  }

  private void serveBatch(List<Request> batch) {
    Long snapshotId = batch.getFirst().snapshotId();
    RowBatch keyRows = RowBatch.concatenateBatches(batch.stream().map(Request::keyRows).toList());
    Supplier<LookupRouter.FoundRows> lookup =
        () -> {
          TableHandle.TableHead head = resolver.readHead();
          Snapshot snapshot = resolver.resolveSnapshot(head, snapshotId);
          return resolver.readSnapshotFiles(
              snapshot.getSnapshotId(),
              () -> router.lookUpRows(head.snapshot(), snapshot, keyRows));
        };
    LookupRouter.FoundRows found = snapshotId == null ? resolver.retryLatest(lookup) : lookup.get();
    int firstKey = 0;
    for (Request request : batch) {
      request
          .response()
          .complete(
              new TableHandle.LookupResponse(
                  found.snapshotId(), found.selectKeys(firstKey, request.keyRows().rowCount())));
      firstKey += request.keyRows().rowCount();
    }
  }
}
