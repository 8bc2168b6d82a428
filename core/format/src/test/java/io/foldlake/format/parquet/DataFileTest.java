package io.foldlake.format.parquet;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.format.ChangeBatch;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DataFileTest {
  private static final int ROW_COUNT = 100_000;
  private static final TableSchema SCHEMA = Shipments.createSchema(Kind.INT64);
  private static final List<ChangeBatch> BATCHES = Shipments.generateBatches(SCHEMA, ROW_COUNT, 1);
  private static final EncodedFile SHIPMENTS = DataFileWriter.writeFile(SCHEMA, BATCHES);
  private static final ColumnDefinition KEY =
      new ColumnDefinition(1, "key", ColumnType.of(Kind.INT32), false);

  private final PageCache cache = new PageCache(64 << 20);

  private static EncodedFile writeRows(List<ColumnDefinition> columns, RowBatchBuilder rows) {
    return DataFileWriter.writeFile(
        new TableSchema(columns, List.of(0)),
        List.of(new ChangeBatch(rows.buildBatch(), new BitSet())));
  }

  @Test
  void storesShipmentsCompactlyDespiteTombstones() {
    assertThat(SHIPMENTS.sizeBytes() / ROW_COUNT).isLessThan(67);
  }

  /** The stored clusters of StoredClusterTest have files of version 1. */
  @Test
  void readsATombstoneWithoutAVersionFromAStoredFileOfVersion2() throws IOException {
    DataFile file;
    try (InputStream fixture =
        requireNonNull(getClass().getResourceAsStream("/data-file-v2.parquet"))) {
      file = new MemoryFile(fixture.readAllBytes()).openFile(cache);
    }
    List<ColumnDefinition> columns =
        List.of(
            KEY,
            new ColumnDefinition(2, "version", ColumnType.of(Kind.INT64), false),
            DataFile.TOMBSTONE_COLUMN);
    assertThat(ColumnValues.getRows(columns, file.createReader(columns, 3, true).readRows(0, 3)))
        .containsExactly(
            Arrays.asList(1L, 5L, false),
            Arrays.asList(2L, Long.MIN_VALUE, true),
            Arrays.asList(3L, null, true));
  }

  @Test
  void firstLookupReadsLittleAndSecondReadsNothing() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    DataFile file = stored.openFile(cache);
    assertThat(stored.readCount).isEqualTo(1);
    KeyColumn keys =
        KeyColumn.encodeKeys(SCHEMA, BATCHES.get(10).rows().selectColumns(SCHEMA.keyIndexes()));
    for (int attempt = 0; attempt < 2; attempt++) {
      int[] rows = new int[1];
      assertThat(
              file.findKeys(
                  keys, keys.computeHashes(), new int[] {7}, 0, 1, 0, ROW_COUNT, new int[1], rows))
          .isEqualTo(1);
      assertThat(
              ColumnValues.getRow(
                  SCHEMA.columns(), file.gatherRows(SCHEMA.columns(), rows, 0, 1), 0))
          .isEqualTo(ColumnValues.getRow(SCHEMA.columns(), BATCHES.get(10).rows(), 7));
      assertThat(stored.readCount).isLessThanOrEqualTo(attempt == 0 ? 21 : 0);
      assertThat(stored.readBytes).isLessThan(300_000);
      stored.readCount = 0;
    }
  }

  @Test
  void writtenFileIsServedFromTheCache() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    DataFile file = DataFile.openWrittenFile("test.parquet", SHIPMENTS, stored, cache);
    file.createReader(SCHEMA.columns(), ROW_COUNT, false).readRows(0, ROW_COUNT);
    assertThat(stored.readCount).isZero();
    assertThat(cache.getUsedBytes())
        .isBetween((long) SHIPMENTS.sizeBytes(), SHIPMENTS.sizeBytes() * 11L / 10);
  }

  @Test
  void uncachedScanReadsEachByteOnceInLargeReads() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    RowReader reader = stored.openFile(cache).createReader(SCHEMA.columns(), ROW_COUNT, false);
    for (int row = 0; row < ROW_COUNT; row += 1000) {
      reader.readRows(row, row + 1000);
    }
    assertThat(stored.readBytes).isLessThanOrEqualTo(SHIPMENTS.sizeBytes());
    assertThat(stored.readCount).isLessThan(70);
    assertThat(cache.getUsedBytes()).isZero();
  }

  @Test
  void readersOfShortSlicesSharePages() {
    MemoryFile stored = new MemoryFile(SHIPMENTS);
    DataFile file = stored.openFile(cache);
    for (int row = 0; row < ROW_COUNT; row += 100) {
      file.createReader(SCHEMA.columns(), row + 100, false).readRows(row, row + 100);
    }
    assertThat(stored.readBytes).isLessThanOrEqualTo(SHIPMENTS.sizeBytes());
  }

  @Test
  void concurrentReadersGetCorrectRowsDuringEviction() {
    DataFile file = new MemoryFile(SHIPMENTS).openFile(new PageCache(1 << 20));
    IntStream.range(0, 2000)
        .parallel()
        .forEach(seed -> {
          int row = new SplittableRandom(seed).nextInt(ROW_COUNT);
          ChangeBatch batch = BATCHES.get(row / 4096);
          if (!batch.deletes().get(row % 4096)) {
            assertThat(
                    ColumnValues.getRow(
                        SCHEMA.columns(),
                        file.gatherRows(SCHEMA.columns(), new int[] {row}, 0, 1),
                        0))
                .isEqualTo(ColumnValues.getRow(SCHEMA.columns(), batch.rows(), row % 4096));
          }
        });
  }

  @Test
  void prunesToThePageOfAKey() {
    DataFile file = new MemoryFile(SHIPMENTS).openFile(cache);
    Column key = Columns.sliceRows(BATCHES.get(1).rows().columns().getFirst(), 5, 6);
    ColumnFilter equal = new ColumnFilter(SCHEMA.columns().getFirst(), Operator.EQUAL, key);
    assertThat(file.pruneRows(List.of(equal), 0, ROW_COUNT))
        .containsExactly(new RowRange(4096, 6144));
    assertThat(
            file.pruneRows(
                List.of(new ColumnFilter(equal.column(), Operator.LESS, key)), 10, ROW_COUNT))
        .containsExactly(new RowRange(10, 6144));
    ColumnDefinition status = SCHEMA.columns().get(2);
    assertThat(
            file.pruneRows(
                List.of(
                    equal,
                    new ColumnFilter(
                        status,
                        Operator.GREATER,
                        ColumnValues.buildColumn(status.type(), List.of("STATUS_7")))),
                0,
                ROW_COUNT))
        .isEmpty();
  }

  @Test
  void readsByFieldIdWithWidenedTypes() {
    List<ColumnDefinition> written =
        List.of(
            KEY,
            new ColumnDefinition(2, "_foldlake_tombstone", ColumnType.of(Kind.FLOAT), true),
            new ColumnDefinition(3, "price", new ColumnType(Kind.DECIMAL, 9, 1, null), true));
    DataFile file =
        new MemoryFile(
                writeRows(
                    written,
                    new RowBatchBuilder(written)
                        .addRow(-1, 1.5f, new BigDecimal("-2.5"))
                        .addRow(2, null, null)))
            .openFile(cache);
    List<ColumnDefinition> requested =
        List.of(
            new ColumnDefinition(3, "renamed", new ColumnType(Kind.DECIMAL, 30, 1, null), true),
            new ColumnDefinition(4, "added", ColumnType.of(Kind.STRING), true),
            new ColumnDefinition(2, "ratio", ColumnType.of(Kind.DOUBLE), true),
            new ColumnDefinition(1, "key", ColumnType.of(Kind.INT64), false));
    assertThat(
            ColumnValues.getRows(requested, file.createReader(requested, 2, true).readRows(0, 2)))
        .containsExactly(
            Arrays.asList(new BigDecimal("-2.5"), null, 1.5, -1L),
            Arrays.asList(null, null, null, 2L));
  }

  @Test
  void compressesLongTextAndStoresA16MegabyteValue() {
    List<ColumnDefinition> columns =
        List.of(KEY, new ColumnDefinition(2, "text", ColumnType.of(Kind.STRING), true));
    RowBatchBuilder builder = new RowBatchBuilder(columns);
    for (int row = 0; row < 3000; row++) {
      builder.addRow(
          row, row % 7 == 0 ? null : ("text of row " + row).repeat(row == 1500 ? 1 << 20 : 20));
    }
    EncodedFile encoded = writeRows(columns, builder);
    assertThat(encoded.sizeBytes()).isLessThan(200_000);
    RowBatch actual =
        new MemoryFile(encoded).openFile(cache).createReader(columns, 3000, true).readRows(0, 3000);
    assertThat(
            ColumnValues.getRows(columns, actual)
                .equals(ColumnValues.getRows(columns, builder.buildBatch())))
        .isTrue();
  }

  @Test
  void opensAFileWhoseFooterExceedsTheFirstRead() {
    List<ColumnDefinition> columns =
        IntStream.rangeClosed(1, 2000)
            .mapToObj(
                id -> new ColumnDefinition(id, "column_" + id, ColumnType.of(Kind.INT64), false))
            .toList();
    List<Long> row = LongStream.range(0, 2000).boxed().toList();
    DataFile file =
        new MemoryFile(writeRows(columns, new RowBatchBuilder(columns).addValues(row)))
            .openFile(cache);
    assertThat(ColumnValues.getRow(columns, file.gatherRows(columns, new int[1], 0, 1), 0))
        .isEqualTo(row);
  }

  @Test
  void rejectsAValueOutsideItsType() {
    assertThatThrownBy(
            () -> writeRows(List.of(KEY), new RowBatchBuilder(List.of(KEY)).addRow(1L << 40)))
        .hasMessageStartingWith("INVALID_ARGUMENT: column=key");
  }
}
