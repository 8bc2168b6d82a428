package io.foldlake.table.files;

import io.foldlake.table.metadata.ObjectRef;
import java.util.ArrayDeque;

/** Writes that run while their caller goes on, with a bound on their bytes. Not thread-safe. */
public final class UploadQueue {
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private final ArrayDeque<TableObjects.Upload> uploads = new ArrayDeque<>();
  private final boolean isBackground;
  private long pendingBytes;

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

  boolean isBackground() {
    return isBackground;
  }

  /** Adds {@code upload}, and waits for the oldest uploads while too many bytes are pending. */
  public ObjectRef addUpload(TableObjects.Upload upload) {
    uploads.add(upload);
    pendingBytes += upload.file().sizeBytes();
    while (pendingBytes > MAX_PENDING_BYTES) {
      // A failed upload stays in the queue, so that awaitUploads fails too.
      uploads.element().awaitDurability();
      pendingBytes -= uploads.remove().file().sizeBytes();
    }
    return upload.file();
  }

  /** Adds the pending uploads of {@code other}. */
  public void addUploads(UploadQueue other) {
    other.uploads.forEach(this::addUpload);
  }

  /** Returns when every object is durable, or throws the failure of a write. */
  public void awaitUploads() {
    uploads.forEach(TableObjects.Upload::awaitDurability);
  }
}
