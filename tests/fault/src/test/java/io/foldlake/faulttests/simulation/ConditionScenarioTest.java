package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.WRITER_ID;
import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static io.foldlake.faulttests.simulation.Scenario.runScenario;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.foldlake.common.ErrorCode;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.Futures;
import io.foldlake.server.ServerSettings;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.CommitConflictException;
import io.foldlake.server.api.CommitResult;
import io.foldlake.server.api.TableHandle;
import io.foldlake.server.api.TableRestore;
import io.foldlake.table.metadata.WriterCommit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits with a base snapshot. */
class ConditionScenarioTest {
  private static final Duration HOLD_TIME = Duration.ofMillis(600);

  private static CompletableFuture<CommitResult> submitCommit(
      Scenario scenario,
      String writerId,
      long sequence,
      Consumer<CommitBuilder> setUp,
      History.Operation... operations) {
    return scenario.callTable(
        scenario.findCommitter(),
        table -> {
          try (CommitBuilder commit = table.beginCommit(writerId, sequence)) {
            setUp.accept(commit);
            scenario.simulatedTable.appendOperations(
                commit, table.getDefinition(), List.of(operations), 10);
            return commit.submitCommit();
          }
        });
  }

  private static Consumer<CommitBuilder> setBase(long snapshotId) {
    return commit -> commit.setBaseSnapshot(snapshotId);
  }

  private static Consumer<CommitBuilder> setBaseAndHold(long snapshotId) {
    return setBase(snapshotId).andThen(commit -> commit.holdWritersOnConflict(HOLD_TIME));
  }

  private static CommitResult commitIfUnchanged(
      Scenario scenario, long sequence, long baseId, History.Operation... operations) {
    return Futures.join(submitCommit(scenario, WRITER_ID, sequence, setBase(baseId), operations));
  }

  private static CommitConflictException awaitConflict(CompletableFuture<CommitResult> result) {
    var conflict = catchThrowableOfType(CommitConflictException.class, () -> Futures.join(result));
    assertThat(conflict).isNotNull();
    return conflict;
  }

  private static long[] awaitConflictingKeys(CompletableFuture<CommitResult> result) {
    RowBatch keys = awaitConflict(result).findKeys();
    return Arrays.copyOf(((LongColumn) keys.columns().getFirst()).values(), keys.rowCount());
  }

  /** Keeps a round with {@code operation} in flight during {@code submissions}. */
  private static <T> T submitDuringRound(
      Scenario scenario, History.Operation operation, Supplier<T> submissions) {
    Scenario.HeldCall update = scenario.holdNextCall("updateHead");
    var _ = submitCommit(scenario, null, 0, _ -> {}, operation);
    update.arrival().join();
    T results = submissions.get();
    scenario.cluster.getClient().sleep(ServerSettings.GROUP_INTERVAL.multipliedBy(2));
    update.release().complete(null);
    return results;
  }

  /** The values make a commit in memory, a spilled one, and a large one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 10_000})
  void appliesNoRowIfOneOwnerFindsAChangedKey(int valueLength) {
    runScenario(
        Map.of(),
        scenario -> {
          scenario.growToTwoOwners();
          String value = "n".repeat(valueLength);
          long sequence = 0;
          for (History.Operation change :
              List.of(
                  put(131, "updated"), put(132, "updated"), delete(133), put(160, "inserted"))) {
            long baseId = scenario.readState().headSnapshotId();
            Map<Long, String> expected =
                scenario.scanRows(scenario.commitRows(change, put(0, "unrelated")));

            assertThat(
                    awaitConflictingKeys(
                        submitCommit(
                            scenario,
                            WRITER_ID,
                            ++sequence,
                            setBase(baseId),
                            putRange(130, 170, value))))
                .containsExactly(change.key());
            assertThat(scenario.scanRows(null)).isEqualTo(expected);
          }
          long baseId = scenario.readState().headSnapshotId();
          scenario.commitRows(put(1, "unrelated"));
          commitIfUnchanged(scenario, sequence + 1, baseId, putRange(130, 170, value));
          assertThat(scenario.scanRows(null).values()).filteredOn(value::equals).hasSize(40);
        });
  }

  @Test
  void findsAChangeDuringTheEarlyRoundsOfALargeCommit() {
    runScenario(
        Map.of(),
        scenario -> {
          Scenario.HeldCall write = scenario.holdNextCall("put");
          var large =
              submitCommit(scenario, WRITER_ID, 1, setBase(0), putRange(0, 1000, "L".repeat(300)));
          write.arrival().join();
          scenario.commitRows(put(7, "small"));
          write.release().complete(null);

          assertThat(awaitConflictingKeys(large)).containsExactly(7);
          assertThat(scenario.readChanges()).containsExactly("+I 7=small");
        });
  }

  @Test
  void comparesRowsAcrossRewritesCompactionsAndRestores() {
    runScenario(
        Map.of(),
        scenario -> {
          long baseId = scenario.commitRows(put(1, "a"), put(2, "a"), put(3, "a"), put(5, "a"));
          long changedId = scenario.commitRows(put(1, "a"), put(2, "b"), delete(3), put(4, "b"));
          scenario.runTableTask(table -> TableRestore.restoreTable(table, baseId, null, null));
          scenario.commitRows(delete(5));
          scenario.runTableTask(TableHandle::compactTable);

          assertThat(
                  awaitConflictingKeys(
                      submitCommit(
                          scenario, WRITER_ID, 1, setBase(changedId), putRange(1, 7, "c"))))
              .containsExactlyInAnyOrder(2, 3, 4, 5);
          commitIfUnchanged(scenario, 2, baseId, putRange(1, 5, "c"));
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "c", 2L, "c", 3L, "c", 4L, "c"));
        });
  }

  @Test
  void ignoresAnAddedColumn() {
    runScenario(
        Map.of(),
        scenario -> {
          long baseId = scenario.commitRows(putRange(0, 8, "a"));
          scenario.queryTable(
              table -> Futures.join(table.alterTable(SchemaScenarioTest.ADD_COLUMN, null)));
          scenario.commitRows(putRange(1, 8, "b"));
          scenario.runTableTask(TableHandle::compactTable);

          commitIfUnchanged(scenario, 1, baseId, put(0, "c"));
          assertFailure(
              ErrorCode.CONFLICT, () -> commitIfUnchanged(scenario, 2, baseId, put(1, "c")));
        });
  }

  @Test
  void votesAfterTheRoundsInFlightAndFailsNoOtherCommit() {
    runScenario(
        Map.of(),
        scenario -> {
          var results =
              submitDuringRound(
                  scenario,
                  put(1, "in flight"),
                  () ->
                      List.of(
                          submitCommit(scenario, "a", 1, setBase(0), put(1, "a"), put(2, "a")),
                          submitCommit(scenario, "b", 1, _ -> {}, put(2, "b")),
                          submitCommit(scenario, "c", 1, setBase(0), put(2, "c")),
                          submitCommit(scenario, "a", 2, _ -> {}, put(2, "a2"))));

          assertThat(awaitConflictingKeys(results.getFirst())).containsExactly(1);
          assertThat(results.subList(1, 4))
              .allMatch(result -> Futures.join(result).snapshotId() == 2);
          assertThat(scenario.readChanges())
              .containsExactly("+I 1=in flight", "+I 2=c", "-U 2=c", "+U 2=b", "-U 2=b", "+U 2=a2");
        });
  }

  @Test
  void comparesWithTheEarlierCommitsOfItsGroup() {
    runScenario(
        Map.of(),
        scenario -> {
          long baseId = scenario.commitRows(put(1, "old"), put(2, "old"), put(3, "old"));
          var results =
              submitDuringRound(
                  scenario,
                  put(0, "x"),
                  () ->
                      List.of(
                          submitCommit(
                              scenario, "a", 1, setBase(baseId), put(1, "a"), put(2, "old")),
                          submitCommit(scenario, "b", 1, setBase(baseId), put(1, "b")),
                          submitCommit(scenario, "c", 1, setBase(baseId), put(2, "c")),
                          submitCommit(scenario, "c", 2, _ -> {}, put(2, "c2")),
                          submitCommit(scenario, "d", 1, _ -> {}, put(3, "d")),
                          submitCommit(scenario, "d", 2, setBase(baseId), put(3, "d2"))));

          assertThat(awaitConflictingKeys(results.get(1))).containsExactly(1);
          assertThat(awaitConflictingKeys(results.get(5))).containsExactly(3);
          List.of(0, 2, 3, 4).forEach(index -> Futures.join(results.get(index)));
          assertThat(scenario.scanRows(null))
              .isEqualTo(Map.of(0L, "x", 1L, "a", 2L, "c2", 3L, "d"));
        });
  }

  @Test
  void repeatsAConflictAfterTheRowHasChangedBackAndTheClusterHasRestarted() {
    runScenario(
        Map.of(),
        scenario -> {
          long baseId =
              Futures.join(
                      submitCommit(
                          scenario,
                          WRITER_ID,
                          1,
                          commit -> commit.setSourcePosition("first"),
                          put(1, "a")))
                  .snapshotId();
          scenario.commitRows(put(1, "b"));
          Consumer<CommitBuilder> setPosition = commit -> commit.setSourcePosition("second");
          Consumer<Consumer<CommitBuilder>> send =
              setUp ->
                  Futures.join(
                      submitCommit(
                          scenario, WRITER_ID, 2, setUp.andThen(setPosition), put(1, "c")));
          assertFailure(ErrorCode.CONFLICT, () -> send.accept(setBase(baseId)));
          long revertedId = scenario.commitRows(put(1, "a"));
          scenario.cluster.cutPower();
          scenario.cluster.awaitStart();
          scenario.sleepSeconds(10);

          assertFailure(ErrorCode.CONFLICT, () -> send.accept(setBase(baseId)));
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> send.accept(setBase(revertedId)));
          assertFailure(ErrorCode.SEQUENCE_REUSED, () -> send.accept(_ -> {}));
          WriterCommit last =
              scenario.queryTable(table ->
                  table.readHead().snapshot().getLastWriterCommit(WRITER_ID).orElseThrow());
          assertThat(last.sequence()).isEqualTo(2);
          assertThat(last.sourcePosition()).isEqualTo("first");
          assertThat(scenario.scanRows(null)).isEqualTo(Map.of(1L, "a"));
        });
  }

  @Test
  void refusesABaseThatIsNotRetainedButAnswersItsRepetition() {
    runScenario(
        Scenario.SHORT_RETENTION,
        scenario -> {
          long taggedId = scenario.commitRows(put(1, "a"), put(2, "a"));
          scenario.callCoordinator(
              (coordinator, tableId) -> coordinator.createTag(tableId, "tag", taggedId));
          long baseId = scenario.commitRows(put(3, "a"));
          commitIfUnchanged(scenario, 1, baseId, put(1, "b"));
          scenario.readChanges();
          scenario.cluster.waitUntil(
              "the base has expired",
              () ->
                  !scenario.readChanges().isEmpty()
                      && scenario.readState().snapshotFloor() > baseId);

          assertThat(commitIfUnchanged(scenario, 1, baseId, put(1, "b")).isDuplicate()).isTrue();
          assertFailure(
              ErrorCode.SNAPSHOT_EXPIRED,
              () -> commitIfUnchanged(scenario, 2, baseId, put(2, "b")));
          assertFailure(
              ErrorCode.SNAPSHOT_NOT_FOUND,
              () -> commitIfUnchanged(scenario, 2, 1000, put(2, "b")));
          commitIfUnchanged(scenario, 2, taggedId, put(2, "b"));
          assertThat(scenario.readChanges()).endsWith("+U 2=b");
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10_000})
  void publishesTheSecondAttemptUnderAHoldAlthoughAKeyAlwaysChanges(int valueLength) {
    runScenario(
        Map.of(),
        scenario -> {
          AtomicBoolean isStopping = new AtomicBoolean();
          AtomicLong sequence = new AtomicLong();
          CompletableFuture<?> writer =
              scenario.cluster.startTask(() -> {
                while (!isStopping.get()) {
                  Futures.join(
                      submitCommit(
                          scenario,
                          "other",
                          sequence.incrementAndGet(),
                          _ -> {},
                          put(1, "v" + sequence)));
                }
              });
          scenario.cluster.waitUntil("the writer has begun", () -> sequence.get() > 2);
          History.Operation[] rows = putRange(0, 40, "n".repeat(valueLength));

          long comparedId =
              awaitConflict(submitCommit(scenario, WRITER_ID, 1, setBaseAndHold(0), rows))
                  .getComparedSnapshotId();
          scenario.cluster.getClient().sleep(HOLD_TIME.dividedBy(3));
          CommitResult result =
              Futures.join(submitCommit(scenario, WRITER_ID, 2, setBaseAndHold(comparedId), rows));

          isStopping.set(true);
          writer.join();
          assertThat(scenario.scanRows(result.snapshotId()).values())
              .hasSize(40)
              .containsOnly(rows[0].value());
        });
  }

  @Test
  void publishesDelayedCommitsBetweenAbandonedHolds() {
    runScenario(
        Map.of(),
        scenario -> {
          var results =
              submitDuringRound(
                  scenario,
                  put(1, "x"),
                  () ->
                      List.of(
                          submitCommit(scenario, "a", 1, setBaseAndHold(0), put(1, "a")),
                          submitCommit(scenario, "b", 1, setBaseAndHold(0), put(1, "b")),
                          submitCommit(scenario, "c", 1, setBaseAndHold(0), put(1, "c")),
                          submitCommit(scenario, "d", 1, _ -> {}, put(2, "d"))));
          long startNanos = scenario.cluster.getClient().getNanoTime();

          Futures.join(results.getLast());

          assertThat(Duration.ofNanos(scenario.cluster.getClient().getNanoTime() - startNanos))
              .isBetween(HOLD_TIME, Duration.ofSeconds(1));
          results.subList(0, 3).forEach(ConditionScenarioTest::awaitConflict);
        });
  }
}
