package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.TableHandle;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which snapshot a lookup reads, with and without a read of the head. */
class LookupScenarioTest {
  private static final List<String> HEAD_READS = List.of("getTable");
  private static final List<Long> KEYS = List.of(1L);

  /** An open handle, whose calls need no read of the table's name. */
  private record Handle(Scenario scenario, SimulatedNode node, TableHandle table) {
    /** Returns a handle whose gateway follows the committer. */
    static Handle openHandle(Scenario scenario, SimulatedNode node) {
      scenario.callTable(node, TableHandle::getBucketOwners);
      return new Handle(scenario, node, scenario.callTable(node, table -> table));
    }

    String lookUpLatest() {
      return scenario
          .cluster
          .callGateway(node, _ -> TABLE.lookUpRows(table, null, 0, KEYS))
          .rows()
          .get(1L);
    }

    String lookUpRecent(long minSnapshotId) {
      return scenario
          .cluster
          .callGateway(node, _ -> TABLE.lookUpRecentRows(table, minSnapshotId, KEYS))
          .rows()
          .get(1L);
    }
  }

  private static long commitValue(Scenario scenario, String value) {
    return scenario.sendCommit(scenario.findCommitter(), null, 0, put(1, value)).snapshotId();
  }

  @Test
  void answersFromTheKnownHeadOnlyWhileItFollowsTheCommitter() {
    runScenario(
        Map.of(),
        scenario -> {
          long snapshotId = commitValue(scenario, "old");
          Handle handle =
              Handle.openHandle(scenario, scenario.findOtherNode(scenario.findCommitter()));
          assertThat(handle.lookUpLatest()).isEqualTo("old");

          scenario.cluster.setInterceptor(call -> {
            if (call.node.equals(handle.node) && HEAD_READS.contains(call.getMethodName())) {
              throw new FoldlakeException(ErrorCode.TEMPORARILY_REFUSED, "no coordinator answers");
            }
            return call.invokeMethod();
          });
          assertThat(handle.lookUpRecent(snapshotId)).isEqualTo("old");
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, handle::lookUpLatest);
          scenario.sleepSeconds(10);
          assertFailure(ErrorCode.TEMPORARILY_REFUSED, () -> handle.lookUpRecent(snapshotId));
        });
  }

  @Test
  void readsNoPreparedSnapshotBeforeItsPublication() {
    runScenario(
        Map.of(),
        scenario -> {
          long snapshotId = commitValue(scenario, "old");
          Scenario.HeldCall update = scenario.holdNextCall("updateHead");
          var commit = scenario.cluster.startTask(() -> commitValue(scenario, "new"));
          update.arrival().join();

          for (SimulatedNode node : scenario.cluster.getNodes()) {
            Handle handle = Handle.openHandle(scenario, node);
            assertThat(handle.lookUpLatest()).isEqualTo("old");
            assertThat(handle.lookUpRecent(snapshotId)).isEqualTo("old");
            assertFailure(ErrorCode.SNAPSHOT_NOT_FOUND, () -> handle.lookUpRecent(snapshotId + 1));
          }
          update.release().complete(null);
          commit.join();
        });
  }
}
