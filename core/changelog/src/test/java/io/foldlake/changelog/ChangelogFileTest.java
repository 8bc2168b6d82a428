package io.foldlake.changelog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.BufferEncoding;
import io.foldlake.changelog.arrow.ByteRange;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.junit.jupiter.api.Test;

class ChangelogFileTest {
  private static final List<ColumnType> TYPES =
      List.of(
          ColumnType.of(Kind.INT64),
          ColumnType.of(Kind.STRING),
          ColumnType.of(Kind.BOOLEAN),
          ColumnType.of(Kind.INT8),
          ColumnType.of(Kind.INT16),
          ColumnType.of(Kind.INT32),
          ColumnType.of(Kind.FLOAT),
          ColumnType.of(Kind.DOUBLE),
          ColumnType.of(Kind.BINARY),
          ColumnType.of(Kind.DATE),
          new ColumnType(Kind.DECIMAL, 12, 2, null),
          new ColumnType(Kind.DECIMAL, 38, 4, null),
          new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC"));
  private static final List<ColumnDefinition> COLUMNS =
      IntStream.range(0, TYPES.size())
          .mapToObj(
              index -> new ColumnDefinition(index + 1, "c" + index, TYPES.get(index), index > 0))
          .toList();
  private static final TableSchema SCHEMA = new TableSchema(COLUMNS, List.of(0));
  private static final int CHANGE_COUNT = 60_000;

  private final Random random = new Random(1);
  private final RowBatch source = generateRows(1000);
  private final int[] rowIndexes = random.ints(CHANGE_COUNT, 0, source.rowCount()).toArray();
  private final int[] commitIndexes = random.ints(CHANGE_COUNT, 0, 50).toArray();
  private final int[] buckets =
      IntStream.range(0, CHANGE_COUNT).map(change -> change / 1500 * 3).toArray();
  private final byte[] kinds = generateKinds();

  @Test
  void readsBackEveryChangeInBatchesThatKeepUpdatePairsTogether() {
    ChangelogReader reader = ChangelogReader.wrapFile(ByteBuffer.wrap(writeFile()));
    assertThat(reader.getSnapshotId()).isEqualTo(7);
    assertThat(reader.getBatchCount()).isGreaterThan(1);
    int from = 0;
    for (int index = 0; index < reader.getBatchCount(); index++) {
      ChangelogBatch batch = reader.readBatch(index);
      int to = from + batch.getRowCount();
      assertThat(batch.decodeKinds()).isEqualTo(Arrays.copyOfRange(kinds, from, to));
      assertThat(kinds[from]).isNotEqualTo(ChangelogWriter.UPDATE_AFTER);
      assertThat(batch.decodeCommitIndexes())
          .isEqualTo(Arrays.copyOfRange(commitIndexes, from, to));
      assertThat(batch.decodeRows(COLUMNS).encodeBatch())
          .isEqualTo(source.selectRows(rowIndexes, from, to).encodeBatch());
      int start = from;
      assertThat(
              batch.getBucketRanges().selectRows(BitSet.valueOf(new long[] {1L << 3 | 1L << 60})))
          .isEqualTo(
              IntStream.range(0, to - from)
                  .filter(row -> buckets[start + row] == 3 || buckets[start + row] == 60)
                  .toArray());
      from = to;
    }
    assertThat(from).isEqualTo(CHANGE_COUNT);
  }

  @Test
  void isReadByTheArrowLibraryAfterReplacingPackedBuffers() throws IOException {
    int change = 0;
    ChangelogReader reader = ChangelogReader.wrapFile(ByteBuffer.wrap(writeFile()));
    List<ColumnDefinition> columns = ChangeColumns.appendChangeColumns(COLUMNS);
    try (RootAllocator allocator = new RootAllocator();
        VectorSchemaRoot root =
            VectorSchemaRoot.create(
                ArrowTypes.toArrowSchema(columns, false, Map.of()), allocator)) {
      for (int index = 0; index < reader.getBatchCount(); index++) {
        EncodedBatch stored = reader.readBatch(index).selectStoredColumns(columns);
        assertThat(stored.isReadableAs(BufferEncoding.ZSTD)).isFalse();
        loadBatch(BatchCompressor.replacePackedBuffers(stored), root, allocator);
        for (int row = 0; row < root.getRowCount(); row++, change++) {
          List<Object> expected = ColumnValues.getRow(COLUMNS, source, rowIndexes[change]);
          for (int column : new int[] {0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12}) {
            assertThat(String.valueOf(root.getVector(column).getObject(row)))
                .isEqualTo(String.valueOf(expected.get(column)));
          }
          assertThat(root.getVector("_kind").getObject(row))
              .hasToString(List.of("+I", "-U", "+U", "-D").get(kinds[change]));
          assertThat(root.getVector("_snapshot_id").getObject(row)).isEqualTo(7L);
        }
      }
    }
    assertThat(change).isEqualTo(CHANGE_COUNT);
  }

  private static void loadBatch(EncodedBatch batch, VectorSchemaRoot root, RootAllocator allocator)
      throws IOException {
    // The deserializer takes over the reference to the body.
    ArrowBuf body = allocator.buffer(batch.getBodyBytes());
    body.writeBytes(
        concatenateBuffers(batch.columns().stream().map(EncodedColumn::bytes).toList()));
    try (var message =
        MessageSerializer.deserializeRecordBatch(
            Message.getRootAsMessage(batch.encodeHeader()), body)) {
      new VectorLoader(root, CommonsCompressionFactory.INSTANCE).load(message);
    }
  }

  @Test
  void packsOnlyWhatZstdShrinksLess() {
    long[] hashes = random.longs(12).toArray();
    List<String> phrases =
        IntStream.range(0, 12)
            .mapToObj(index -> new UUID(hashes[index], ~hashes[index]).toString())
            .toList();
    assertThat(computeSizeRatio(Kind.INT64, row -> 1_000_003L * row)).isLessThan(0.1);
    assertThat(computeSizeRatio(Kind.STRING, _ -> phrases.get(random.nextInt(12)))).isLessThan(0.5);
    assertThat(computeSizeRatio(Kind.INT64, _ -> hashes[random.nextInt(12)])).isEqualTo(1);
    assertThat(computeSizeRatio(Kind.INT64, _ -> random.nextLong())).isEqualTo(1);
    assertThat(computeSizeRatio(Kind.STRING, row -> phrases.get(random.nextInt(12)) + row))
        .isLessThan(1);
    assertThat(computeSizeRatio(Kind.STRING, _ -> "")).isLessThan(1.5);
  }

  /** Returns the size of a packed column over that of a zstd one, and checks that it reads back. */
  private static double computeSizeRatio(Kind kind, IntFunction<Object> generator) {
    ColumnDefinition column = new ColumnDefinition(1, "value", ColumnType.of(kind), false);
    List<ColumnDefinition> columns = List.of(column);
    RowBatchBuilder builder = new RowBatchBuilder(columns);
    IntStream.range(0, 5000).forEach(row -> builder.addRow(generator.apply(row)));
    RowBatch rows = builder.buildBatch();
    EncodedBatch packed = BatchCompressor.compressBatch(columns, rows, BufferEncoding.PACKED);
    ChangelogBatch batch =
        new ChangelogBatch(
            packed,
            List.of(ArrowTypes.toArrowField("value", column.type(), false)),
            Map.of(1, 0),
            BucketRanges.parseRanges("0:5000"),
            new BitSet());
    assertThat(batch.decodeRows(columns).encodeBatch()).isEqualTo(rows.encodeBatch());
    return (double) packed.getBodyBytes()
        / BatchCompressor.compressBatch(columns, rows, BufferEncoding.ZSTD).getBodyBytes();
  }

  @Test
  void readsColumnsByFieldId() {
    ChangelogBatch batch = ChangelogReader.wrapFile(ByteBuffer.wrap(writeFile())).readBatch(0);
    List<ColumnDefinition> renamed =
        List.of(new ColumnDefinition(2, "renamed", TYPES.get(1), true));
    List<ColumnDefinition> added = List.of(new ColumnDefinition(99, "c1", TYPES.get(1), true));
    assertThat(batch.decodeRows(renamed).encodeBatch())
        .isEqualTo(batch.decodeRows(COLUMNS.subList(1, 2)).encodeBatch());
    assertThat(batch.selectStoredColumns(renamed).columns()).hasSize(1);
    assertThat(batch.selectStoredColumns(added)).isNull();
    assertThat(batch.decodeRows(added).columns().getFirst().isNull(0)).isTrue();
  }

  /** The fixture has the first 1,554 changes of {@link #writeFile}, and is never rewritten. */
  @Test
  void readsStoredFileOfVersion2() throws IOException {
    try (var input = ChangelogFileTest.class.getResourceAsStream("/version-2.changelog")) {
      ChangelogBatch batch =
          ChangelogReader.wrapFile(ByteBuffer.wrap(input.readAllBytes())).readBatch(0);
      assertThat(batch.selectStoredColumns(COLUMNS).isReadableAs(BufferEncoding.ZSTD)).isFalse();
      assertThat(batch.decodeRows(COLUMNS).encodeBatch())
          .isEqualTo(source.selectRows(rowIndexes, 0, 1554).encodeBatch());
      assertThat(batch.decodeKinds()).isEqualTo(Arrays.copyOf(kinds, 1554));
      assertThat(batch.decodeCommitIndexes()).isEqualTo(Arrays.copyOf(commitIndexes, 1554));
    }
  }

  @Test
  void writesFileWithoutChanges() {
    byte[] file = concatenateBuffers(new ChangelogWriter(SCHEMA, 1).finishFile());
    assertThat(ChangelogReader.wrapFile(ByteBuffer.wrap(file)).getBatchCount()).isZero();
  }

  @Test
  void refusesTruncatedFile() {
    byte[] file = writeFile();
    for (int length : new int[] {0, 9, 1000, file.length - 1}) {
      assertThatThrownBy(() -> ChangelogReader.wrapFile(ByteBuffer.wrap(file, 0, length)))
          .hasMessageStartingWith("DATA_UNAVAILABLE");
    }
  }

  @Test
  void projectsColumnsAndBucketsOfEarlyFileWithoutItsSkippedRows() {
    byte[] file = writeFile(ChangelogWriter.UNKNOWN_SNAPSHOT_ID);
    assertThat(ChangelogProjection.countSegments(file.length)).isGreaterThan(1);
    for (int round = 0; round < 8; round++) {
      List<ColumnDefinition> columns = COLUMNS.stream().filter(_ -> random.nextBoolean()).toList();
      BitSet selectedBuckets = new BitSet();
      random.ints(1 << round, 0, 120).forEach(selectedBuckets::set);
      selectedBuckets.set(buckets[random.nextInt(CHANGE_COUNT)]);
      BitSet skippedRows = new BitSet();
      random.ints(7L * round, 0, CHANGE_COUNT).forEach(skippedRows::set);
      int[] kept =
          IntStream.range(0, CHANGE_COUNT)
              .filter(change -> selectedBuckets.get(buckets[change]) && !skippedRows.get(change))
              .toArray();
      int from = 0;
      for (ChangelogBatch batch : projectFile(file, columns, selectedBuckets, skippedRows)) {
        int[] changes = Arrays.copyOfRange(kept, from, from += batch.getRowCount());
        int[] rows = Arrays.stream(changes).map(change -> rowIndexes[change]).toArray();
        List<Column> expected =
            columns.stream()
                .map(column -> source.columns().get(COLUMNS.indexOf(column)))
                .map(column -> Columns.selectRows(column, rows, 0, rows.length))
                .toList();
        assertThat(batch.decodeRows(columns).encodeBatch())
            .isEqualTo(new RowBatch(rows.length, expected).encodeBatch());
        assertThat(batch.decodeCommitIndexes())
            .isEqualTo(Arrays.stream(changes).map(change -> commitIndexes[change]).toArray());
        assertThat(((LongColumn) batch.decodeColumn(ChangeColumns.SNAPSHOT_ID)).values())
            .containsOnly(9);
        BucketRanges ranges = batch.getBucketRanges();
        assertThat(
                IntStream.range(0, ranges.buckets().length)
                    .flatMap(index ->
                        IntStream.range(0, ranges.rowCounts()[index])
                            .map(_ -> ranges.buckets()[index]))
                    .toArray())
            .isEqualTo(Arrays.stream(changes).map(change -> buckets[change]).toArray());
      }
      assertThat(from).isEqualTo(kept.length);
    }
  }

  @Test
  void keepsStoredBuffersOfEarlyBatchesWithoutSkippedRows() {
    byte[] file = writeFile(ChangelogWriter.UNKNOWN_SNAPSHOT_ID);
    BitSet allBuckets = new BitSet();
    allBuckets.set(0, 120);
    List<ByteBuffer> content =
        new ChangelogProjection(9, file.length, 0, COLUMNS, allBuckets, new BitSet(), false)
            .readContent((offset, length) -> ByteBuffer.wrap(file).slice((int) offset, length));
    int sizeBytes = content.stream().mapToInt(ByteBuffer::remaining).sum();
    assertThat(
            content.stream()
                .filter(part -> !isViewOf(part, file))
                .mapToInt(ByteBuffer::remaining)
                .sum())
        .isBetween(1, sizeBytes / 100);
  }

  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"}) // Compares identities.
  private static boolean isViewOf(ByteBuffer buffer, byte[] bytes) {
    return buffer.array() == bytes;
  }

  private static List<ChangelogBatch> projectFile(
      byte[] file, List<ColumnDefinition> columns, BitSet selectedBuckets, BitSet skippedRows) {
    List<ChangelogBatch> batches = new ArrayList<>();
    for (int index = 0; index < ChangelogProjection.countSegments(file.length); index++) {
      var projection =
          new ChangelogProjection(
              9, file.length, index, columns, selectedBuckets, skippedRows, false);
      List<ByteBuffer> content =
          projection.readContent((offset, length) -> ByteBuffer.wrap(file, (int) offset, length));
      batches.addAll(projection.parseBatches(ByteBuffer.wrap(concatenateBuffers(content))));
    }
    return batches;
  }

  private byte[] writeFile() {
    return writeFile(7);
  }

  private byte[] writeFile(long snapshotId) {
    ChangelogWriter writer = new ChangelogWriter(SCHEMA, snapshotId);
    for (int from = 0; from < CHANGE_COUNT; from += 777) {
      int to = Math.min(CHANGE_COUNT, from + 777);
      writer.appendChanges(
          List.of(source),
          new int[to - from],
          Arrays.copyOfRange(rowIndexes, from, to),
          Arrays.copyOfRange(kinds, from, to),
          Arrays.copyOfRange(commitIndexes, from, to),
          Arrays.copyOfRange(buckets, from, to),
          to - from);
    }
    return concatenateBuffers(writer.finishFile());
  }

  private static byte[] concatenateBuffers(List<ByteBuffer> buffers) {
    return ByteRange.wrapBuffers(buffers).copyToArray();
  }

  private byte[] generateKinds() {
    byte[] generated = new byte[CHANGE_COUNT];
    for (int change = 0; change < CHANGE_COUNT; change++) {
      boolean followsBeforeImage =
          change > 0 && generated[change - 1] == ChangelogWriter.UPDATE_BEFORE;
      generated[change] =
          followsBeforeImage
              ? ChangelogWriter.UPDATE_AFTER
              : new byte[] {0, 1, 1, 1, 3}[random.nextInt(5)];
    }
    return generated;
  }

  private RowBatch generateRows(int rowCount) {
    RowBatchBuilder builder = new RowBatchBuilder(COLUMNS);
    for (int row = 0; row < rowCount; row++) {
      byte[] bytes = new byte[random.nextInt(40)];
      random.nextBytes(bytes);
      Object[] values = {
        random.nextLong(),
        "é".repeat(random.nextInt(9)),
        random.nextBoolean(),
        (byte) random.nextInt(),
        (short) random.nextInt(),
        random.nextInt(),
        random.nextFloat(),
        random.nextGaussian(),
        bytes,
        random.nextInt(),
        BigDecimal.valueOf(random.nextInt(), 2),
        BigDecimal.valueOf(random.nextLong(), 4).multiply(BigDecimal.valueOf(random.nextLong())),
        random.nextLong()
      };
      values[1 + random.nextInt(values.length - 1)] = null;
      builder.addRow(values);
    }
    return builder.buildBatch();
  }
}
