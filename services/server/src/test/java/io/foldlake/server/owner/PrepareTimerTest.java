package io.foldlake.server.owner;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.ManualClock;
import io.foldlake.server.protocol.OwnerProtocol.StageTimes;
import org.junit.jupiter.api.Test;

class PrepareTimerTest {
  private final ManualClock clock = new ManualClock();
  private final PrepareTimer timer = new PrepareTimer(clock.createScheduler());

  private void fetchChunk(long fetchMillis) {
    long startNanos = clock.getNanoTime();
    clock.advanceMillis(fetchMillis);
    timer.recordFetch(startNanos);
  }

  private StageTimes storeFiles(long storeMillis) {
    timer.startStoring();
    clock.advanceMillis(storeMillis);
    return timer.finishStages();
  }

  @Test
  void dividesAPrepareIntoItsStages() {
    clock.advanceMillis(2);
    fetchChunk(10);
    clock.advanceMillis(30);
    assertThat(storeFiles(7)).isEqualTo(new StageTimes(10_000, 32_000, 7000));
  }

  @Test
  void reportsNoFetchForAPrepareWithoutRows() {
    clock.advanceMillis(3);
    assertThat(storeFiles(0)).isEqualTo(new StageTimes(0, 3000, 0));
  }

  @Test
  void addsTheFetchesOfSuccessiveChunks() {
    for (int chunk = 0; chunk < 20; chunk++) {
      fetchChunk(100);
      clock.advanceMillis(1);
    }
    assertThat(storeFiles(5)).isEqualTo(new StageTimes(2_000_000, 20_000, 5000));
  }

  @Test
  void countsTheTimeOfConcurrentFetchesOnce() {
    long outerStartNanos = clock.getNanoTime();
    clock.advanceMillis(5);
    fetchChunk(10);
    clock.advanceMillis(5);
    fetchChunk(10);
    long overlappingStartNanos = clock.getNanoTime();
    clock.advanceMillis(10);
    timer.recordFetch(outerStartNanos);
    clock.advanceMillis(10);
    timer.recordFetch(overlappingStartNanos);
    clock.advanceMillis(4);
    assertThat(storeFiles(1)).isEqualTo(new StageTimes(50_000, 4000, 1000));
  }
}
