package io.foldlake.storage;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The rate at which a disk has filled in the last ten minutes. Thread-safe. */
final class DiskGrowth {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_SAMPLE_COUNT = 60;

  /** Over a shorter time, merges and expiry hide the trend. */
  private static final long MIN_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

  private record Sample(long timeNanos, long freeBytes) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Returns the decrease of the free space in bytes per second, or 0 during the first minute. */
  synchronized long recordFreeBytes(long nowNanos, long freeBytes) {
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos >= SAMPLE_INTERVAL_NANOS) {
      samples.addLast(new Sample(nowNanos, freeBytes));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
    Sample first = samples.getFirst();
    long windowNanos = nowNanos - first.timeNanos;
    return windowNanos < MIN_WINDOW_NANOS
        ? 0
        : Math.round((first.freeBytes - freeBytes) * 1e9 / windowNanos);
  }
}
