package io.foldlake.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A bounded pool of the direct buffers through which object files are read and written.
 * Thread-safe.
 */
final class TransferBuffers {
  /** Small enough to stay in the L2 cache between the copy and the checksum. */
  static final int BLOCK_COUNT = 64;

  /** More than the concurrent writes, so that stalled syncs do not block reads. */
  private static final int MAX_BUFFER_COUNT = 96;

  private final Semaphore permits = new Semaphore(MAX_BUFFER_COUNT);

  /** Allocated on demand, most recently used last. Guarded by itself. */
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  /** Blocks while all buffers are in use. A task holds at most one. */
  ByteBuffer acquireBuffer() {
    permits.acquireUninterruptibly();
    return takeBuffer();
  }

  /** Returns null while all buffers are in use. */
  @Nullable ByteBuffer tryAcquireBuffer() {
    return permits.tryAcquire() ? takeBuffer() : null;
  }

  private ByteBuffer takeBuffer() {
    ByteBuffer buffer;
    synchronized (freeBuffers) {
      buffer = freeBuffers.pollLast();
    }
    try {
      return buffer != null
          ? buffer.clear()
          : ByteBuffer.allocateDirect(BLOCK_COUNT * ObjectFormat.BLOCK_BYTES);
    } catch (OutOfMemoryError e) {
      permits.release();
      throw e;
    }
  }

  void releaseBuffer(ByteBuffer buffer) {
    synchronized (freeBuffers) {
      freeBuffers.addLast(buffer);
    }
    permits.release();
  }
}
