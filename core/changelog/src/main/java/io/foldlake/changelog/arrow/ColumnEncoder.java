package io.foldlake.changelog.arrow;

import static io.foldlake.format.ColumnValues.DECIMAL_BYTES;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes columns in the Arrow layout of their type. */
public final class ColumnEncoder {

  /** Converted values pass through an array: one bulk copy costs less than a put for each. */
  private static final int STAGED_ROW_COUNT = 256;

  private ColumnEncoder() {}

  /** Returns the capacity that {@link #encodeBatch} needs. */
  public static int getEncodedBytes(List<ColumnDefinition> definitions, RowBatch rows) {
    int sizeBytes = 0;
    for (int index = 0; index < definitions.size(); index++) {
      sizeBytes =
          Math.addExact(
              sizeBytes, getEncodedBytes(definitions.get(index).type(), rows.columns().get(index)));
    }
    return sizeBytes;
  }

  /** Returns the capacity that {@link #encodeColumn} needs. */
  public static int getEncodedBytes(ColumnType type, Column column) {
    long rowCount = column.rowCount();
    long bitmapBytes = (rowCount + 63) / 64 * Long.BYTES;
    long valueBytes =
        switch (type.kind()) {
          case BOOLEAN -> bitmapBytes;
          case LIST, STRUCT, MAP -> NestedEncoder.computeEncodedBytes(type, (BytesColumn) column);
          case STRING, BINARY -> column.getSizeBytes() + Long.BYTES;
          default -> rowCount * getValueBytes(type);
        };
    return Math.toIntExact((column.validity() == null ? 0 : bitmapBytes) + valueBytes + Long.BYTES);
  }

  /** Returns the size of a value of a type that takes a fixed number of bytes. */
  static int getValueBytes(ColumnType type) {
    return switch (type.kind()) {
      case INT8 -> 1;
      case INT16 -> Short.BYTES;
      case INT32, FLOAT, DATE -> Integer.BYTES;
      case INT64, DOUBLE, TIMESTAMP, TIME -> Long.BYTES;
      case DECIMAL, UUID -> DECIMAL_BYTES;
      case BOOLEAN, STRING, BINARY, LIST, STRUCT, MAP ->
          throw new IllegalArgumentException("kind=" + type.kind() + " has no fixed byte width");
    };
  }

  /** Appends the columns of {@code rows} to {@code output} and returns a view of them. */
  public static EncodedBatch encodeBatch(
      List<ColumnDefinition> definitions, RowBatch rows, ByteBuffer output) {
    List<EncodedColumn> columns = new ArrayList<>(definitions.size());
    for (int index = 0; index < definitions.size(); index++) {
      columns.add(encodeColumn(definitions.get(index).type(), rows.columns().get(index), output));
    }
    return new EncodedBatch(rows.rowCount(), columns, false);
  }

  /** Appends {@code column} to {@code output} and returns a view of it. */
  public static EncodedColumn encodeColumn(ColumnType type, Column column, ByteBuffer output) {
    output.order(ByteOrder.LITTLE_ENDIAN);
    if (type.isNested()) {
      return NestedEncoder.encodeColumn(type, (BytesColumn) column, output);
    }
    int start = output.position();
    int rowCount = column.rowCount();
    int nullCount = writeValidity(column.validity(), rowCount, output);
    int validityLength = EncodedColumn.finishBuffer(output, start);
    int valuesStart = output.position();
    int[] lengths;
    if (column instanceof BytesColumn bytes && !type.hasFixedLength()) {
      output.asIntBuffer().put(bytes.offsets(), 0, rowCount + 1);
      output.position(valuesStart + (rowCount + 1) * Integer.BYTES);
      int offsetsLength = EncodedColumn.finishBuffer(output, valuesStart);
      int dataStart = output.position();
      output.put(bytes.data(), 0, bytes.offsets()[rowCount]);
      lengths =
          new int[] {validityLength, offsetsLength, EncodedColumn.finishBuffer(output, dataStart)};
    } else {
      switch (column) {
        case LongColumn longs -> writeLongs(type, longs.values(), rowCount, output);
        case BytesColumn uuids when type.kind() == ColumnType.Kind.UUID ->
            writeUuids(uuids, output);
        case BytesColumn decimals -> writeWideDecimals(decimals, output);
      }
      lengths = new int[] {validityLength, EncodedColumn.finishBuffer(output, valuesStart)};
    }
    return new EncodedColumn(nullCount, output.slice(start, output.position() - start), lengths);
  }

  /** Writes the bitmap if there is a null, and returns the number of nulls. */
  static int writeValidity(long @Nullable [] validity, int rowCount, ByteBuffer output) {
    if (validity == null) {
      return 0;
    }
    int start = output.position();
    int nullCount = rowCount;
    for (int row = 0; row < rowCount; row += Long.SIZE) {
      long word = validity[row >>> 6] & (-1L >>> Math.max(0, row + Long.SIZE - rowCount));
      nullCount -= Long.bitCount(word);
      output.putLong(word);
    }
    if (nullCount == 0) {
      output.position(start);
    }
    return nullCount;
  }

  private static void writeLongs(ColumnType type, long[] values, int rowCount, ByteBuffer output) {
    int start = output.position();
    int sizeBytes =
        switch (type.kind()) {
          case BOOLEAN -> writeBooleans(values, rowCount, output, start);
          case INT8 -> writeBytes(values, rowCount, output, start);
          case INT16 -> writeShorts(values, rowCount, output, start);
          case INT32, FLOAT, DATE -> writeInts(values, rowCount, output);
          case DECIMAL -> writeDecimals(values, rowCount, output);
          default -> {
            output.asLongBuffer().put(values, 0, rowCount);
            yield rowCount * Long.BYTES;
          }
        };
    output.position(start + sizeBytes);
  }

  private static int writeBooleans(long[] values, int rowCount, ByteBuffer output, int start) {
    for (int first = 0; first < rowCount; first += Long.SIZE) {
      long word = 0;
      for (int row = first; row < Math.min(first + Long.SIZE, rowCount); row++) {
        word |= values[row] << row;
      }
      output.putLong(start + first / Byte.SIZE, word);
    }
    return (rowCount + 7) / Byte.SIZE;
  }

  private static int writeBytes(long[] values, int rowCount, ByteBuffer output, int start) {
    for (int row = 0; row < rowCount; row++) {
      output.put(start + row, (byte) values[row]);
    }
    return rowCount;
  }

  private static int writeShorts(long[] values, int rowCount, ByteBuffer output, int start) {
    for (int row = 0; row < rowCount; row++) {
      output.putShort(start + row * Short.BYTES, (short) values[row]);
    }
    return rowCount * Short.BYTES;
  }

  private static int writeInts(long[] values, int rowCount, ByteBuffer output) {
    int[] staged = new int[Math.min(rowCount, STAGED_ROW_COUNT)];
    IntBuffer target = output.asIntBuffer();
    for (int first = 0; first < rowCount; first += STAGED_ROW_COUNT) {
      int count = Math.min(STAGED_ROW_COUNT, rowCount - first);
      for (int row = 0; row < count; row++) {
        staged[row] = (int) values[first + row];
      }
      target.put(staged, 0, count);
    }
    return rowCount * Integer.BYTES;
  }

  private static int writeDecimals(long[] values, int rowCount, ByteBuffer output) {
    long[] staged = new long[2 * Math.min(rowCount, STAGED_ROW_COUNT)];
    LongBuffer target = output.asLongBuffer();
    for (int first = 0; first < rowCount; first += STAGED_ROW_COUNT) {
      int count = Math.min(STAGED_ROW_COUNT, rowCount - first);
      for (int row = 0; row < count; row++) {
        staged[2 * row] = values[first + row];
        staged[2 * row + 1] = values[first + row] >> 63;
      }
      target.put(staged, 0, 2 * count);
    }
    return rowCount * DECIMAL_BYTES;
  }

  private static void writeWideDecimals(BytesColumn column, ByteBuffer output) {
    for (int row = 0; row < column.rowCount(); row++) {
      int offset = column.offsets()[row];
      boolean isEmpty = column.offsets()[row + 1] == offset;
      output.putLong(isEmpty ? 0 : Bytes.getBigEndianLong(column.data(), offset + Long.BYTES));
      output.putLong(isEmpty ? 0 : Bytes.getBigEndianLong(column.data(), offset));
    }
  }

  private static void writeUuids(BytesColumn column, ByteBuffer output) {
    for (int row = 0; row < column.rowCount(); row++) {
      int offset = column.offsets()[row];
      boolean isEmpty = column.offsets()[row + 1] == offset;
      output.putLong(isEmpty ? 0 : Bytes.getLong(column.data(), offset));
      output.putLong(isEmpty ? 0 : Bytes.getLong(column.data(), offset + Long.BYTES));
    }
  }
}
