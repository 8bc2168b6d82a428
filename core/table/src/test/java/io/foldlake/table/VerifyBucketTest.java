package io.foldlake.table;

import static io.foldlake.table.ModelTable.delete;
import static io.foldlake.table.ModelTable.put;
import static io.foldlake.table.TableEngineScenarioTest.putRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.Slice;
import io.foldlake.table.metadata.SortedRun;
import io.foldlake.table.metadata.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Verification reports each planted defect. */
final class VerifyBucketTest {
  private final ModelTable table = new ModelTable(KeyShape.INT64, 100, 1, 32);
  private final TableEngine engine =
      new TableEngine(
          ModelTable.TABLE_ID, table.store, new TableMemory(1 << 24), new SeededScheduler(1));
  private SortedRun insertRun;
  private SortedRun updateRun;
  private SortedRun deleteRun;

  @BeforeEach
  void commitThreeRuns() {
    table.commitWrites(engine, putRange(0, 100, 1));
    table.commitWrites(engine, put(5, 2));
    table.commitWrites(engine, delete(7));
    List<SortedRun> runs = table.getHead().buckets().getFirst().runs();
    insertRun = runs.get(0);
    updateRun = runs.get(1);
    deleteRun = runs.get(2);
    assertThat(verifyRuns(99, insertRun, updateRun, deleteRun)).isEmpty();
  }

  private List<String> verifyRuns(long liveRowCount, SortedRun... runs) {
    return engine.verifyBucket(
        table.definition, new BucketState(0, 1, liveRowCount, List.of(runs)));
  }

  private static SortedRun removePositions(SortedRun run) {
    return new SortedRun(run.runId(), run.slices(), List.of());
  }

  private static SortedRun changeSlice(
      SortedRun run, int rowCount, int tombstoneCount, String lastKey) {
    Slice slice = run.slices().getFirst();
    return new SortedRun(
        run.runId(),
        List.of(
            new Slice(
                slice.file(),
                slice.fileRowCount(),
                slice.firstRow(),
                rowCount,
                tombstoneCount,
                slice.decodedBytes(),
                slice.firstKey(),
                lastKey,
                slice.schemaSnapshotId())),
        run.positionLists());
  }

  @Test
  void reportsTwoLiveRows() {
    assertThat(verifyRuns(100, insertRun, removePositions(updateRun), deleteRun))
        .singleElement()
        .asString()
        .contains("key=8000000000000005", "two live rows");
  }

  @Test
  void reportsUnmarkedTombstone() {
    assertThat(verifyRuns(101, insertRun, updateRun, removePositions(deleteRun)))
        .anyMatch(violation -> violation.contains("tombstone is not marked"));
  }

  @Test
  void reportsLostTombstoneAndWrongRunOrder() {
    SortedRun positionsOnly = new SortedRun(1, List.of(), deleteRun.positionLists());
    assertThat(verifyRuns(99, insertRun, updateRun, positionsOnly))
        .singleElement()
        .asString()
        .contains("newest row is marked");
    assertThat(verifyRuns(99, updateRun, insertRun, deleteRun))
        .anyMatch(violation -> violation.contains("superseded row is not marked"));
  }

  @Test
  void reportsWrongLiveRowCount() {
    assertThat(verifyRuns(100, insertRun, updateRun, deleteRun))
        .singleElement()
        .asString()
        .contains("live_row_count=100", "scanned_row_count=99");
  }

  @Test
  void reportsUnsortedRun() {
    SortedRun unsorted =
        new SortedRun(
            1,
            List.of(deleteRun.slices().getFirst(), updateRun.slices().getFirst()),
            deleteRun.positionLists());
    assertThat(verifyRuns(1, unsorted))
        .singleElement()
        .asString()
        .contains("not above its predecessor");
  }

  @Test
  void reportsMisplacedKeys() {
    TableDefinition twoBuckets =
        new TableDefinition(table.definition.schema(), 2, table.definition.options());
    assertThat(engine.verifyBucket(twoBuckets, new BucketState(0, 1, 100, List.of(insertRun))))
        .singleElement()
        .asString()
        .contains("another bucket");
  }

  @Test
  void reportsWrongSliceMetadata() {
    assertThat(verifyRuns(100, changeSlice(insertRun, 100, 0, "8000000000000010")))
        .singleElement()
        .asString()
        .contains("key_count=83", "bounds");
    assertThat(verifyRuns(100, changeSlice(insertRun, 100, 1, "ff")))
        .singleElement()
        .asString()
        .contains("tombstone_count=1");
    assertThat(verifyRuns(5, changeSlice(insertRun, 4, 0, "ff"), updateRun))
        .singleElement()
        .asString()
        .contains("position=5 is outside");
  }

  @Test
  void readsFromStoreAndNotFromCaches() {
    table.store.delete(List.of(updateRun.slices().getFirst().file().getName(ModelTable.TABLE_ID)));
    table.checkReads(engine, table.getHead());
    assertThatThrownBy(() -> verifyRuns(99, insertRun, updateRun, deleteRun))
        .hasMessageStartingWith("DATA_UNAVAILABLE");
  }
}
