package io.foldlake.node;

import io.foldlake.runtime.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The resource use of this process. Values that need Linux's {@code /proc} are 0 elsewhere. */
final class ProcessStatistics {
  /** {@link JvmOptions} keeps these threads alive for the life of the process. */
  private static final Pattern COMPILER_THREAD_NAME = Pattern.compile("C[12] CompilerThre");

  /** These start on demand and never end. The serial collector runs in the VM thread. */
  private static final Pattern COLLECTOR_THREAD_NAME =
      Pattern.compile("GC Thread#\\d+|G1 .+|VM Thread");

  /** By directory in {@code /proc}, so that a sample reads only the names of new threads. */
  private static Map<Path, String> namesByThread = Map.of();

  private ProcessStatistics() {}

  /** Returns the kernel's ids of the threads with a name. */
  static synchronized List<Integer> listThreadIds(String namePrefix) {
    updateThreadNames();
    return namesByThread.entrySet().stream()
        .filter(thread -> thread.getValue().startsWith(namePrefix))
        .map(thread -> Integer.valueOf(thread.getKey().toFile().getName()))
        .toList();
  }

  static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  static long getResidentBytes() {
    return readProcField("status", "VmRSS") << 10;
  }

  static Map<String, Long> getCounters() {
    long pauseMillis = 0;
    long pauseCount = 0;
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      pauseMillis += collector.getCollectionTime();
      pauseCount += collector.getCollectionCount();
    }
    Map<String, Long> counters = new HashMap<>(measureJvmThreads());
    counters.put("disk_written_bytes", readProcField("io", "write_bytes"));
    counters.put("disk_read_bytes", readProcField("io", "read_bytes"));
    counters.put("disk_sync_count", LocalDisk.getSyncCount());
    counters.put("gc_pause_ms", pauseMillis);
    counters.put("gc_pause_count", pauseCount);
    return counters;
  }

  /** Returns the CPU time of the JVM's own threads, by counter name. */
  private static synchronized Map<String, Long> measureJvmThreads() {
    updateThreadNames();
    return Map.of(
        "compiler_cpu_ms",
        sumCpuMillis(COMPILER_THREAD_NAME),
        "gc_cpu_ms",
        sumCpuMillis(COLLECTOR_THREAD_NAME));
  }

  private static void updateThreadNames() {
    Map<Path, String> threadNames = new HashMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      threads.forEach(thread -> threadNames.put(thread, getThreadName(thread)));
    } catch (IOException | UncheckedIOException e) {
      threadNames.putAll(namesByThread);
    }
    namesByThread = threadNames;
  }

  private static String getThreadName(Path thread) {
    String name = namesByThread.get(thread);
    return name != null ? name : readText(thread.resolve("comm")).strip();
  }

  private static long sumCpuMillis(Pattern threadName) {
    long nanos = 0;
    for (Map.Entry<Path, String> thread : namesByThread.entrySet()) {
      if (threadName.matcher(thread.getValue()).matches()) {
        String times = readText(thread.getKey().resolve("schedstat"));
        nanos += times.isEmpty() ? 0 : Long.parseLong(times.substring(0, times.indexOf(' ')));
      }
    }
    return nanos / 1_000_000;
  }

  /** Returns an empty string if the file cannot be read. */
  private static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return "";
    }
  }

  private static long readProcField(String fileName, String fieldName) {
    Matcher matcher =
        Pattern.compile("^" + fieldName + ":\\s*(\\d+)", Pattern.MULTILINE)
            .matcher(readText(Path.of("/proc/self", fileName)));
    return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
  }
}
