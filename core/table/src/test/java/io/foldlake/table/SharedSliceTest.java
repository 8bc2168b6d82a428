package io.foldlake.table;

import static io.foldlake.table.ModelTable.delete;
import static io.foldlake.table.ModelTable.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.table.ModelTable.Write;
import io.foldlake.table.TableEngine.CompactionTask;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.prepare.EarlyChunk;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A split bucket of which only the first half is rewritten. */
final class SharedSliceTest {
  private static final int KEY_COUNT = 40;

  private final ModelTable table = new ModelTable(KeyShape.INT64, KEY_COUNT, 1, 32);
  private final TableEngine engine =
      new TableEngine(
          ModelTable.TABLE_ID, table.store, new TableMemory(64 << 20), new SeededScheduler(1));

  private static List<Write> putAllKeys(long value) {
    return IntStream.range(0, KEY_COUNT).mapToObj(key -> put(key, value)).toList();
  }

  private int[] listKeys(int bucket) {
    return IntStream.range(0, KEY_COUNT).filter(key -> table.getBucket(key) == bucket).toArray();
  }

  @BeforeEach
  void splitBucket() {
    table.commitWrites(engine, putAllKeys(1).toArray(Write[]::new));
    table.splitBuckets();
  }

  private void mergeFirstHalf() {
    engine
        .planCompactions(
            table.definition, table.getHead().buckets().subList(0, 1), 0, 0, _ -> true, Set.of())
        .forEach(CompactionTask::runTask);
    table.commitWrites(engine);
    assertThat(table.getHead().buckets())
        .extracting(BucketState::hasSharedSlices)
        .containsExactly(false, true);
  }

  @Test
  void insertsAnEarlyRowWhoseOldRowRemainsOnlyInTheOtherHalf() {
    int key = listKeys(0)[0];
    List<Write> writes =
        putAllKeys(2).stream()
            .filter(write -> write.key() == key || table.getBucket(write.key()) == 1)
            .toList();
    List<EarlyChunk> chunks = table.prepareEarlyChunks(engine, writes, 1);
    table.commitWrites(engine, delete(key));
    mergeFirstHalf();

    assertThat(table.publishAttempt(table.finishEarlyAttempt(engine, writes, chunks)))
        .containsEntry(key, List.of("+I 2"));
    table.checkVersion(engine, table.getHead());
  }

  @Test
  void reportsTheRowsOfTheRewrittenHalfAsDeletedInTheSharedSlice() {
    table.commitWrites(engine, delete(listKeys(1)[0]));
    mergeFirstHalf();

    BucketState second = table.getHead().buckets().get(1);
    Slice shared = second.runs().getFirst().slices().getFirst();
    assertThat(engine.readDeletedRows(table.definition, second, 0, shared).getCardinality())
        .isEqualTo(listKeys(0).length + 1);
  }
}
