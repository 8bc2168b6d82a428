package io.foldlake.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.metadata.BucketState;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import io.foldlake.table.read.BucketScan;
import io.foldlake.table.read.ReaderMemory;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanMemoryTest {
  private final ObservedStore store = new ObservedStore();

  private TableEngine createEngine() {
    return new TableEngine(
        ModelTable.TABLE_ID, store, new TableMemory(1 << 20), new SeededScheduler(1));
  }

  /** The file has 24 MB. A page of each of 200 columns takes 3.3 MB. */
  @ParameterizedTest
  @CsvSource({"20, 150000, 3000000", "200, 15000, 4000000"})
  void columnsShareOneReadAhead(int columnCount, int rowCount, long maxHeldBytes) {
    List<Integer> indexes = IntStream.range(0, columnCount).boxed().toList();
    List<ColumnDefinition> columns =
        indexes.stream()
            .map(index ->
                new ColumnDefinition(
                    index + 1, "c" + index, ColumnType.of(ColumnType.Kind.INT64), false))
            .toList();
    var definition =
        new TableDefinition(
            new TableSchema(columns, List.of(0)), 1, TableOptions.parseOptions(Map.of()));
    var random = new SplittableRandom(1);
    var rows =
        new RowBatch(
            rowCount,
            indexes.stream()
                .<Column>map(_ -> new LongColumn(rowCount, random.longs(rowCount).toArray(), null))
                .toList());
    var base =
        new TableEngine.PrepareBase(
            definition, 1, 0, new TreeMap<>(Map.of(0, new BucketState(0, 0, 0, List.of()))));
    var commit = new TableEngine.CommitRows(new ChangeBatch(rows, new BitSet()), new int[rowCount]);
    TableEngine owner = createEngine();
    BucketState bucket =
        owner
            .finishPrepare(base, List.of(owner.prepareChunk(base, List.of(commit))))
            .buckets()
            .getFirst();

    BucketScan scan = createEngine().scanBucket(definition, bucket, indexes, List.of());
    RowBatch firstBatch = scan.next();
    assertThat(store.readBytes.get()).isLessThan(maxHeldBytes);
    assertThat(new ReaderMemory(columns).estimateScanBytes(bucket, 0))
        .isGreaterThan(store.readBytes.get() + firstBatch.getSizeBytes());
    int scannedCount = firstBatch.rowCount();
    while (scan.hasNext()) {
      scannedCount += scan.next().rowCount();
    }
    assertThat(scannedCount).isEqualTo(rowCount);
    assertThat(store.readBytes.get()).isLessThan(25_000_000);
  }
}
