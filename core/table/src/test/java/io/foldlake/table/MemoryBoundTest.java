package io.foldlake.table;

import static io.foldlake.table.ModelTable.put;
import static io.foldlake.table.TableEngineScenarioTest.putRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.runtime.HeapGuard;
import io.foldlake.table.ModelTable.Attempt;
import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.files.SizeLimits;
import io.foldlake.table.metadata.BucketState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small requests that touch large rows stay within bounded memory, or are refused. */
final class MemoryBoundTest {
  private static final int LARGE_ROW_VALUE = -10_000;

  private final ModelTable table = new ModelTable(KeyShape.INT64, 200, 2, 32);
  private final TableMemory memory = new TableMemory(1 << 20);
  private final TableEngine engine =
      new TableEngine(
          ModelTable.TABLE_ID,
          table.store,
          memory,
          new SeededScheduler(1),
          new SizeLimits(100_000, 1000));

  @BeforeEach
  void commitLargeRows() {
    table.commitWrites(engine, putRange(0, 200, LARGE_ROW_VALUE));
  }

  @Test
  void dividesLargeBeforeImagesAmongChangelogFiles() {
    Attempt attempt =
        table.prepareAttempt(
            engine,
            List.of(IntStream.range(0, 200).mapToObj(key -> new Write(key, null)).toList()),
            1,
            1000);
    assertThat(attempt.result().changelogFiles()).allMatch(file -> file.changeCount() <= 20);
    assertThat(table.publishAttempt(attempt)).hasSize(200);
    assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void refusesLookupWhoseResultExceedsLimit() {
    table.checkLookup(engine, table.getHead(), 1, 2, 2, 3);
    assertThatThrownBy(
            () -> table.checkLookup(engine, table.getHead(), IntStream.range(0, 200).toArray()))
        .hasMessageStartingWith("LIMIT_EXCEEDED");
    assertThatThrownBy(() -> table.checkLookup(engine, table.getHead(), new int[200]))
        .hasMessageStartingWith("LIMIT_EXCEEDED");
  }

  @Test
  void mergesLargeRowsIntoBoundedSlices() {
    table.commitWrites(engine, put(1, 1), put(2, 1), put(3, 1), put(4, 1), put(5, 1));
    table.finishCompactions(engine, true);
    for (BucketState bucket : table.getHead().buckets()) {
      assertThat(bucket.runs().getFirst().slices())
          .allMatch(slice -> slice.decodedBytes() < 120_000);
    }
    table.checkVersion(engine, table.getHead());
  }

  @Test
  void storesEachFileOfLargeBeforeImagesWithinAReservation() {
    var wideTable = new ModelTable(KeyShape.INT64, 800, 2, 32);
    var wideEngine =
        new TableEngine(
            ModelTable.TABLE_ID,
            wideTable.store,
            memory,
            new SeededScheduler(1),
            new SizeLimits(4 << 20, 50));
    wideTable.commitWrites(wideEngine, putRange(0, 800, LARGE_ROW_VALUE));
    List<Integer> storedFileCounts = new ArrayList<>();
    HeapGuard.setAdmission(
        new HeapGuard.Admission() {
          @Override
          public void awaitMemory(long sizeBytes) {}

          @Override
          public Runnable reserveMemory(long peakBytes) {
            int fileCount = wideTable.store.list(ModelTable.TABLE_ID).size();
            return () ->
                storedFileCounts.add(wideTable.store.list(ModelTable.TABLE_ID).size() - fileCount);
          }
        });
    Attempt attempt;
    try {
      List<Write> deletes = IntStream.range(0, 800).mapToObj(key -> new Write(key, null)).toList();
      attempt = wideTable.prepareAttempt(wideEngine, List.of(deletes), 1, 1000);
    } finally {
      HeapGuard.setAdmission(_ -> {});
    }
    assertThat(storedFileCounts).containsExactly(1, 1, 1, 1);
    assertThat(wideTable.publishAttempt(attempt)).hasSize(800);
  }
}
