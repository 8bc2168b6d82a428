package io.foldlake.storage;

import static io.foldlake.storage.ObjectFormat.BLOCK_BYTES;
import static io.foldlake.storage.ObjectFormat.BLOCK_PAYLOAD_BYTES;

import io.foldlake.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open object file with a valid header. Every byte read is checksum-verified, and damage is an
 * {@link IOException}. Thread-safe; the file is closed when the last reference is.
 */
final class ObjectFileReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectFileReader.class);

  private final Disk.InputFile file;
  private final TransferBuffers buffers;
  private final ObjectFormat format;
  private final int sizeBytes;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Takes over {@code file}, and closes it if its header is invalid. */
  ObjectFileReader(Disk.InputFile file, TransferBuffers buffers, String name) throws IOException {
    this.file = file;
    this.buffers = buffers;
    format = new ObjectFormat(name);
    ByteBuffer block = buffers.acquireBuffer();
    try {
      file.read(block.limit(BLOCK_BYTES), 0);
      sizeBytes = format.decodeHeader(block.flip());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    } finally {
      buffers.releaseBuffer(block);
    }
  }

  void addReference() {
    referenceCount.incrementAndGet();
  }

  /** Reads at most {@code maxLength} bytes from {@code offset}; fewer only at the object's end. */
  ObjectRange readRange(long offset, int maxLength) throws IOException {
    byte[] content = new byte[Math.clamp(sizeBytes - offset, 0, maxLength)];
    if (content.length > 0) {
      readBlocks((int) offset, content.length, content, true);
    }
    return new ObjectRange(sizeBytes, ByteBuffer.wrap(content));
  }

  /** As {@link #readRange}, or null if that would wait for the disk. */
  @Nullable ObjectRange readCachedRange(long offset, int maxLength) throws IOException {
    byte[] content = new byte[Math.clamp(sizeBytes - offset, 0, maxLength)];
    return content.length == 0 || readBlocks((int) offset, content.length, content, false)
        ? new ObjectRange(sizeBytes, ByteBuffer.wrap(content))
        : null;
  }

  /** Lets the file start loading what {@link #readRange} needs for the same arguments. */
  void prefetchRange(long offset, int maxLength) {
    int length = Math.clamp(sizeBytes - offset, 0, maxLength);
    if (length > 0) {
      int start = format.getHeaderBytes() + (int) offset;
      int fileOffset = start / BLOCK_PAYLOAD_BYTES * BLOCK_BYTES;
      file.prefetch(fileOffset, ObjectFormat.computeFileBytes(start + length) - fileOffset);
    }
  }

  /** Verifies every block, at the rate of {@code rateLimiter}. */
  void verifyContent(RateLimiter rateLimiter) throws IOException {
    int offset = 0;
    do {
      int length = Math.min(ObjectFormat.CHUNK_BYTES, sizeBytes - offset);
      rateLimiter.acquireBytes(length);
      readBlocks(offset, length, null, true);
      offset += length;
    } while (offset < sizeBytes);
  }

  /** Returns whether it has read the blocks, which it always does if it {@code canWait}. */
  private boolean readBlocks(int offset, int length, byte @Nullable [] target, boolean canWait)
      throws IOException {
    int totalPayloadBytes = format.getHeaderBytes() + sizeBytes;
    int start = format.getHeaderBytes() + offset;
    int end = start + length;
    int endBlockIndex = ObjectFormat.countBlocks(end);
    int fileBytes = ObjectFormat.computeFileBytes(totalPayloadBytes);
    CRC32C crc = new CRC32C();
    ByteBuffer blocks = canWait ? buffers.acquireBuffer() : buffers.tryAcquireBuffer();
    if (blocks == null) {
      return false;
    }
    try {
      for (int blockIndex = start / BLOCK_PAYLOAD_BYTES; blockIndex < endBlockIndex; ) {
        int blockCount = Math.min(TransferBuffers.BLOCK_COUNT, endBlockIndex - blockIndex);
        int fileOffset = blockIndex * BLOCK_BYTES;
        blocks.clear().limit(Math.min(blockCount * BLOCK_BYTES, fileBytes - fileOffset));
        if (canWait) {
          file.read(blocks, fileOffset);
        } else if (!file.readCached(blocks, fileOffset)) {
          return false;
        }
        blocks.flip();
        for (int index = 0; index < blockCount; index++, blockIndex++) {
          int blockStart = blockIndex * BLOCK_PAYLOAD_BYTES;
          int payloadBytes = Math.min(BLOCK_PAYLOAD_BYTES, totalPayloadBytes - blockStart);
          format.verifyBlock(blocks, index * BLOCK_BYTES, payloadBytes, blockIndex, crc);
          if (target != null) {
            int copyStart = Math.max(start, blockStart);
            int copyBytes = Math.min(end, blockStart + payloadBytes) - copyStart;
            blocks.get(
                index * BLOCK_BYTES + copyStart - blockStart, target, copyStart - start, copyBytes);
          }
        }
      }
      return true;
    } finally {
      buffers.releaseBuffer(blocks);
    }
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() == 0) {
      try {
        file.close();
      } catch (IOException e) {
        LOG.debug("Cannot close an object file after reading", e);
      }
    }
  }
}
