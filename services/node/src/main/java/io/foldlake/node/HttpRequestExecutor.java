package io.foldlake.node;

import io.foldlake.runtime.Scheduler;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;

/**
 * Runs the requests of the JDK's HTTP server, which gives each a thread from its first byte, and
 * bounds the threads that clients can hold. Interrupting a thread closes the connection on which it
 * waits; that is done only before authentication and inside a write. Thread-safe.
 */
final class HttpRequestExecutor implements Executor {
  static final int MAX_AUTHENTICATED_COUNT = 256;

  private static final int MAX_UNAUTHENTICATED_COUNT = 128;

  /** Above this many blocked writes, those that have lasted {@link #STALL_DURATION} fail. */
  private static final int MAX_BLOCKED_WRITE_COUNT = 32;

  private static final Duration STALL_DURATION = Duration.ofSeconds(5);

  interface SocketWrite {
    void writeBytes() throws IOException;
  }

  /** The bytes of response bodies. */
  final LongAdder sentBytes = new LongAdder();

  private final Scheduler scheduler;

  /** The threads in a handshake, a header or a refusal, the oldest first. */
  private final SequencedSet<Thread> unauthenticated = new LinkedHashSet<>();

  private final SequencedSet<Thread> authenticated = new LinkedHashSet<>();
  private final SequencedMap<Thread, Long> writeStartNanos = new LinkedHashMap<>();
  private boolean isStallCheckScheduled;

  HttpRequestExecutor(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public void execute(Runnable request) {
    scheduler.execute(() -> {
      beginRequest();
      try {
        request.run();
      } finally {
        endRequest();
      }
    });
  }

  private synchronized void beginRequest() {
    if (unauthenticated.size() >= MAX_UNAUTHENTICATED_COUNT) {
      unauthenticated.removeFirst().interrupt();
    }
    unauthenticated.add(Thread.currentThread());
  }

  /** Protects the current request from displacement. Returns false if it must be refused. */
  synchronized boolean tryAdmitRequest() {
    return authenticated.size() < MAX_AUTHENTICATED_COUNT
        && unauthenticated.remove(Thread.currentThread())
        && authenticated.add(Thread.currentThread());
  }

  private synchronized void endRequest() {
    unauthenticated.remove(Thread.currentThread());
    authenticated.remove(Thread.currentThread());
    Thread.interrupted();
  }

  /** Returns a stream whose writes fail if too many clients do not read. */
  OutputStream watchWrites(OutputStream body) {
    return new FilterOutputStream(body) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        runWrite(() -> body.write(bytes, offset, length));
        sentBytes.add(length);
      }

      @Override
      public void flush() throws IOException {
        runWrite(body::flush);
      }

      @Override
      public void close() throws IOException {
        runWrite(body::close);
      }
    };
  }

  /** Runs a write that fails if too many clients do not read. */
  void runWrite(SocketWrite write) throws IOException {
    beginWrite();
    try {
      write.writeBytes();
    } finally {
      endWrite();
    }
  }

  private synchronized void beginWrite() {
    writeStartNanos.put(Thread.currentThread(), scheduler.getNanoTime());
    scheduleStallCheck();
  }

  private synchronized void endWrite() {
    writeStartNanos.remove(Thread.currentThread());
    // An interrupt that came too late for the write must not close a file of the next read.
    Thread.interrupted();
  }

  private void scheduleStallCheck() {
    if (!isStallCheckScheduled && writeStartNanos.size() > MAX_BLOCKED_WRITE_COUNT) {
      isStallCheckScheduled = true;
      scheduler.schedule(Duration.ofSeconds(1), this::interruptStalledWrites);
    }
  }

  private synchronized void interruptStalledWrites() {
    long nowNanos = scheduler.getNanoTime();
    List<Thread> stalled =
        writeStartNanos.entrySet().stream()
            .filter(write -> nowNanos - write.getValue() > STALL_DURATION.toNanos())
            .map(write -> write.getKey())
            .toList();
    if (writeStartNanos.size() > MAX_BLOCKED_WRITE_COUNT) {
      stalled.forEach(Thread::interrupt);
    }
    isStallCheckScheduled = false;
    scheduleStallCheck();
  }
}
