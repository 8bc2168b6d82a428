package io.foldlake.table;

import static io.foldlake.table.ModelTable.delete;
import static io.foldlake.table.ModelTable.put;
import static io.foldlake.table.TableEngineScenarioTest.putRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Futures;
import io.foldlake.runtime.SystemScheduler;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What compaction plans, what it leaves alone, and how it recovers. */
final class CompactionTest {
  private static final SizeLimits LIMITS = new SizeLimits(16 << 10, 32);

  private final TableMemory memory = new TableMemory(64 << 20);
  private ModelTable table;
  private TableEngine engine;

  private void createTable(int keyCount, int bucketCount, int maxSortedRuns, SizeLimits limits) {
    table = new ModelTable(KeyShape.INT64, keyCount, bucketCount, maxSortedRuns);
    engine =
        new TableEngine(ModelTable.TABLE_ID, table.store, memory, new SeededScheduler(1), limits);
  }

  @AfterEach
  void checkHead() {
    table.checkVersion(engine, table.getHead());
    engine.releaseMemory();
    assertThat(memory.getUsedBytes()).isZero();
  }

  private List<Slice> getSlices() {
    return table.getHead().buckets().stream()
        .flatMap(bucket -> bucket.runs().stream())
        .flatMap(run -> run.slices().stream())
        .toList();
  }

  private int getMaxRunCount() {
    return table.getHead().buckets().stream()
        .mapToInt(bucket -> bucket.runs().size())
        .max()
        .orElseThrow();
  }

  private void commitOverlappingRuns(int runCount) {
    for (int run = 0; run < runCount; run++) {
      table.commitWrites(engine, putRange(0, 10, run));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 32})
  void staysBelowThreeQuartersOfRunBound(int maxSortedRuns) {
    createTable(4000, 3, maxSortedRuns, SizeLimits.DEFAULT);
    SplittableRandom random = new SplittableRandom(maxSortedRuns);
    List<CompactionTask> tasks = List.of();
    for (int snapshot = 0; snapshot < 300; snapshot++) {
      table.commitWrites(
          engine, random.ints(20, 0, 4000).mapToObj(key -> put(key, 1)).toArray(Write[]::new));
      assertThat(getMaxRunCount()).isLessThan(maxSortedRuns * 3 / 4);
      // A merge misses the next snapshot and is installed in the one after it.
      tasks.forEach(CompactionTask::runTask);
      tasks = table.planCompactions(engine, false);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100})
  void keepsOnlyTombstonesOfOlderKeysInYoungMerge(int olderKeyCount) {
    createTable(4000, 1, 8, SizeLimits.DEFAULT);
    table.commitWrites(engine, putRange(100 - olderKeyCount, 4000 - 100, 1));
    table.commitWrites(engine, putRange(0, 100, 2));
    table.commitWrites(
        engine, IntStream.range(0, 100).mapToObj(ModelTable::delete).toArray(Write[]::new));
    table.commitWrites(engine, putRange(100, 200, 3));
    table.planCompactions(engine, false).forEach(CompactionTask::runTask);
    table.commitWrites(engine, put(200, 4));
    assertThat(getMaxRunCount()).isEqualTo(3);
    assertThat(getSlices().stream().mapToInt(Slice::tombstoneCount).sum()).isEqualTo(olderKeyCount);
  }

  @Test
  void mergesYoungRunsWhileLargeMergeIsStalled() {
    createTable(1000, 1, 4, LIMITS);
    table.commitWrites(engine, putRange(0, 500, 1));
    table.commitWrites(engine, putRange(400, 900, 2));
    table.commitWrites(engine, put(1, 3));
    List<CompactionTask> stalledTasks = table.planCompactions(engine, false);
    assertThat(stalledTasks).singleElement().matches(task -> !task.isSmall());
    for (int snapshot = 0; snapshot < 10; snapshot++) {
      table.commitWrites(engine, put(450 + snapshot, 4));
      List<CompactionTask> tasks = table.planCompactions(engine, false);
      assertThat(tasks).singleElement().matches(CompactionTask::isSmall);
      tasks.getFirst().runTask();
      table.commitWrites(engine);
      assertThat(table.planCompactions(engine, false)).isEmpty();
      assertThat(getMaxRunCount()).isEqualTo(3);
    }
    stalledTasks.getFirst().runTask();
    table.commitWrites(engine);
    assertThat(getMaxRunCount()).isEqualTo(2);
  }

  @Test
  void sharesOneFileAmongSmallMergesAndTwoObjectsAmongBuckets() {
    createTable(1000, 16, 4, SizeLimits.DEFAULT);
    table.commitWrites(engine, putRange(0, 1000, 1));
    table.commitWrites(engine, putRange(0, 1000, 2));
    assertThat(table.store.list(ModelTable.TABLE_ID)).hasSize(1 + 2);
    table.finishCompactions(engine, true);
    assertThat(getSlices())
        .hasSize(16)
        .extracting(Slice::file)
        .containsOnly(getSlices().getFirst().file());
  }

  @Test
  void splitsOutputAndRewritesOnlySliceWithManyDeletedRows() {
    createTable(2000, 1, 32, LIMITS);
    table.commitWrites(engine, putRange(0, 2000, 1));
    table.commitWrites(engine, putRange(0, 2000, 2));
    table.finishCompactions(engine, true);
    List<Slice> baseSlices = getSlices();
    assertThat(baseSlices)
        .hasSizeGreaterThan(5)
        .allMatch(slice -> slice.decodedBytes() < LIMITS.sliceBytes() * 1.1);
    table.commitWrites(engine, putRange(0, 800, 3));
    List<CompactionTask> tasks = table.planCompactions(engine, false);
    tasks.forEach(CompactionTask::runTask);
    table.commitWrites(engine);
    assertThat(getSlices())
        .containsAll(baseSlices.subList(1, baseSlices.size()))
        .doesNotContain(baseSlices.getFirst());
  }

  @Test
  void mergesDisjointRunsWithoutRewriting() {
    createTable(2000, 1, 4, LIMITS);
    AtomicInteger dataFileCount = new AtomicInteger();
    table.store.putListener = name -> dataFileCount.addAndGet(name.endsWith(".parquet") ? 1 : 0);
    for (int key = 0; key < 2000; key += 100) {
      table.commitWrites(engine, putRange(key, key + 100, 1));
      table.finishCompactions(engine, false);
    }
    assertThat(getMaxRunCount()).isLessThan(3);
    assertThat(dataFileCount).hasValue(20);
  }

  @Test
  void keepsBulkLoadedSlicesWhenUpdatesFollow() {
    createTable(2000, 1, 32, LIMITS);
    for (int key = 0; key < 1500; key += 100) {
      table.commitWrites(engine, putRange(key, key + 100, 1));
    }
    List<Slice> loadedSlices = getSlices();
    for (int snapshot = 0; snapshot < 10; snapshot++) {
      table.commitWrites(engine, put(snapshot, 2), put(1499 - snapshot, 2));
      table.finishCompactions(engine, false);
    }
    assertThat(table.getHead().buckets().getFirst().runs().getFirst().slices())
        .isEqualTo(loadedSlices);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void keepsSlicesOfUnorderedLoadWhenUpdatesFollow(int commitsPerSnapshot) {
    createTable(6000, 1, 32, LIMITS);
    List<List<Write>> commits = new ArrayList<>();
    for (int key = 0; key < 6000; key += 100) {
      commits.add(List.of(putRange(key, key + 100, 1)));
    }
    Collections.shuffle(commits, new Random(commitsPerSnapshot));
    Set<Slice> loadedSlices = new HashSet<>();
    for (int from = 0; from < commits.size(); from += commitsPerSnapshot) {
      table.publishAttempt(
          table.prepareAttempt(
              engine, commits.subList(from, from + commitsPerSnapshot), 1, Integer.MAX_VALUE));
      loadedSlices.addAll(table.getHead().buckets().getFirst().runs().getLast().slices());
      table.finishCompactions(engine, false);
    }
    for (int snapshot = 0; snapshot < 30; snapshot++) {
      table.commitWrites(engine, put(snapshot, 2), put(5999 - snapshot, 2));
      table.finishCompactions(engine, false);
    }
    assertThat(table.getHead().buckets().getFirst().runs().getFirst().slices())
        .hasSize(commits.size())
        .containsExactlyInAnyOrderElementsOf(loadedSlices);
  }

  @Test
  void mergesRunsThatShareOnlyBoundaryKey() {
    createTable(1000, 1, 4, LIMITS);
    table.commitWrites(engine, putRange(0, 100, 1));
    table.commitWrites(engine, putRange(99, 200, 2));
    table.commitWrites(engine, putRange(199, 300, 3));
    table.finishCompactions(engine, false);
    assertThat(getMaxRunCount()).isEqualTo(2);
    assertThat(getSlices().stream().mapToInt(Slice::rowCount).sum()).isEqualTo(301);
  }

  @Test
  void reclaimsAllSpaceAfterEveryRowIsDeleted() {
    createTable(2000, 2, 32, LIMITS);
    table.commitWrites(engine, putRange(0, 2000, 1));
    table.commitWrites(
        engine, IntStream.range(0, 2000).mapToObj(key -> delete(key)).toArray(Write[]::new));
    table.finishCompactions(engine, false);
    assertThat(getMaxRunCount()).isZero();
  }

  @Test
  void movesIdleBucketsOutOfSparseFiles() {
    createTable(4000, 2, 32, LIMITS);
    int[] busyKeys =
        IntStream.range(0, 4000).filter(key -> table.getBucket(key) == 1).limit(1000).toArray();
    int[] idleKeys =
        IntStream.range(0, 4000).filter(key -> table.getBucket(key) == 0).limit(15).toArray();
    for (int idleKey : idleKeys) {
      table.commitWrites(
          engine,
          IntStream.concat(IntStream.of(idleKey), Arrays.stream(busyKeys))
              .mapToObj(key -> put(key, 1 + key * 7919L))
              .toArray(Write[]::new));
      table.finishCompactions(engine, false);
    }
    for (int plan = 0; plan < 16; plan++) {
      table.finishCompactions(engine, false);
    }
    long pinnedBytes =
        table.getHead().buckets().getFirst().runs().stream()
            .mapToLong(run -> run.slices().getFirst().file().sizeBytes())
            .sum();
    assertThat(pinnedBytes).isLessThan(7 * LIMITS.sliceBytes());
  }

  @Test
  void plansFailedTaskAgain() {
    createTable(10, 1, 4, LIMITS);
    commitOverlappingRuns(3);
    List<CompactionTask> tasks = table.planCompactions(engine, false);
    assertThat(table.planCompactions(engine, false)).isEmpty();
    table.store.putListener =
        name -> {
          throw new FoldlakeException(ErrorCode.BACKPRESSURE, "the disk is full");
        };
    assertThatThrownBy(tasks.getFirst()::runTask).hasMessageStartingWith("BACKPRESSURE");
    assertThat(engine.hasPendingCompactions()).isFalse();
    table.store.putListener = name -> {};
    table.finishCompactions(engine, false);
    assertThat(getMaxRunCount()).isEqualTo(1);
  }

  @Test
  void forgetsOutputBelowOrphanFloorOrOfLostBucket() {
    createTable(10, 1, 4, LIMITS);
    commitOverlappingRuns(3);
    table.planCompactions(engine, false).forEach(CompactionTask::runTask);
    assertThat(engine.hasFinishedCompactions()).isTrue();
    List<CompactionTask> tasks =
        engine.planCompactions(
            table.definition, table.getHead().buckets(), 1, 1, _ -> false, Set.of());
    assertThat(engine.hasFinishedCompactions()).isFalse();
    tasks.forEach(CompactionTask::runTask);
    assertThat(
            table
                .prepareAttempt(engine, List.of(), 1, 1)
                .result()
                .buckets()
                .getFirst()
                .runs()
                .getFirst()
                .slices()
                .getFirst()
                .file()
                .epoch())
        .isEqualTo(1);
    engine.planCompactions(table.definition, List.of(), 1, 1, _ -> false, Set.of());
    assertThat(engine.hasPendingCompactions()).isFalse();
  }

  @Test
  void keepsPreparingAndReadingDuringConcurrentCompactions() {
    table = new ModelTable(KeyShape.STRING, 2000, 4, 8);
    try (SystemScheduler scheduler = new SystemScheduler()) {
      TableEngine concurrentEngine =
          new TableEngine(
              ModelTable.TABLE_ID, table.store, new TableMemory(1 << 20), scheduler, LIMITS);
      SplittableRandom random = new SplittableRandom(1);
      List<CompletableFuture<Void>> futures = new ArrayList<>();
      for (int snapshot = 0; snapshot < 150; snapshot++) {
        long value = snapshot;
        table.commitWrites(
            concurrentEngine,
            random
                .ints(300, 0, 2000)
                .mapToObj(key -> random.nextInt(5) == 0 ? delete(key) : put(key, value))
                .toArray(Write[]::new));
        table
            .planCompactions(concurrentEngine, false)
            .forEach(
                task -> futures.add(CompletableFuture.runAsync(task::runTask, scheduler::execute)));
        ModelTable.Version head = table.getHead();
        if (snapshot % 10 == 0) {
          futures.add(
              CompletableFuture.runAsync(
                  () -> table.checkVersion(concurrentEngine, head), scheduler::execute));
        }
      }
      futures.forEach(Futures::join);
    }
    engine =
        new TableEngine(ModelTable.TABLE_ID, table.store, memory, new SeededScheduler(1), LIMITS);
  }
}
