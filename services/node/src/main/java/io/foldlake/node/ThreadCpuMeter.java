package io.foldlake.node;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sums the CPU time of the Java threads outside the scheduler, grouped by their names. A thread
 * that has ended keeps the time of its last reading. Thread-safe.
 */
final class ThreadCpuMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private static final Map<String, Pattern> THREAD_NAMES_BY_COUNTER =
      Map.of(
          "transport_cpu_ms", Pattern.compile("transport(-[a-z]+)?-\\d+-\\d+"),
          "flight_cpu_ms", Pattern.compile("foldlake-flight-\\d+-\\d+"),
          "sql_cpu_ms", Pattern.compile("foldlake-sql-(\\d+|scan)"));

  /** {@code counterName} is null for a thread of no group. */
  private record Reading(@Nullable String counterName, long cpuNanos) {}

  private final Map<String, Long> nanosByCounter = new TreeMap<>();
  private Map<Long, Reading> readingsByThreadId = Map.of();

  ThreadCpuMeter() {
    THREAD_NAMES_BY_COUNTER.keySet().forEach(name -> nanosByCounter.put(name, 0L));
  }

  synchronized Map<String, Long> getCounters() {
    Map<Long, Reading> readings = new HashMap<>();
    for (Thread thread : listThreads()) {
      Reading reading = readingsByThreadId.get(thread.threadId());
      if (reading == null) {
        reading = new Reading(findCounterName(thread.getName()), 0);
      }
      String counterName = reading.counterName();
      if (counterName != null) {
        // The time is -1 if the thread has just ended.
        long cpuNanos = Math.max(reading.cpuNanos(), THREADS.getThreadCpuTime(thread.threadId()));
        nanosByCounter.merge(counterName, cpuNanos - reading.cpuNanos(), Long::sum);
        reading = new Reading(counterName, cpuNanos);
      }
      readings.put(thread.threadId(), reading);
    }
    readingsByThreadId = readings;
    Map<String, Long> counters = new TreeMap<>(nanosByCounter);
    counters.replaceAll((_, nanos) -> nanos / 1_000_000);
    return counters;
  }

  private static Thread[] listThreads() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (Objects.requireNonNull(root).getParent() != null) {
      root = root.getParent();
    }
    Thread[] threads = new Thread[2 * root.activeCount()];
    return Arrays.copyOf(threads, root.enumerate(threads));
  }

  private static @Nullable String findCounterName(String threadName) {
    return THREAD_NAMES_BY_COUNTER.entrySet().stream()
        .filter(entry -> entry.getValue().matcher(threadName).matches())
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }
}
