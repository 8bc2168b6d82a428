package io.foldlake.server.access;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.KeyHash;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.ByteSemaphore;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.NonBlocking;
import io.foldlake.server.LocalTable;
import io.foldlake.server.ServerContext;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.TableEngine;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends keys to the owners of their buckets. If an owner fails or is slow, the gateway reads the
 * files itself.
 */
final class LookupRouter {
  private static final Duration OWNER_TIMEOUT = Duration.ofMillis(200);

  /** Opening the files of a large bucket costs a gateway far more than waiting for a busy owner. */
  private static final Duration LARGE_BUCKET_OWNER_TIMEOUT = Duration.ofSeconds(10);

  private static final long LARGE_BUCKET_ROW_COUNT = 1_000_000;
  private static final Duration SUSPICION_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final long OWNER_NANOS_PER_KEY = 200_000;

  /** A large bucket's lookup waits this long for a new owner before the gateway reads the files. */
  private static final Duration REROUTE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration REROUTE_INTERVAL = Duration.ofMillis(100);
  private static final String NO_OWNER = "";
  private static final int MAX_DIRECT_OWNER_COUNT = 64;

  /** Keys are hashed, so buckets with this many rows show the mean row size of their table. */
  private static final int SAMPLED_ROW_COUNT = 100_000;

  /** Reads of large buckets without an owner would otherwise starve the node's other roles. */
  private final Semaphore coldReadPermits = new Semaphore(2, true);

  private final ServerContext context;
  private final LocalTable table;
  private final CommitterChannel channel;
  private volatile RowSize lastRowSize = new RowSize(-1, 0);

  /** The mean size of the stored rows of a snapshot. */
  private record RowSize(long snapshotId, long meanBytes) {}

  /** For each key, the index of its source batch, or -1 if it has no row, and its row there. */
  record FoundRows(
      Snapshot snapshot, List<RowBatch> sources, int[] sourceIndexes, int[] rowIndexes) {
    TableEngine.LookupResult selectKeys(int firstKey, int keyCount) {
      int[] keys = new int[keyCount];
      int foundCount = 0;
      for (int key = 0; key < keyCount; key++) {
        keys[foundCount] = key;
        foundCount += sourceIndexes[firstKey + key] >= 0 ? 1 : 0;
      }
      keys = foundCount == keyCount ? keys : Arrays.copyOf(keys, foundCount);
      int[] keySources = new int[keys.length];
      int[] keyRows = new int[keys.length];
      for (int index = 0; index < keys.length; index++) {
        keySources[index] = sourceIndexes[firstKey + keys[index]];
        keyRows[index] = rowIndexes[firstKey + keys[index]];
      }
      return new TableEngine.LookupResult(
          foundCount == 1
              ? sources.get(keySources[0]).selectRows(keyRows, 0, 1)
              : RowBatch.gatherRows(sources, keySources, keyRows, foundCount),
          keys);
    }
  }

  /** The keys for one node. */
  private static final class Part {
    final BitSet buckets = new BitSet();
    final IntStream.Builder keyIndexes = IntStream.builder();
  }

  /** The keys for one node; {@code response} is null for those that the gateway looks up itself. */
  record Call(
      String nodeId,
      int[] keyIndexes,
      RowBatch keyRows,
      @Nullable CompletableFuture<TableEngine.LookupResult> response) {
    boolean isPending() {
      return response != null && !response.isDone();
    }
  }

  /** A lookup whose calls to other nodes are sent. It can be abandoned. */
  record StartedLookup(
      Snapshot head, Snapshot snapshot, long startNanos, int keyCount, List<Call> calls) {
    /** Returns the keys whose owner has not answered yet. */
    BitSet findPendingKeys() {
      BitSet keys = new BitSet();
      calls.stream()
          .filter(Call::isPending)
          .forEach(call -> Arrays.stream(call.keyIndexes()).forEach(keys::set));
      return keys;
    }

    /** Returns the part of this lookup that answers {@code keys}. */
    StartedLookup selectCalls(BitSet keys) {
      return new StartedLookup(
          head,
          snapshot,
          startNanos,
          keyCount,
          calls.stream()
              .filter(call -> Arrays.stream(call.keyIndexes()).anyMatch(keys::get))
              .toList());
    }

    CompletableFuture<?>[] listPendingResponses() {
      return calls.stream()
          .filter(Call::isPending)
          .map(Call::response)
          .toArray(CompletableFuture<?>[]::new);
    }
  }

  LookupRouter(ServerContext context, LocalTable table, CommitterChannel channel) {
    this.context = context;
    this.table = table;
    this.channel = channel;
  }

  /** Returns the number of owners that clients reach directly. */
  int getOwnerCount() {
    return Math.min(channel.getOwnerCount(), MAX_DIRECT_OWNER_COUNT);
  }

  /** Returns whether the rows of {@code keyCount} keys need {@link #reserveRows}. */
  boolean needsReservation(Snapshot snapshot, int keyCount) {
    return !ByteSemaphore.isFree(estimateRowBytes(snapshot) * keyCount);
  }

  /** Waits for memory for the owners' answers, and returns the action that releases it. */
  Runnable reserveRows(Snapshot snapshot, int keyCount) {
    return table.engine().getLookupBudget().acquireBytes(estimateRowBytes(snapshot) * keyCount);
  }

  private long estimateRowBytes(Snapshot snapshot) {
    RowSize size = lastRowSize;
    if (size.snapshotId() != snapshot.getSnapshotId()) {
      long sizeBytes = 0;
      long rowCount = 0;
      for (BucketState bucket : snapshot.getBuckets()) {
        for (SortedRun run : bucket.runs()) {
          for (Slice slice : run.slices()) {
            sizeBytes += slice.decodedBytes();
            rowCount += slice.rowCount();
          }
        }
        if (rowCount >= SAMPLED_ROW_COUNT) {
          break;
        }
      }
      size = new RowSize(snapshot.getSnapshotId(), sizeBytes / Math.max(1, rowCount));
      lastRowSize = size;
    }
    return size.meanBytes();
  }

  /** Does not block. */
  StartedLookup startLookup(Snapshot head, Snapshot snapshot, RowBatch keyRows) {
    return startLookup(head, snapshot, context.scheduler().getNanoTime(), keyRows);
  }

  private static boolean hasLargeBuckets(Snapshot snapshot) {
    return snapshot.getBuckets().getFirst().liveRowCount() >= LARGE_BUCKET_ROW_COUNT;
  }

  private StartedLookup startLookup(
      Snapshot head, Snapshot snapshot, long startNanos, RowBatch keyRows) {
    List<Call> calls = new ArrayList<>();
    Duration timeout = hasLargeBuckets(snapshot) ? LARGE_BUCKET_OWNER_TIMEOUT : OWNER_TIMEOUT;
    partitionKeys(snapshot.getDefinition(), keyRows)
        .forEach((nodeId, part) -> {
          int[] keyIndexes = part.keyIndexes.build().toArray();
          RowBatch partKeys = keyRows.selectRows(keyIndexes, 0, keyIndexes.length);
          if (nodeId.equals(context.getLocalNodeId())) {
            calls.addFirst(new Call(nodeId, keyIndexes, partKeys, null));
          } else if (nodeId.equals(NO_OWNER) || context.isSuspected(nodeId)) {
            calls.addFirst(
                new Call(nodeId, keyIndexes, partKeys, delayFailure(snapshot, startNanos)));
          } else {
            OwnerProtocol.LookupRequest request =
                new OwnerProtocol.LookupRequest(
                    table.tableId(),
                    BucketVersions.describeBuckets(head, snapshot, part.buckets),
                    partKeys);
            calls.addLast(
                new Call(
                    nodeId,
                    keyIndexes,
                    partKeys,
                    context
                        .callNode(
                            nodeId,
                            keyIndexes.length <= OwnerProtocol.MAX_INLINE_KEY_COUNT
                                ? OwnerProtocol.LOOK_UP_INLINE
                                : OwnerProtocol.LOOK_UP,
                            request,
                            timeout.plusNanos(keyIndexes.length * OWNER_NANOS_PER_KEY))
                        .exceptionallyCompose(failure ->
                            isRefusal(failure)
                                ? CompletableFuture.failedFuture(failure)
                                : delayFailure(snapshot, startNanos))));
          }
        });
    return new StartedLookup(head, snapshot, startNanos, keyRows.rowCount(), calls);
  }

  /** An owner that answers with an error is alive, and would give that error again. */
  private static boolean isRefusal(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof FoldlakeException;
  }

  private boolean shouldAwaitOwner(Snapshot snapshot, long startNanos) {
    return hasLargeBuckets(snapshot)
        && context.scheduler().getNanoTime() - startNanos < REROUTE_TIMEOUT.toNanos();
  }

  /** Fails at once, or where a lookup waits for an owner, when it is time to look for one again. */
  private CompletableFuture<TableEngine.LookupResult> delayFailure(
      Snapshot snapshot, long startNanos) {
    CompletableFuture<TableEngine.LookupResult> failure = new CompletableFuture<>();
    if (shouldAwaitOwner(snapshot, startNanos)) {
      context.scheduler().schedule(REROUTE_INTERVAL, () -> failure.cancel(false));
    } else {
      failure.cancel(false);
    }
    return failure;
  }

  /** Returns the owner's answer, or else that of its successor or of the files. */
  private TableEngine.LookupResult readResult(StartedLookup lookup, Call call) {
    CompletableFuture<TableEngine.LookupResult> response = call.response();
    RowBatch keyRows = call.keyRows();
    if (response == null) {
      return lookUpLocally(lookup.snapshot(), keyRows);
    }
    if (response.state() == Future.State.SUCCESS) {
      return response.resultNow();
    }
    if (!response.isCancelled()
        && Futures.unwrapFailure(response.exceptionNow()) instanceof FoldlakeException refusal
        && refusal.getCode() == ErrorCode.BACKPRESSURE) {
      // The files would cost this node far more than the lookup costs its owner.
      throw refusal;
    }
    if ((response.isCancelled() || !isRefusal(response.exceptionNow()))
        && shouldAwaitOwner(lookup.snapshot(), lookup.startNanos())) {
      return awaitRows(startLookup(lookup.head(), lookup.snapshot(), lookup.startNanos(), keyRows))
          .selectKeys(0, keyRows.rowCount());
    }
    if (!hasLargeBuckets(lookup.snapshot())) {
      return lookUpLocally(lookup.snapshot(), keyRows);
    }
    coldReadPermits.acquireUninterruptibly();
    try {
      return lookUpLocally(lookup.snapshot(), keyRows);
    } finally {
      coldReadPermits.release();
    }
  }

  FoundRows awaitRows(StartedLookup lookup) {
    FoundRows found =
        new FoundRows(
            lookup.snapshot(),
            new ArrayList<>(),
            new int[lookup.keyCount()],
            new int[lookup.keyCount()]);
    Arrays.fill(found.sourceIndexes(), -1);
    for (Call call : lookup.calls()) {
      if (call.isPending()) {
        // Waits for all calls at once, so that the thread is woken once.
        awaitResponses(lookup, CompletableFuture.allOf(lookup.listPendingResponses()));
      }
      TableEngine.LookupResult result = readResult(lookup, call);
      for (int row = 0; row < result.rows().rowCount(); row++) {
        int key = call.keyIndexes()[result.requestIndexes()[row]];
        found.sourceIndexes()[key] = found.sources().size();
        found.rowIndexes()[key] = row;
      }
      found.sources().add(result.rows());
    }
    return found;
  }

  /** Waits for {@code responses}, which depends on the calls. Gives up suspected owners. */
  void awaitResponses(StartedLookup lookup, CompletableFuture<?> responses) {
    while (!context.scheduler().await(responses, SUSPICION_CHECK_INTERVAL)) {
      for (Call call : lookup.calls()) {
        if (call.response() != null && context.isSuspected(call.nodeId())) {
          call.response().cancel(false);
        }
      }
    }
  }

  private TableEngine.LookupResult lookUpLocally(Snapshot snapshot, RowBatch keyRows) {
    Supplier<TableEngine.LookupResult> lookup =
        () ->
            table
                .engine()
                .lookUpRows(snapshot.getDefinition(), snapshot.getBuckets()::get, keyRows);
    // A lookup that cannot block starts no timer for parallel reads.
    TableEngine.LookupResult cached =
        keyRows.rowCount() <= OwnerProtocol.MAX_INLINE_KEY_COUNT
            ? NonBlocking.tryRun(lookup)
            : null;
    return cached != null ? cached : lookup.get();
  }

  private SortedMap<String, Part> partitionKeys(TableDefinition definition, RowBatch keyRows) {
    channel.markInUse();
    List<String> owners = channel.getBucketOwners();
    SortedMap<String, Part> parts = new TreeMap<>();
    if (keyRows.rowCount() == 0) {
      parts.put(context.getLocalNodeId(), new Part());
    }
    @Nullable Part[] partsByBucket = new Part[definition.bucketCount()];
    long[] hashes = KeyColumn.encodeKeys(definition.schema(), keyRows).computeHashes();
    for (int key = 0; key < keyRows.rowCount(); key++) {
      int bucket = KeyHash.getBucket(hashes[key], definition.bucketCount());
      Part part = partsByBucket[bucket];
      if (part == null) {
        part =
            parts.computeIfAbsent(
                owners.isEmpty() ? NO_OWNER : owners.get(bucket), _ -> new Part());
        part.buckets.set(bucket);
        partsByBucket[bucket] = part;
      }
      part.keyIndexes.add(key);
    }
    return parts;
  }
}
