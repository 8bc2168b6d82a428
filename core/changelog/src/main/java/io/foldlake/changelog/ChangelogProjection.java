package io.foldlake.changelog;

import io.foldlake.changelog.arrow.BatchCompressor;
import io.foldlake.changelog.arrow.BufferEncoding;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.Columns;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RangeReader;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.HeapGuard;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some columns and buckets of one segment of a changelog file. The segments divide a file's bytes
 * evenly, and each has the batches that start in it, so they are known without reading the file.
 *
 * @param columns table columns, which the {@link ChangeColumns} follow in the result
 * @param skippedRows the rows to omit, as indexes in the whole file
 * @param acceptsMasks whether a batch can keep its skipped rows, and have a {@link
 *     ChangelogBatch#getRowMask}
 */
public record ChangelogProjection(
    long snapshotId,
    int fileBytes,
    int segmentIndex,
    List<ColumnDefinition> columns,
    BitSet buckets,
    BitSet skippedRows,
    boolean acceptsMasks) {
  private static final int TARGET_SEGMENT_BYTES = 2 << 20;

  /** A converted column is decoded, selected and encoded. */
  private static final int COPY_COUNT = 3;

  public static int countSegments(int fileBytes) {
    return Math.max(1, (fileBytes + TARGET_SEGMENT_BYTES / 2) / TARGET_SEGMENT_BYTES);
  }

  /** Returns the mean size of a file's segments. */
  public static int computeSegmentBytes(int fileBytes) {
    return Math.ceilDiv(fileBytes, countSegments(fileBytes));
  }

  /**
   * Returns the selected changes in the encoding that {@link #parseBatches} reads. A batch keeps
   * its stored buffers unless it has rows to omit. With {@link #acceptsMasks}, it also keeps them
   * if at most half its rows are skipped and no others are omitted.
   */
  public List<ByteBuffer> readContent(RangeReader file) {
    ChangelogReader reader =
        countSegments(fileBytes) == 1
            ? ChangelogReader.wrapFile(file.readRange(0, fileBytes))
            : new ChangelogReader(file, fileBytes);
    int segmentBytes = computeSegmentBytes(fileBytes);
    List<ByteBuffer> content = new ArrayList<>();
    for (int index = 0, firstRow = 0; index < reader.getBatchCount(); index++) {
      BucketRanges ranges = reader.getBucketRanges(index);
      int rowCount = Arrays.stream(ranges.rowCounts()).sum();
      if (reader.getBatchOffset(index) / segmentBytes == segmentIndex) {
        BitSet omittedRows = skippedRows.get(firstRow, firstRow + rowCount);
        BitSet maskedRows = new BitSet();
        if (acceptsMasks
            && omittedRows.cardinality() <= rowCount / 2
            && ranges.countRows(buckets) == rowCount) {
          maskedRows.or(omittedRows);
          omittedRows.clear();
        }
        ranges.addUnselectedRows(buckets, omittedRows);
        if (omittedRows.cardinality() < rowCount) {
          content.addAll(
              ProjectionCodec.encodeBatch(
                  projectBatch(reader, index, omittedRows),
                  ranges.omitRows(omittedRows),
                  maskedRows));
        }
      }
      firstRow += rowCount;
    }
    return content;
  }

  /** Returns views of the concatenated result of {@link #readContent}. */
  public List<ChangelogBatch> parseBatches(ByteBuffer content) {
    return ProjectionCodec.decodeBatches(content, ChangeColumns.appendChangeColumns(columns));
  }

  private EncodedBatch projectBatch(ChangelogReader reader, int batchIndex, BitSet omittedRows) {
    ChangelogBatch batch = reader.readBatch(batchIndex);
    int rowCount = batch.getRowCount() - omittedRows.cardinality();
    int[] keptRows = omittedRows.isEmpty() ? null : listKeptRows(omittedRows, rowCount);
    boolean isEarly = reader.getSnapshotId() == ChangelogWriter.UNKNOWN_SNAPSHOT_ID;
    List<EncodedColumn> projected = new ArrayList<>();
    for (ColumnDefinition column : ChangeColumns.appendChangeColumns(columns)) {
      EncodedColumn stored = batch.findStoredColumn(column);
      if (isEarly && column.equals(ChangeColumns.SNAPSHOT_ID)) {
        long[] snapshotIds = new long[rowCount];
        Arrays.fill(snapshotIds, snapshotId);
        projected.add(compressColumn(column, new LongColumn(rowCount, snapshotIds, null)));
      } else if (keptRows == null && stored != null) {
        projected.add(stored);
      } else {
        projected.add(
            HeapGuard.callWithMemory(
                COPY_COUNT * batch.estimateDecodedBytes(column),
                () -> convertColumn(batch, column, keptRows)));
      }
    }
    return new EncodedBatch(rowCount, projected, true);
  }

  private static EncodedColumn convertColumn(
      ChangelogBatch batch, ColumnDefinition column, int @Nullable [] keptRows) {
    Column values = batch.decodeColumn(column);
    return compressColumn(
        column,
        keptRows == null ? values : Columns.selectRows(values, keptRows, 0, keptRows.length));
  }

  private static int[] listKeptRows(BitSet omittedRows, int keptCount) {
    int[] rows = new int[keptCount];
    for (int index = 0, row = -1; index < keptCount; index++) {
      row = omittedRows.nextClearBit(row + 1);
      rows[index] = row;
    }
    return rows;
  }

  private static EncodedColumn compressColumn(ColumnDefinition definition, Column column) {
    RowBatch rows = new RowBatch(column.rowCount(), List.of(column));
    return BatchCompressor.compressBatch(List.of(definition), rows, BufferEncoding.PACKED)
        .columns()
        .getFirst();
  }
}
