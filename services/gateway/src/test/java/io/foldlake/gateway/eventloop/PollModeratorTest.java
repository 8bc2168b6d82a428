package io.foldlake.gateway.eventloop;

import static io.foldlake.gateway.eventloop.PollModerator.BACKOFF_NANOS;
import static io.foldlake.gateway.eventloop.PollModerator.POLL_INTERVAL_NANOS;
import static io.foldlake.gateway.eventloop.PollModerator.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollModeratorTest {
  private static final int HIGH_EVENT_COUNT = 500;
  private static final int LOW_EVENT_COUNT = 100;

  private long nowNanos;
  private long cpuNanos;
  private final PollModerator moderator = new PollModerator(0, () -> cpuNanos);

  @Test
  void neverDelaysLightTraffic() {
    finishWindow(LOW_EVENT_COUNT);

    assertThat(measureDelayAfter(0)).isZero();
  }

  @Test
  void delaysFrequentEventsForTheRestOfThePollInterval() {
    finishWindow(HIGH_EVENT_COUNT);

    assertThat(measureDelayAfter(100_000)).isEqualTo(POLL_INTERVAL_NANOS - 100_000);
    assertThat(measureDelayAfter(POLL_INTERVAL_NANOS + 1)).isZero();
  }

  @Test
  void backsOffWhenModerationLowersTheEventRate() {
    finishWindow(HIGH_EVENT_COUNT);
    finishWindow(LOW_EVENT_COUNT);
    long backoffEndNanos = nowNanos + BACKOFF_NANOS;

    finishWindow(HIGH_EVENT_COUNT);
    assertThat(measureDelayAfter(0)).isZero();
    while (nowNanos < backoffEndNanos) {
      finishWindow(HIGH_EVENT_COUNT);
    }
    assertThat(measureDelayAfter(0)).isPositive();
  }

  @Test
  void isBusyOnlySoonAfterAWindowOfHighCpuUsage() {
    cpuNanos += WINDOW_NANOS / 2;
    finishWindow(LOW_EVENT_COUNT);
    assertThat(moderator.isBusy(nowNanos)).isFalse();

    cpuNanos += WINDOW_NANOS;
    finishWindow(LOW_EVENT_COUNT);
    assertThat(moderator.isBusy(nowNanos)).isTrue();
    assertThat(moderator.isBusy(nowNanos + 2 * WINDOW_NANOS)).isFalse();
  }

  private void finishWindow(int eventCount) {
    nowNanos += WINDOW_NANOS;
    moderator.recordEvents(eventCount, nowNanos);
  }

  /** Returns the delay of an event loop that has worked for {@code workNanos} since it woke. */
  private long measureDelayAfter(long workNanos) {
    nowNanos += POLL_INTERVAL_NANOS;
    nowNanos += moderator.takeDelayNanos(nowNanos) + workNanos;
    return moderator.takeDelayNanos(nowNanos);
  }
}
