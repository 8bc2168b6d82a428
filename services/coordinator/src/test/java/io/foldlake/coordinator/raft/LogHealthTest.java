package io.foldlake.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class LogHealthTest {
  private final LogHealth health = new LogHealth();

  private void observeTerms(long currentTerm, long storedTerm, int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      health.addSample(0, 0);
      health.checkTerms(currentTerm, storedTerm);
    }
  }

  @Test
  void acceptsSlowWritesOfSuccessiveTerms() {
    for (long term = 1; term <= 10; term++) {
      observeTerms(term, term - 1, 10);
      observeTerms(term, term, 40);
    }
    assertThat(health.hasFailed()).isFalse();
  }

  @Test
  void failsWhenATermStaysUnstored() {
    observeTerms(2, 1, 40);
    assertThatThrownBy(health::requireNoFailure).hasMessageContaining("term=2 was not stored");
  }
}
