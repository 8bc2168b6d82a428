package io.foldlake.benchmarks.metrics;

import java.util.concurrent.locks.LockSupport;

/**
 * A monotonic clock that reads zero at the start of a run's traffic.
 *
 * @param startEpochMicros the start on the wall clock of driver 0
 * @param startLocalMicros the start as a value of {@link #getLocalMicros} in this process
 */
public record RunClock(long startEpochMicros, long startLocalMicros) {
  public static long getLocalMicros() {
    return System.nanoTime() / 1000;
  }

  public long getElapsedMicros() {
    return getLocalMicros() - startLocalMicros;
  }

  /** Returns at once if that time has passed. */
  public void waitUntil(long elapsedMicros) throws InterruptedException {
    do {
      LockSupport.parkNanos((elapsedMicros - getElapsedMicros()) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    } while (getElapsedMicros() < elapsedMicros);
  }
}
