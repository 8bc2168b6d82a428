package io.foldlake.server.owner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingMergeBudgetTest {
  private static final long LARGE_RUN_COUNT = 80_000;

  @Test
  void defersOnlyTheTablesWithoutPendingMergesUntilRunsAreReleased() {
    PendingMergeBudget budget = new PendingMergeBudget(50 << 20);
    budget.recordRunCount("first", 30_000, LARGE_RUN_COUNT);
    assertThat(budget.allowsPlan("second", LARGE_RUN_COUNT)).isTrue();
    budget.recordRunCount("second", 30_000, LARGE_RUN_COUNT);
    assertThat(budget.allowsPlan("third", LARGE_RUN_COUNT)).isFalse();
    assertThat(budget.allowsPlan("first", LARGE_RUN_COUNT)).isTrue();
    budget.recordRunCount("first", 0, LARGE_RUN_COUNT);
    assertThat(budget.allowsPlan("third", LARGE_RUN_COUNT)).isTrue();
  }

  @Test
  void admitsABoundedNumberOfSmallTablesWhileLargeOnesExceedTheBudget() {
    PendingMergeBudget budget = new PendingMergeBudget(50 << 20);
    budget.recordRunCount("large", LARGE_RUN_COUNT, LARGE_RUN_COUNT);
    for (int index = 0; index < 25; index++) {
      assertThat(budget.allowsPlan("small" + index, 512)).isTrue();
      budget.recordRunCount("small" + index, 512, 512);
    }
    assertThat(budget.allowsPlan("further", 512)).isFalse();
    budget.recordRunCount("small0", 0, 0);
    assertThat(budget.allowsPlan("further", 512)).isTrue();
    assertThat(budget.allowsPlan("further", LARGE_RUN_COUNT)).isFalse();
  }
}
