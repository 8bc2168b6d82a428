package io.foldlake.benchmarks.driver;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Named values that the drivers of a run publish for each other. Each name is used once by each
 * driver.
 */
public interface Exchange {
  DriverId getDriverId();

  void publishValue(String name, Object value) throws IOException;

  /** Waits for a driver's value. Throws if any driver has published a failure. */
  <T> T awaitValue(String name, int driverIndex, Class<T> type)
      throws IOException, InterruptedException;

  /**
   * Returns this process's {@link RunClock#getLocalMicros} minus driver 0's. All drivers call it
   * together.
   */
  long measureClockOffset(String name) throws IOException, InterruptedException;

  /** Makes the other drivers' waits fail. */
  void publishFailure(String message);

  /** Ends the exchange after a complete run. All drivers call it. */
  void finishExchange() throws IOException, InterruptedException;

  /** Waits for every driver's value, and returns them in driver order. */
  default <T> List<T> awaitValues(String name, Class<T> type)
      throws IOException, InterruptedException {
    List<T> values = new ArrayList<>();
    for (int index = 0; index < getDriverId().count(); index++) {
      values.add(awaitValue(name, index, type));
    }
    return values;
  }

  /** Returns in every driver the value that driver 0 computes. */
  default <T> T broadcastValue(String name, Class<T> type, Supplier<T> computeValue)
      throws IOException, InterruptedException {
    if (getDriverId().isLeader()) {
      publishValue(name, computeValue.get());
    }
    return awaitValue(name, 0, type);
  }

  default void awaitBarrier(String name) throws IOException, InterruptedException {
    publishValue(name, true);
    awaitValues(name, Boolean.class);
  }
}
