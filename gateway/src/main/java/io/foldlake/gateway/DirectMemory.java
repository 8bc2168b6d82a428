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

  /**
   * For a limit of at most one ordinary chunk. A chunk stays allocated after its gateway closes.
   */
  private static final int SMALL_CHUNK_ORDER = 4;

  private static final int THREAD_CACHE_ENTRY_COUNT = 64;

  /** What running streams can use after new ones are refused. */
  static final long MARGIN_BYTES = 48 << 20;

  /** Smaller buffers are not checked, since measuring the pool visits each of its chunks. */
  private static final int MIN_CHECKED_BYTES = 64 << 10;

  private final PooledByteBufAllocator allocator;
  private final long limitBytes;

  DirectMemory(long limitBytes, int arenaCount) {
    this.limitBytes = limitBytes;
    int chunkOrder = limitBytes > (PAGE_BYTES << CHUNK_ORDER) ? CHUNK_ORDER : SMALL_CHUNK_ORDER;
    this.allocator =
        new PooledByteBufAllocator(
            true, 1, arenaCount, PAGE_BYTES, chunkOrder, THREAD_CACHE_ENTRY_COUNT, 0, false) {
          // Netty's decoder would double each full read buffer to append a partial frame, and a
          // message keeps all those buffers.
          @Override
          public int calculateNewCapacity(int minCapacity, int maxCapacity) {
            int doubled = super.calculateNewCapacity(minCapacity, maxCapacity);
            return minCapacity > PAGE_BYTES ? minCapacity : doubled;
          }
        };
  }

  ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Returns the bytes by which the pool's buffers exceed the limit, which can be negative. */
  long getExcessBytes() {
    return allocator.pinnedDirectMemory() - limitBytes;
  }

  /** Throws BACKPRESSURE if there is no memory for another stream. */
  void checkAdmission() {
    checkExcess(0);
  }

  /** Returns an empty buffer of fixed capacity. Throws BACKPRESSURE. */
  ByteBuf allocateBuffer(int sizeBytes) {
    if (sizeBytes >= MIN_CHECKED_BYTES) {
      checkExcess(MARGIN_BYTES - sizeBytes);
    }
    return allocator.directBuffer(sizeBytes, sizeBytes);
  }

  /** Throws BACKPRESSURE if {@link #getExcessBytes} is above {@code maxExcessBytes}. */
  void checkExcess(long maxExcessBytes) {
    long excessBytes = getExcessBytes();
    if (excessBytes > maxExcessBytes) {
      throw new FoldlakeException(
          ErrorCode.BACKPRESSURE,
          "the gateway's streams hold used_bytes=%d of limit_bytes=%d; retry, or use another gateway or smaller record batches"
              .formatted(limitBytes + excessBytes, limitBytes));
    }
  }
}
