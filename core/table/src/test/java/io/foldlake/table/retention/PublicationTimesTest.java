package io.foldlake.table.retention;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PublicationTimesTest {
  private static long computePublicationMillis(long snapshotId) {
    return snapshotId / 100 * 1_000_000 + snapshotId;
  }

  @Test
  void lowersNoBoundAndKeepsTheEndOfEachBurstWhenItEvicts() {
    var times = new PublicationTimes();
    for (long snapshotId = 0; snapshotId < 500; snapshotId++) {
      times.recordPublication(snapshotId, computePublicationMillis(snapshotId));
      times.recordPublication(snapshotId, computePublicationMillis(snapshotId) + 1);
    }
    for (long snapshotId = 0; snapshotId < 500; snapshotId++) {
      assertThat(times.getBoundMillis(snapshotId))
          .isBetween(
              computePublicationMillis(snapshotId),
              computePublicationMillis(snapshotId / 100 * 100 + 99));
    }
    assertThat(times.getBoundMillis(500)).isEqualTo(Long.MAX_VALUE);
  }
}
