package io.foldlake.changelog;

import io.foldlake.changelog.arrow.ArrowArray;
import io.foldlake.changelog.arrow.ArrowField;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.changelog.arrow.EncodedBatch;
import io.foldlake.changelog.arrow.EncodedColumn;
import io.foldlake.format.ColumnDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes the result of a {@link ChangelogProjection}, which is never stored. It has no schema, and
 * a batch's header is smaller than Arrow's. The header consists of big-endian int32 values: the row
 * count, the bucket count, the buckets, their row counts, the number of masked rows, their indexes,
 * and for each column its null count and its buffer lengths. The compressed Arrow body follows.
 */
final class ProjectionCodec {
  private ProjectionCodec() {}

  static List<ByteBuffer> encodeBatch(EncodedBatch batch, BucketRanges ranges, BitSet maskedRows) {
    int valueCount = 3 + 2 * ranges.buckets().length + maskedRows.cardinality();
    for (EncodedColumn column : batch.columns()) {
      valueCount += 1 + column.bufferLengths().length + column.childNodes().length;
    }
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES * valueCount);
    var values = header.asIntBuffer();
    values.put(batch.rowCount()).put(ranges.buckets().length);
    values.put(ranges.buckets()).put(ranges.rowCounts());
    values.put(maskedRows.cardinality()).put(maskedRows.stream().toArray());
    List<ByteBuffer> parts = new ArrayList<>(List.of(header));
    for (EncodedColumn column : batch.columns()) {
      values.put(column.nullCount()).put(column.bufferLengths()).put(column.childNodes());
      parts.add(column.bytes().duplicate());
    }
    return parts;
  }

  static List<ChangelogBatch> decodeBatches(ByteBuffer content, List<ColumnDefinition> columns) {
    List<ArrowField> fields = new ArrayList<>();
    Map<Integer, Integer> columnIndexesByFieldId = new HashMap<>();
    for (ColumnDefinition column : columns) {
      columnIndexesByFieldId.put(column.fieldId(), fields.size());
      fields.add(ArrowTypes.toArrowField(column.name(), column.type(), column.isNullable()));
    }
    List<ChangelogBatch> batches = new ArrayList<>();
    for (ByteBuffer input = content.slice().order(ByteOrder.BIG_ENDIAN); input.hasRemaining(); ) {
      int rowCount = input.getInt();
      int bucketCount = input.getInt();
      BucketRanges ranges =
          new BucketRanges(readValues(input, bucketCount), readValues(input, bucketCount));
      BitSet maskedRows = new BitSet();
      for (int row : readValues(input, input.getInt())) {
        maskedRows.set(row);
      }
      EncodedBatch batch = new EncodedBatch(rowCount, readColumns(input, fields), true);
      batches.add(new ChangelogBatch(batch, fields, columnIndexesByFieldId, ranges, maskedRows));
    }
    return batches;
  }

  private static List<EncodedColumn> readColumns(ByteBuffer input, List<ArrowField> fields) {
    int[] nullCounts = new int[fields.size()];
    int[][] bufferLengths = new int[fields.size()][];
    int[][] childNodes = new int[fields.size()][];
    for (int index = 0; index < fields.size(); index++) {
      nullCounts[index] = input.getInt();
      bufferLengths[index] = readValues(input, ArrowArray.countBuffers(fields.get(index)));
      childNodes[index] =
          readValues(input, 2 * ArrowArray.countNodes(fields.get(index).children()));
    }
    List<EncodedColumn> columns = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      int sizeBytes = 0;
      for (int length : bufferLengths[index]) {
        sizeBytes += EncodedColumn.padLength(length);
      }
      columns.add(
          new EncodedColumn(
              nullCounts[index],
              input.slice(input.position(), sizeBytes),
              bufferLengths[index],
              childNodes[index]));
      input.position(input.position() + sizeBytes);
    }
    return columns;
  }

  private static int[] readValues(ByteBuffer input, int count) {
    int[] values = new int[count];
    for (int index = 0; index < count; index++) {
      values[index] = input.getInt();
    }
    return values;
  }
}
