package io.foldlake.table.files;

import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes of one table's objects, with a bound on their bytes. A large object is written while
 * the caller goes on. Small ones are deferred until the caller waits, and share a put for each
 * placement key. Not thread-safe.
 */
public final class UploadQueue {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private final ArrayDeque<Upload> uploads = new ArrayDeque<>();
  private final boolean isBackground;

  /** For a background queue, the names of all its objects. */
  private final List<String> objectNames = new ArrayList<>();

  private long pendingBytes;
  private boolean isTaken;

  /** Creates a queue of writes that a commit waits for. */
  public UploadQueue() {
    this(false);
  }

  private UploadQueue(boolean isBackground) {
    this.isBackground = isBackground;
  }

  /** Returns a queue whose data files leave the disks to the writes of commits. */
  public static UploadQueue createBackgroundQueue() {
    return new UploadQueue(true);
  }

  /** Returns the placement key of the latest deferred put, or -1 if there is none. */
  int findDeferredPlacementKey() {
    for (Upload upload : uploads.reversed()) {
      if (upload.isDeferred()) {
        return upload.getPlacementKey();
      }
    }
    return -1;
  }

  void addObject(TableObjects objects, ObjectRef file, List<ByteBuffer> content) {
    var upload = new Upload(objects, file, content, isBackground);
    if (isBackground) {
      objectNames.add(file.getName(objects.tableId()));
    }
    if (!objects.store().isBatchable(file.sizeBytes())) {
      upload.startPut();
    }
    addUpload(upload);
    limitPendingBytes();
  }

  /**
   * Moves the pending uploads of {@code source} to this queue. {@code source} cannot be used
   * afterwards.
   */
  public void takeUploads(UploadQueue source) {
    source.checkNotTaken();
    source.isTaken = true;
    while (!source.uploads.isEmpty()) {
      addUpload(source.uploads.remove());
    }
    limitPendingBytes();
  }

  /** Starts the deferred puts, so that they overlap with the caller's next work. */
  public void startUploads() {
    uploads.forEach(Upload::startPut);
  }

  /** Returns when every object is durable, or throws the failure of a write. */
  public void awaitUploads() {
    checkNotTaken();
    Upload lastDeferred = null;
    for (Upload upload : uploads) {
      if (upload.isDeferred()) {
        if (lastDeferred != null) {
          lastDeferred.startPut();
        }
        lastDeferred = upload;
      }
    }
    if (lastDeferred != null) {
      lastDeferred.awaitDurability();
    }
    while (!uploads.isEmpty()) {
      awaitOldestUpload();
    }
  }

  /** Deletes all objects of a background queue, which no snapshot may name. */
  public void deleteObjects(ObjectStore store) {
    // A put that ended after the deletion would leave its object.
    uploads.forEach(Upload::awaitEnd);
    uploads.clear();
    store.delete(objectNames);
  }

  private void checkNotTaken() {
    if (isTaken) {
      throw new IllegalStateException(
          "another queue has taken the uploads and reports their outcome");
    }
  }

  private void addUpload(Upload upload) {
    checkNotTaken();
    pendingBytes += upload.getSizeBytes();
    for (Upload pending : uploads.reversed()) {
      if (pending.tryMergeUpload(upload)) {
        return;
      }
    }
    uploads.add(upload);
  }

  private void limitPendingBytes() {
    while (pendingBytes > MAX_PENDING_BYTES) {
      startUploads();
      awaitOldestUpload();
    }
  }

  private void awaitOldestUpload() {
    // A failed upload stays in the queue, so that every later wait fails too.
    uploads.element().awaitDurability();
    pendingBytes -= uploads.remove().getSizeBytes();
  }
}
