package io.foldlake.server.committer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentWorkersTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final CompletableFuture<Boolean> ANSWERED =
      CompletableFuture.completedFuture(true);

  private final SilentWorkers workers = new SilentWorkers();

  @Test
  void recoversOnceTheCallSucceededAndTheSuspicionEnded() {
    CompletableFuture<Boolean> call = new CompletableFuture<>();
    workers.recordSilence("a", call, 0);
    assertThat(workers.takeRecoveredWorkers(_ -> true, SECOND_NANOS)).isEmpty();
    call.complete(true);
    assertThat(workers.takeRecoveredWorkers(_ -> false, SECOND_NANOS)).isEmpty();
    assertThat(workers.takeRecoveredWorkers(_ -> true, SECOND_NANOS)).containsExactly("a");
    assertThat(workers.takeRecoveredWorkers(_ -> true, SECOND_NANOS)).isEmpty();
  }

  @Test
  void doesNotRecoverAfterAFailureOrALongSilence() {
    workers.recordSilence("reset", CompletableFuture.failedFuture(new IllegalStateException()), 0);
    workers.recordSilence("failed", ANSWERED, 0);
    workers.recordFailure("failed");
    assertThat(workers.takeRecoveredWorkers(_ -> true, SECOND_NANOS)).isEmpty();
    workers.recordSilence("paused", ANSWERED, SECOND_NANOS);
    assertThat(workers.takeRecoveredWorkers(_ -> true, 12 * SECOND_NANOS)).isEmpty();
  }

  @Test
  void doesNotRecoverTwiceInQuickSuccession() {
    workers.recordSilence("a", ANSWERED, 0);
    assertThat(workers.takeRecoveredWorkers(_ -> true, 0)).containsExactly("a");
    workers.recordSilence("a", ANSWERED, 2 * SECOND_NANOS);
    assertThat(workers.takeRecoveredWorkers(_ -> true, 2 * SECOND_NANOS)).isEmpty();
    workers.recordSilence("a", ANSWERED, 30 * SECOND_NANOS);
    assertThat(workers.takeRecoveredWorkers(_ -> true, 30 * SECOND_NANOS)).containsExactly("a");
  }
}
