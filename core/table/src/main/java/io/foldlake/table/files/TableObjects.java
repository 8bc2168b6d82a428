package io.foldlake.table.files;

import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.List;

/** Names, writes and reads the objects of one table. */
public record TableObjects(String tableId, ObjectStore store, Scheduler scheduler) {
  /**
   * Names a new object that holds data of the buckets {@code firstBucket} to {@code lastBucket},
   * and adds its write to {@code uploads}.
   */
  public ObjectRef enqueueUpload(
      ObjectRef.Kind kind,
      int firstBucket,
      int lastBucket,
      long epoch,
      List<ByteBuffer> content,
      UploadQueue uploads) {
    int sizeBytes = 0;
    for (ByteBuffer buffer : content) {
      sizeBytes = Math.addExact(sizeBytes, buffer.remaining());
    }
    // Position lists are read once and cached, so their locality is not worth a put.
    int placementKey =
        kind == ObjectRef.Kind.POSITIONS && store.isBatchable(sizeBytes)
            ? uploads.findDeferredPlacementKey()
            : -1;
    if (placementKey < 0) {
      placementKey =
          firstBucket == lastBucket ? firstBucket : store.chooseLocalPlacementKey(tableId);
    }
    var file = new ObjectRef(kind, placementKey, epoch, scheduler.generateRandomLong(), sizeBytes);
    uploads.addObject(this, file, content);
    return file;
  }

  public ByteBuffer readRange(ObjectRef file, long offset, int length) {
    return store.readRange(file.getName(tableId), offset, length);
  }
}
