package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs a node's commit gate in virtual time. */
class CommitGateTest {
  private final EventLoop loop = new EventLoop(1);
  private final SimulatedProcess process = new SimulatedProcess(loop);

  @Test
  void opensWhenTheLastPrepareEnds() {
    startPrepare(0, 50);
    startPrepare(20, 100);
    assertThat(getTurnMillis(10, 130)).containsExactly(120L, 130L);
  }

  @Test
  void opensForAQuarterOfALongPrepare() {
    startPrepare(0, 2000);
    assertThat(getTurnMillis(10, 390, 410, 750)).containsExactly(300L, 390L, 700L, 750L);
  }

  private void startPrepare(long startMillis, long durationMillis) {
    var _ =
        process.schedule(
            Duration.ofMillis(startMillis),
            () ->
                process
                    .getCommitGate()
                    .runPrepare(() -> {
                      process.sleep(Duration.ofMillis(durationMillis));
                      return true;
                    }));
  }

  /** Returns the times at which a task that arrives at {@code arrivalMillis} passes the gate. */
  private List<Long> getTurnMillis(long... arrivalMillis) {
    List<Long> turnMillis = new ArrayList<>();
    loop.runUntil(
        process.submit(() -> {
          for (long millis : arrivalMillis) {
            process.sleep(Duration.ofMillis(millis).minusNanos(loop.getNowNanos()));
            process.getCommitGate().awaitTurn();
            turnMillis.add(loop.getNowNanos() / 1_000_000);
          }
          return true;
        }),
        Duration.ofSeconds(10));
    return turnMillis;
  }
}
