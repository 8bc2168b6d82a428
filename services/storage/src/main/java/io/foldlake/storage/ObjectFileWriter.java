package io.foldlake.storage;

import static io.foldlake.storage.ObjectFormat.BLOCK_BYTES;
import static io.foldlake.storage.ObjectFormat.BLOCK_PAYLOAD_BYTES;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one object to a temporary file, which closing deletes unless it was renamed. Not
 * thread-safe.
 */
final class ObjectFileWriter extends ObjectWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectFileWriter.class);

  /** Bounds the dirty bytes that the sync of a concurrent small object can wait behind. */
  private static final int SYNC_INTERVAL_BYTES = 16 << 20;

  private static final int BACKGROUND_SYNC_INTERVAL_BYTES = 2 << 20;

  private final Disk disk;
  private final String temporaryPath;
  private final TransferBuffers buffers;
  private final Disk.OutputFile file;
  private @Nullable Semaphore backgroundSyncPermits;
  private int syncedBytes;
  private boolean isClosed;

  ObjectFileWriter(
      Disk disk, TransferBuffers buffers, String temporaryPath, String name, int sizeBytes)
      throws IOException {
    super(name, sizeBytes);
    this.disk = disk;
    this.temporaryPath = temporaryPath;
    this.buffers = buffers;
    file = disk.overwriteFile(temporaryPath, ObjectFormat.computeFileBytes(totalPayloadBytes));
  }

  /**
   * Makes the syncs small, and each take one of {@code syncPermits}. That bounds the bytes of all
   * background objects in the disk's queue. See journal/background-writes.md.
   */
  @Override
  void moveToBackground(Semaphore syncPermits) {
    backgroundSyncPermits = syncPermits;
  }

  @Override
  void appendBlocks(List<ByteBuffer> payload, ByteBuffer checksums) throws IOException {
    BufferCursor cursor = new BufferCursor(payload);
    ByteBuffer remainingChecksums = checksums.duplicate();
    CRC32C crc = new CRC32C();
    ByteBuffer blocks = buffers.acquireBuffer();
    try {
      while (cursor.getRemainingBytes() > 0) {
        int offset = blocks.position();
        int payloadBytes = Math.min(BLOCK_PAYLOAD_BYTES, cursor.getRemainingBytes());
        cursor.copyBytes(blocks, payloadBytes);
        int end = blocks.putInt(remainingChecksums.getInt()).position();
        format.verifyBlock(blocks, offset, payloadBytes, writtenBytes / BLOCK_PAYLOAD_BYTES, crc);
        writtenBytes += payloadBytes;
        if (blocks.position(end).remaining() < BLOCK_BYTES || cursor.getRemainingBytes() == 0) {
          file.write(blocks.flip());
          blocks.clear();
          syncIfDue();
        }
      }
    } finally {
      buffers.releaseBuffer(blocks);
    }
  }

  private void syncIfDue() throws IOException {
    Semaphore permits = backgroundSyncPermits;
    int intervalBytes = permits == null ? SYNC_INTERVAL_BYTES : BACKGROUND_SYNC_INTERVAL_BYTES;
    if (!isComplete() && writtenBytes - syncedBytes < intervalBytes) {
      return;
    }
    if (permits == null) {
      file.sync();
    } else {
      permits.acquireUninterruptibly();
      try {
        file.sync();
      } finally {
        permits.release();
      }
    }
    syncedBytes = writtenBytes;
  }

  /** Renames the complete, synced file and returns its size. The caller syncs the directory. */
  int renameFile(String path) throws IOException {
    if (syncedBytes != totalPayloadBytes) {
      throw new IOException(
          "syncedBytes=%d, expected %d".formatted(syncedBytes, totalPayloadBytes));
    }
    file.close();
    disk.rename(temporaryPath, path);
    isClosed = true;
    return ObjectFormat.computeFileBytes(totalPayloadBytes);
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try (file) {
      disk.delete(temporaryPath);
    } catch (IOException e) {
      LOG.warn("Cannot delete temporary file {}: {}", temporaryPath, e.toString());
    }
  }
}
