package io.foldlake.server.access;

import static java.util.Objects.requireNonNull;

import io.foldlake.common.BucketNumbers;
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
import io.foldlake.server.protocol.OwnerProtocol;
import io.foldlake.table.TableEngine;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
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

  /** Reads of large buckets without an owner would otherwise starve the node's other roles. */
  private final Semaphore coldReadPermits = new Semaphore(2, true);

  private final ServerContext context;
  private final LocalTable table;
  private final CommitterChannel channel;

  /** For each key, the index of its source batch, or -1 if it has no row, and its row there. */
  record FoundRows(
      LookupSnapshot snapshot, List<RowBatch> sources, int[] sourceIndexes, int[] rowIndexes) {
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

  /** The keys for one node; {@code response} is null if the gateway has yet to look them up. */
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
  record StartedLookup(LookupSnapshot snapshot, long startNanos, int keyCount, List<Call> calls) {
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
  boolean needsReservation(LookupSnapshot snapshot, int keyCount) {
    return !ByteSemaphore.isFree(snapshot.versions().meanRowBytes() * keyCount);
  }

  /** Waits for memory for the owners' answers, and returns the action that releases it. */
  Runnable reserveRows(LookupSnapshot snapshot, int keyCount) {
    return table
        .engine()
        .getLookupBudget()
        .acquireBytes(snapshot.versions().meanRowBytes() * keyCount);
  }

  /** Does not block. */
  StartedLookup startLookup(LookupSnapshot snapshot, RowBatch keyRows) {
    return startLookup(snapshot, context.scheduler().getNanoTime(), keyRows);
  }

  private static boolean hasLargeBuckets(LookupSnapshot snapshot) {
    return snapshot.versions().firstBucketRowCount() >= LARGE_BUCKET_ROW_COUNT;
  }

  private StartedLookup startLookup(LookupSnapshot snapshot, long startNanos, RowBatch keyRows) {
    List<Call> calls = new ArrayList<>();
    Duration timeout = hasLargeBuckets(snapshot) ? LARGE_BUCKET_OWNER_TIMEOUT : OWNER_TIMEOUT;
    partitionKeys(snapshot.definition(), keyRows)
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
                    table.tableId(), snapshot.selectBuckets(part.buckets), partKeys);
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
    // The local search follows the calls, so that it delays none of them. A single key has
    // no other call to wait for, and its blocking search starts no timer.
    calls.replaceAll(call -> {
      TableEngine.LookupResult cached =
          call.response() == null && keyRows.rowCount() > 1
              ? findCachedRows(snapshot, call.keyRows())
              : null;
      return cached == null
          ? call
          : new Call(
              call.nodeId(),
              call.keyIndexes(),
              call.keyRows(),
              CompletableFuture.completedFuture(cached));
    });
    return new StartedLookup(snapshot, startNanos, keyRows.rowCount(), calls);
  }

  /** An owner that answers with an error is alive, and would give that error again. */
  private static boolean isRefusal(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof FoldlakeException;
  }

  private boolean shouldAwaitOwner(LookupSnapshot snapshot, long startNanos) {
    return hasLargeBuckets(snapshot)
        && context.scheduler().getNanoTime() - startNanos < REROUTE_TIMEOUT.toNanos();
  }

  /** Fails at once, or where a lookup waits for an owner, when it is time to look for one again. */
  private CompletableFuture<TableEngine.LookupResult> delayFailure(
      LookupSnapshot snapshot, long startNanos) {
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
      return readFiles(lookup.snapshot(), keyRows);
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
      return awaitRows(startLookup(lookup.snapshot(), lookup.startNanos(), keyRows))
          .selectKeys(0, keyRows.rowCount());
    }
    if (!hasLargeBuckets(lookup.snapshot())) {
      return readFiles(lookup.snapshot(), keyRows);
    }
    coldReadPermits.acquireUninterruptibly();
    try {
      return readFiles(lookup.snapshot(), keyRows);
    } finally {
      coldReadPermits.release();
    }
  }

  /**
   * Limits the node's concurrent lookups of several keys. Each can hold the pages of 64 files, and
   * those of many tables would evict each other's converted files.
   */
  private TableEngine.LookupResult readFiles(LookupSnapshot snapshot, RowBatch keyRows) {
    if (keyRows.rowCount() == 1) {
      return lookUpLocally(snapshot, keyRows);
    }
    table.lookupPermits().acquireUninterruptibly();
    try {
      return lookUpLocally(snapshot, keyRows);
    } finally {
      table.lookupPermits().release();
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

  /** Returns whether this node owns the bucket of the only key of {@code keyRows}. */
  boolean ownsKey(LookupSnapshot snapshot, RowBatch keyRows) {
    List<String> owners = listOwners(snapshot.definition());
    return !owners.isEmpty()
        && owners
            .get(computeBuckets(snapshot.definition(), keyRows)[0])
            .equals(context.getLocalNodeId());
  }

  /** Returns the owner of each bucket, or nothing until the committer has named them. */
  private List<String> listOwners(TableDefinition definition) {
    channel.markInUse();
    return BucketNumbers.convertOwners(channel.getBucketOwners(), definition.bucketCount());
  }

  /** Returns the number of other nodes that {@code lookup} calls. */
  int countRemoteCalls(StartedLookup lookup) {
    int callCount = 0;
    for (Call call : lookup.calls()) {
      callCount += call.nodeId().equals(context.getLocalNodeId()) ? 0 : 1;
    }
    return callCount;
  }

  /** Looks up a few keys in this node's caches. Returns null if that would block or fail. */
  TableEngine.@Nullable LookupResult findCachedRows(LookupSnapshot snapshot, RowBatch keyRows) {
    try {
      return keyRows.rowCount() <= OwnerProtocol.MAX_INLINE_KEY_COUNT
          ? NonBlocking.tryRun(() -> lookUpLocally(snapshot, keyRows))
          : null;
    } catch (FoldlakeException e) {
      // The snapshot can be a guess. The repetition reports an error that also the right one has.
      return null;
    }
  }

  private TableEngine.LookupResult lookUpLocally(LookupSnapshot snapshot, RowBatch keyRows) {
    BitSet buckets = new BitSet();
    for (int bucket : computeBuckets(snapshot.definition(), keyRows)) {
      buckets.set(bucket);
    }
    Map<Integer, BucketState> states =
        table.bucketStates().resolveStates(snapshot.selectBuckets(buckets));
    return table
        .engine()
        .lookUpRows(snapshot.definition(), bucket -> requireNonNull(states.get(bucket)), keyRows);
  }

  private static int[] computeBuckets(TableDefinition definition, RowBatch keyRows) {
    long[] hashes = KeyColumn.encodeKeys(definition.schema(), keyRows).computeHashes();
    int[] buckets = new int[keyRows.rowCount()];
    Arrays.setAll(buckets, key -> KeyHash.getBucket(hashes[key], definition.bucketCount()));
    return buckets;
  }

  private SortedMap<String, Part> partitionKeys(TableDefinition definition, RowBatch keyRows) {
    List<String> owners = listOwners(definition);
    SortedMap<String, Part> parts = new TreeMap<>();
    if (keyRows.rowCount() == 0) {
      parts.put(context.getLocalNodeId(), new Part());
    }
    @Nullable Part[] partsByBucket = new Part[definition.bucketCount()];
    int[] buckets = computeBuckets(definition, keyRows);
    for (int key = 0; key < buckets.length; key++) {
      int bucket = buckets[key];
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
