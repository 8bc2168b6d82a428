package io.foldlake.table.manifest;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.LoadingCache;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.ObjectRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rebuilds snapshots from their newest cached ancestor, or else their checkpoint. Thread-safe. */
final class SnapshotLoader {

  private static final int MAX_CONCURRENT_READS = 16;
  private static final int HEAP_BYTES_PER_STORED_BYTE = 8;

  private final MetadataStore store;
  private final WriterHistory writerHistory;
  private final LoggedSnapshot initialSnapshot;

  private final MetadataCache.Slot<CachedSnapshots> slot;

  SnapshotLoader(MetadataStore store, WriterHistory writerHistory, LoggedSnapshot initialSnapshot) {
    this.store = store;
    this.writerHistory = writerHistory;
    this.initialSnapshot = initialSnapshot;
    slot = store.cache().createSlot(CachedSnapshots::new);
  }

  void cacheSnapshot(ObjectRef manifestFile, LoggedSnapshot snapshot) {
    CachedSnapshots cached = slot.getValue();
    cached.byManifestId.putValue(manifestFile.id(), snapshot);
    slot.recordSize(cached, cached.trimSnapshots(store.cache().getMaxSlotBytes()));
  }

  LoggedSnapshot loadHead(String manifestName) {
    CachedSnapshots.Head head = slot.getValue().head;
    if (head == null || !head.manifestName().equals(manifestName)) {
      head =
          new CachedSnapshots.Head(
              manifestName, loadSnapshot(SnapshotLog.parseManifestName(manifestName)));
      slot.getValue().head = head;
    }
    return head.snapshot();
  }

  /** Returns the result of the latest {@link #loadHead}, unless it was evicted. */
  @Nullable LoggedSnapshot findHead() {
    CachedSnapshots cached = slot.findValue();
    CachedSnapshots.Head head = cached == null ? null : cached.head;
    return head == null ? null : head.snapshot();
  }

  LoggedSnapshot loadSnapshot(ObjectRef manifestFile) {
    LoadingCache<Long, LoggedSnapshot> cache = slot.getValue().byManifestId;
    LoggedSnapshot snapshot = cache.findValue(manifestFile.id());
    if (snapshot == null) {
      snapshot = cache.getValue(manifestFile.id(), () -> rebuildSnapshot(cache, manifestFile));
      // A load can outlast the slot, and its result must then not be loaded again at once.
      cacheSnapshot(manifestFile, snapshot);
    }
    return snapshot;
  }

  /** A decoded manifest, and its object with the size. It does not retain the stored bytes. */
  private record StoredManifest(ObjectRef file, Manifest manifest) {}

  private StoredManifest readManifest(ObjectRef file) {
    MetadataInput input = store.readObject(file);
    return new StoredManifest(file.withSizeBytes(input.getSizeBytes()), Manifest.readFrom(input));
  }

  private LoggedSnapshot rebuildSnapshot(
      LoadingCache<Long, LoggedSnapshot> cache, ObjectRef manifestFile) {
    StoredManifest stored = readManifest(manifestFile);
    Manifest manifest = stored.manifest();
    List<ObjectRef> ancestors = manifest.ancestors();
    LoggedSnapshot cached =
        manifest.parent() == null ? null : cache.findValue(manifest.parent().id());
    int firstMissingIndex = ancestors.size();
    while (cached == null
        && firstMissingIndex > 0
        && (cached = cache.findValue(ancestors.get(firstMissingIndex - 1).id())) == null) {
      firstMissingIndex--;
    }
    List<ObjectRef> missingFiles = ancestors.subList(firstMissingIndex, ancestors.size());
    ObjectRef checkpointFile = cached == null ? manifest.checkpointFile() : null;
    long storedBytes =
        Stream.concat(missingFiles.stream(), Stream.ofNullable(checkpointFile))
            .mapToLong(ObjectRef::sizeBytes)
            .sum();
    LoggedSnapshot base = Objects.requireNonNullElse(cached, initialSnapshot);
    ObjectRef file = stored.file();
    return store
        .cache()
        .loadLimit
        .runWork(
            HEAP_BYTES_PER_STORED_BYTE * storedBytes,
            () ->
                applyChain(
                    startCheckpointRead(checkpointFile, base), missingFiles, file, manifest));
  }

  private LoggedSnapshot applyChain(
      CompletableFuture<LoggedSnapshot> start,
      List<ObjectRef> ancestors,
      ObjectRef manifestFile,
      Manifest manifest) {
    List<ObjectRef> files = new ArrayList<>(ancestors);
    List<Manifest> manifests = readManifests(files);
    files.add(manifestFile);
    manifests.add(manifest);
    LoggedSnapshot base = Futures.join(start);
    List<BucketState> buckets = base.getBuckets();
    for (Manifest next : manifests) {
      buckets = LoggedSnapshot.applyDeltas(buckets, next.buckets(), next.newDefinition());
    }
    return base.applyManifests(files, manifests, buckets);
  }

  private CompletableFuture<LoggedSnapshot> startCheckpointRead(
      @Nullable ObjectRef file, LoggedSnapshot defaultSnapshot) {
    return file == null
        ? CompletableFuture.completedFuture(defaultSnapshot)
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
