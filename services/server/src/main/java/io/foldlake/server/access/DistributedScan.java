package io.foldlake.server.access;

import io.foldlake.common.BucketNumbers;
import io.foldlake.format.RowBatch;
import io.foldlake.rpc.RpcException;
import io.foldlake.rpc.RpcMethod;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.runtime.WorkClass;
import io.foldlake.server.ServerContext;
import io.foldlake.server.api.PlanResults;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.server.protocol.ScanProtocol;
import io.foldlake.server.protocol.ScanProtocol.ReadRequest;
import io.foldlake.server.protocol.ScanProtocol.ReadResponse;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.scan.ScanPlan;
import io.foldlake.table.scan.ScanPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a plan on all owners of a snapshot's buckets at once, in one or more streams for each. When
 * a node fails, its stream continues after its last result on the new owner, or else on this node.
 */
final class DistributedScan implements PlanResults {
  private static final Logger LOG = LoggerFactory.getLogger(DistributedScan.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration OWNER_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration LOCAL_TIMEOUT = Duration.ofHours(1);
  private static final int MAX_REMOTE_ATTEMPT_COUNT = 3;
  private static final long MIN_STREAM_ROW_COUNT = 250_000;

  /** A stream may hold a result of this size without reserving memory. */
  private static final int SMALL_RESULT_BYTES = 64 << 10;

  /** A node runs at least four queries at once. */
  private static final int RESULT_BUDGET_BYTES =
      (int) Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 48);

  /** The table of a scan. {@code bucketOwners} returns an empty list if unknown. */
  record Target(
      String tableId,
      int bucketCount,
      SnapshotResolver resolver,
      Supplier<List<String>> bucketOwners) {}

  /** {@code removal} completes with true if the rows are taken, and with false if discarded. */
  private record QueuedResult(RowBatch rows, CompletableFuture<Boolean> removal) {}

  private final ServerContext context;
  private final Scheduler scheduler;
  private final Target target;
  private final ScanPlan plan;
  private final RpcMethod<ReadRequest, ReadResponse> readMethod;
  private final Semaphore resultBytes = new Semaphore(RESULT_BUDGET_BYTES, true);
  private final Queue<QueuedResult> results = new ArrayDeque<>();
  private CompletableFuture<Void> change = new CompletableFuture<>();
  private int runningStreamCount;
  private final Deque<Stream> pausedStreams = new ArrayDeque<>();
  private volatile boolean readsAhead = true;

  /** Ends all streams. */
  private volatile @Nullable RuntimeException failure;

  DistributedScan(ServerContext context, Target target, ScanPlan plan) {
    this.context = context;
    this.scheduler = context.scheduler();
    this.target = target;
    this.plan = plan;
    readMethod =
        scheduler.getWorkClass() == WorkClass.BACKGROUND
            ? ScanProtocol.READ_IN_BACKGROUND
            : ScanProtocol.READ;
  }

  /** Starts at most {@code maxStreamsPerOwner} streams for each owner. */
  void startStreams(Snapshot head, Snapshot snapshot, int maxStreamsPerOwner) {
    List<BucketState> states = snapshot.getBuckets();
    List<String> owners = target.bucketOwners().get();
    Map<String, List<Integer>> bucketsByOwner = new TreeMap<>();
    for (int bucket = 0; bucket < states.size(); bucket++) {
      if (states.get(bucket).liveRowCount() > 0) {
        bucketsByOwner
            .computeIfAbsent(findNode(owners, bucket), _ -> new ArrayList<>())
            .add(bucket);
      }
    }
    List<Stream> streams = new ArrayList<>();
    bucketsByOwner.forEach((nodeId, buckets) -> {
      long rowCount = buckets.stream().mapToLong(bucket -> states.get(bucket).liveRowCount()).sum();
      int streamCount =
          Math.clamp(
              rowCount / MIN_STREAM_ROW_COUNT, 1, Math.min(maxStreamsPerOwner, buckets.size()));
      for (int first = 0; first < streamCount; first++) {
        var selected = new BitSet();
        IntStream.iterate(first, index -> index < buckets.size(), index -> index + streamCount)
            .forEach(index -> selected.set(buckets.get(index)));
        streams.add(new Stream(nodeId, BucketVersions.describeBuckets(head, snapshot, selected)));
      }
    });
    synchronized (this) {
      runningStreamCount = streams.size();
    }
    streams.forEach(
        stream -> scheduler.execute(readMethod.workClass(), () -> stream.readResults(false)));
  }

  private String findNode(List<String> owners, int bucket) {
    if (owners.isEmpty()) {
      return context.getLocalNodeId();
    }
    String owner =
        owners.get(BucketNumbers.convertBucket(bucket, target.bucketCount(), owners.size()));
    return context.isSuspected(owner) ? context.getLocalNodeId() : owner;
  }

  @Override
  public @Nullable RowBatch takeRows() {
    while (true) {
      CompletableFuture<Void> awaited;
      synchronized (this) {
        checkNotFailed();
        QueuedResult result = results.poll();
        if (result != null) {
          result.removal().complete(true);
          return result.rows();
        }
        if (runningStreamCount == 0) {
          Stream stream = pausedStreams.poll();
          if (stream == null) {
            return null;
          }
          runningStreamCount++;
          scheduler.execute(readMethod.workClass(), () -> stream.readResults(true));
        }
        awaited = change;
      }
      if (!scheduler.await(awaited, POLL_INTERVAL)) {
        return RowBatch.EMPTY;
      }
    }
  }

  private void checkNotFailed() {
    RuntimeException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  private synchronized void signalChange() {
    change.complete(null);
    change = new CompletableFuture<>();
  }

  private synchronized void failScan(RuntimeException cause) {
    if (failure == null) {
      failure = cause;
    }
    stopReadAhead();
    signalChange();
  }

  @Override
  public synchronized void stopReadAhead() {
    readsAhead = false;
    results.forEach(result -> result.removal().complete(false));
    results.clear();
  }

  @Override
  public void close() {
    failScan(new CancellationException("the scan is closed"));
  }

  /** Returns true when a caller has taken {@code rows}, or false when they are discarded. */
  private boolean deliverRows(RowBatch rows, boolean isAwaited) {
    var result = new QueuedResult(rows, new CompletableFuture<>());
    synchronized (this) {
      checkNotFailed();
      if (!readsAhead && !isAwaited) {
        return false;
      }
      results.add(result);
      signalChange();
    }
    return Futures.join(result.removal());
  }

  /** The results of some buckets, which one task requests one after another. */
  private final class Stream {
    private final long cursorId = scheduler.generateRandomLong();
    private final BucketVersions buckets;
    private String nodeId;
    private int failureCount;
    private ScanPosition position = ScanPosition.START;

    /** Whether the stream was resumed for one result, which has not been taken. */
    private boolean isAwaited;

    Stream(String nodeId, BucketVersions buckets) {
      this.nodeId = nodeId;
      this.buckets = buckets;
    }

    private boolean hasMoreRows() {
      return position.bucketIndex() < buckets.buckets().length;
    }

    void readResults(boolean isResumed) {
      try {
        isAwaited = isResumed;
        long expectedBytes = 0;
        while (hasMoreRows() && (readsAhead || isAwaited)) {
          expectedBytes = readResult(expectedBytes);
        }
        if (hasMoreRows()) {
          closeCursor();
        }
        synchronized (DistributedScan.this) {
          if (hasMoreRows()) {
            pausedStreams.push(this);
          }
          runningStreamCount--;
          signalChange();
        }
      } catch (RuntimeException | Error e) {
        failScan(e instanceof RuntimeException cause ? cause : new IllegalStateException(e));
        closeCursor();
      }
    }

    /** Makes one request, and returns the expected size of the next result. */
    private long readResult(long expectedBytes) {
      int reservedBytes =
          expectedBytes <= SMALL_RESULT_BYTES
              ? 0
              : (int) Math.min(expectedBytes, RESULT_BUDGET_BYTES);
      // A fair semaphore would queue even a request for nothing.
      if (reservedBytes > 0) {
        resultBytes.acquireUninterruptibly(reservedBytes);
      }
      try {
        ReadResponse response = callNode(Math.max(expectedBytes, SMALL_RESULT_BYTES));
        if (response.rows().rowCount() > 0) {
          if (!deliverRows(response.rows(), isAwaited)) {
            return expectedBytes;
          }
          isAwaited = false;
        }
        position = response.end();
        if (response.rows().rowCount() == 0 && response.withheldBytes() == 0) {
          // A node that has evicted the cursor computes the same result again.
          return expectedBytes;
        }
        // Rows follow each other at once, so reserving ahead saves a round trip for each result.
        return Math.max(
            response.withheldBytes(),
            plan.isReducing() ? 0 : response.rows().getSizeBytes() * 3 / 2);
      } finally {
        resultBytes.release(reservedBytes);
      }
    }

    private ReadResponse callNode(long maxResultBytes) {
      var request =
          new ReadRequest(cursorId, target.tableId(), buckets, plan, position, maxResultBytes);
      while (!nodeId.equals(context.getLocalNodeId())) {
        try {
          return awaitResponse(request, OWNER_TIMEOUT);
        } catch (RuntimeException e) {
          checkNotFailed();
          LOG.debug("node={} did not scan table_id={}", nodeId, target.tableId(), e);
          closeCursor();
          String owner =
              findNode(target.bucketOwners().get(), buckets.buckets()[position.bucketIndex()]);
          nodeId =
              owner.equals(nodeId) || ++failureCount == MAX_REMOTE_ATTEMPT_COUNT
                  ? context.getLocalNodeId()
                  : owner;
        }
      }
      return target
          .resolver()
          .readSnapshotFiles(buckets.snapshotId(), () -> awaitResponse(request, LOCAL_TIMEOUT));
    }

    private ReadResponse awaitResponse(ReadRequest request, Duration timeout) {
      checkNotFailed();
      CompletableFuture<ReadResponse> response =
          context.callNode(nodeId, readMethod, request, timeout);
      while (!scheduler.await(response, POLL_INTERVAL)) {
        checkNotFailed();
        if (context.isSuspected(nodeId)) {
          throw new RpcException("node=" + nodeId + " is suspected", null);
        }
      }
      return Futures.join(response);
    }

    private void closeCursor() {
      var _ =
          context.callNode(
              nodeId, ScanProtocol.CLOSE, new ScanProtocol.CloseRequest(cursorId), OWNER_TIMEOUT);
    }
  }
}
