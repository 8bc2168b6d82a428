package io.foldlake.server;

import io.foldlake.runtime.NonBlocking;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The recent states of each bucket, by version. It lets an owner serve a request without reading
 * manifests. A version identifies its content, so states of attempts that are never published are
 * harmless.
 */
public final class BucketStateCache {
  private static final int STATES_PER_BUCKET = 6;

  private final SnapshotLog snapshotLog;
  private final Map<Integer, ArrayDeque<BucketState>> statesByBucket = new HashMap<>();

  BucketStateCache(SnapshotLog snapshotLog) {
    this.snapshotLog = snapshotLog;
  }

  /** Returns exactly the named versions, loading the snapshot if one is not cached. */
  public SortedMap<Integer, BucketState> resolveStates(BucketVersions versions) {
    SortedMap<Integer, BucketState> states = new TreeMap<>();
    Snapshot snapshot = null;
    for (int index = 0; index < versions.buckets().length; index++) {
      int bucket = versions.buckets()[index];
      BucketState state = findState(bucket, versions.versions()[index]);
      if (state == null) {
        if (snapshot == null) {
          NonBlocking.checkBlockingAllowed();
          snapshot =
              snapshotLog.loadEarlierSnapshot(
                  snapshotLog.loadSnapshot(versions.headManifest()), versions.snapshotId());
        }
        state = snapshot.getBuckets().get(bucket);
        if (state.version() != versions.versions()[index]) {
          throw new IllegalStateException(
              "bucket=%d has version=%d in snapshotId=%d, expected version=%d"
                  .formatted(
                      bucket, state.version(), versions.snapshotId(), versions.versions()[index]));
        }
        addState(state);
      }
      states.put(bucket, state);
    }
    return states;
  }

  public synchronized void addState(BucketState state) {
    ArrayDeque<BucketState> states =
        statesByBucket.computeIfAbsent(state.bucket(), _ -> new ArrayDeque<>());
    states.addFirst(state);
    if (states.size() > STATES_PER_BUCKET) {
      states.removeLast();
    }
  }

  private synchronized @Nullable BucketState findState(int bucket, long version) {
    ArrayDeque<BucketState> states = statesByBucket.get(bucket);
    if (states != null) {
      for (BucketState state : states) {
        if (state.version() == version) {
          return state;
        }
      }
    }
    return null;
  }
}
