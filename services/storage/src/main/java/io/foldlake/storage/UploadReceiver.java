package io.foldlake.storage;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import io.foldlake.storage.StorageProtocol.WriteRequest;
import io.foldlake.storage.StorageProtocol.WriteResponse;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Serves puts: it appends the chunks of each upload and publishes the object after the last one.
 */
final class UploadReceiver {
  private static final int MAX_CONCURRENT_WRITE_COUNT = 32;
  private static final int MAX_UPLOAD_COUNT = 2048;
  private static final long MAX_QUEUED_BYTES =
      Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 6);
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private final Scheduler scheduler;
  private final StorageCluster cluster;
  private final LocalObjects objects;
  private final DiskSpace space;
  private final PlacementFence fence;
  private final Consumer<String> storedCopyListener;
  private final Semaphore writePermits = new Semaphore(MAX_CONCURRENT_WRITE_COUNT, true);
  private final Semaphore backgroundSyncPermits = new Semaphore(1, true);
  private final AtomicLong queuedBytes = new AtomicLong();

  /** By upload id. Guarded by itself. */
  private final Map<Long, Upload> uploads = new LinkedHashMap<>();

  /** {@code writer} is guarded by {@code lock}, which orders a chunk and its duplicates. */
  private static final class Upload {
    final ReentrantLock lock = new ReentrantLock();
    final String name;
    volatile long lastActiveNanos;
    @Nullable ObjectWriter writer;
    boolean isClosed;
    boolean isPublished;

    Upload(String name) {
      this.name = name;
    }
  }

  /** {@code storedCopyListener} gets the name of each stored copy. */
  UploadReceiver(
      Scheduler scheduler,
      StorageCluster cluster,
      LocalObjects objects,
      DiskSpace space,
      PlacementFence fence,
      Consumer<String> storedCopyListener) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.objects = objects;
    this.space = space;
    this.fence = fence;
    this.storedCopyListener = storedCopyListener;
  }

  WriteResponse handleWrite(WriteRequest request) {
    cluster.checkReceiver(request.nodeId());
    if (request.sizeBytes() < 0 || request.sizeBytes() > ObjectStore.MAX_OBJECT_BYTES) {
      throw new FoldlakeException(
          ErrorCode.LIMIT_EXCEEDED, "invalid sizeBytes=" + request.sizeBytes());
    }
    if (!isFenced(request) && writeChunk(request)) {
      storedCopyListener.accept(request.name());
    }
    // Checked again after the publication: the listing that follows a later fence includes the
    // object.
    return new WriteResponse(isFenced(request), space.isBelowReserve());
  }

  Set<String> listUploadingNames() {
    synchronized (uploads) {
      return uploads.values().stream().map(upload -> upload.name).collect(Collectors.toSet());
    }
  }

  /**
   * Deletes the uploads whose writers stopped sending, or with {@code includesActive} all that wait
   * for a chunk.
   */
  void abortIdleUploads(boolean includesActive) {
    Map<Long, Upload> openUploads;
    synchronized (uploads) {
      openUploads = new LinkedHashMap<>(uploads);
    }
    long nowNanos = scheduler.getNanoTime();
    openUploads.forEach((uploadId, upload) -> {
      if ((includesActive || nowNanos - upload.lastActiveNanos > IDLE_TIMEOUT_NANOS)
          && upload.lock.tryLock()) {
        try {
          closeUpload(uploadId, upload);
        } finally {
          upload.lock.unlock();
        }
      }
    });
  }

  private boolean isFenced(WriteRequest request) {
    return request.generationVersion() < fence.getVersion();
  }

  /** Returns whether the chunk completed the object. */
  private boolean writeChunk(WriteRequest request) {
    int chargedBytes =
        Math.clamp(request.sizeBytes(), ObjectFormat.BLOCK_BYTES, ObjectFormat.CHUNK_BYTES);
    try {
      if (queuedBytes.addAndGet(chargedBytes) > MAX_QUEUED_BYTES) {
        throw createRefusal("the disk is slow: queuedBytes exceeds " + MAX_QUEUED_BYTES);
      }
      Upload upload = findUpload(request);
      upload.lock.lock();
      try {
        return appendChunk(request, upload);
      } finally {
        upload.lock.unlock();
      }
    } finally {
      queuedBytes.addAndGet(-chargedBytes);
    }
  }

  private Upload findUpload(WriteRequest request) {
    synchronized (uploads) {
      Upload upload = uploads.get(request.uploadId());
      if (upload == null) {
        if (request.payloadOffset() != 0) {
          throw createRefusal("uploadId=" + request.uploadId() + " has ended");
        }
        if (uploads.size() >= MAX_UPLOAD_COUNT) {
          throw createRefusal(
              "the disk is slow: the upload count is at its limit of " + MAX_UPLOAD_COUNT);
        }
        upload = new Upload(request.name());
        uploads.put(request.uploadId(), upload);
      }
      upload.lastActiveNanos = scheduler.getNanoTime();
      return upload;
    }
  }

  private boolean appendChunk(WriteRequest request, Upload upload) {
    if (upload.isPublished) {
      return true;
    }
    if (upload.isClosed) {
      throw createRefusal("uploadId=" + request.uploadId() + " has ended");
    }
    boolean expectsNextChunk = false;
    writePermits.acquireUninterruptibly();
    try {
      if (upload.writer == null) {
        space.checkSpace(request.sizeBytes());
        upload.writer = objects.createWriter(request.name(), request.sizeBytes());
        if (request.isBackground()) {
          upload.writer.moveToBackground(backgroundSyncPermits);
        }
      }
      ObjectWriter writer = upload.writer;
      if (request.payloadOffset() > writer.getWrittenPayloadBytes()) {
        throw createRefusal(
            "payloadOffset=%d, expected %d"
                .formatted(request.payloadOffset(), writer.getWrittenPayloadBytes()));
      }
      // A smaller offset belongs to a duplicate of a chunk that was written.
      if (request.payloadOffset() == writer.getWrittenPayloadBytes()) {
        writer.appendPayload(request.payload(), request.checksums());
      }
      if (writer.isComplete()) {
        objects.publishObject(writer);
        upload.isPublished = true;
      } else {
        expectsNextChunk = true;
        upload.lastActiveNanos = scheduler.getNanoTime();
      }
      return upload.isPublished;
    } catch (IOException e) {
      space.checkSpace(request.sizeBytes());
      throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "the write failed: " + e, e);
    } finally {
      writePermits.release();
      if (!expectsNextChunk) {
        closeUpload(request.uploadId(), upload);
      }
    }
  }

  private void closeUpload(long uploadId, Upload upload) {
    upload.isClosed = true;
    synchronized (uploads) {
      uploads.remove(uploadId, upload);
    }
    if (upload.writer != null) {
      upload.writer.close();
    }
  }

  private static FoldlakeException createRefusal(String detail) {
    return new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, detail);
  }
}
