package io.foldlake.benchmarks.floors;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Measures the user and system time of all Java threads. That excludes the JIT compiler, the
 * collector and the kernel's own threads, such as the file system's journal.
 */
final class Meter {
  static final String SERVER_THREAD_NAME = "server";

  private static final int MAX_WARMUP_SECONDS = 10;
  private static final int MAX_COMPILATION_MILLIS_PER_SECOND = 20;
  private static final Duration SAMPLE_DURATION = Duration.ofMillis(200);
  private static final int SAMPLE_COUNT = 5;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  interface Operations {
    /** Runs some operations to their end, and returns their count. */
    int runOperations() throws Exception;
  }

  interface Case {
    Operations openCase(Resources resources) throws Exception;
  }

  private record Sample(double cpuMicros, double serverCpuMicros, double elapsedMicros) {}

  private final Pattern selection;

  Meter(Pattern selection) {
    this.selection = selection;
  }

  /** Prints the sample with the median CPU time for an operation, and the range of all samples. */
  void measureCase(String name, Case measuredCase) throws Exception {
    if (!selection.matcher(name).find()) {
      return;
    }
    Resources resources = new Resources();
    List<Sample> samples = new ArrayList<>();
    try {
      Operations operations = measuredCase.openCase(resources);
      warmUpCase(operations);
      while (samples.size() < SAMPLE_COUNT) {
        samples.add(takeSample(operations, SAMPLE_DURATION));
      }
    } finally {
      resources.closeResources();
    }
    samples.sort(Comparator.comparingDouble(Sample::cpuMicros));
    Sample median = samples.get(SAMPLE_COUNT / 2);
    System.out.printf(
        Locale.ROOT,
        "| %s | %.1f | %.1f to %.1f | %s | %.1f |%n",
        name,
        median.cpuMicros,
        samples.getFirst().cpuMicros,
        samples.getLast().cpuMicros,
        median.serverCpuMicros == 0
            ? ""
            : String.format(Locale.ROOT, "%.1f", median.serverCpuMicros),
        median.elapsedMicros);
  }

  /** Runs until the JIT compiler has been nearly idle for a second. */
  private static void warmUpCase(Operations operations) throws Exception {
    var compiler = ManagementFactory.getCompilationMXBean();
    for (int second = 0; second < MAX_WARMUP_SECONDS; second++) {
      long startMillis = compiler.getTotalCompilationTime();
      var _ = takeSample(operations, Duration.ofSeconds(1));
      if (compiler.getTotalCompilationTime() - startMillis <= MAX_COMPILATION_MILLIS_PER_SECOND) {
        return;
      }
    }
  }

  private static Sample takeSample(Operations operations, Duration duration) throws Exception {
    Map<Thread, Long> startCpuNanos = readCpuNanos();
    long startNanos = System.nanoTime();
    long operationCount = 0;
    long elapsedNanos = 0;
    while (elapsedNanos < duration.toNanos()) {
      operationCount += operations.runOperations();
      elapsedNanos = System.nanoTime() - startNanos;
    }
    long cpuNanos = 0;
    long serverCpuNanos = 0;
    for (Map.Entry<Thread, Long> thread : readCpuNanos().entrySet()) {
      long increase =
          Math.max(0, thread.getValue() - startCpuNanos.getOrDefault(thread.getKey(), 0L));
      cpuNanos += increase;
      serverCpuNanos += thread.getKey().getName().startsWith(SERVER_THREAD_NAME) ? increase : 0;
    }
    double divisor = (double) operationCount * 1000;
    return new Sample(
        (double) cpuNanos / divisor,
        (double) serverCpuNanos / divisor,
        (double) elapsedNanos / divisor);
  }

  /** Enumerates the root group, which unlike a thread dump needs no safepoint. */
  private static Map<Thread, Long> readCpuNanos() {
    ThreadGroup root = Thread.currentThread().getThreadGroup().getParent();
    Thread[] threads = new Thread[2 * root.activeCount()];
    return Arrays.stream(threads, 0, root.enumerate(threads))
        .collect(
            Collectors.toMap(
                thread -> thread, thread -> THREADS.getThreadCpuTime(thread.threadId())));
  }
}
