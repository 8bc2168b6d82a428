package io.foldlake.benchmarks.driver;

import io.foldlake.benchmarks.metrics.RunClock;
import io.foldlake.benchmarks.workload.Schedule;
import io.foldlake.client.FoldlakeClient;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time of the servers and of this process while one kind of read runs. The
 * servers' JIT compilation is excluded, since each phase starts it again and is too short to
 * outlast it.
 */
final class ReadMeter {
  /** The work and the CPU time of an interval, or since an arbitrary origin. */
  record Usage(double seconds, long itemCount, double serverCpuSeconds, double driverCpuSeconds) {
    Usage subtractUsage(Usage earlier) {
      return new Usage(
          seconds - earlier.seconds,
          itemCount - earlier.itemCount,
          serverCpuSeconds - earlier.serverCpuSeconds,
          driverCpuSeconds - earlier.driverCpuSeconds);
    }

    /** Removes the CPU time that {@code baseline} would have used in this interval. */
    Usage subtractBaseline(Usage baseline) {
      double ratio = seconds / baseline.seconds;
      return new Usage(
          seconds,
          itemCount,
          serverCpuSeconds - ratio * baseline.serverCpuSeconds,
          driverCpuSeconds - ratio * baseline.driverCpuSeconds);
    }
  }

  private final FoldlakeClient client;
  private final Schedule schedule;

  ReadMeter(FoldlakeClient client, Schedule schedule) {
    this.client = client;
    this.schedule = schedule;
  }

  /** Waits for the warm-up and the measurement of work that other threads do from now on. */
  Usage measureInterval(LongSupplier itemCounter) throws InterruptedException {
    return measureInterval(schedule.warmupSeconds(), itemCounter);
  }

  Usage measureInterval(int warmupSeconds, LongSupplier itemCounter) throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(warmupSeconds));
    Usage start = sampleUsage(itemCounter.getAsLong());
    Thread.sleep(Duration.ofSeconds(schedule.durationSeconds()));
    return sampleUsage(itemCounter.getAsLong()).subtractUsage(start);
  }

  /** Repeats a read, which returns its item count, for the warm-up and then the measurement. */
  Usage measureRepetitions(LongSupplier read) {
    repeatRead(read, schedule.warmupSeconds());
    return measureRead(() -> repeatRead(read, schedule.durationSeconds()));
  }

  Usage measureRead(LongSupplier read) {
    Usage start = sampleUsage(0);
    return sampleUsage(read.getAsLong()).subtractUsage(start);
  }

  private static long repeatRead(LongSupplier read, int seconds) {
    long itemCount = 0;
    for (long endMicros = RunClock.getLocalMicros() + seconds * 1_000_000L;
        RunClock.getLocalMicros() < endMicros; ) {
      itemCount += read.getAsLong();
    }
    return itemCount;
  }

  private Usage sampleUsage(long itemCount) {
    return new Usage(
        (double) RunClock.getLocalMicros() / 1e6,
        itemCount,
        (double)
                client.describeNodes().stream()
                    .mapToLong(node ->
                        node.cpuMillis() - node.counters().getOrDefault("compiler_cpu_ms", 0L))
                    .sum()
            / 1000,
        (double) ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
            / 1000);
  }
}
