package io.foldlake.client;

import io.foldlake.common.packing.BufferUnpacker;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;

/**
 * The unpackers of a process, one for each core. More unpacking threads gain nothing, and in a new
 * process they starve the JIT compiler, and so stay in profiled code that is many times slower. See
 * journal/parallel-readers.md. Thread-safe.
 */
final class UnpackerPool {
  /** Not fair, which would force a thread switch for each batch. */
  private static final Semaphore PERMITS =
      new Semaphore(Runtime.getRuntime().availableProcessors());

  /** A stack, since the scratch arrays of the last user are still in the processor's cache. */
  private static final Deque<BufferUnpacker> IDLE_UNPACKERS = new ConcurrentLinkedDeque<>();

  private UnpackerPool() {}

  /** Blocks until one is idle. The caller must release it, and must not block before that. */
  static BufferUnpacker acquireUnpacker() {
    PERMITS.acquireUninterruptibly();
    try {
      return Objects.requireNonNullElseGet(IDLE_UNPACKERS.pollFirst(), BufferUnpacker::new);
    } catch (OutOfMemoryError e) {
      PERMITS.release();
      throw e;
    }
  }

  static void releaseUnpacker(BufferUnpacker unpacker) {
    try {
      IDLE_UNPACKERS.addFirst(unpacker);
    } finally {
      PERMITS.release();
    }
  }
}
