package io.foldlake.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock is manual, and each wait lasts until its timeout. */
class CommitGateTest {
  private final List<CompletableFuture<?>> awaitedFutures = new ArrayList<>();
  private final CommitGate gate = new CommitGate(createScheduler());
  private long nowNanos;

  private Scheduler createScheduler() {
    return (Scheduler)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Scheduler.class},
            (_, method, arguments) -> {
              if (method.getName().equals("getNanoTime")) {
                return nowNanos;
              }
              assertThat(method.getName()).isEqualTo("await");
              awaitedFutures.add((CompletableFuture<?>) arguments[0]);
              nowNanos += ((Duration) arguments[1]).toNanos();
              return false;
            });
  }

  private long measureWaitMillis() {
    long startNanos = nowNanos;
    gate.awaitTurn();
    return (nowNanos - startNanos) / 1_000_000;
  }

  @Test
  void delaysWorkOnlyDuringAPrepare() {
    assertThat(measureWaitMillis()).isZero();
    assertThat(gate.runPrepare(this::measureWaitMillis)).isEqualTo(300);
    assertThat(measureWaitMillis()).isZero();
    assertThat(gate.runPrepare(this::measureWaitMillis)).isEqualTo(300);
  }

  @Test
  void releasesWaitersWhenTheLastOverlappingPrepareEnds() {
    gate.runPrepare(() -> {
      nowNanos += 100_000_000;
      assertThat(gate.runPrepare(this::measureWaitMillis)).isEqualTo(200);
      return assertThat(awaitedFutures.getFirst()).isNotDone();
    });
    assertThat(awaitedFutures.getFirst()).isDone();
  }

  @Test
  void opensAfterAFailedPrepare() {
    assertThatThrownBy(() ->
            gate.runPrepare(() -> {
              gate.awaitTurn();
              throw new IllegalStateException("the prepare failed");
            }))
        .hasMessage("the prepare failed");
    assertThat(awaitedFutures.getFirst()).isDone();
    assertThat(measureWaitMillis()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -7_123_456_789L, Long.MAX_VALUE - 1_000_000_000})
  void givesOtherWorkAQuarterOfALongPrepare(long startNanos) {
    nowNanos = startNanos;
    int sliceCount =
        gate.runPrepare(() -> {
          int count = 0;
          for (; nowNanos - startNanos < 4_000_000_000L; count++) {
            assertThat(measureWaitMillis()).isLessThanOrEqualTo(300);
            nowNanos += 1_000_000;
          }
          return count;
        });
    assertThat(sliceCount).isEqualTo(1000);
  }
}
