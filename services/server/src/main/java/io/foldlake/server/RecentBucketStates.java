package io.foldlake.server;

import io.foldlake.server.BucketStateCache.OwnedBuckets;
import io.foldlake.table.metadata.BucketState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of a {@link BucketStateCache}, and an estimate of its size. Thread-safe. */
final class RecentBucketStates {
  private static final int STATES_PER_BUCKET = 8;
  private static final int OWNED_SNAPSHOT_COUNT = 16;

  /** A map entry, and a state that only the entry still holds, without its shared runs. */
  private static final int OWNED_BUCKET_BYTES = 200;

  /** The states of one bucket, newest first. They share most runs, so the largest counts whole. */
  private static final class History {
    final ArrayDeque<BucketState> states = new ArrayDeque<>(STATES_PER_BUCKET + 1);
    final long[] stateBytes = new long[STATES_PER_BUCKET];
    int nextIndex;
    long newestBytes;
    long sizeBytes;
  }

  private final Map<Integer, History> historiesByBucket = new HashMap<>();
  private final TreeMap<Long, OwnedBuckets> ownedBySnapshotId = new TreeMap<>();
  private long sizeBytes;

  synchronized long getSizeBytes() {
    return sizeBytes;
  }

  synchronized void addState(BucketState state) {
    History history = historiesByBucket.computeIfAbsent(state.bucket(), _ -> new History());
    BucketState previous = history.states.peekFirst();
    history.newestBytes +=
        previous == null ? state.estimateHeapBytes() : state.estimateGrowthBytes(previous);
    history.states.addFirst(state);
    if (history.states.size() > STATES_PER_BUCKET) {
      history.states.removeLast();
    }
    history.stateBytes[history.nextIndex] = history.newestBytes;
    history.nextIndex = (history.nextIndex + 1) % STATES_PER_BUCKET;
    long maxStateBytes = 0;
    for (long stateBytes : history.stateBytes) {
      maxStateBytes = Math.max(maxStateBytes, stateBytes);
    }
    sizeBytes -= history.sizeBytes;
    history.sizeBytes = maxStateBytes + (history.states.size() + 1) * state.estimateListBytes();
    sizeBytes += history.sizeBytes;
  }

  synchronized @Nullable BucketState findState(int bucket, long version) {
    History history = historiesByBucket.get(bucket);
    if (history != null) {
      for (BucketState state : history.states) {
        if (state.version() == version) {
          return state;
        }
      }
    }
    return null;
  }

  synchronized void addOwnedBuckets(long snapshotId, OwnedBuckets buckets) {
    sizeBytes += estimateBytes(buckets) - estimateBytes(ownedBySnapshotId.put(snapshotId, buckets));
    if (ownedBySnapshotId.size() > OWNED_SNAPSHOT_COUNT) {
      sizeBytes -= estimateBytes(ownedBySnapshotId.pollFirstEntry().getValue());
    }
  }

  private static long estimateBytes(@Nullable OwnedBuckets buckets) {
    return buckets == null ? 0 : (long) OWNED_BUCKET_BYTES * buckets.states().size();
  }

  synchronized @Nullable OwnedBuckets findOwnedBuckets(long snapshotId) {
    return ownedBySnapshotId.get(snapshotId);
  }
}
