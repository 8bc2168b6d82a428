package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WideCommitScenarioTest {
  @Test
  void narrowCommitsDoNotStarveAWideOneWhileCompactionIsBehind() {
    Scenario.runScenario(
        TABLE.createDefinition(16, Map.of("max_sorted_runs", "8")),
        Duration.ofMillis(500),
        scenario -> {
          SimulatedNode gateway = scenario.findCommitter();
          var isRunning = new AtomicBoolean(true);
          var narrowCount = new AtomicInteger();
          List<CompletableFuture<?>> writers = new ArrayList<>();
          for (int index = 0; index < 32; index++) {
            long key = index;
            writers.add(
                scenario.cluster.startTask(() -> {
                  while (isRunning.get()) {
                    if (scenario.tryCommit(gateway, put(key, "v" + narrowCount.get()))) {
                      narrowCount.incrementAndGet();
                    }
                    scenario.cluster.getClient().sleep(Duration.ofMillis(10 * key));
                  }
                }));
          }
          scenario.sleepSeconds(10);
          assertThat(scenario.queryTable(table -> table.readHead().snapshot()).getBuckets())
              .anyMatch(bucket -> bucket.runs().size() >= 6);
          int initialCount = narrowCount.get();

          List<Boolean> outcomes = new ArrayList<>();
          for (int index = 0; index < 4; index++) {
            outcomes.add(scenario.tryCommit(gateway, putRange(100, 300, "v" + index)));
          }
          assertThat(outcomes).containsOnly(true);
          assertThat(narrowCount).hasValueGreaterThan(initialCount);
          isRunning.set(false);
          writers.forEach(CompletableFuture::join);
        });
  }
}
