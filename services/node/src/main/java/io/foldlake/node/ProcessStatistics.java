package io.foldlake.node;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The resource use of this process. Values that need Linux's {@code /proc} are 0 elsewhere. */
final class ProcessStatistics {
  /** {@link JvmOptions} keeps these threads alive for the life of the process. */
  private static final List<Path> COMPILER_THREAD_DIRECTORIES = findCompilerThreads();

  private ProcessStatistics() {}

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
    return Map.of(
        "disk_written_bytes",
        readProcField("io", "write_bytes"),
        "disk_read_bytes",
        readProcField("io", "read_bytes"),
        "compiler_cpu_ms",
        getCompilerCpuMillis(),
        "gc_pause_ms",
        pauseMillis,
        "gc_pause_count",
        pauseCount);
  }

  private static List<Path> findCompilerThreads() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return threads
          .filter(thread -> readText(thread.resolve("comm")).contains("CompilerThre"))
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  private static long getCompilerCpuMillis() {
    long nanos = 0;
    for (Path thread : COMPILER_THREAD_DIRECTORIES) {
      String times = readText(thread.resolve("schedstat"));
      nanos += times.isEmpty() ? 0 : Long.parseLong(times.substring(0, times.indexOf(' ')));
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
