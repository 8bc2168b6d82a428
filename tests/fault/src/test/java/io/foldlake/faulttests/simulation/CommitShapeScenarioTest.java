package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.TABLE;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.getBucket;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Histories in which one commit or bucket could hold back the others. */
class CommitShapeScenarioTest {
  @Test
  void publishesOtherCommitsWhileTheBeforeImagesOfASmallDeleteAreWritten() {
    Scenario.runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(Scenario.putRange(0, 60, "x".repeat(10_000)));
          scenario.sleepSeconds(2);
          SimulatedNode gateway = scenario.cluster.chooseNode();
          History.Operation[] deletes =
              LongStream.range(0, 60).mapToObj(Scenario::delete).toArray(History.Operation[]::new);
          Scenario.HeldCall upload = scenario.holdNextCall("put");
          CompletableFuture<?> deletion =
              scenario.cluster.startTask(() -> scenario.sendCommit(gateway, null, 0, deletes));
          upload.arrival().join();

          scenario.sendCommit(gateway, null, 0, Scenario.put(100, "small"));

          assertThat(scenario.scanRows(null)).hasSize(61);
          upload.release().complete(null);
          deletion.join();
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(100L, "small"));
        });
  }

  private static final String FILLER = "x".repeat(300);

  @Test
  void publishesSmallCommitsWhileLargeCommitIsPrepared() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(put(1, "a"), put(2, "a"), put(3, "a"), put(4, "a"));
          Scenario.HeldCall write = scenario.holdNextCall("put");
          CompletableFuture<CommitResult> large =
              submitLargeCommit(
                  scenario,
                  put(1, "L"),
                  put(2, "L"),
                  put(3, "L"),
                  delete(4),
                  delete(5),
                  put(6, "L"));
          write.arrival().join();
          long smallSnapshotId =
              scenario.commitRows(put(1, "b"), delete(2), delete(4), put(5, "b"), put(6, "b"));
          int earlierChangeCount = scenario.readChanges().size();
          assertThat(large).isNotDone();

          write.release().complete(null);

          assertThat(large.join().snapshotId()).isGreaterThan(smallSnapshotId);
          assertThat(
                  scenario.readChanges().stream()
                      .skip(earlierChangeCount)
                      .filter(change -> !change.endsWith(FILLER)))
              .containsExactlyInAnyOrder(
                  "-U 1=b", "+U 1=L", "+I 2=L", "-U 3=a", "+U 3=L", "-D 5=b", "-U 6=b", "+U 6=L");
        });
  }

  @Test
  void keepsLargeCommitThroughCompactionExpiryAndOrphanCollection() {
    runScenario(
        Map.of("snapshot_retention", "1s"),
        scenario -> {
          scenario.commitRows(put(1, "a"), put(2, "a"));
          Scenario.HeldCall write = scenario.holdNextCall("put");
          CompletableFuture<CommitResult> large =
              submitLargeCommit(scenario, put(1, "L"), put(2, "L"));
          write.arrival().join();
          scenario.commitRows(delete(2));
          scenario.runTableTask(TableHandle::compactTable);
          scenario.sleepSeconds(3);
          scenario.runTableTask(TableHandle::expireSnapshots);
          assertThat(scenario.readState().snapshotFloor()).isLessThanOrEqualTo(1);

          write.release().complete(null);

          assertThat(scenario.scanRows(large.join().snapshotId()))
              .containsEntry(1L, "L")
              .containsEntry(2L, "L");
          assertThat(scenario.readChanges()).contains("-U 1=a", "+I 2=L");
          scenario.sleepSeconds(3);
          scenario.runTableTask(TableHandle::expireSnapshots);
        });
  }

  @Test
  void publishesCommitsToOtherBucketsWhileOneBucketIsDelayed() {
    runScenario(
        Map.of("max_sorted_runs", "4"),
        Duration.ofHours(1),
        scenario -> {
          for (int count = 0; count < 4; count++) {
            scenario.commitRows(put(1, "a"));
          }
          SimulatedNode gateway = scenario.cluster.chooseNode();
          CompletableFuture<CommitResult> delayed =
              scenario.callTable(
                  gateway, table -> TABLE.submitCommit(table, null, 0, List.of(put(1, "b"))));
          long otherKey =
              LongStream.range(2, 100)
                  .filter(key -> getBucket(key) != getBucket(1))
                  .findFirst()
                  .orElseThrow();

          scenario.sendCommit(gateway, null, 0, put(otherKey, "b"));

          assertThat(delayed).isNotDone();
          Scenario.assertFailure(ErrorCode.BACKPRESSURE, () -> Futures.join(delayed));
        });
  }

  private static CompletableFuture<CommitResult> submitLargeCommit(
      Scenario scenario, History.Operation... operations) {
    List<History.Operation> rows = new ArrayList<>(List.of(operations));
    rows.addAll(List.of(putRange(100, 1100, FILLER)));
    return scenario.callTable(
        scenario.cluster.chooseNode(), table -> TABLE.submitCommit(table, null, 0, rows));
  }
}
