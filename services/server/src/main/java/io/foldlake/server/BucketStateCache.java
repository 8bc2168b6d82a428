package io.foldlake.server;

import io.foldlake.runtime.NonBlocking;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent states of each bucket, by version. It lets an owner serve a request without reading
 * manifests. A version identifies its content, so states of attempts that are never published are
 * harmless.
 */
public final class BucketStateCache {
  private static final int STATES_PER_BUCKET = 6;
  private static final int CACHED_DEFINITION_COUNT = 4;

  private static final int OWNED_SNAPSHOT_COUNT = 16;

  /** The buckets that this node owned in one published snapshot. */
  public record OwnedBuckets(TableDefinition definition, SortedMap<Integer, BucketState> states) {}

  private final TreeMap<Long, OwnedBuckets> ownedBySnapshotId = new TreeMap<>();
  private final SnapshotLog snapshotLog;
  private final Map<Integer, ArrayDeque<BucketState>> statesByBucket = new HashMap<>();
  private volatile List<TableDefinition> definitions;

  BucketStateCache(SnapshotLog snapshotLog) {
    this.snapshotLog = snapshotLog;
    definitions = List.of(snapshotLog.loadSnapshot(null).getDefinition());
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
          snapshot = loadSnapshot(versions);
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

  /** Returns the definition of the named snapshot, loading that snapshot if it is not cached. */
  public TableDefinition resolveDefinition(BucketVersions versions) {
    List<TableDefinition> cached = definitions;
    for (TableDefinition definition : cached) {
      if (definition.history().snapshotId() == versions.definitionSnapshotId()) {
        return definition;
      }
    }
    TableDefinition loaded = loadSnapshot(versions).getDefinition();
    definitions =
        Stream.concat(Stream.of(loaded), cached.stream()).limit(CACHED_DEFINITION_COUNT).toList();
    return loaded;
  }

  private Snapshot loadSnapshot(BucketVersions versions) {
    NonBlocking.checkBlockingAllowed();
    return snapshotLog.loadEarlierSnapshot(
        snapshotLog.loadSnapshot(versions.headManifest()), versions.snapshotId());
  }

  /** Resolves the buckets of a published snapshot, and keeps them for scans of that snapshot. */
  public OwnedBuckets resolveOwnedBuckets(BucketVersions versions) {
    OwnedBuckets buckets = new OwnedBuckets(resolveDefinition(versions), resolveStates(versions));
    synchronized (this) {
      ownedBySnapshotId.put(versions.snapshotId(), buckets);
      if (ownedBySnapshotId.size() > OWNED_SNAPSHOT_COUNT) {
        ownedBySnapshotId.pollFirstEntry();
      }
    }
    return buckets;
  }

  public synchronized @Nullable OwnedBuckets findOwnedBuckets(long snapshotId) {
    return ownedBySnapshotId.get(snapshotId);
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
