package io.foldlake.flink.rows;

import com.google.common.base.Utf8;
import io.foldlake.flink.UnrecoverableException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.flink.core.memory.MemorySegment;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.binary.BinaryStringData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.jspecify.annotations.Nullable;

/**
 * Collects Flink rows in a reused Arrow batch. It refuses the values that a gateway would refuse,
 * because a row that is in a completed checkpoint must be committable.
 */
public final class BatchBuilder implements AutoCloseable {
  private static final int MAX_KEY_BYTES = 64 << 10;
  private static final int MAX_ROW_BYTES = 32 << 20;
  private static final byte[] UPSERT = {'U'};

  interface ValueCopier {
    /** Copies a value that is not null, and returns its length if it has a variable one. */
    int copyValue(RowData row, int rowIndex);
  }

  private final VectorSchemaRoot batch;
  private final int[] fieldIndexes;
  private final boolean[] isKey;
  private final ValueCopier[] copiers;
  private final byte @Nullable [] removalOperation;
  private int rowCount;
  private long byteCount;

  /**
   * @param fieldIndexes the fields of {@code rowType} that become columns
   * @param removalOperation the {@code _op} of a delete or before-image; null to omit that column
   */
  public BatchBuilder(
      RowType rowType,
      int[] fieldIndexes,
      List<String> primaryKey,
      @Nullable String removalOperation,
      BufferAllocator allocator) {
    this.fieldIndexes = fieldIndexes;
    this.removalOperation =
        removalOperation == null ? null : removalOperation.getBytes(StandardCharsets.UTF_8);
    List<Field> fields = new ArrayList<>();
    for (int fieldIndex : fieldIndexes) {
      String name = rowType.getFieldNames().get(fieldIndex);
      fields.add(TypeMapping.toArrowField(name, rowType.getTypeAt(fieldIndex), true));
    }
    if (removalOperation != null) {
      fields.add(Field.notNullable("_op", ArrowType.Utf8.INSTANCE));
    }
    batch = VectorSchemaRoot.create(new Schema(fields), allocator);
    isKey = new boolean[fieldIndexes.length];
    copiers = new ValueCopier[fieldIndexes.length];
    for (int column = 0; column < fieldIndexes.length; column++) {
      FieldVector vector = batch.getVector(column);
      isKey[column] = primaryKey.contains(vector.getName());
      copiers[column] =
          createCopier(vector, fieldIndexes[column], rowType.getTypeAt(fieldIndexes[column]));
    }
  }

  public void appendRow(RowData row) {
    long rowBytes = 0;
    long keyBytes = 0;
    for (int column = 0; column < copiers.length; column++) {
      if (!row.isNullAt(fieldIndexes[column])) {
        int length = copiers[column].copyValue(row, rowCount);
        rowBytes += length;
        keyBytes += isKey[column] ? length : 0;
      }
    }
    if (keyBytes > MAX_KEY_BYTES || rowBytes > MAX_ROW_BYTES) {
      throw new UnrecoverableException(
          "A row has key_bytes=%d and row_bytes=%d of strings and binary values; the limits are %d and %d"
              .formatted(keyBytes, rowBytes, MAX_KEY_BYTES, MAX_ROW_BYTES));
    }
    if (removalOperation != null) {
      ((VarCharVector) batch.getVector(copiers.length))
          .setSafe(rowCount, RowDataUtil.isRetractMsg(row) ? removalOperation : UPSERT);
    }
    rowCount++;
    byteCount += rowBytes + 8L * copiers.length;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns an estimate of the size of the rows. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns the rows appended so far. It is always the same object. */
  public VectorSchemaRoot getBatch() {
    batch.setRowCount(rowCount);
    return batch;
  }

  public void clearRows() {
    batch.getFieldVectors().forEach(FieldVector::reset);
    rowCount = 0;
    byteCount = 0;
  }

  static ValueCopier createCopier(FieldVector vector, int field, LogicalType type) {
    if (TypeMapping.isUuid(type)) {
      return (row, index) -> {
        if (!TypeMapping.isUuidText(row.getString(field))) {
          throw new UnrecoverableException(
              "column=%s has value=%.60s, which is not a UUID in lower case"
                  .formatted(vector.getName(), row.getString(field)));
        }
        return copyString((BinaryStringData) row.getString(field), (VarCharVector) vector, index);
      };
    }
    return switch (type.getTypeRoot()) {
      case VARCHAR ->
          (row, index) ->
              copyString((BinaryStringData) row.getString(field), (VarCharVector) vector, index);
      case ARRAY, ROW, MAP -> NestedCopiers.createCopier(vector, field, type);
      case VARBINARY ->
          (row, index) -> {
            byte[] bytes = row.getBinary(field);
            ((BaseVariableWidthVector) vector).setSafe(index, bytes);
            return bytes.length;
          };
      default -> {
        FixedValueCopier copier = createFixedCopier(vector, field, type);
        yield (row, index) -> {
          copier.copyValue(row, index);
          return 0;
        };
      }
    };
  }

  /**
   * Reads the string in its row's array where there is one, since a copy costs more than the rest.
   */
  private static int copyString(BinaryStringData string, VarCharVector vector, int rowIndex) {
    string.ensureMaterialized();
    MemorySegment[] segments = string.getSegments();
    boolean isInArray = segments.length == 1 && !segments[0].isOffHeap();
    byte[] bytes = isInArray ? segments[0].getArray() : string.toBytes();
    int offset = isInArray ? string.getOffset() : 0;
    int length = string.getSizeInBytes();
    if (!Utf8.isWellFormed(bytes, offset, length)) {
      throw new UnrecoverableException(
          "column=" + vector.getName() + " has a string that is not valid UTF-8");
    }
    vector.setSafe(rowIndex, bytes, offset, length);
    return length;
  }

  private interface FixedValueCopier {
    void copyValue(RowData row, int rowIndex);
  }

  private static FixedValueCopier createFixedCopier(
      FieldVector vector, int field, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN ->
          (row, index) -> ((BitVector) vector).setSafe(index, row.getBoolean(field) ? 1 : 0);
      case TINYINT -> (row, index) -> ((TinyIntVector) vector).setSafe(index, row.getByte(field));
      case SMALLINT ->
          (row, index) -> ((SmallIntVector) vector).setSafe(index, row.getShort(field));
      case INTEGER -> (row, index) -> ((IntVector) vector).setSafe(index, row.getInt(field));
      case BIGINT -> (row, index) -> ((BigIntVector) vector).setSafe(index, row.getLong(field));
      case FLOAT -> (row, index) -> ((Float4Vector) vector).setSafe(index, row.getFloat(field));
      case DOUBLE -> (row, index) -> ((Float8Vector) vector).setSafe(index, row.getDouble(field));
      case DATE -> (row, index) -> ((DateDayVector) vector).setSafe(index, row.getInt(field));
      case TIME_WITHOUT_TIME_ZONE ->
          (row, index) ->
              ((TimeMicroVector) vector)
                  .setSafe(index, Timestamps.getMicrosOfDay(vector.getName(), row.getInt(field)));
      case DECIMAL -> {
        int precision = LogicalTypeChecks.getPrecision(type);
        int scale = LogicalTypeChecks.getScale(type);
        DecimalVector decimals = (DecimalVector) vector;
        yield DecimalData.isCompact(precision)
            ? (row, index) ->
                decimals.setSafe(
                    index,
                    Decimals.rescaleValue(row.getDecimal(field, precision, scale), precision, scale)
                        .toUnscaledLong())
            : (row, index) ->
                decimals.setSafe(
                    index,
                    Decimals.rescaleValue(row.getDecimal(field, precision, scale), precision, scale)
                        .toBigDecimal());
      }
      case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> {
        int precision = LogicalTypeChecks.getPrecision(type);
        yield (row, index) -> {
          try {
            ((TimeStampVector) vector)
                .setSafe(
                    index,
                    Timestamps.encodeTimestamp(row.getTimestamp(field, precision), precision));
          } catch (ArithmeticException e) {
            throw new UnrecoverableException(
                "column=%s cannot store value=%s, which exceeds 64 bits at precision=%d"
                    .formatted(vector.getName(), row.getTimestamp(field, precision), precision),
                e);
          }
        };
      }
      default -> throw new IllegalArgumentException("Unsupported type=" + type);
    };
  }

  @Override
  public void close() {
    batch.close();
  }
}
