package io.foldlake.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.Scheduler;
import io.foldlake.table.ModelTable.Attempt;
import io.foldlake.table.ModelTable.Version;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.prepare.EarlyChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories on two engines, compared with a map at every snapshot. */
final class TableEnginePropertyTest {
  private static final int STEP_COUNT = 160;
  private static final List<KeyShape> KEY_SHAPES = List.of(KeyShape.values());

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 4 * KEY_SHAPES.size()));
  }

  static IntStream listMergeSeeds() {
    return IntStream.range(
        0, Integer.getInteger("seedCount", 6 * MergeModel.Variant.values().length));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesMapAtEverySnapshot(int seed) {
    new RandomHistory(seed, false, null).runSteps();
  }

  static IntStream listAlterationSeeds() {
    return listSeeds().limit(Integer.getInteger("seedCount", KEY_SHAPES.size()));
  }

  @ParameterizedTest
  @MethodSource("listAlterationSeeds")
  void matchesMapWhileColumnsChange(int seed) {
    new RandomHistory(seed, true, null).runSteps();
  }

  @ParameterizedTest
  @MethodSource("listMergeSeeds")
  void matchesMergeModelAtEverySnapshot(int seed) {
    MergeModel.Variant[] variants = MergeModel.Variant.values();
    new RandomHistory(
            seed,
            false,
            new MergeModel(variants[seed % variants.length], new SplittableRandom(-seed)))
        .runSteps();
  }

  @ParameterizedTest
  @MethodSource("listMergeSeeds")
  void matchesMergeModelWithEarlyCommits(int seed) {
    MergeModel.Variant[] variants = MergeModel.Variant.values();
    RandomHistory history =
        new RandomHistory(
            seed,
            false,
            new MergeModel(variants[seed % variants.length], new SplittableRandom(-seed)));
    history.hasEarlyCommits = true;
    history.runSteps();
  }

  @ParameterizedTest
  @MethodSource("listMergeSeeds")
  void matchesModelWhileBucketsAreSplit(int seed) {
    MergeModel.Variant[] variants = MergeModel.Variant.values();
    MergeModel model =
        seed % 2 == 0
            ? null
            : new MergeModel(variants[seed / 2 % variants.length], new SplittableRandom(-seed));
    RandomHistory history = new RandomHistory(seed, seed % 4 == 0, model);
    history.hasEarlyCommits = true;
    history.remainingSplitCount = 3;
    history.runSteps();
  }

  private static final class RandomHistory {
    private final SplittableRandom random;
    private final Scheduler scheduler;
    private final SizeLimits limits;
    private final int keyCount;
    private final int deletePercent;
    private final boolean isAscending;
    private final boolean altersColumns;
    private final ModelTable table;
    private final TableEngine[] engines = new TableEngine[2];
    private final List<CompactionTask> tasks = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private List<Write> earlyWrites = List.of();
    private List<EarlyChunk> earlyChunks = List.of();
    private long nextValue = 1;
    private int nextKey;
    private int ownerIndex;
    private boolean isInTask;
    private boolean hasEarlyCommits;
    private int remainingSplitCount;

    RandomHistory(int seed, boolean altersColumns, MergeModel mergeModel) {
      this.altersColumns = altersColumns;
      hasEarlyCommits = mergeModel == null;
      random = new SplittableRandom(seed);
      scheduler = new SeededScheduler(~seed);
      limits = new SizeLimits(choose(1024, 2048, 8192, 1 << 20), choose(2, 7, 64));
      keyCount = choose(6, 60, 300);
      deletePercent = choose(5, 30, 60);
      isAscending = random.nextInt(3) == 0;
      table =
          new ModelTable(
              KEY_SHAPES.get(seed % KEY_SHAPES.size()),
              keyCount,
              choose(1, 2, 5),
              choose(4, 8, 12, 32),
              altersColumns,
              mergeModel);
      Arrays.setAll(engines, index -> createEngine());
    }

    private int choose(int... values) {
      return values[random.nextInt(values.length)];
    }

    private TableEngine createEngine() {
      return new TableEngine(
          ModelTable.TABLE_ID,
          table.store,
          new TableMemory(choose(0, 200_000, 64 << 20, 64 << 20)),
          scheduler,
          limits);
    }

    void runSteps() {
      table.store.putListener = this::disturbPut;
      for (int step = 0; step < STEP_COUNT; step++) {
        int action = random.nextInt(100);
        if (action < 12 && hasEarlyCommits) {
          ignoreInjectedFailure(this::advanceEarlyCommit);
        } else if (action < 55) {
          commitRandomWrites();
        } else if (action < 85) {
          runRandomTask();
        } else if (action < 90) {
          tasks.addAll(table.planCompactions(engines[1 - ownerIndex], random.nextInt(4) == 0));
        } else if (action < 94) {
          ownerIndex = 1 - ownerIndex;
        } else if (action < 96) {
          engines[random.nextInt(2)].releaseMemory();
        } else if (action < 97) {
          engines[random.nextInt(2)] = createEngine();
        } else {
          table.checkVersion(
              createEngine(), table.history.get(random.nextInt(table.history.size())));
        }
      }
      table.store.putListener = name -> {};
      table.omittedBucket = -1;
      tasks.forEach(CompactionTask::runTask);
      List<BucketState> formerBuckets = List.copyOf(table.getHead().buckets());
      table.finishCompactions(engines[ownerIndex], true);
      table.checkVersion(engines[ownerIndex], table.getHead());
      long tombstoneCount = 0;
      long versionedCount = 0;
      for (BucketState bucket : table.getHead().buckets()) {
        assertThat(bucket.runs().size()).isLessThanOrEqualTo(1);
        assertThat(bucket.hasOutdatedSlices(table.definition)).isFalse();
        List<Slice> slices = bucket.runs().stream().flatMap(run -> run.slices().stream()).toList();
        assertThat(
                slices.stream().mapToLong(slice -> slice.rowCount() - slice.tombstoneCount()).sum())
            .isEqualTo(bucket.liveRowCount());
        long unversionedCount = slices.stream().mapToLong(Slice::tombstoneCount).sum();
        tombstoneCount += unversionedCount;
        for (var keys = engines[ownerIndex].scanDeletedKeys(table.definition, bucket);
            keys.hasNext(); ) {
          int rowCount = keys.next().rowCount();
          versionedCount += rowCount;
          unversionedCount -= rowCount;
        }
        if (formerBuckets.get(bucket.bucket()).runs().size() > 1) {
          assertThat(unversionedCount).isZero();
        }
      }
      assertThat(versionedCount)
          .isEqualTo(table.mergeModel == null ? 0 : table.mergeModel.countVersionedTombstones());
      assertThat(tombstoneCount)
          .isLessThanOrEqualTo(table.mergeModel == null ? 0 : table.mergeModel.getTombstoneCount());
    }

    /** Fails a write, or publishes snapshots in the middle of a merge. */
    private void disturbPut(String name) {
      if (random.nextInt(100) == 0) {
        throw new FoldlakeException(
            ErrorCode.TEMPORARILY_REFUSED, "injected failure of name=" + name);
      }
      if (isInTask && random.nextInt(3) == 0) {
        isInTask = false;
        commitRandomWrites();
      }
    }

    /** Starts, advances or publishes a commit that is prepared while others are published. */
    private void advanceEarlyCommit() {
      if (earlyChunks.isEmpty()) {
        earlyWrites =
            IntStream.range(0, keyCount)
                .mapToObj(_ ->
                    new Write(
                        random.nextInt(keyCount),
                        random.nextInt(100) < deletePercent ? null : nextValue++))
                .toList();
        if (table.mergeModel != null) {
          earlyWrites = table.mergeModel.addInputs(earlyWrites, nextValue);
        }
        earlyChunks = table.prepareEarlyChunks(engines[ownerIndex], earlyWrites, choose(1, 3));
      } else if (random.nextBoolean()) {
        earlyChunks = table.advanceChunks(earlyChunks);
      } else if (table.getHead().buckets().stream()
          .allMatch(bucket -> bucket.runs().size() < table.definition.options().maxSortedRuns())) {
        table.publishAttempt(
            table.finishEarlyAttempt(engines[ownerIndex], earlyWrites, earlyChunks),
            table.mergeModel != null);
        earlyChunks = List.of();
        table.checkVersion(engines[random.nextInt(2)], table.getHead());
      }
    }

    private void runRandomTask() {
      for (int count = choose(1, 3); count > 0 && !tasks.isEmpty(); count--) {
        CompactionTask task = tasks.remove(random.nextInt(tasks.size()));
        isInTask = true;
        ignoreInjectedFailure(task::runTask);
        isInTask = false;
      }
    }

    private void commitRandomWrites() {
      if (altersColumns && random.nextInt(4) == 0) {
        // Planned compactions keep their schema. The committer discards early chunks.
        table.alterTable(nextValue, random);
        earlyChunks = List.of();
      }
      if (remainingSplitCount > 0 && random.nextInt(20) == 0) {
        remainingSplitCount--;
        table.splitBuckets();
        earlyChunks = List.of();
      }
      attempts.clear();
      table.omittedBucket = random.nextInt(12) == 0 ? 0 : -1;
      // Of several attempts on one base, as hedging and retries cause them, one is published.
      for (int count = choose(1, 1, 1, 3); count > 0; count--) {
        TableEngine engine = engines[random.nextInt(6) == 0 ? 1 - ownerIndex : ownerIndex];
        ignoreInjectedFailure(() ->
            attempts.add(
                table.prepareAttempt(engine, createCommits(), choose(1, 1, 3), choose(3, 1000))));
      }
      if (attempts.isEmpty()) {
        return;
      }
      table.publishAttempt(attempts.get(random.nextInt(attempts.size())));
      Version head = table.getHead();
      table.checkVersion(engines[random.nextInt(2)], head);
      if (table.mergeModel == null) {
        table.checkFilteredScan(engines[ownerIndex], head, random.nextLong(nextValue));
        table.checkExtraFilters(engines[ownerIndex], nextValue / 2);
      }
      if (random.nextInt(5) > 0) {
        tasks.addAll(table.planCompactions(engines[ownerIndex], random.nextInt(40) == 0));
      }
    }

    private List<List<Write>> createCommits() {
      List<List<Write>> commits = new ArrayList<>();
      for (int commitCount = random.nextInt(4); commitCount > 0; commitCount--) {
        List<Write> writes = new ArrayList<>();
        for (int writeCount = random.nextInt(choose(3, 10, 60)); writeCount > 0; writeCount--) {
          int key =
              isAscending && random.nextInt(40) > 0
                  ? nextKey++ % keyCount
                  : random.nextInt(choose(4, keyCount));
          if (table.getBucket(key) != table.omittedBucket
              && table.getHead().buckets().get(table.getBucket(key)).runs().size()
                  < table.definition.options().maxSortedRuns()) {
            writes.add(new Write(key, random.nextInt(100) < deletePercent ? null : nextValue++));
          }
        }
        commits.add(
            table.mergeModel == null ? writes : table.mergeModel.addInputs(writes, nextValue));
      }
      return commits;
    }

    private static void ignoreInjectedFailure(Runnable action) {
      try {
        action.run();
      } catch (FoldlakeException e) {
        if (!e.getDetail().startsWith("injected")) {
          throw e;
        }
      }
    }
  }
}
