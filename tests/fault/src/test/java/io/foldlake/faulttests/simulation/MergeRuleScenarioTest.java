package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.faulttests.simulation.History.Operation;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRescale;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Merge rules across compaction, spill files, refusals, failover and restore. */
class MergeRuleScenarioTest {
  private static Operation put(long key, String value, long number) {
    return new Operation(key, value, number);
  }

  private static Operation delete(long key, long number) {
    return new Operation(key, null, number);
  }

  private static void compactTable(Scenario scenario) {
    scenario.runTableTask(TableHandle::compactTable);
  }

  private static void restoreTable(Scenario scenario, long snapshotId) {
    scenario.runTableTask(table -> TableRestore.restoreTable(table, snapshotId, null, null));
  }

  @Test
  void restoresDeleteVersionsFromBeforeARescale() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long targetId =
              scenario.commitRows(
                  LongStream.range(0, 20)
                      .mapToObj(key -> delete(key, 3))
                      .toArray(Operation[]::new));
          scenario.runTableTask(table -> TableRescale.rescaleTable(table, 8, null));
          scenario.commitRows(
              LongStream.range(0, 40).mapToObj(key -> delete(key, 8)).toArray(Operation[]::new));
          restoreTable(scenario, targetId);

          scenario.commitRows(
              LongStream.range(0, 40)
                  .mapToObj(key -> put(key, "a", key % 2 == 0 ? 2 : 4))
                  .toArray(Operation[]::new));
          assertThat(scenario.scanRows(null).keySet())
              .containsExactlyElementsOf(
                  LongStream.range(0, 40)
                      .filter(key -> key >= 20 || key % 2 == 1)
                      .boxed()
                      .toList());
        });
  }

  @Test
  void ignoresOlderVersionAcrossCompactions() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          scenario.commitRows(put(1, "a", 9));
          compactTable(scenario);
          scenario.commitRows(put(1, "b", 5));
          compactTable(scenario);
          scenario.commitRows(delete(1, 5));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "a#9"));
          assertThat(scenario.readChanges()).containsExactly("+I 1=a#9");
        });
  }

  @Test
  void ignoresLateUpdateAfterCompactedDeleteOnNewOwner() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          scenario.commitRows(put(1, "a", 1), put(3, "c", 100));
          scenario.commitRows(delete(1, 7), delete(2, 7));
          compactTable(scenario);
          SimulatedNode committer = scenario.findCommitter();
          scenario.deposeCommitter(committer);
          scenario.cluster.getNetwork().healLinks();
          scenario.commitSequence(1, put(1, "late", 6), put(2, "tied", 7));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(3L, "c#100"));
          scenario.commitSequence(2, put(1, "new", 8));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "new#8", 3L, "c#100"));
        });
  }

  /** The commit is larger than the gateway's staging memory and than a large commit. */
  @ParameterizedTest
  @CsvSource({
    "VERSION,v59999#59999,v59999#59999",
    "FIRST_ROW,old#5,v30001#30001",
    "AGGREGATION,v0#1799970005,v59999#1349955000",
    "PARTIAL_UPDATE,v0#0,v59999#59999"
  })
  void mergesRepeatedKeysAcrossSpillFiles(Rule rule, String firstRow, String secondRow) {
    runScenario(
        rule,
        scenario -> {
          scenario.commitRows(put(1, "old", 5), put(2, "old", 5));
          List<Operation> operations = new ArrayList<>();
          for (int index = 0; index < 60_000; index++) {
            operations.add(put(1, "v" + (59_999 - index), 59_999 - index));
            operations.add(index == 30_000 ? delete(2, index) : put(2, "v" + index, index));
          }
          scenario.commitRows(operations.toArray(Operation[]::new));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, firstRow, 2L, secondRow));
        });
  }

  /** Starts a large commit of the keys 0 to 39, and runs {@code steps} during its first round. */
  private static void commitAroundSteps(Scenario scenario, long number, Runnable steps) {
    Scenario.HeldCall write = CommitDelayScenarioTest.holdNextDataWrite(scenario);
    List<Operation> operations =
        LongStream.range(0, 40)
            .mapToObj(key -> put(key, key < 10 ? "large" : "x".repeat(10_000), number))
            .toList();
    var commit =
        scenario.queryTable(
            table -> scenario.simulatedTable.submitCommit(table, null, 0, operations));
    write.arrival().join();
    steps.run();
    write.release().complete(null);
    Futures.join(commit);
  }

  @Test
  void mergesALargeCommitWithVersionsThatChangeDuringItsPreparation() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          commitAroundSteps(
              scenario,
              5,
              () -> scenario.commitRows(put(1, "newer", 9), delete(2, 9), put(3, "older", 1)));
          scenario.commitRows(put(1, "late", 8), put(2, "late", 9));
          assertThat(scenario.scanRows(null))
              .hasSize(39)
              .containsEntry(1L, "newer#9")
              .doesNotContainKey(2L)
              .containsEntry(3L, "large#5");
          compactTable(scenario);
        });
  }

  @Test
  void appliesALargeCommitAfterCompactionRemovedTheTombstoneOfItsBase() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long targetId = scenario.commitRows(put(100, "a", 1));
          scenario.commitRows(delete(1, 9));
          compactTable(scenario);
          commitAroundSteps(
              scenario,
              5,
              () -> {
                restoreTable(scenario, targetId);
                compactTable(scenario);
              });
          assertThat(scenario.scanRows(null).get(1L)).isEqualTo("large#5");
        });
  }

  @Test
  void keepsARowThatIsWrittenWhileALargeRestoreResetsItsDeleteVersion() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          commitAroundSteps(scenario, 5, () -> {});
          long targetId = scenario.commitRows(delete(100, 3), delete(101, 3));
          scenario.commitRows(delete(100, 8), delete(101, 8), delete(102, 8));
          long baseId =
              scenario.commitRows(
                  LongStream.range(0, 40)
                      .mapToObj(key -> put(key, "b", 6))
                      .toArray(Operation[]::new));
          compactTable(scenario);
          long attemptCount = scenario.cluster.sumCounter("large_commit_attempts");
          Scenario.HeldCall write = CommitDelayScenarioTest.holdNextDataWrite(scenario);
          var restore =
              scenario.cluster.startTask(() ->
                  scenario.runTableTask(
                      table -> TableRestore.restoreTable(table, targetId, baseId, null)));
          write.arrival().join();
          scenario.commitRows(put(1, "c", 9), put(100, "c", 9));
          write.release().complete(null);
          restore.join();

          scenario.commitRows(put(101, "d", 3), put(102, "d", 1));
          assertThat(scenario.cluster.sumCounter("large_commit_attempts"))
              .isGreaterThan(attemptCount);
          assertThat(scenario.scanRows(null))
              .hasSize(42)
              .containsEntry(1L, "large#5")
              .containsEntry(100L, "c#9")
              .containsEntry(102L, "d#1");
        });
  }

  @Test
  void refusesALargeCommitWhoseSumOverflowsOnlyOnALaterBase() {
    runScenario(
        Rule.AGGREGATION,
        scenario -> {
          assertFailure(
              ErrorCode.INVALID_ARGUMENT,
              () ->
                  commitAroundSteps(
                      scenario, 5, () -> scenario.commitRows(put(1, "a", Long.MAX_VALUE))));
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L);
        });
  }

  @Test
  void refusesOnlyOverflowingCommitsOfGroup() {
    runScenario(
        Rule.AGGREGATION,
        scenario -> {
          scenario.commitRows(put(1, "a", Long.MAX_VALUE - 10));
          // The third commit would overflow if the second, which does, were applied to key 2.
          List<List<Operation>> commits =
              List.of(
                  List.of(put(1, "b", 4)),
                  List.of(put(2, "bad", Long.MAX_VALUE), put(1, "bad", 7)),
                  List.of(put(2, "c", 1)),
                  List.of(put(1, "bad", 7)),
                  List.of(put(1, "d", 6)));
          List<CompletableFuture<CommitResult>> results =
              scenario.queryTable(table ->
                  commits.stream()
                      .map(commit -> scenario.simulatedTable.submitCommit(table, null, 0, commit))
                      .toList());
          IntStream.of(0, 2, 4).forEach(index -> Futures.join(results.get(index)));
          IntStream.of(1, 3)
              .forEach(index ->
                  assertFailure(
                      ErrorCode.INVALID_ARGUMENT, () -> Futures.join(results.get(index))));
          assertThat(scenario.cluster.sumCounter("refused_attempts")).isGreaterThan(2);
          assertThat(scenario.scanRows(null))
              .isEqualTo(Map.of(1L, "d#" + Long.MAX_VALUE, 2L, "c#1"));
        });
  }

  @Test
  void answersRetryOfSumAsDuplicateAndFreesSequenceOfRefusedCommit() {
    runScenario(
        Rule.AGGREGATION,
        scenario -> {
          scenario.commitSequence(1, put(1, "a", Long.MAX_VALUE));
          assertThat(scenario.commitSequence(1, put(1, "a", Long.MAX_VALUE)).isDuplicate())
              .isTrue();
          assertFailure(
              ErrorCode.INVALID_ARGUMENT, () -> scenario.commitSequence(2, put(1, "b", 1)));
          scenario.commitSequence(2, put(1, "c", -Long.MAX_VALUE));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "c#0"));
        });
  }

  @ParameterizedTest
  @EnumSource(names = "LAST_WRITE", mode = EnumSource.Mode.EXCLUDE)
  void restoresRowsPastRule(Rule rule) {
    runScenario(
        rule,
        scenario -> {
          long snapshotId = scenario.commitRows(put(1, "a", 1), put(2, "b", 2), put(3, "c", 3));
          scenario.commitRows(delete(1, 50), put(1, "x", 60), delete(2, 70), put(4, "y", 80));
          restoreTable(scenario, snapshotId);
          assertThat(scenario.scanRows(null)).isEqualTo(scenario.scanRows(snapshotId));
        });
  }

  @Test
  void restoresVersionsOfDeletes() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long snapshotId = scenario.commitRows(delete(1, 5), delete(2, 5));
          scenario.commitRows(put(1, "x", 99), delete(2, 99), put(3, "x", 99), delete(4, 99));
          compactTable(scenario);
          restoreTable(scenario, snapshotId);
          compactTable(scenario);
          scenario.commitRows(
              Stream.of(1, 2, 3, 4).map(key -> put(key, "a", 4)).toArray(Operation[]::new));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(3L, "a#4", 4L, "a#4"));
          scenario.commitRows(put(1, "b", 6), put(2, "b", 6));
          assertThat(scenario.scanRows(null)).containsEntry(1L, "b#6").containsEntry(2L, "b#6");
        });
  }

  @Test
  void appliesTheLeastVersionAfterARestoreUnlessTheTargetHadDeletedIt() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long targetId = scenario.commitRows(delete(3, Long.MIN_VALUE));
          scenario.commitRows(
              put(1, "a", 5), delete(2, Long.MIN_VALUE), put(3, "c", 5), put(4, "d", 5));
          restoreTable(scenario, targetId);
          scenario.commitRows(put(4, "least", Long.MIN_VALUE));
          compactTable(scenario);
          scenario.cluster.cutPower();
          scenario.cluster.awaitStart();
          scenario.commitSequence(
              1,
              put(1, "least", Long.MIN_VALUE),
              put(2, "least", Long.MIN_VALUE),
              put(3, "least", Long.MIN_VALUE));
          assertThat(scenario.scanRows(null)).containsOnlyKeys(1L, 2L, 4L);
        });
  }

  /** The larger value makes the restore spill. */
  @ParameterizedTest
  @CsvSource({"1", "100000"})
  void restoresADeleteVersionWithoutDeletingARowThatFollowsTheBase(int valueLength) {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long targetId =
              scenario.commitRows(
                  LongStream.range(10, 16)
                      .mapToObj(key -> put(key, "a".repeat(valueLength), 1))
                      .toArray(Operation[]::new));
          long baseId =
              scenario.commitRows(
                  LongStream.range(0, 16)
                      .mapToObj(key -> delete(key, 5))
                      .toArray(Operation[]::new));
          scenario.commitRows(
              LongStream.range(1, 10)
                  .mapToObj(key -> put(key, "later", 9))
                  .toArray(Operation[]::new));
          scenario.runTableTask(table -> TableRestore.restoreTable(table, targetId, baseId, null));
          scenario.commitRows(put(0, "low", 1));
          assertThat(scenario.scanRows(null))
              .containsOnlyKeys(LongStream.range(0, 16).boxed().toList());
        });
  }

  /** The restored row exceeds two chunks, so its fetch reduces the spilled blocks of its range. */
  @Test
  void keepsRowsThatFollowTheBaseBesideALargeRestoredRow() {
    runScenario(
        Rule.VERSION,
        scenario -> {
          long targetId = scenario.commitRows(put(100, "a".repeat(140_000), 1));
          long baseId =
              scenario.commitRows(
                  LongStream.range(0, 1000)
                      .mapToObj(key -> delete(key, 5))
                      .toArray(Operation[]::new));
          scenario.commitRows(
              LongStream.range(0, 1000)
                  .mapToObj(key -> put(key, "later", 9))
                  .toArray(Operation[]::new));
          scenario.runTableTask(table -> TableRestore.restoreTable(table, targetId, baseId, null));
          assertThat(scenario.scanRows(null).size()).isEqualTo(1000);
        });
  }
}
