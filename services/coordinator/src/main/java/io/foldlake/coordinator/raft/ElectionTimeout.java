package io.foldlake.coordinator.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;

/**
 * Sets the election timeout of a running Ratis server, which has no API for it. Ratis reads the two
 * fields at each use. See journal/measured-timeouts.md.
 */
final class ElectionTimeout {
  static final int MIN_MILLIS = 300;
  private static final int MAX_MILLIS = 2000;

  /** A follower gets one append for each round trip, and a heartbeat after half the timeout. */
  private static final int ROUND_TRIP_COUNT = 3;

  private ElectionTimeout() {}

  /** Returns the upper end of the range from which Ratis draws a timeout. */
  static long computeUpperMillis(long lowerMillis) {
    return lowerMillis * 3 / 2;
  }

  /** Ratis reads the lower end first, and fails if the upper end has fallen below it meanwhile. */
  static void followRoundTrip(DivisionProperties properties, Duration roundTrip) {
    long currentMillis = properties.minRpcTimeoutMs();
    long lowerMillis =
        Math.clamp(
            Math.max(ROUND_TRIP_COUNT * roundTrip.toMillis(), currentMillis * 9 / 10),
            MIN_MILLIS,
            MAX_MILLIS);
    if (lowerMillis != currentMillis) {
      setField(properties, "rpcTimeoutMax", computeUpperMillis(lowerMillis));
      setField(properties, "rpcTimeoutMin", lowerMillis);
    }
  }

  private static void setField(DivisionProperties properties, String name, long millis) {
    try {
      Field field = properties.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(properties, TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot set field=%s of Ratis".formatted(name), e);
    }
  }
}
