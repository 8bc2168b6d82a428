package io.foldlake.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A pool of the direct buffers through which all object files of a process are read and written.
 */
final class TransferBuffers {
  /** Small enough to stay in the L2 cache between the copy and the checksum. */
  static final int BLOCK_COUNT = 64;

  private static final int MAX_POOLED_COUNT = 64;
  private static final Deque<ByteBuffer> POOL = new ArrayDeque<>();

  private TransferBuffers() {}

  static ByteBuffer acquireBuffer() {
    ByteBuffer buffer;
    synchronized (POOL) {
      buffer = POOL.pollLast();
    }
    return buffer != null
        ? buffer.clear()
        : ByteBuffer.allocateDirect(BLOCK_COUNT * ObjectFormat.BLOCK_BYTES);
  }

  static void releaseBuffer(ByteBuffer buffer) {
    synchronized (POOL) {
      if (POOL.size() < MAX_POOLED_COUNT) {
        POOL.addLast(buffer);
      }
    }
  }
}
