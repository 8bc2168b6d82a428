package io.foldlake.server;

import io.foldlake.runtime.NonBlocking;
import io.foldlake.server.protocol.BucketVersions;
import io.foldlake.table.manifest.MetadataCache;
import io.foldlake.table.manifest.SnapshotLog;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import java.util.List;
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

  private static final int CACHED_DEFINITION_COUNT = 4;

  /** The buckets that this node owned in one published snapshot. */
  public record OwnedBuckets(TableDefinition definition, SortedMap<Integer, BucketState> states) {}

  private final MetadataCache.Slot<RecentBucketStates> slot;
  private final SnapshotLog snapshotLog;

  private volatile List<TableDefinition> definitions;

  BucketStateCache(SnapshotLog snapshotLog, MetadataCache cache) {
    slot = cache.createSlot(RecentBucketStates::new);
    this.snapshotLog = snapshotLog;
    definitions = List.of(snapshotLog.loadSnapshot(null).getDefinition());
  }

  /** Returns exactly the named versions, loading the snapshot if one is not cached. */
  public SortedMap<Integer, BucketState> resolveStates(BucketVersions versions) {
    SortedMap<Integer, BucketState> states = new TreeMap<>();
    Snapshot snapshot = null;
    RecentBucketStates recent = slot.getValue();
    for (int index = 0; index < versions.buckets().length; index++) {
      int bucket = versions.buckets()[index];
      BucketState state = recent.findState(bucket, versions.versions()[index]);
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
        recent.addState(state);
      }
      states.put(bucket, state);
    }
    if (snapshot != null) {
      slot.recordSize(recent, recent.getSizeBytes());
    }
    return states;
  }

  /** Returns the definition of the named snapshot, loading that snapshot if it is not cached. */
  public TableDefinition resolveDefinition(BucketVersions versions) {
    TableDefinition definition = findDefinition(versions);
    if (definition == null) {
      definition = loadSnapshot(versions).getDefinition();
      definitions =
          Stream.concat(Stream.of(definition), definitions.stream())
              .limit(CACHED_DEFINITION_COUNT)
              .toList();
    }
    return definition;
  }

  private @Nullable TableDefinition findDefinition(BucketVersions versions) {
    for (TableDefinition definition : definitions) {
      if (definition.history().snapshotId() == versions.definitionSnapshotId()) {
        return definition;
      }
    }
    return null;
  }

  /**
   * Returns buckets that may never be published, or null if one is not cached. Unlike {@link
   * #resolveOwnedBuckets}, it does not give them to the readers of that snapshot id.
   */
  public @Nullable OwnedBuckets findCachedBuckets(BucketVersions versions) {
    TableDefinition definition = findDefinition(versions);
    RecentBucketStates recent = slot.getValue();
    SortedMap<Integer, BucketState> states = new TreeMap<>();
    for (int index = 0; index < versions.buckets().length; index++) {
      BucketState state = recent.findState(versions.buckets()[index], versions.versions()[index]);
      if (state == null) {
        return null;
      }
      states.put(state.bucket(), state);
    }
    return definition == null ? null : new OwnedBuckets(definition, states);
  }

  private Snapshot loadSnapshot(BucketVersions versions) {
    NonBlocking.checkBlockingAllowed();
    return snapshotLog.loadEarlierSnapshot(
        snapshotLog.loadSnapshot(versions.headManifest()), versions.snapshotId());
  }

  /** Resolves the buckets of a published snapshot, and keeps them for scans of that snapshot. */
  public OwnedBuckets resolveOwnedBuckets(BucketVersions versions) {
    OwnedBuckets buckets = new OwnedBuckets(resolveDefinition(versions), resolveStates(versions));
    RecentBucketStates recent = slot.getValue();
    recent.addOwnedBuckets(versions.snapshotId(), buckets);
    slot.recordSize(recent, recent.getSizeBytes());
    return buckets;
  }

  public @Nullable OwnedBuckets findOwnedBuckets(long snapshotId) {
    RecentBucketStates recent = slot.findValue();
    return recent == null ? null : recent.findOwnedBuckets(snapshotId);
  }

  public void addStates(List<BucketState> states) {
    RecentBucketStates recent = slot.getValue();
    states.forEach(recent::addState);
    slot.recordSize(recent, recent.getSizeBytes());
  }
}
