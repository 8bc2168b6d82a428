package io.foldlake.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GracePeriodTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void expiresAtOnceForSmallPrepare() {
    GracePeriod period = new GracePeriod(1 << 20);
    assertThat(period.hasExpired(false, 0)).isFalse();
    assertThat(period.hasExpired(true, 1)).isTrue();
  }

  @Test
  void restartsWhenPeerAnswersAndLastsAtMostFiveSeconds() {
    GracePeriod period = new GracePeriod(1L << 40);
    assertThat(period.hasExpired(true, 0)).isFalse();
    assertThat(period.hasExpired(false, 4 * SECOND_NANOS)).isFalse();
    assertThat(period.hasExpired(true, 6 * SECOND_NANOS)).isFalse();
    assertThat(period.hasExpired(true, 10 * SECOND_NANOS)).isFalse();
    assertThat(period.hasExpired(true, 11 * SECOND_NANOS)).isTrue();
  }
}
