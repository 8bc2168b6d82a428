package io.foldlake.storage;

import static com.github.benmanes.caffeine.cache.Scheduler.systemScheduler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.foldlake.runtime.Disk;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.Scheduler;
import io.foldlake.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Segments of remote files, each in a local file of its own. It verifies nothing, syncs nothing,
 * and reads from the service when the disk fails. Thread-safe.
 */
final class SegmentCache {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCache.class);
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int MAX_SEGMENTS_PER_FILE = ObjectStore.MAX_OBJECT_BYTES / SEGMENT_BYTES + 1;
  private static final int MAX_SEGMENT_COUNT = 100_000;
  private static final int MAX_DOWNLOAD_COUNT = 32;
  private static final int PREFETCH_TASK_COUNT = 8;

  /**
   * Bounds how long the values of an object stay on this disk after another node has deleted it.
   */
  private static final Duration MAX_SEGMENT_AGE = Duration.ofHours(1);

  /** The service failed or lacks the file, as opposed to damage in bytes that were read. */
  static final class DownloadException extends IOException {
    private static final long serialVersionUID = 1L;

    DownloadException(UncheckedIOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private record SegmentKey(String name, int index) {}

  private record LocalSegment(String path, int sizeBytes) {}

  private final RemoteFiles files;
  private final Scheduler scheduler;
  private final Disk disk;
  private final Cache<SegmentKey, LocalSegment> segments;
  private final Map<SegmentKey, CompletableFuture<byte[]>> downloads = new ConcurrentHashMap<>();
  private final Semaphore downloadPermits = new Semaphore(MAX_DOWNLOAD_COUNT);
  private final AtomicLong fileNumber = new AtomicLong();
  private final AtomicLong downloadCount = new AtomicLong();
  private final AtomicLong downloadedBytes = new AtomicLong();

  SegmentCache(RemoteFiles files, Scheduler scheduler, Disk disk) throws IOException {
    this.files = files;
    this.scheduler = scheduler;
    this.disk = disk;
    disk.list("").forEach(this::deleteLocalFile);
    long capacityBytes = disk.getFreeBytes() / 4;
    int minWeight =
        Math.clamp(capacityBytes / MAX_SEGMENT_COUNT, ObjectFormat.BLOCK_BYTES, Integer.MAX_VALUE);
    segments =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(scheduler::getNanoTime)
            .scheduler(systemScheduler())
            .expireAfterWrite(MAX_SEGMENT_AGE)
            .maximumWeight(capacityBytes)
            .weigher(
                (SegmentKey _, LocalSegment segment) -> Math.max(segment.sizeBytes(), minWeight))
            .removalListener((_, segment, _) -> {
              if (segment != null) {
                deleteLocalFile(segment.path());
              }
            })
            .build();
  }

  Map<String, Long> getCounters() {
    return Map.of(
        "object_store_download_count",
        downloadCount.get(),
        "object_store_downloaded_bytes",
        downloadedBytes.get());
  }

  /** Caches a file that this node has written, since it is likely to read it first. */
  void addFile(String name, RemoteFiles.Content content) {
    for (int offset = 0; offset < content.getSizeBytes(); offset += SEGMENT_BYTES) {
      addSegment(
          new SegmentKey(name, offset / SEGMENT_BYTES),
          content.encodeRange(offset, Math.min(SEGMENT_BYTES, content.getSizeBytes() - offset)));
    }
  }

  void removeFile(String name) {
    for (int index = 0; index < MAX_SEGMENTS_PER_FILE; index++) {
      segments.invalidate(new SegmentKey(name, index));
    }
  }

  /** Does not check that the file exists. A read must not start after the file's end. */
  Disk.InputFile openFile(String name) {
    return new Disk.InputFile() {
      @Override
      public int read(ByteBuffer target, long offset) throws IOException {
        int totalBytes = 0;
        do {
          long position = offset + totalBytes;
          int readBytes =
              readSegment(
                  new SegmentKey(name, (int) (position / SEGMENT_BYTES)),
                  (int) (position % SEGMENT_BYTES),
                  target);
          if (readBytes == 0) {
            break;
          }
          totalBytes += readBytes;
        } while (target.hasRemaining() && (offset + totalBytes) % SEGMENT_BYTES == 0);
        return totalBytes;
      }

      @Override
      public void prefetch(long offset, int length) {
        prefetchSegments(
            name, (int) (offset / SEGMENT_BYTES), (int) ((offset + length - 1) / SEGMENT_BYTES));
      }

      @Override
      public void close() {}
    };
  }

  /** Downloads all but the first segment of a range, which the reader is about to ask for. */
  private void prefetchSegments(String name, int firstIndex, int lastIndex) {
    var previousIndex = new AtomicInteger(firstIndex);
    for (int task = 0; task < Math.min(PREFETCH_TASK_COUNT, lastIndex - firstIndex); task++) {
      scheduler.execute(() -> {
        try {
          for (int index; (index = previousIndex.incrementAndGet()) <= lastIndex; ) {
            var key = new SegmentKey(name, index);
            if (!segments.asMap().containsKey(key)) {
              downloadSegment(key);
            }
          }
        } catch (DownloadException e) {
          LOG.debug("Cannot prefetch object {}", name, e);
        }
      });
    }
  }

  private int readSegment(SegmentKey key, int offset, ByteBuffer target) throws IOException {
    @Nullable LocalSegment segment = segments.getIfPresent(key);
    if (segment != null) {
      int startPosition = target.position();
      try (Disk.InputFile file = disk.openFile(segment.path())) {
        return file.read(target, offset);
      } catch (IOException e) {
        segments.asMap().remove(key, segment);
        target.position(startPosition);
      }
    }
    byte[] bytes = downloadSegment(key);
    int length = Math.clamp((long) bytes.length - offset, 0, target.remaining());
    target.put(bytes, Math.min(offset, bytes.length), length);
    return length;
  }

  /** Concurrent calls for one segment share a request. */
  private byte[] downloadSegment(SegmentKey key) throws DownloadException {
    var ownDownload = new CompletableFuture<byte[]>();
    CompletableFuture<byte[]> download = downloads.putIfAbsent(key, ownDownload);
    if (download == null) {
      download = ownDownload;
      var _ =
          ownDownload
              .completeAsync(() -> requestSegment(key), Runnable::run)
              .whenComplete((_, _) -> downloads.remove(key));
    }
    try {
      return Futures.join(download);
    } catch (UncheckedIOException e) {
      throw new DownloadException(e);
    }
  }

  private byte[] requestSegment(SegmentKey key) {
    downloadPermits.acquireUninterruptibly();
    try {
      byte[] bytes = files.readRange(key.name(), (long) key.index() * SEGMENT_BYTES, SEGMENT_BYTES);
      downloadCount.incrementAndGet();
      downloadedBytes.addAndGet(bytes.length);
      addSegment(key, bytes);
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } finally {
      downloadPermits.release();
    }
  }

  private void addSegment(SegmentKey key, byte[] bytes) {
    String path = Long.toString(fileNumber.incrementAndGet());
    boolean isCreated = false;
    try (Disk.OutputFile file = disk.createFile(path)) {
      isCreated = true;
      file.write(ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      LOG.debug("Cannot cache a segment of object {}", key.name(), e);
      if (isCreated) {
        deleteLocalFile(path);
      }
      return;
    }
    segments.put(key, new LocalSegment(path, bytes.length));
  }

  private void deleteLocalFile(String path) {
    try {
      disk.delete(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete the cache file {}: {}", path, e.toString());
    }
  }
}
