package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.server.committer.HedgePolicy.CallSample;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgePolicyTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long SECOND_NANOS = 1000 * NANOS_PER_MILLI;

  private final HedgePolicy policy = new HedgePolicy();

  @ParameterizedTest
  @CsvSource({
    "240, 0, 1, 20, false",
    "260, 0, 1, 20, true",
    "590, 0, 1, 200, false",
    "610, 0, 1, 200, true",
    "610, 256, 1, 200, false",
    "1210, 256, 1, 200, true",
    "5000, 0, 4, 20, true",
    "5000, 0, 5, 20, false"
  })
  void hedgesOnlyAFewCallsThatAreLateForTheirSize(
      int elapsedMillis, int sizeKibibytes, int openCallCount, int medianMillis, boolean expected) {
    var call = new CallSample(elapsedMillis * NANOS_PER_MILLI, sizeKibibytes * 1024L);
    List<CallSample> answers =
        Collections.nCopies(16 - openCallCount, new CallSample(medianMillis * NANOS_PER_MILLI, 0));

    assertThat(policy.isHedgeDue("a", call, openCallCount, answers, 0)).isEqualTo(expected);
  }

  @Test
  void hedgesAtOnceOnlyWhileAReplacedCallHasNoAnswer() {
    var response = new CompletableFuture<Boolean>();
    policy.recordWin("a", response, 0);
    assertThat(isHedgeDue(0, 0)).isTrue();

    response.complete(true);

    assertThat(isHedgeDue(700, 0)).isFalse();
    assertThat(isHedgeDue(800, 0)).isTrue();
  }

  @Test
  void waitsLongerFor10SecondsAfterALoss() {
    policy.recordLoss("a", SECOND_NANOS, 0);

    assertThat(isHedgeDue(1400, 9 * SECOND_NANOS)).isFalse();
    assertThat(isHedgeDue(1600, 9 * SECOND_NANOS)).isTrue();
    assertThat(isHedgeDue(300, 11 * SECOND_NANOS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "4, true", "8, false"})
  void replacesAnOwnerThatLosesOften(int answersPerWin, boolean expected) {
    boolean isReplaced = false;
    for (int winCount = 0; winCount < 20; winCount++) {
      isReplaced |= policy.recordWin("a", new CompletableFuture<>(), 0);
      IntStream.range(0, answersPerWin).forEach(_ -> policy.recordAnswer("a"));
    }

    assertThat(isReplaced).isEqualTo(expected);
  }

  @Test
  void excludesATenthOfTheOwnersAndDoublesARepeatedExclusion() {
    var workers = new SlowWorkers();

    assertThat(List.of("a", "b", "c").stream().map(id -> workers.startExclusion(id, 20, 0)))
        .containsExactly(30 * SECOND_NANOS, 30 * SECOND_NANOS, 0L);
    assertThat(workers.startExclusion("a", 20, 40 * SECOND_NANOS)).isEqualTo(60 * SECOND_NANOS);
    assertThat(workers.startExclusion("a", 20, Duration.ofHours(1).toNanos()))
        .isEqualTo(30 * SECOND_NANOS);
  }

  private boolean isHedgeDue(int elapsedMillis, long nowNanos) {
    return policy.isHedgeDue(
        "a",
        new CallSample(elapsedMillis * NANOS_PER_MILLI, 0),
        1,
        List.of(new CallSample(0, 0)),
        nowNanos);
  }
}
