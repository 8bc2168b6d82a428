package io.foldlake.table;

import static io.foldlake.table.ModelTable.delete;
import static io.foldlake.table.ModelTable.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.Scheduler;
import io.foldlake.table.ModelTable.Attempt;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.metadata.ChangelogFile;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.WriteMode;
import io.foldlake.table.prepare.CommitRefusedException;
import io.foldlake.table.prepare.EarlyChunk;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Histories that have lost or duplicated changes in other table stores. */
final class TableEngineScenarioTest {
  private final Scheduler scheduler = new SeededScheduler(1);
  private final ModelTable table = new ModelTable(KeyShape.INT64, 1000, 1, 4);
  private final TableEngine engine = createEngine();

  private TableEngine createEngine() {
    return new TableEngine(ModelTable.TABLE_ID, table.store, new TableMemory(64 << 20), scheduler);
  }

  static Write[] putRange(int fromKey, int toKey, long value) {
    return IntStream.range(fromKey, toKey).mapToObj(key -> put(key, value)).toArray(Write[]::new);
  }

  private List<SortedRun> getRuns() {
    return table.getHead().buckets().getFirst().runs();
  }

  @AfterEach
  void checkEverySnapshot() {
    for (ModelTable.Version version : table.history) {
      table.checkVersion(engine, version);
      table.checkReads(createEngine(), version);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void emitsInsertAfterCompactedDelete(long newValue, boolean isWarm) {
    table.commitWrites(engine, putRange(0, 900, 1));
    assertThat(table.commitWrites(engine, delete(1))).isEqualTo(Map.of(1, List.of("-D 1")));
    table.commitWrites(engine, put(950, 1));
    SortedRun oldestRun = getRuns().getFirst();
    table.finishCompactions(engine, false);
    assertThat(getRuns()).hasSize(2).startsWith(oldestRun);
    assertThat(getRuns().getLast().slices().getFirst().tombstoneCount()).isEqualTo(1);
    assertThat(table.commitWrites(isWarm ? engine : createEngine(), put(1, newValue)))
        .isEqualTo(Map.of(1, List.of("+I " + newValue)));
  }

  @ParameterizedTest
  @CsvSource({"50,300", "51,200"})
  void replacesEarlyChangelogOfSliceThatIsMostlyStale(int staleKeyCount, int expectedStoredCount) {
    table.commitWrites(engine, putRange(0, 100, 1));
    List<Write> writes = List.of(putRange(0, 100, 2));
    List<EarlyChunk> chunks = table.prepareEarlyChunks(engine, writes, 1);
    table.commitWrites(engine, putRange(0, staleKeyCount, 3));
    ModelTable.Attempt attempt = table.finishEarlyAttempt(engine, writes, chunks);
    assertThat(
            attempt.result().changelogFiles().stream().mapToInt(ChangelogFile::changeCount).sum())
        .isEqualTo(expectedStoredCount);
    assertThat(table.publishAttempt(attempt)).hasSize(100);
  }

  @Test
  void dropsTombstoneThatHidesNothing() {
    table.commitWrites(engine, putRange(0, 900, 1));
    table.commitWrites(engine, put(950, 1));
    table.commitWrites(engine, delete(950));
    table.finishCompactions(engine, false);
    assertThat(getRuns()).hasSize(1);
  }

  @Test
  void keepsRunWithPositionsAndNoRows() {
    table.commitWrites(engine, putRange(0, 900, 1));
    table.commitWrites(engine, put(1, 2));
    table.commitWrites(engine, put(2, 2));
    List<CompactionTask> tasks = table.planCompactions(engine, false);
    table.commitWrites(engine, put(1, 3), put(2, 3));
    table.planCompactions(engine, false);
    tasks.forEach(CompactionTask::runTask);
    table.commitWrites(engine);
    assertThat(getRuns()).hasSize(3);
    assertThat(getRuns().get(1).slices()).isEmpty();
  }

  @Test
  void emitsExactlyOneUpdatePair() {
    table.commitWrites(engine, putRange(1, 4, 7));
    assertThat(table.commitWrites(engine, put(3, 30)))
        .isEqualTo(Map.of(3, List.of("-U 7", "+U 30")));
  }

  @Test
  void acceptsDeletesInFirstCommit() {
    assertThat(table.commitWrites(engine, put(1, 1), delete(2), put(3, 3), delete(3)))
        .isEqualTo(Map.of(1, List.of("+I 1")));
  }

  @Test
  void keepsLastRowOfCommitThatSpansBatches() {
    Attempt attempt =
        table.prepareAttempt(
            engine, List.of(List.of(put(1, 1), put(2, 1), put(1, 2), delete(2))), 1, 1);
    assertThat(table.publishAttempt(attempt)).isEqualTo(Map.of(1, List.of("+I 2")));
  }

  @Test
  void emitsNetChangeOfEachCommitInSharedSnapshot() {
    List<List<Write>> commits =
        List.of(
            List.of(put(1, 1)),
            List.of(put(1, 9), put(1, 2)),
            List.of(delete(1)),
            List.of(delete(1)),
            List.of(put(1, 3)),
            List.of(delete(1)));
    assertThat(table.publishAttempt(table.prepareAttempt(engine, commits, 1, 2)))
        .isEqualTo(Map.of(1, List.of("+I 1", "-U 1", "+U 2", "-D 2", "+I 3", "-D 3")));
    assertThat(getRuns()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void compactionDoesNotUndoConcurrentWrites(boolean isInstalledWithWrites) {
    table.commitWrites(engine, putRange(0, 50, 1));
    table.commitWrites(engine, putRange(50, 100, 1));
    table.planCompactions(engine, true).forEach(CompactionTask::runTask);
    table.commitWrites(isInstalledWithWrites ? engine : createEngine(), delete(2), put(3, 2));
    assertThat(table.commitWrites(engine)).isEmpty();
    assertThat(getRuns()).hasSize(2);
    assertThat(table.getHead().buckets().getFirst().liveRowCount()).isEqualTo(99);
  }

  @Test
  void keepsDeleteOfSecondEngine() {
    table.commitWrites(engine, put(1, 1), put(2, 2));
    table.commitWrites(createEngine(), delete(1));
    table.commitWrites(engine, put(2, 3));
    table.finishCompactions(engine, true);
    assertThat(table.commitWrites(engine, put(1, 26))).isEqualTo(Map.of(1, List.of("+I 26")));
  }

  @Test
  void writesNothingForDeleteOfAbsentKey() {
    assertThat(table.commitWrites(engine, delete(5))).isEmpty();
    assertThat(table.store.list(ModelTable.TABLE_ID)).isEmpty();
    assertThat(table.commitWrites(engine, put(1, 1))).hasSize(1);
    assertThat(table.commitWrites(engine, delete(5))).isEmpty();
    assertThat(getRuns()).hasSize(1);
  }

  @Test
  void refusesRowsOutOfCommitOrderOrOfUnknownBucket() {
    var rows =
        new TableEngine.CommitRows(
            table.buildChanges(List.of(put(1, 1), put(1, 2))), new int[] {1, 0});
    var base = new TableEngine.PrepareBase(table.definition, 1, 0, new TreeMap<>());
    assertThatThrownBy(() -> engine.prepareChunk(base, List.of(rows)))
        .hasMessage("commitIndex=0 of row=1 follows commitIndex=1");
    table.omittedBucket = 0;
    assertThatThrownBy(() -> table.commitWrites(engine, put(1, 1)))
        .hasMessageContaining("bucket=0");
    table.checkLookup(engine, table.getHead());
  }

  @Test
  void ignoresDiscardedAttempt() {
    table.commitWrites(engine, put(1, 1));
    table.prepareAttempt(engine, List.of(List.of(put(1, 2), put(2, 2))), 1, 10);
    assertThat(table.commitWrites(engine, put(1, 3), put(2, 3)))
        .isEqualTo(Map.of(1, List.of("-U 1", "+U 3"), 2, List.of("+I 3")));
  }

  @Test
  void installsOnlyOneOfTwoRacingCompactions() {
    TableEngine otherEngine = createEngine();
    table.commitWrites(engine, putRange(0, 50, 1));
    table.commitWrites(engine, putRange(25, 75, 2));
    table.planCompactions(engine, true).forEach(CompactionTask::runTask);
    table.planCompactions(otherEngine, true).forEach(CompactionTask::runTask);
    table.commitWrites(otherEngine);
    assertThat(table.prepareAttempt(engine, List.of(), 1, 1).result().buckets()).isEmpty();
    assertThat(table.planCompactions(engine, false)).isEmpty();
    assertThat(engine.hasPendingCompactions()).isFalse();
  }

  @Test
  void dividesAttemptWhoseCommitsCopyLargeRowTooOften() {
    ModelTable partial =
        new ModelTable(
            KeyShape.INT64,
            2,
            1,
            4,
            false,
            new MergeModel(MergeModel.Variant.PARTIAL_UPDATE, new SplittableRandom(1)));
    TableEngine partialEngine =
        new TableEngine(ModelTable.TABLE_ID, partial.store, new TableMemory(64 << 20), scheduler);
    partial.commitWrites(
        partialEngine, new Write(1, -1_000_000L, new MergeModel.Input(0, WriteMode.DEFAULT)));
    Write update = new Write(1, 1L, new MergeModel.Input(1, new WriteMode(false, List.of(1, 2))));

    assertThatThrownBy(() ->
            partial.prepareAttempt(
                partialEngine, Collections.nCopies(5000, List.of(update)), 1, 5000))
        .isInstanceOfSatisfying(
            CommitRefusedException.class,
            refusal -> assertThat(refusal.getCommitIndex()).isBetween(1, 100));
    assertThat(partial.commitWrites(partialEngine, update).get(1)).hasSize(2);
  }
}
