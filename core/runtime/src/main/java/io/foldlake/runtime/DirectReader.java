package io.foldlake.runtime;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches of ranges past the page cache, with two system calls of Linux's asynchronous I/O on
 * x86-64. Where that is not available, or refused, every read is left undone. Thread-safe.
 */
final class DirectReader {
  private static final int ALIGNMENT_BYTES = 4096;
  private static final int QUEUE_DEPTH = 128;
  private static final int BUFFER_BYTES = QUEUE_DEPTH * ALIGNMENT_BYTES;
  private static final int MAX_CONTEXT_COUNT = 16;
  private static final int MAX_INTERRUPTION_COUNT = 1000;

  private static final long SYS_OPEN = 2;
  private static final long SYS_CLOSE = 3;
  private static final long SYS_IO_SETUP = 206;
  private static final long SYS_IO_GETEVENTS = 208;
  private static final long SYS_IO_SUBMIT = 209;

  /** {@code O_RDONLY | O_DIRECT | O_CLOEXEC}. */
  private static final long OPEN_FLAGS = 0x4000 | 0x80000;

  // The sizes of struct iocb and struct io_event, and the offsets of their fields.
  private static final long REQUEST_BYTES = 64;
  private static final long REQUEST_DESCRIPTOR = 20;
  private static final long REQUEST_BUFFER = 24;
  private static final long REQUEST_LENGTH = 32;
  private static final long REQUEST_OFFSET = 40;
  private static final long EVENT_BYTES = 32;
  private static final long EVENT_RESULT = 16;

  private static final @Nullable MethodHandle SYSCALL = findSyscall();
  private static final Queue<Context> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();
  private static final AtomicInteger CONTEXT_COUNT = new AtomicInteger();

  /**
   * Keeps a descriptor from being closed, and its number reused, while a request names it.
   * Concurrent submissions would also spin on the lock of the device's queue.
   */
  private static final ReentrantLock DESCRIPTOR_LOCK = new ReentrantLock();

  private DirectReader() {}

  /** A file that is opened at its first read. */
  static final class DirectFile {
    private final Path path;
    private int descriptor = -1;
    private boolean canOpen = true;

    DirectFile(Path path) {
      this.path = path;
    }

    private synchronized int getDescriptor() {
      if (canOpen) {
        canOpen = false;
        try (Arena arena = Arena.ofConfined()) {
          descriptor =
              (int)
                  callKernel(
                      SYS_OPEN, arena.allocateFrom(path.toString()).address(), OPEN_FLAGS, 0, 0);
        }
      }
      return descriptor;
    }

    void closeFile() {
      DESCRIPTOR_LOCK.lock();
      try {
        synchronized (this) {
          if (descriptor >= 0) {
            callKernel(SYS_CLOSE, descriptor, 0, 0, 0);
          }
          descriptor = -1;
          canOpen = false;
        }
      } finally {
        DESCRIPTOR_LOCK.unlock();
      }
    }
  }

  /**
   * A kernel queue and its native memory, which one thread uses at a time and which is never freed.
   */
  private record Context(
      long id,
      MemorySegment requests,
      MemorySegment pointers,
      MemorySegment events,
      MemorySegment buffer) {}

  /** As {@link Disk#readUncached}; {@code getFile} returns the file of a read. */
  static void readRanges(List<Disk.RangeRead> reads, Function<Disk.RangeRead, DirectFile> getFile) {
    Context context = acquireContext();
    if (context == null) {
      return;
    }
    for (int from = 0; from < reads.size(); ) {
      int requestCount = 0;
      long submittedCount;
      DESCRIPTOR_LOCK.lock();
      try {
        for (long usedBytes = 0; from < reads.size(); from++) {
          Disk.RangeRead read = reads.get(from);
          int length = read.target().remaining();
          int descriptor = getFile.apply(read).getDescriptor();
          if (descriptor >= 0
              && length > 0
              && length % ALIGNMENT_BYTES == 0
              && length <= BUFFER_BYTES) {
            if (usedBytes + length > BUFFER_BYTES) {
              break;
            }
            long start = REQUEST_BYTES * requestCount++;
            // The kernel returns this field with the event: the read's index and buffer offset.
            context.requests.set(ValueLayout.JAVA_LONG, start, (long) from << 32 | usedBytes);
            context.requests.set(ValueLayout.JAVA_INT, start + REQUEST_DESCRIPTOR, descriptor);
            context.requests.set(
                ValueLayout.JAVA_LONG,
                start + REQUEST_BUFFER,
                context.buffer.address() + usedBytes);
            context.requests.set(ValueLayout.JAVA_LONG, start + REQUEST_LENGTH, length);
            context.requests.set(ValueLayout.JAVA_LONG, start + REQUEST_OFFSET, read.offset());
            usedBytes += length;
          }
        }
        submittedCount =
            callKernel(SYS_IO_SUBMIT, context.id, requestCount, context.pointers.address(), 0);
      } finally {
        DESCRIPTOR_LOCK.unlock();
      }
      if (!collectEvents(context, submittedCount, reads)) {
        // The kernel can still write to the buffer, so the context is not used again.
        return;
      }
    }
    IDLE_CONTEXTS.add(context);
  }

  /**
   * Waits for {@code pendingCount} reads, and copies those that succeeded. Returns whether all
   * ended.
   */
  private static boolean collectEvents(
      Context context, long pendingCount, List<Disk.RangeRead> reads) {
    for (int attempt = 0; pendingCount > 0 && attempt < MAX_INTERRUPTION_COUNT; attempt++) {
      long eventCount =
          callKernel(
              SYS_IO_GETEVENTS, context.id, pendingCount, pendingCount, context.events.address());
      for (long event = 0; event < eventCount; event++, pendingCount--) {
        long tag = context.events.get(ValueLayout.JAVA_LONG, event * EVENT_BYTES);
        ByteBuffer target = reads.get((int) (tag >>> 32)).target();
        if (context.events.get(ValueLayout.JAVA_LONG, event * EVENT_BYTES + EVENT_RESULT)
            == target.remaining()) {
          MemorySegment.copy(
              context.buffer,
              tag & 0xFFFFFFFFL,
              MemorySegment.ofBuffer(target),
              0,
              target.remaining());
          target.position(target.limit());
        }
      }
    }
    return pendingCount <= 0;
  }

  private static @Nullable Context acquireContext() {
    Context idle = IDLE_CONTEXTS.poll();
    if (idle != null
        || SYSCALL == null
        || CONTEXT_COUNT.getAndUpdate(count -> Math.min(count + 1, MAX_CONTEXT_COUNT))
            == MAX_CONTEXT_COUNT) {
      return idle;
    }
    Arena arena = Arena.global();
    MemorySegment id = arena.allocate(ValueLayout.JAVA_LONG);
    if (callKernel(SYS_IO_SETUP, QUEUE_DEPTH, id.address(), 0, 0) < 0) {
      return null;
    }
    MemorySegment requests = arena.allocate(QUEUE_DEPTH * REQUEST_BYTES, Long.BYTES);
    MemorySegment pointers = arena.allocate(ValueLayout.JAVA_LONG, QUEUE_DEPTH);
    for (int index = 0; index < QUEUE_DEPTH; index++) {
      pointers.setAtIndex(ValueLayout.JAVA_LONG, index, requests.address() + index * REQUEST_BYTES);
    }
    return new Context(
        id.get(ValueLayout.JAVA_LONG, 0),
        requests,
        pointers,
        arena.allocate(QUEUE_DEPTH * EVENT_BYTES, Long.BYTES),
        arena.allocate(BUFFER_BYTES, ALIGNMENT_BYTES));
  }

  /** Returns the result of a system call whose fifth argument is 0, or -1. */
  private static long callKernel(long number, long first, long second, long third, long fourth) {
    try {
      return (long) requireNonNull(SYSCALL).invokeExact(number, first, second, third, fourth, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make the system call of number=" + number, e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findSyscall() {
    if (!System.getProperty("os.name", "").equals("Linux")
        || !System.getProperty("os.arch", "").equals("amd64")) {
      return null;
    }
    Linker linker = Linker.nativeLinker();
    ValueLayout word = ValueLayout.JAVA_LONG;
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(word, word, word, word, word, word, word),
        Linker.Option.firstVariadicArg(1));
  }
}
