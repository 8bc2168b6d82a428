package io.foldlake.client;

import io.foldlake.common.packing.BufferUnpacker;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * The unpackers of a process. Only one message for each core is unpacked at a time: more threads
 * gain nothing, and in a new process they starve the JIT compiler, and so stay in interpreted or
 * profiled code that is many times slower. Only changelog readers receive packed messages, and
 * never on a gRPC thread. See journal/cold-readers.md. Thread-safe.
 */
final class UnpackerPool {
  /** A smaller message is unpacked faster than a waiting thread wakes. */
  static final int MIN_LIMITED_BYTES = 4 << 10;

  /** Not fair, since a thread switch for each message would bound the process's message rate. */
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  /** A stack, since the scratch arrays of the last user are still in the processor's cache. */
  private static final Deque<BufferUnpacker> IDLE_UNPACKERS = new ConcurrentLinkedDeque<>();

  private UnpackerPool() {}

  /**
   * Can block from {@link #MIN_LIMITED_BYTES}. The caller must not block before it releases the
   * result.
   */
  static BufferUnpacker acquireUnpacker(int messageBytes) {
    if (messageBytes >= MIN_LIMITED_BYTES) {
      PERMITS.acquireUninterruptibly();
    }
    try {
      return Objects.requireNonNullElseGet(IDLE_UNPACKERS.pollFirst(), BufferUnpacker::new);
    } catch (OutOfMemoryError e) {
      releasePermit(messageBytes);
      throw e;
    }
  }

  static void releaseUnpacker(BufferUnpacker unpacker, int messageBytes) {
    releasePermit(messageBytes);
    IDLE_UNPACKERS.addFirst(unpacker);
  }

  private static void releasePermit(int messageBytes) {
    if (messageBytes >= MIN_LIMITED_BYTES) {
      PERMITS.release();
    }
  }
}
