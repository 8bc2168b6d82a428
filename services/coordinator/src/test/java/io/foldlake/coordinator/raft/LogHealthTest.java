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

  /** The majority syncs each entry at once, and the next entry follows the leader's sync. */
  private boolean isSlownessReported(int samplesPerSync) {
    boolean isReported = false;
    for (int sample = 0; sample < 60; sample++) {
      health.addSample(sample / samplesPerSync, sample / samplesPerSync + 1);
      isReported |= health.takeSlownessReport();
    }
    return isReported;
  }

  @Test
  void reportsALeaderWhoseSyncsTakeSeveralSamples() {
    assertThat(isSlownessReported(3)).isTrue();
  }

  @Test
  void acceptsALeaderThatSyncsWithinASample() {
    assertThat(isSlownessReported(1)).isFalse();
  }
}
