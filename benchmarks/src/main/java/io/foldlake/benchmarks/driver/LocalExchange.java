package io.foldlake.benchmarks.driver;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;

/** The exchange of a run with one driver, which puts no load on the cluster. */
public final class LocalExchange implements Exchange {
  private final Map<String, Object> values = new HashMap<>();

  @Override
  public DriverId getDriverId() {
    return DriverId.ONLY;
  }

  @Override
  public void publishValue(String name, Object value) {
    values.put(name, value);
  }

  @Override
  public <T> T awaitValue(String name, int driverIndex, Class<T> type) {
    return type.cast(requireNonNull(values.get(name), name));
  }

  @Override
  public long measureClockOffset(String name) {
    return 0;
  }

  @Override
  public void publishFailure(String message) {}

  @Override
  public void finishExchange() {}
}
