package io.foldlake.server.staging;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.server.protocol.KeyPosition;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PartitionCacheTest implements PartitionCache.Source {
  private static final int BUCKET_COUNT = 64;
  private static final long[] STAGE_IDS = LongStream.range(0, 60).toArray();
  private static final List<ColumnDefinition> COLUMNS =
      List.of(new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false));
  private static final TableDefinition DEFINITION =
      new TableDefinition(
          new TableSchema(COLUMNS, List.of(0)), BUCKET_COUNT, TableOptions.parseOptions(Map.of()));
  private static final KeyPosition START = new KeyPosition(0, new byte[0]);
  private static final KeyPosition END = new KeyPosition(BUCKET_COUNT, new byte[0]);

  private final Random random = new Random(1);
  private final Map<Long, PartitionCache.SmallCommit> commits = new HashMap<>();
  private final PartitionCache cache = new PartitionCache(this);
  private final BitSet firstBuckets = BitSet.valueOf(new long[] {0xFF});
  private long reservedBytes;
  private boolean hasSpareMemory = true;

  @Override
  public PartitionCache.@Nullable SmallCommit findSmallCommit(long stageId) {
    return commits.get(stageId);
  }

  @Override
  public boolean tryReserveSpareMemory(long sizeBytes) {
    reservedBytes += hasSpareMemory ? sizeBytes : 0;
    return hasSpareMemory;
  }

  @BeforeEach
  void stageCommits() {
    for (long stageId : STAGE_IDS) {
      var rows = new RowBatchBuilder(COLUMNS);
      var deletes = new BitSet();
      int rowCount = random.nextInt(1, 100);
      for (int row = 0; row < rowCount; row++) {
        rows.addRow(random.nextLong(500));
        deletes.set(row, random.nextInt(4) == 0);
      }
      var block = StagedBlock.createBlock(DEFINITION, new ChangeBatch(rows.buildBatch(), deletes));
      commits.put(
          stageId, new PartitionCache.SmallCommit(stageId, DEFINITION, block, 8L * rowCount));
    }
  }

  private static String describeRow(ChangeBatch changes, int row) {
    return (changes.deletes().get(row) ? "D" : "U")
        + ((LongColumn) changes.rows().columns().getFirst()).values()[row];
  }

  @Test
  void selectsRowsInRequestOrderForAnySubsetOfCommitsAndBuckets() {
    int rangeCount = 0;
    for (int fetch = 0; fetch < 50; fetch++) {
      long[] stageIds = random.longs(0, STAGE_IDS.length).distinct().limit(20).toArray();
      var buckets = new BitSet();
      random.ints(8, 0, BUCKET_COUNT).forEach(buckets::set);
      var selection = new RowSelection(buckets, START, END, null);
      var ranges = cache.partitionCommits(stageIds, selection);
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < stageIds.length; index++) {
        StagedBlock block = requireNonNull(commits.get(stageIds[index])).block();
        PartitionedRows.Range range = ranges[index];
        if (range == null) {
          selection.addBlock(block);
        } else {
          selection.addRange(range);
          rangeCount++;
        }
        IntStream.range(0, block.buckets().length)
            .filter(row -> buckets.get(block.buckets()[row]))
            .forEach(row -> expected.add(describeRow(block.changes(), row)));
        assertThat(selection.getRowCount()).isEqualTo(expected.size());
      }
      ChangeBatch actual = selection.buildChanges();
      assertThat(
              IntStream.range(0, actual.rows().rowCount())
                  .mapToObj(row -> describeRow(actual, row)))
          .containsExactlyElementsOf(expected);
    }
    assertThat(rangeCount).isGreaterThan(800);
  }

  @Test
  void reservesMemoryOnceAndReleasesItWithFirstRemovedCommit() {
    var selection = new RowSelection(firstBuckets, START, END, null);
    assertThat(cache.partitionCommits(STAGE_IDS, selection)).doesNotContainNull();
    assertThat(cache.partitionCommits(STAGE_IDS, selection)).doesNotContainNull();
    assertThat(cache.removeCommit(7)).isPositive().isEqualTo(reservedBytes);
    assertThat(LongStream.of(STAGE_IDS).map(cache::removeCommit).sum()).isZero();
  }

  @Test
  void partitionsNothingForKeyRangeOrConversionOrWithoutMemory() {
    var keyRange = new RowSelection(firstBuckets, new KeyPosition(0, new byte[] {1}), END, null);
    assertThat(cache.partitionCommits(STAGE_IDS, keyRange)).containsOnlyNulls();
    var conversion = new RowSelection(firstBuckets, START, END, DEFINITION.schema());
    assertThat(cache.partitionCommits(STAGE_IDS, conversion)).containsOnlyNulls();
    hasSpareMemory = false;
    assertThat(cache.partitionCommits(STAGE_IDS, new RowSelection(firstBuckets, START, END, null)))
        .containsOnlyNulls();
  }
}
