package io.foldlake.server.access;

import io.foldlake.server.BucketStateCache;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriterCommit;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot whose manifests are read only when more than this node's own buckets is needed. A scan
 * runs on all owners at once, and they would all fetch the same manifests. Thread-safe.
 */
final class LazySnapshot implements Snapshot {
  private final long snapshotId;
  private final BucketStateCache.OwnedBuckets owned;
  private final Supplier<Snapshot> loader;
  private volatile @Nullable Snapshot loaded;

  LazySnapshot(long snapshotId, BucketStateCache.OwnedBuckets owned, Supplier<Snapshot> loader) {
    this.snapshotId = snapshotId;
    this.owned = owned;
    this.loader = loader;
  }

  private Snapshot loadSnapshot() {
    Snapshot snapshot = loaded;
    if (snapshot == null) {
      snapshot = loader.get();
      loaded = snapshot;
    }
    return snapshot;
  }

  @Override
  public long getSnapshotId() {
    return snapshotId;
  }

  @Override
  public TableDefinition getDefinition() {
    return owned.definition();
  }

  @Override
  public List<BucketState> getBuckets() {
    return new AbstractList<>() {
      @Override
      public BucketState get(int bucket) {
        BucketState state = owned.states().get(bucket);
        return state != null ? state : loadSnapshot().getBuckets().get(bucket);
      }

      @Override
      public int size() {
        return getDefinition().bucketCount();
      }
    };
  }

  @Override
  public long getTimestampMillis() {
    return loadSnapshot().getTimestampMillis();
  }

  @Override
  public @Nullable String getManifestName() {
    return loadSnapshot().getManifestName();
  }

  @Override
  public List<WriterCommit> getWriterCommits(String writerId) {
    return loadSnapshot().getWriterCommits(writerId);
  }

  @Override
  public List<String> listWriterIds(String afterWriterId, int maxCount) {
    return loadSnapshot().listWriterIds(afterWriterId, maxCount);
  }

  @Override
  public Optional<WriterCommit> getLastWriterCommit(String writerId) {
    return loadSnapshot().getLastWriterCommit(writerId);
  }
}
