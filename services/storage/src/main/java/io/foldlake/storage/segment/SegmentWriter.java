package io.foldlake.storage.segment;

import io.foldlake.runtime.Disk;
import io.foldlake.storage.segment.SegmentCatalog.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends records to one segment at a time. The first waiting task writes the records of all
 * waiting tasks as a batch, with one sync. A batch is padded to whole disk blocks, so that no write
 * touches a block with a synced record. A segment gets no record after a failure. Thread-safe.
 */
final class SegmentWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);

  /** Bounds the memory of a scan. */
  private static final int MAX_RECORD_COUNT = 1 << 14;

  private static final int BUFFER_BYTES = 256 << 10;

  private final Disk disk;
  private final SegmentCatalog catalog;
  private final int segmentBytes;
  private final ReentrantLock lock = new ReentrantLock(true);

  /** Guarded by itself. */
  private final List<Request> waitingRequests = new ArrayList<>();

  // Guarded by lock.
  private Disk.@Nullable OutputFile file;
  private @Nullable ByteBuffer buffer;
  private int lengthBytes;
  private int recordCount;

  /** 0 without an open segment. Written under {@code lock}. */
  private volatile long segmentId;

  /** {@code body} is null for a deletion. */
  record Append(String name, @Nullable Location previousLocation, @Nullable List<ByteBuffer> body) {
    int computeBodyBytes() {
      int bodyBytes = 0;
      for (int index = 0; body != null && index < body.size(); index++) {
        bodyBytes += body.get(index).remaining();
      }
      return bodyBytes;
    }

    int computeRecordBytes() {
      return SegmentRecord.computeHeaderBytes(name) + computeBodyBytes();
    }
  }

  /** The mutable fields are guarded by {@code lock}. */
  private static final class Request {
    final List<Append> appends;
    boolean isTaken;
    boolean isApplied;
    @Nullable IOException failure;

    Request(List<Append> appends) {
      this.appends = appends;
    }
  }

  /** A segment is closed after the batch that brings it to {@code segmentBytes}. */
  SegmentWriter(Disk disk, SegmentCatalog catalog, int segmentBytes) {
    this.disk = disk;
    this.catalog = catalog;
    this.segmentBytes = segmentBytes;
  }

  /** Makes the records durable and applies them. The caller holds the locks of their names. */
  void appendRecords(List<Append> appends) throws IOException {
    var request = new Request(appends);
    synchronized (waitingRequests) {
      waitingRequests.add(request);
    }
    lock.lock();
    try {
      if (!request.isTaken) {
        runBatch();
      }
      if (!request.isApplied) {
        throw new IOException("cannot append to a segment: " + request.failure, request.failure);
      }
    } finally {
      lock.unlock();
    }
  }

  long getSegmentId() {
    return segmentId;
  }

  /** Closes the open segment if its id is {@code expectedId}. */
  void closeSegment(long expectedId) {
    lock.lock();
    try {
      if (segmentId == expectedId) {
        closeSegment();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Closes the open segment, unless that would wait for a batch. */
  void closeIdleSegment() {
    if (lock.tryLock()) {
      try {
        closeSegment();
      } finally {
        lock.unlock();
      }
    }
  }

  private void runBatch() {
    List<Request> batch;
    synchronized (waitingRequests) {
      batch = List.copyOf(waitingRequests);
      waitingRequests.clear();
    }
    List<Append> appends = new ArrayList<>();
    for (Request request : batch) {
      request.isTaken = true;
      appends.addAll(request.appends);
    }
    boolean keepsSegment = false;
    try {
      writeBatch(appends);
      batch.forEach(request -> request.isApplied = true);
      keepsSegment = lengthBytes < segmentBytes && recordCount < MAX_RECORD_COUNT;
    } catch (IOException e) {
      batch.forEach(request -> request.failure = e);
    } finally {
      if (!keepsSegment) {
        closeSegment();
      }
    }
  }

  private void writeBatch(List<Append> appends) throws IOException {
    boolean isNewSegment = file == null;
    if (file == null) {
      disk.createDirectories(SegmentPaths.DIRECTORY);
      segmentId = catalog.allocateSegment();
      file = disk.createFile(SegmentPaths.getSegmentPath(segmentId));
    }
    if (buffer == null) {
      buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    }
    buffer.clear();
    int batchBytes = 0;
    for (Append append : appends) {
      batchBytes += append.computeRecordBytes();
    }
    int paddingBytes = SegmentRecord.computePaddingBytes(batchBytes);
    if (paddingBytes > 0) {
      writePadding(paddingBytes, buffer);
    }
    List<Change> changes = new ArrayList<>();
    for (Append append : appends) {
      changes.add(writeRecord(append, changes.isEmpty(), buffer, file));
    }
    file.write(buffer.flip());
    file.sync();
    if (isNewSegment) {
      disk.syncDirectory(SegmentPaths.DIRECTORY);
    }
    // Writes to a file that was deleted while it is open succeed, and are lost.
    long fileBytes = disk.getFileSizeBytes(SegmentPaths.getSegmentPath(segmentId));
    if (fileBytes != lengthBytes) {
      throw new IOException("the segment has fileBytes=" + fileBytes + ", expected " + lengthBytes);
    }
    catalog.addPadding(segmentId, paddingBytes);
    catalog.applyRecords(segmentId, lengthBytes, changes);
  }

  private void writePadding(int paddingBytes, ByteBuffer target) {
    int headerBytes = SegmentRecord.computeHeaderBytes(SegmentRecord.PADDING_NAME);
    var location = new Location(segmentId, lengthBytes + headerBytes, paddingBytes - headerBytes);
    var record =
        new SegmentRecord(
            SegmentRecord.PADDING_NAME, catalog.allocateSequence(), true, true, location);
    target.put(record.encodeHeader()).put(new byte[location.sizeBytes()]);
    lengthBytes = location.getEndOffset();
  }

  private Change writeRecord(
      Append append, boolean startsBatch, ByteBuffer target, Disk.OutputFile output)
      throws IOException {
    boolean isDeletion = append.body == null;
    List<ByteBuffer> body = append.body == null ? List.of() : append.body;
    var location =
        new Location(
            segmentId,
            lengthBytes + SegmentRecord.computeHeaderBytes(append.name),
            append.computeBodyBytes());
    var record =
        new SegmentRecord(
            append.name, catalog.allocateSequence(), isDeletion, startsBatch, location);
    copyBytes(record.encodeHeader(), target, output);
    for (ByteBuffer part : body) {
      copyBytes(part, target, output);
    }
    lengthBytes = location.getEndOffset();
    recordCount++;
    return new Change(
        append.name, append.previousLocation, isDeletion ? Location.TOMBSTONE : location);
  }

  private static void copyBytes(ByteBuffer source, ByteBuffer target, Disk.OutputFile output)
      throws IOException {
    for (int offset = source.position(); offset < source.limit(); ) {
      if (!target.hasRemaining()) {
        output.write(target.flip());
        target.clear();
      }
      int length = Math.min(target.remaining(), source.limit() - offset);
      target.put(target.position(), source, offset, length).position(target.position() + length);
      offset += length;
    }
  }

  private void closeSegment() {
    if (segmentId != 0) {
      catalog.closeSegment(segmentId);
    }
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOG.debug("Cannot close segmentId={}", segmentId, e);
    }
    file = null;
    segmentId = 0;
    lengthBytes = 0;
    recordCount = 0;
  }
}
