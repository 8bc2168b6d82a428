package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.coordinator.Requester;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Data that nothing releases. */
class UnboundedRetentionScenarioTest {
  @Test
  void dropsTombstonesWithoutAVersionInAFullCompaction() {
    AtomicLong dataBytes = new AtomicLong();
    runScenario(
        Rule.VERSION,
        scenario -> {
          scenario.commitRows(new History.Operation(1, "a", 5L));
          scenario.runTableTask(table -> TableRestore.restoreTable(table, 0, null, null));
          scenario.runTableTask(TableHandle::compactTable);
          dataBytes.set(scenario.queryTable(table -> table.readHead().snapshot().sumDataBytes()));
        });
    assertThat(dataBytes).hasValue(0);
  }

  @Test
  @ExpectedToFail(
      value = "K26: a reader can renew a pin without limit",
      withExceptions = AssertionError.class)
  void limitsARenewedPinByConsumerMaxLag() {
    AtomicLong changelogFloor = new AtomicLong();
    runScenario(
        Map.of("snapshot_retention", "1s", "changelog_retention", "1s", "consumer_max_lag", "5s"),
        scenario -> {
          for (int round = 0; round < 10; round++) {
            if (scenario.readState().snapshotFloor() == 0) {
              scenario.callCoordinator((coordinator, tableId) ->
                  coordinator.updateClientPin(
                      tableId,
                      "client:export",
                      0L,
                      Duration.ofSeconds(4),
                      null,
                      new Requester("reader", false, null, null)));
            }
            scenario.commitRows(Scenario.put(1, "a"));
            scenario.sleepSeconds(2);
          }
          changelogFloor.set(scenario.readState().changelogFloor());
          scenario.sleepSeconds(5);
        });
    assertThat(changelogFloor).hasPositiveValue();
  }
}
