package io.foldlake.server.access;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines concurrent lookups of one table, so that they share one call to each owner. Thread-safe.
 *
 * <p>A batch costs several thread switches on every owner, far more than its keys. So while small
 * requests keep arriving, one task pauses between batches to collect them. The pause grows while
 * requests still arrive late in it, and otherwise shrinks to nothing, so that callers that wait for
 * their replies are not delayed. There is no pause after a batch that called no other node. See
 * journal/lookup-path.md.
 */
final class LookupBatcher {
  private static final int MAX_BATCH_KEY_COUNT = 16_384;

  /** Combining requests for more rows than this saves nothing, and multiplies their peak. */
  private static final long MAX_BATCH_ROW_BYTES = 4 << 20;

  static final int SMALL_BATCH_KEY_COUNT = 256;
  private static final int MAX_CONCURRENCY = 16;
  private static final long MIN_PAUSE_NANOS = 250_000;

  /** A pause can be this long, or on a slow network as long as a batch takes. */
  private static final long PAUSE_LIMIT_NANOS = 3_000_000;

  private static final long MAX_TYPICAL_BATCH_NANOS = 10_000_000;

  /** This many requests end a pause. */
  private static final int SUFFICIENT_REQUEST_COUNT = 32;

  /** A batch for many owners needs more requests before its calls carry several keys each. */
  private static final int REQUESTS_PER_OWNER = 4;

  private static final long PAUSE_NANOS_PER_OWNER = 400_000;

  /** Small requests wait this long, or three typical batches, before another task serves them. */
  private static final long SLOW_BATCH_NANOS = 5_000_000;

  private final Scheduler scheduler;
  private final LookupSnapshots snapshots;
  private final LookupRouter router;
  private final LateLookups lateLookups;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private int queuedKeyCount;
  private int runningCount;
  private volatile int calledNodeCount;
  private long lastArrivalNanos;
  private long lastBatchNanos;
  private long pauseNanos;
  private long typicalBatchNanos = MIN_PAUSE_NANOS;

  /** Ends the current pause early; null while no task pauses. */
  private @Nullable CompletableFuture<Void> pauseSignal;

  /** A request that {@code isIsolated} is combined with no other. */
  record Request(
      SnapshotSelector selector,
      RowBatch keyRows,
      BooleanSupplier isAbandoned,
      CompletableFuture<TableHandle.LookupResponse> response,
      boolean isIsolated) {
    Request withIsolation() {
      return new Request(selector, keyRows, isAbandoned, response, true);
    }
  }

  LookupBatcher(
      Scheduler scheduler,
      SnapshotResolver resolver,
      LookupSnapshots snapshots,
      LookupRouter router) {
    this.snapshots = snapshots;
    this.scheduler = scheduler;
    this.router = router;
    lateLookups = new LateLookups(scheduler, resolver, router, this::enqueueRequest);
  }

  /** The future never completes if the request {@code isAbandoned} before its batch starts. */
  CompletableFuture<TableHandle.LookupResponse> lookUpRows(
      SnapshotSelector selector, RowBatch keyRows, BooleanSupplier isAbandoned) {
    Request request = new Request(selector, keyRows, isAbandoned, new CompletableFuture<>(), false);
    enqueueRequest(request);
    return request.response();
  }

  private void enqueueRequest(Request request) {
    long nowNanos = scheduler.getNanoTime();
    CompletableFuture<Void> endedPause = null;
    boolean startsTask = false;
    synchronized (this) {
      requests.add(request);
      queuedKeyCount += request.keyRows().rowCount();
      lastArrivalNanos = nowNanos;
      if (pauseSignal != null) {
        endedPause = hasSufficientRequests() ? pauseSignal : null;
      } else if (runningCount == 0
          || (runningCount < MAX_CONCURRENCY
              && (queuedKeyCount >= SMALL_BATCH_KEY_COUNT
                  || nowNanos - lastBatchNanos
                      > Math.max(SLOW_BATCH_NANOS, 3 * typicalBatchNanos)))) {
        runningCount++;
        lastBatchNanos = nowNanos;
        startsTask = true;
      }
    }
    if (startsTask) {
      scheduler.execute(WorkClass.INTERACTIVE, this::runBatches);
    } else if (endedPause != null) {
      endedPause.complete(null);
    }
  }

  private boolean hasSufficientRequests() {
    return requests.size()
            >= Math.max(SUFFICIENT_REQUEST_COUNT, REQUESTS_PER_OWNER * calledNodeCount)
        || queuedKeyCount >= SMALL_BATCH_KEY_COUNT;
  }

  private void runBatches() {
    for (List<Request> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      if (tryServeBatch(batch)) {
        collectRequests();
      }
    }
  }

  /**
   * Completes the requests, also with a failure, and removes them from {@code batch}, since each
   * retains its rows. Returns whether it served a small batch.
   */
  private boolean tryServeBatch(List<Request> batch) {
    batch.removeIf(request -> request.isAbandoned().getAsBoolean());
    if (batch.isEmpty()) {
      return false;
    }
    try {
      return serveBatch(batch) < SMALL_BATCH_KEY_COUNT;
    } catch (RuntimeException | OutOfMemoryError e) {
      if (batch.size() > 1
          && e instanceof FoldlakeException error
          && error.getCode() == ErrorCode.LIMIT_EXCEEDED) {
        // The limit is that of one request, and the others can be another client's.
        List<Request> firstHalf = new ArrayList<>(batch.subList(0, batch.size() / 2));
        batch.subList(0, firstHalf.size()).clear();
        tryServeBatch(firstHalf);
        tryServeBatch(batch);
      } else {
        batch.forEach(request -> request.response().completeExceptionally(e));
      }
      return false;
    } finally {
      batch.clear();
    }
  }

  /** Pauses, unless another task does or that has not been useful lately. */
  private void collectRequests() {
    CompletableFuture<Void> signal = new CompletableFuture<>();
    long durationNanos;
    synchronized (this) {
      if (pauseNanos == 0
          || calledNodeCount == 0
          || pauseSignal != null
          || hasSufficientRequests()) {
        return;
      }
      durationNanos = pauseNanos;
      pauseSignal = signal;
    }
    long startNanos = scheduler.getNanoTime();
    try {
      scheduler.await(signal, Duration.ofNanos(durationNanos));
    } finally {
      synchronized (this) {
        pauseSignal = null;
        if (lastArrivalNanos - startNanos > durationNanos / 2) {
          pauseNanos =
              Math.min(
                  2 * durationNanos,
                  Math.max(
                      Math.max(PAUSE_LIMIT_NANOS, PAUSE_NANOS_PER_OWNER * calledNodeCount),
                      typicalBatchNanos));
        } else {
          pauseNanos = durationNanos / 2 < MIN_PAUSE_NANOS ? 0 : durationNanos / 2;
        }
      }
    }
  }

  /** Takes consecutive requests for the same snapshot. An empty result ends the calling task. */
  private synchronized List<Request> takeBatch() {
    List<Request> batch = new ArrayList<>();
    int keyCount = 0;
    while (pauseSignal == null
        && !requests.isEmpty()
        && (batch.isEmpty()
            || (keyCount + requests.getFirst().keyRows().rowCount() <= MAX_BATCH_KEY_COUNT
                && !batch.getFirst().isIsolated()
                && !requests.getFirst().isIsolated()
                && batch.getFirst().selector().equals(requests.getFirst().selector())))) {
      keyCount += requests.getFirst().keyRows().rowCount();
      batch.add(requests.removeFirst());
    }
    queuedKeyCount -= keyCount;
    if (batch.isEmpty()) {
      runningCount--;
    } else {
      lastBatchNanos = scheduler.getNanoTime();
    }
    return batch;
  }

  /** Completes the requests and returns their key count. */
  private int serveBatch(List<Request> batch) {
    SnapshotSelector selector = batch.getFirst().selector();
    List<RowBatch> keyBatches = new ArrayList<>(batch.size());
    batch.forEach(request -> keyBatches.add(request.keyRows()));
    RowBatch keyRows = RowBatch.concatenateBatches(keyBatches);
    long startNanos = scheduler.getNanoTime();
    LookupSnapshot snapshot = snapshots.resolveSnapshot(selector);
    if (batch.size() > 1
        && snapshot.versions().meanRowBytes() * keyRows.rowCount() > MAX_BATCH_ROW_BYTES) {
      // The caller divides the batch, so no request gets this error.
      throw FoldlakeException.limitExceeded(
          "the combined lookups exceed max_batch_row_bytes=%d", MAX_BATCH_ROW_BYTES);
    }
    LateLookups.Replies replies = findRows(snapshot, keyRows, batch);
    if (keyRows.rowCount() < SMALL_BATCH_KEY_COUNT) {
      adaptPause(batch, scheduler.getNanoTime() - startNanos);
    }

    calledNodeCount =
        router.countRemoteCalls(replies.lookup())
            + (selector instanceof SnapshotSelector.ById ? 1 : 0);
    lateLookups.sendReplies(replies);

    return keyRows.rowCount();
  }

  /** Called before the replies, because only requests that arrive until then show concurrency. */
  private synchronized void adaptPause(List<Request> batch, long durationNanos) {
    // The bound keeps one stall from distorting the average.
    long sampleNanos =
        Math.clamp(
            durationNanos,
            MIN_PAUSE_NANOS,
            Math.min(2 * typicalBatchNanos, MAX_TYPICAL_BATCH_NANOS));
    typicalBatchNanos += (sampleNanos - typicalBatchNanos) / 8;
    if (requests.isEmpty()) {
      pauseNanos = batch.size() == 1 ? 0 : pauseNanos;
    } else if (requests.getFirst().selector() instanceof SnapshotSelector.ById next
        && !next.equals(batch.getFirst().selector())) {
      pauseNanos = 0;
    } else {
      pauseNanos = Math.max(pauseNanos, Math.max(MIN_PAUSE_NANOS, typicalBatchNanos / 2));
    }
  }

  private LateLookups.Replies findRows(
      LookupSnapshot snapshot, RowBatch keyRows, List<Request> batch) {
    Runnable release = router.reserveRows(snapshot, keyRows.rowCount());
    LateLookups.Replies replies;
    try {
      LookupRouter.StartedLookup lookup = router.startLookup(snapshot, keyRows);
      replies =
          lateLookups.collectReplies(
              lookup, batch, batch.size() > 1 || keyRows.rowCount() < SMALL_BATCH_KEY_COUNT);
    } catch (RuntimeException | OutOfMemoryError e) {
      release.run();
      throw e;
    }
    // The callers account for the rows once they have them.
    var _ =
        CompletableFuture.allOf(
                batch.stream().map(Request::response).toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> release.run());
    return replies;
  }
}
