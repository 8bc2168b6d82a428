package io.foldlake.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SuspicionTimeoutTest {
  private final SuspicionTimeout timeout = new SuspicionTimeout();

  /** {@link System#nanoTime} has any origin, and can overflow. */
  @ParameterizedTest
  @ValueSource(longs = {0, -1_000_000_000_000L, Long.MAX_VALUE - 1_000_000_000})
  void doublesWithEachSuspicionAndHalvesWithoutOne(long originNanos) {
    for (long expectedSeconds : new long[] {1, 2, 4, 8, 8}) {
      assertThat(getTimeoutSeconds(originNanos, 0)).isEqualTo(expectedSeconds);
      timeout.recordSuspicion(originNanos);
    }
    assertThat(
            LongStream.of(3, 4, 8, 12, 1_000_000).map(age -> getTimeoutSeconds(originNanos, age)))
        .containsExactly(8L, 4L, 2L, 1L, 1L);

    timeout.recordSuspicion(originNanos + SECONDS.toNanos(8));
    assertThat(getTimeoutSeconds(originNanos, 8)).isEqualTo(4);
  }

  private long getTimeoutSeconds(long originNanos, long ageSeconds) {
    return NANOSECONDS.toSeconds(
        timeout.getTimeoutNanos(originNanos + SECONDS.toNanos(ageSeconds)));
  }
}
