package io.foldlake.server.owner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PendingMergeBudgetTest {
  @Test
  void defersOnlyTheTablesWithoutPendingMergesUntilRunsAreReleased() {
    PendingMergeBudget budget = new PendingMergeBudget(50 << 20);
    budget.recordRunCount("first", 30_000);
    assertThat(budget.allowsPlan("second")).isTrue();
    budget.recordRunCount("second", 30_000);
    assertThat(budget.allowsPlan("third")).isFalse();
    assertThat(budget.allowsPlan("first")).isTrue();
    budget.recordRunCount("first", 0);
    assertThat(budget.allowsPlan("third")).isTrue();
  }
}
