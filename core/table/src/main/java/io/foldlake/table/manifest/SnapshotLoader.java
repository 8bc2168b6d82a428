package io.foldlake.table.manifest;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.LoadingCache;
import io.foldlake.table.metadata.ObjectRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rebuilds snapshots from their newest cached ancestor, or else their checkpoint. Thread-safe. */
final class SnapshotLoader {
  private static final int CACHED_SNAPSHOT_COUNT = 16;
  private static final int MAX_CONCURRENT_READS = 16;

  private final MetadataStore store;
  private final WriterHistory writerHistory;
  private final LoggedSnapshot initialSnapshot;

  /** By the random id of the manifest. */
  private final LoadingCache<Long, LoggedSnapshot> cache =
      new LoadingCache<>(CACHED_SNAPSHOT_COUNT, _ -> 1);

  SnapshotLoader(MetadataStore store, WriterHistory writerHistory, LoggedSnapshot initialSnapshot) {
    this.store = store;
    this.writerHistory = writerHistory;
    this.initialSnapshot = initialSnapshot;
  }

  void cacheSnapshot(ObjectRef manifestFile, LoggedSnapshot snapshot) {
    cache.putValue(manifestFile.id(), snapshot);
  }

  LoggedSnapshot loadSnapshot(ObjectRef manifestFile) {
    return cache.getValue(manifestFile.id(), () -> rebuildSnapshot(manifestFile));
  }

  private LoggedSnapshot rebuildSnapshot(ObjectRef manifestFile) {
    MetadataInput input = store.readObject(manifestFile);
    Manifest manifest = Manifest.readFrom(input);
    List<ObjectRef> ancestors = manifest.ancestors();
    LoggedSnapshot cached =
        manifest.parent() == null ? null : cache.findValue(manifest.parent().id());
    int firstMissingIndex = ancestors.size();
    while (cached == null
        && firstMissingIndex > 0
        && (cached = cache.findValue(ancestors.get(firstMissingIndex - 1).id())) == null) {
      firstMissingIndex--;
    }
    CompletableFuture<LoggedSnapshot> start =
        cached == null
            ? startCheckpointRead(manifest.checkpointFile())
            : CompletableFuture.completedFuture(cached);
    List<ObjectRef> files = new ArrayList<>(ancestors.subList(firstMissingIndex, ancestors.size()));
    List<Manifest> manifests = readManifests(files);
    files.add(manifestFile.withSizeBytes(input.getSizeBytes()));
    manifests.add(manifest);
    LoggedSnapshot base = Futures.join(start);
    return base.applyManifests(
        files,
        manifests,
        base.applyDeltas(manifests.stream().flatMap(next -> next.buckets().stream()).toList()));
  }

  private CompletableFuture<LoggedSnapshot> startCheckpointRead(@Nullable ObjectRef file) {
    return file == null
        ? CompletableFuture.completedFuture(initialSnapshot)
        : store
            .scheduler()
            .submit(() ->
                new LoggedSnapshot(
                    store.tableId(),
                    writerHistory,
                    Checkpoint.Content.readFrom(store.readObject(file)),
                    0));
  }

  private List<Manifest> readManifests(List<ObjectRef> files) {
    int batchSize = Math.ceilDiv(files.size(), MAX_CONCURRENT_READS);
    List<CompletableFuture<List<Manifest>>> batches = new ArrayList<>();
    for (int offset = 0; offset < files.size(); offset += batchSize) {
      List<ObjectRef> batch =
          List.copyOf(files.subList(offset, Math.min(files.size(), offset + batchSize)));
      batches.add(
          store
              .scheduler()
              .submit(() ->
                  batch.stream().map(file -> Manifest.readFrom(store.readObject(file))).toList()));
    }
    List<Manifest> manifests = new ArrayList<>();
    batches.forEach(batch -> manifests.addAll(Futures.join(batch)));
    return manifests;
  }
}
