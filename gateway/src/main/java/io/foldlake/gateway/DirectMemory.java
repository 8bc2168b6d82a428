package io.foldlake.gateway;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;

/**
 * The pool of a gateway's socket buffers, cached changelog files and unsent messages. Each stream
 * holds a bounded amount, and this class bounds their sum, so that clients that do not read cannot
 * take the direct memory that the rest of the node needs. Thread-safe.
 */
final class DirectMemory {
  private static final int PAGE_BYTES = 8192;
  private static final int CHUNK_ORDER = 10;
  private static final int THREAD_CACHE_ENTRY_COUNT = 64;

  /** What running streams can use after new ones are refused. */
  private static final long MARGIN_BYTES = 48 << 20;

  /** Smaller buffers are not checked, since measuring the pool visits each of its chunks. */
  private static final int MIN_CHECKED_BYTES = 64 << 10;

  private final PooledByteBufAllocator allocator;
  private final long limitBytes;

  DirectMemory(long limitBytes, int arenaCount) {
    this.limitBytes = limitBytes;
    this.allocator =
        new PooledByteBufAllocator(
            true, 1, arenaCount, PAGE_BYTES, CHUNK_ORDER, THREAD_CACHE_ENTRY_COUNT, 0, false);
  }

  ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Throws BACKPRESSURE if there is no memory for another stream. */
  void checkAdmission() {
    checkUsage(limitBytes);
  }

  /** Returns an empty buffer of fixed capacity. Throws BACKPRESSURE. */
  ByteBuf allocateBuffer(int sizeBytes) {
    if (sizeBytes >= MIN_CHECKED_BYTES) {
      checkUsage(limitBytes + MARGIN_BYTES - sizeBytes);
    }
    return allocator.directBuffer(sizeBytes, sizeBytes);
  }

  private void checkUsage(long maxUsedBytes) {
    long usedBytes = allocator.pinnedDirectMemory();
    if (usedBytes > maxUsedBytes) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "the gateway's streams hold used_bytes=%d of limit_bytes=%d; retry, or use another gateway"
              .formatted(usedBytes, limitBytes));
    }
  }
}
