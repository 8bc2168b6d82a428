package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static io.foldlake.faulttests.simulation.Scenario.runWideScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitConflictException;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRescale;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.Snapshot;
import io.foldlake.table.metadata.TableAlteration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that span a split of the buckets. {@link SimulationTest} adds random faults. */
class RescaleScenarioTest {
  private static final Duration COMPACTION_DELAY = Duration.ofSeconds(20);

  private static Snapshot readHead(Scenario scenario) {
    return scenario.queryTable(table -> table.readHead().snapshot());
  }

  private static void splitBuckets(TableHandle table, int bucketCount) {
    Futures.join(table.alterTable(TableAlteration.createSplit(bucketCount), null));
  }

  private static Snapshot rescaleTable(Scenario scenario, int bucketCount) {
    return scenario.queryTable(table -> TableRescale.rescaleTable(table, bucketCount, null));
  }

  /** Stages {@code operations}, and submits them after {@code beforeSubmission}. */
  private static void commitRows(
      Scenario scenario,
      TableHandle table,
      Consumer<CommitBuilder> beforeSubmission,
      History.Operation... operations) {
    try (CommitBuilder commit = table.beginCommit(null, 0)) {
      scenario.simulatedTable.appendOperations(commit, List.of(operations), 10);
      beforeSubmission.accept(commit);
      Futures.join(commit.submitCommit());
    }
  }

  @Test
  void reportsNoRefusalAfterItHasDoubledTheBuckets() {
    runWideScenario(
        1,
        scenario -> {
          scenario.commitRows(putRange(0, 200, "x"));
          var hasSplit = new AtomicBoolean();
          scenario.cluster.setInterceptor(call -> {
            if (call.getMethodName().equals("getTable") && hasSplit.get()) {
              throw new FoldlakeException(
                  ErrorCode.TEMPORARILY_REFUSED, "injected loss of the quorum");
            }
            hasSplit.compareAndSet(false, call.getMethodName().equals("updateHead"));
            return call.invokeMethod();
          });

          Scenario.assertFailure(
              ErrorCode.COMMIT_UNKNOWN,
              () ->
                  scenario.callTable(
                      scenario.cluster.chooseNode(),
                      table -> TableRescale.rescaleTable(table, 4, null)));
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          assertThat(readHead(scenario).getBuckets()).hasSize(2);
        });
  }

  @Test
  void getsMoreOwnersThanItsInitialBucketsWhileNoCommitWaitsASecond() {
    runWideScenario(
        1,
        scenario -> {
          for (int start = 0; start < 4000; start += 200) {
            scenario.commitRows(putRange(start, start + 200, "x".repeat(1000)));
          }
          CompletableFuture<?> rescale =
              scenario.cluster.startTask(() -> rescaleTable(scenario, 8));
          long sequence = 0;
          while (!rescale.isDone()) {
            long startNanos = scenario.cluster.getClient().getNanoTime();
            sequence++;
            scenario.commitSequence(
                scenario.cluster.chooseNode(),
                sequence,
                putRange(7 * sequence, 7 * sequence + 20, "v" + sequence));
            assertThat(Duration.ofNanos(scenario.cluster.getClient().getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(1));
            scenario.cluster.getClient().sleep(Duration.ofMillis(200));
          }
          rescale.join();

          assertThat(sequence).isGreaterThan(3);
          scenario.cluster.waitUntil(
              "the table has four owners",
              () -> Set.copyOf(scenario.queryTable(TableHandle::getBucketOwners)).size() == 4);
          assertThat(readHead(scenario).getBuckets())
              .hasSize(8)
              .allMatch(bucket -> bucket.liveRowCount() > 400 && bucket.liveRowCount() < 600);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 6, 8192})
  void refusesACountThatIsNoMultipleByAPowerOfTwo(int bucketCount) {
    runScenario(
        Map.of(),
        scenario -> {
          assertFailure(ErrorCode.INVALID_ARGUMENT, () -> rescaleTable(scenario, bucketCount));
          assertThat(rescaleTable(scenario, 2).getSnapshotId()).isZero();
        });
  }

  @Test
  void appliesARepeatedSplitOnce() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.runTableTask(table -> splitBuckets(table, 2));
          scenario.runTableTask(table -> splitBuckets(table, 2));
          assertThat(readHead(scenario).getBuckets()).hasSize(4);
        });
  }

  @Test
  void appliesACommitThatWasStagedBeforeTwoSplits() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 50, "old"));
          scenario.runTableTask(table ->
              commitRows(
                  scenario,
                  table,
                  _ -> TableRescale.rescaleTable(table, 8, null),
                  putRange(25, 75, "new")));
          assertThat(scenario.scanRows(null))
              .hasSize(75)
              .allSatisfy((key, value) -> assertThat(value).isEqualTo(key < 25 ? "old" : "new"));
        });
  }

  @Test
  void refusesACommitThatSpilledBeforeASplit() {
    runScenario(
        Map.of(),
        scenario -> {
          History.Operation[] rows = putRange(0, 50, "x".repeat(1000));
          assertFailure(
              ErrorCode.TEMPORARILY_REFUSED,
              () ->
                  scenario.callTable(
                      scenario.findCommitter(),
                      table -> {
                        commitRows(scenario, table, _ -> splitBuckets(table, 2), rows);
                        return true;
                      }));
          assertThat(scenario.scanRows(null)).isEmpty();
          scenario.commitRows(rows);
          assertThat(scenario.scanRows(null)).hasSize(50);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesWithABaseFromBeforeASplit(boolean isRewritten) {
    runScenario(
        Map.of(),
        COMPACTION_DELAY,
        scenario -> {
          long baseId = scenario.commitRows(putRange(0, 50, "old"));
          scenario.commitRows(put(1, "before"));
          scenario.runTableTask(table -> splitBuckets(table, 2));
          scenario.commitRows(put(2, "after"));
          if (isRewritten) {
            rescaleTable(scenario, 8);
          }

          scenario.runTableTask(table -> {
            for (long key : List.of(1L, 2L)) {
              assertThatThrownBy(() ->
                      commitRows(
                          scenario,
                          table,
                          commit -> commit.setBaseSnapshot(baseId),
                          put(key, "lost")))
                  .isInstanceOf(CommitConflictException.class);
            }
            commitRows(
                scenario, table, commit -> commit.setBaseSnapshot(baseId), putRange(3, 60, "new"));
          });
          assertThat(readHead(scenario).hasSharedSlices()).isEqualTo(!isRewritten);
          assertThat(scenario.scanRows(null))
              .hasSize(60)
              .containsEntry(1L, "before")
              .containsEntry(3L, "new");
        });
  }

  @Test
  void restoresASnapshotWithFewerBuckets() {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.commitRows(putRange(0, 50, "old"));
          long targetId = scenario.commitRows(delete(1), delete(2));
          rescaleTable(scenario, 8);
          scenario.commitRows(putRange(40, 60, "new"));
          scenario.commitRows(put(1, "new"), delete(3));

          TableRestore.Result result =
              scenario.queryTable(
                  table -> TableRestore.restoreTable(table, targetId, null, "restore"));

          assertThat(scenario.scanRows(null)).hasSize(48).isEqualTo(scenario.scanRows(targetId));
          assertThat(List.of(result.upsertCount(), result.deleteCount())).containsExactly(11L, 11L);
        });
  }

  @Test
  void completesAFullCompactionThatBeganBeforeASplit() {
    runScenario(
        Map.of(),
        COMPACTION_DELAY,
        scenario -> {
          scenario.commitRows(putRange(0, 50, "old"));
          scenario.commitRows(putRange(0, 30, "new"));
          CompletableFuture<?> compaction =
              scenario.cluster.startTask(() -> scenario.runTableTask(TableHandle::compactTable));
          scenario.sleepSeconds(1);
          scenario.runTableTask(table -> splitBuckets(table, 2));
          compaction.join();

          Snapshot head = readHead(scenario);
          assertThat(head.getBuckets())
              .hasSize(4)
              .allMatch(bucket ->
                  bucket.isFullyMerged(head.getDefinition()) && !bucket.hasSharedSlices());
        });
  }

  @Test
  void rewritesAndDeletesTheSharedFilesAfterACrashWithoutARequest() {
    runScenario(
        Scenario.SHORT_RETENTION,
        COMPACTION_DELAY,
        scenario -> {
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.setConsumer(tableId, "reader", 0));
          scenario.commitRows(putRange(0, 50, "old"));
          scenario.runTableTask(TableHandle::compactTable);
          scenario.runTableTask(table -> splitBuckets(table, 2));
          Snapshot split = readHead(scenario);
          String sharedName =
              split
                  .getBuckets()
                  .getFirst()
                  .runs()
                  .getFirst()
                  .slices()
                  .getFirst()
                  .file()
                  .getName(scenario.readState().tableId());
          assertThat(split.hasSharedSlices()).isTrue();

          scenario.cluster.getNodes().forEach(node -> node.crashNode(true, Duration.ofSeconds(1)));
          scenario.sleepSeconds(120);

          assertThat(readHead(scenario).hasSharedSlices()).isFalse();
          scenario.runTableTask(TableHandle::expireSnapshots);
          SimulatedNode node = scenario.findCommitter();
          String tableId = scenario.readState().tableId();
          List<String> storedNames = scenario.callTable(node, _ -> node.getStore().list(tableId));
          assertThat(storedNames).isNotEmpty().doesNotContain(sharedName);
        });
  }
}
