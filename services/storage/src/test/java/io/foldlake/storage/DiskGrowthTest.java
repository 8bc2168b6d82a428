package io.foldlake.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskGrowthTest {
  @Test
  void followsTheLastTenMinutesAfterTheFirst() {
    var growth = new DiskGrowth();
    long[] rates = new long[1500];
    for (int second = 0; second < rates.length; second++) {
      long freeBytes = 1_000_000 - 100L * Math.min(second, 800);
      rates[second] = growth.recordFreeBytes(second * 1_000_000_000L, freeBytes);
    }

    assertThat(rates[59]).isZero();
    assertThat(rates[60]).isEqualTo(100);
    assertThat(rates[800]).isEqualTo(100);
    assertThat(rates[1100]).isBetween(45L, 55L);
    assertThat(rates[1400]).isZero();
  }
}
