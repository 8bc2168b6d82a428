package io.foldlake.flink.rows;

import io.foldlake.flink.UnrecoverableException;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BitVectorHelper;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.writer.BinaryRowWriter;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Converts Arrow batches to Flink rows. Columns are matched by index, so a rename is harmless. */
public final class RowReader {
  private interface ValueCopier {
    void copyValue(int rowIndex);
  }

  private final RowType rowType;
  private final BinaryRowData row;
  private final BinaryRowWriter writer;

  public RowReader(RowType rowType) {
    this.rowType = rowType;
    row = new BinaryRowData(rowType.getFieldCount());
    writer = new BinaryRowWriter(row);
  }

  /** Returns rows that do not refer to the vectors, of which the first are the row's fields. */
  public RowData[] readRows(List<FieldVector> vectors, int rowCount) {
    RowData[] rows = new RowData[rowCount];
    if (rowCount == 0) {
      return rows;
    }
    ValueCopier[] copiers = new ValueCopier[rowType.getFieldCount()];
    for (int column = 0; column < copiers.length; column++) {
      checkType(vectors.get(column), rowType.getTypeAt(column));
      copiers[column] = createNullableCopier(vectors.get(column), column);
    }
    for (int index = 0; index < rowCount; index++) {
      writer.reset();
      for (ValueCopier copier : copiers) {
        copier.copyValue(index);
      }
      writer.complete();
      rows[index] = row.copy();
    }
    return rows;
  }

  public RowData[] readRows(VectorSchemaRoot batch) {
    return readRows(batch.getFieldVectors(), batch.getRowCount());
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

  private ValueCopier createNullableCopier(FieldVector vector, int column) {
    ValueCopier copier = createCopier(vector, column);
    if (vector.getNullCount() == 0) {
      return copier;
    }
    ArrowBuf validity = vector.getValidityBuffer();
    return index -> {
      if (BitVectorHelper.get(validity, index) == 0) {
        writer.setNullAt(column);
      } else {
        copier.copyValue(index);
      }
    };
  }

  private ValueCopier createCopier(FieldVector vector, int column) {
    LogicalType type = rowType.getTypeAt(column);
    ArrowBuf data = vector.getDataBuffer();
    return switch (type.getTypeRoot()) {
      case BOOLEAN -> index -> writer.writeBoolean(column, BitVectorHelper.get(data, index) != 0);
      case TINYINT -> index -> writer.writeByte(column, data.getByte(index));
      case SMALLINT -> index -> writer.writeShort(column, data.getShort(2L * index));
      case INTEGER, DATE, FLOAT -> index -> writer.writeInt(column, data.getInt(4L * index));
      case BIGINT, DOUBLE -> index -> writer.writeLong(column, data.getLong(8L * index));
      case DECIMAL -> {
        int precision = LogicalTypeChecks.getPrecision(type);
        int scale = LogicalTypeChecks.getScale(type);
        yield DecimalData.isCompact(precision)
            ? index -> writer.writeLong(column, data.getLong(16L * index))
            : index ->
                writer.writeDecimal(
                    column,
                    DecimalData.fromBigDecimal(
                        ((DecimalVector) vector).getObject(index), precision, scale),
                    precision);
      }
      case VARCHAR, VARBINARY -> {
        ArrowBuf offsets = vector.getOffsetBuffer();
        yield index -> {
          int start = offsets.getInt(4L * index);
          byte[] bytes = new byte[offsets.getInt(4L * index + 4) - start];
          data.getBytes(start, bytes);
          // Flink's binary rows store strings and binary values alike.
          writer.writeBinary(column, bytes);
        };
      }
      case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> {
        int precision = LogicalTypeChecks.getPrecision(type);
        yield index ->
            writer.writeTimestamp(
                column, Timestamps.decodeTimestamp(data.getLong(8L * index), precision), precision);
      }
      default -> throw new IllegalArgumentException("Unsupported type=" + type);
    };
  }
}
