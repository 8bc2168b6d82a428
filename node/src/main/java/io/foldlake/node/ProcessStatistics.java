package io.foldlake.node;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The resource use of this process. Values that need Linux's {@code /proc} are 0 elsewhere. */
final class ProcessStatistics {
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
        "gc_pause_ms",
        pauseMillis,
        "gc_pause_count",
        pauseCount);
  }

  private static long readProcField(String fileName, String fieldName) {
    try {
      Matcher matcher =
          Pattern.compile("^" + fieldName + ":\\s*(\\d+)", Pattern.MULTILINE)
              .matcher(Files.readString(Path.of("/proc/self", fileName)));
      return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
