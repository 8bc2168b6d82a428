package io.foldlake.faulttests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.RowBatchBuilder;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LookupLimitScenarioTest {
  @Test
  void answersRequestsThatExceedTheLimitOnlyTogetherWhenOwnersAreLate() {
    Scenario.runWideScenario(
        2,
        scenario -> {
          scenario.commitRows(Scenario.putRange(0, 1500, "x".repeat(1000)));
          scenario.cluster.waitUntil(
              "the table has two owners",
              () -> Set.copyOf(scenario.queryTable(TableHandle::getBucketOwners)).size() == 2);
          scenario.cluster.getNetwork().setAddedDelay(Duration.ofMillis(25));
          List<Integer> rowCounts =
              scenario.callTable(
                  scenario.findCommitter(),
                  table -> {
                    // Each request has 200 KB of rows, and the limit is 256 KiB.
                    var responses =
                        LongStream.range(0, 5)
                            .mapToObj(index -> {
                              var keys =
                                  new RowBatchBuilder(
                                      table.getDefinition().schema().getKeyColumns());
                              LongStream.range(200 * index, 200 * index + 200)
                                  .forEach(key -> keys.addRow(key));
                              return table.lookUpRows(null, keys.buildBatch());
                            })
                            .toList();
                    return responses.stream()
                        .map(response -> Futures.join(response).result().rows().rowCount())
                        .toList();
                  });
          assertThat(rowCounts).containsExactly(200, 200, 200, 200, 200);
        });
  }
}
