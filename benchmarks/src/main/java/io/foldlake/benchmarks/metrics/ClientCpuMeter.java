package io.foldlake.benchmarks.metrics;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The CPU time of the client library in this process: that of its own threads and gRPC's, and that
 * of the calls given to {@link #measureCall}. Thread-safe.
 */
public final class ClientCpuMeter {
  public static final ClientCpuMeter INSTANCE = new ClientCpuMeter();

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final LongAdder callNanos = new LongAdder();

  /** A thread that has ended keeps its last sample. */
  private final Map<Long, Long> nanosByThreadId = new HashMap<>();

  private ClientCpuMeter() {}

  /** Runs {@code call} on the current thread, which must be a platform thread. */
  public <T> @Nullable T measureCall(Supplier<@Nullable T> call) {
    long startNanos = threads.getCurrentThreadCpuTime();
    try {
      return call.get();
    } finally {
      callNanos.add(threads.getCurrentThreadCpuTime() - startNanos);
    }
  }

  public synchronized double sampleCpuSeconds() {
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null
          && (thread.getThreadName().startsWith("grpc-")
              || thread.getThreadName().startsWith("foldlake-client-"))) {
        long cpuNanos = Math.max(0, threads.getThreadCpuTime(thread.getThreadId()));
        nanosByThreadId.merge(thread.getThreadId(), cpuNanos, Math::max);
      }
    }
    return (double) nanosByThreadId.values().stream().reduce(callNanos.sum(), Long::sum) / 1e9;
  }
}
