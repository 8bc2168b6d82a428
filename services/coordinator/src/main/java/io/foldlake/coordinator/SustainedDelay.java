package io.foldlake.coordinator;

import java.time.Duration;
import java.util.Arrays;

/**
 * The median of the last three samples of a delay, so that one pause or retransmission does not
 * count. Thread-safe.
 */
final class SustainedDelay {
  private final long[] sampleNanos = new long[3];
  private int nextIndex;

  synchronized void addSample(long nanos) {
    sampleNanos[nextIndex] = nanos;
    nextIndex = (nextIndex + 1) % sampleNanos.length;
  }

  synchronized Duration getDelay() {
    long[] sortedNanos = sampleNanos.clone();
    Arrays.sort(sortedNanos);
    return Duration.ofNanos(sortedNanos[1]);
  }
}
