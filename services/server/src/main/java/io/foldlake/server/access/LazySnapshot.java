package io.foldlake.server.access;

import io.foldlake.server.BucketStateCache;
import io.foldlake.server.api.TableHandle.TableHead;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.WriterCommit;
import java.util.AbstractList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot whose manifests are read only when more than this node's own buckets is needed. A scan
 * runs on all owners at once, and they would all fetch the same manifests. Thread-safe.
 */
final class LazySnapshot implements Snapshot {
  private final long snapshotId;
  private final BucketStateCache.OwnedBuckets owned;
  private final Supplier<HeldSnapshots.Held<TableHead>> loader;
  private volatile @Nullable Snapshot loaded;

  /** Completed when the reader is closed. */
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();

  LazySnapshot(
      long snapshotId,
      BucketStateCache.OwnedBuckets owned,
      Supplier<HeldSnapshots.Held<TableHead>> loader) {
    this.snapshotId = snapshotId;
    this.owned = owned;
    this.loader = loader;
  }

  private Snapshot loadSnapshot() {
    Snapshot snapshot = loaded;
    if (snapshot == null) {
      HeldSnapshots.Held<TableHead> held = loader.get();
      var _ = release.thenRun(held.release());
      snapshot = held.value().snapshot();
      loaded = snapshot;
    }
    return snapshot;
  }

  /** Stops counting the manifests that were read, or are being read. */
  void releaseSnapshot() {
    release.complete(true);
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
  public boolean retainsWriterAt(String writerId, long timestampMillis) {
    return loadSnapshot().retainsWriterAt(writerId, timestampMillis);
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
