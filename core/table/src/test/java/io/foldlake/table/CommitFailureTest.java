package io.foldlake.table;

import static io.foldlake.table.ModelTable.put;
import static io.foldlake.table.TableEngineScenarioTest.putRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.prepare.CommitFailureException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failed prepare names the commits that cause the failure. */
final class CommitFailureTest {
  private final ModelTable table = new ModelTable(KeyShape.INT64, 200, 4, 32);
  private long engineCount;

  @Test
  void namesTheCommitsOfEveryBucketThatNeedAnUnreadableFile() {
    loseOlderOfTwoFiles();
    assertThat(findFailedCommits(createCommits(0, 200)))
        .containsExactlyInAnyOrder(IntStream.range(100, 200).toArray());
  }

  @Test
  void ignoresAnUnreadableFileWhoseRowsANewerRunSupersedes() {
    loseOlderOfTwoFiles();
    table.checkLookup(createEngine(), table.getHead(), 1, 2, 3);
    assertThat(
            table.publishAttempt(
                table.prepareAttempt(createEngine(), createCommits(0, 100), 1, 1000)))
        .hasSize(100);
  }

  @Test
  void namesTheCommitWhoseLargeRowFindsNoMemory() {
    table.commitWrites(createEngine(), putRange(0, 200, 1));
    table.commitWrites(createEngine(), put(7, -3_000_000));
    HeapGuard.setAdmission(
        new HeapGuard.Admission() {
          @Override
          public void awaitMemory(long sizeBytes) {}

          @Override
          public Runnable reserveMemory(long peakBytes) {
            throw new FoldlakeException(
                ErrorCode.BACKPRESSURE, "no room for peakBytes=" + peakBytes);
          }
        });
    try {
      assertThat(findFailedCommits(createCommits(0, 20))).containsExactly(7);
    } finally {
      HeapGuard.setAdmission(_ -> {});
    }
  }

  /** The older file has all keys, and the newer one those below 100. */
  private void loseOlderOfTwoFiles() {
    table.commitWrites(createEngine(), putRange(0, 200, 1));
    List<String> lostNames = table.store.list(ModelTable.TABLE_ID);
    table.commitWrites(createEngine(), putRange(0, 100, 2));
    table.store.readListener =
        name -> {
          if (lostNames.contains(name)) {
            throw new FoldlakeException(
                ErrorCode.DATA_UNAVAILABLE, "no intact copy of name=" + name);
          }
        };
  }

  private int[] findFailedCommits(List<List<Write>> commits) {
    return catchThrowableOfType(
            CommitFailureException.class,
            () -> table.prepareAttempt(createEngine(), commits, 1, 1000))
        .getCommitIndexes();
  }

  /** Returns one commit for each key. */
  private static List<List<Write>> createCommits(int fromKey, int toKey) {
    return IntStream.range(fromKey, toKey).mapToObj(key -> List.of(put(key, 3))).toList();
  }

  private TableEngine createEngine() {
    return new TableEngine(
        ModelTable.TABLE_ID,
        table.store,
        new TableMemory(1 << 20),
        new SeededScheduler(++engineCount),
        new SizeLimits(4 << 20, 1000));
  }
}
