package io.foldlake.flink.rows;

import io.foldlake.flink.UnrecoverableException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.core.memory.MemorySegmentFactory;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** Converts Arrow batches to Flink rows. Columns are matched by index, so a rename is harmless. */
public final class RowReader {
  private final RowType rowType;
  private final int fixedBytes;

  public RowReader(RowType rowType) {
    this.rowType = rowType;
    fixedBytes = BinaryRowData.calculateFixPartSizeInBytes(rowType.getFieldCount());
  }

  /** Copies the leading columns, and takes the kind of a row from {@code _kind} if there is one. */
  public BinaryRows readRows(VectorSchemaRoot batch) {
    return readRows(batch, batch.getVector("_kind"));
  }

  BinaryRows readRows(VectorSchemaRoot batch, @Nullable FieldVector kinds) {
    int rowCount = batch.getRowCount();
    int fieldCount = rowType.getFieldCount();
    ColumnEncoder[] encoders = new ColumnEncoder[rowCount == 0 ? 0 : fieldCount];
    for (int column = 0; column < encoders.length; column++) {
      checkType(batch.getVector(column), rowType.getTypeAt(column));
      encoders[column] =
          new ColumnEncoder(batch.getVector(column), rowType.getTypeAt(column), column, fieldCount);
    }
    int blockRowCount = BinaryRows.BLOCK_ROW_COUNT;
    BinaryRows.Block[] blocks =
        new BinaryRows.Block[(rowCount + blockRowCount - 1) / blockRowCount];
    for (int index = 0; index < blocks.length; index++) {
      int firstRow = index * blockRowCount;
      blocks[index] =
          encodeBlock(encoders, kinds, firstRow, Math.min(blockRowCount, rowCount - firstRow));
    }
    return new BinaryRows(fieldCount, rowCount, blocks);
  }

  private static void checkType(FieldVector vector, LogicalType plannedType) {
    LogicalType type = TypeMapping.toFlinkType(vector.getField()).getLogicalType();
    if (!type.copy(true).equals(plannedType.copy(true))
        || (!plannedType.isNullable() && vector.getNullCount() > 0)) {
      throw new UnrecoverableException(
          "column=%s now has type=%s, but the job was planned with type=%s; submit the job again"
              .formatted(vector.getName(), type, plannedType));
    }
  }

  private BinaryRows.Block encodeBlock(
      ColumnEncoder[] encoders, @Nullable FieldVector kinds, int firstRow, int rowCount) {
    int[] rowBytes = new int[rowCount];
    Arrays.fill(rowBytes, fixedBytes);
    for (ColumnEncoder encoder : encoders) {
      encoder.addVariableBytes(firstRow, rowBytes);
    }
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = Math.addExact(offsets[row], rowBytes[row]);
    }
    byte[] bytes = new byte[offsets[rowCount]];
    Arrays.fill(rowBytes, fixedBytes);
    for (ColumnEncoder encoder : encoders) {
      encoder.encodeValues(firstRow, bytes, offsets, rowBytes);
    }
    if (kinds != null) {
      // Every kind has two characters.
      ByteBuffer text = ColumnEncoder.viewBuffer(kinds.getDataBuffer());
      int start = kinds.getOffsetBuffer().getInt(4L * firstRow);
      for (int row = 0; row < rowCount; row++) {
        bytes[offsets[row]] =
            parseKind(text.get(start + 2 * row), text.get(start + 2 * row + 1)).toByteValue();
      }
    }
    return new BinaryRows.Block(new MemorySegment[] {MemorySegmentFactory.wrap(bytes)}, offsets);
  }

  private static RowKind parseKind(byte sign, byte letter) {
    if (letter == 'U') {
      return sign == '+' ? RowKind.UPDATE_AFTER : RowKind.UPDATE_BEFORE;
    }
    return sign == '+' ? RowKind.INSERT : RowKind.DELETE;
  }
}
