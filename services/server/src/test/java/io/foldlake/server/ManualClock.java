package io.foldlake.server;

import io.foldlake.runtime.Scheduler;
import java.lang.reflect.Proxy;

/** A clock that the test advances. Its origin is negative, as that of the system can be. */
public final class ManualClock {
  private long nowNanos = -5_000_000_000_000L;

  public void advanceMillis(long millis) {
    nowNanos += millis * 1_000_000;
  }

  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns a scheduler that supports only {@link Scheduler#getNanoTime}. */
  public Scheduler createScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, _) -> ManualClock.class.getMethod(method.getName()).invoke(this));
  }
}
