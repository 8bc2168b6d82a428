package io.foldlake.table.files;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * One put of objects with the same placement key. It is deferred until it is started. Not
 * thread-safe.
 */
final class Upload {
  private final TableObjects objects;
  private final int placementKey;
  private final boolean isBackground;
  private final Map<String, List<ByteBuffer>> contentsByName = new LinkedHashMap<>();
  private CompletableFuture<Boolean> durability = new CompletableFuture<>();
  private long sizeBytes;
  private boolean isDeferred = true;

  Upload(TableObjects objects, ObjectRef file, List<ByteBuffer> content, boolean isBackground) {
    this.objects = objects;
    this.isBackground = isBackground;
    placementKey = file.placementKey();
    sizeBytes = file.sizeBytes();
    contentsByName.put(file.getName(objects.tableId()), content);
  }

  int getPlacementKey() {
    return placementKey;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isDeferred() {
    return isDeferred;
  }

  /**
   * Adds the objects of {@code other} if they fit this put. The caller then discards {@code other}.
   */
  boolean tryMergeUpload(Upload other) {
    if (!isDeferred
        || !other.isDeferred
        || placementKey != other.placementKey
        || sizeBytes + other.sizeBytes > ObjectStore.MAX_BATCH_BYTES) {
      return false;
    }
    contentsByName.putAll(other.contentsByName);
    sizeBytes += other.sizeBytes;
    return true;
  }

  /** Starts the put in a new task, if it is deferred. */
  void startPut() {
    Scheduler scheduler = objects.scheduler();
    startPut(scheduler.getExecutor(scheduler.getWorkClass()));
  }

  private void startPut(Executor executor) {
    if (isDeferred) {
      durability = CompletableFuture.supplyAsync(this::putObjects, executor);
      isDeferred = false;
    }
  }

  /** Waits for the put, or runs it on the calling task if it is deferred. */
  void awaitDurability() {
    startPut(Runnable::run);
    Futures.join(durability);
  }

  /** Waits until a started put has succeeded or failed. */
  void awaitEnd() {
    if (!isDeferred) {
      var _ = Futures.join(durability.exceptionally(_ -> false));
    }
  }

  private boolean putObjects() {
    ObjectStore store = objects.store();
    try {
      if (isBackground) {
        contentsByName.forEach(store::putInBackground);
      } else if (contentsByName.size() == 1) {
        contentsByName.forEach(store::put);
      } else {
        store.putBatch(contentsByName);
      }
      return true;
    } finally {
      contentsByName.clear();
    }
  }
}
