package io.foldlake.table.files;

import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import io.foldlake.table.metadata.ObjectRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Names, writes and reads the objects of one table. */
public record TableObjects(String tableId, ObjectStore store, Scheduler scheduler) {
  /** An object and the completion of its durable write. */
  public record Upload(ObjectRef file, CompletableFuture<Boolean> durability) {
    public void awaitDurability() {
      Futures.join(durability);
    }
  }

  /**
   * Starts to write a new object that holds data of the buckets {@code firstBucket} to {@code
   * lastBucket}.
   */
  public Upload startUpload(
      ObjectRef.Kind kind, int firstBucket, int lastBucket, long epoch, List<ByteBuffer> content) {
    return startUpload(kind, firstBucket, lastBucket, epoch, content, false);
  }

  /** With {@code isBackground}, the write is a {@link ObjectStore#putInBackground}. */
  Upload startUpload(
      ObjectRef.Kind kind,
      int firstBucket,
      int lastBucket,
      long epoch,
      List<ByteBuffer> content,
      boolean isBackground) {
    long sizeBytes = 0;
    for (ByteBuffer buffer : content) {
      sizeBytes += buffer.remaining();
    }
    int placementKey =
        firstBucket == lastBucket ? firstBucket : store.chooseLocalPlacementKey(tableId);
    ObjectRef file =
        new ObjectRef(
            kind, placementKey, epoch, scheduler.generateRandomLong(), Math.toIntExact(sizeBytes));
    return new Upload(
        file,
        scheduler.submit(
            scheduler.getWorkClass(),
            () -> {
              if (isBackground) {
                store.putInBackground(file.getName(tableId), content);
              } else {
                store.put(file.getName(tableId), content);
              }
              return true;
            }));
  }

  public ByteBuffer readRange(ObjectRef file, long offset, int length) {
    return store.readRange(file.getName(tableId), offset, length);
  }
}
