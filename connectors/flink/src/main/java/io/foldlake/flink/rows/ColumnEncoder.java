package io.foldlake.flink.rows;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.UuidVector;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.data.binary.BinaryFormat;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.jspecify.annotations.Nullable;

/**
 * Writes one Arrow column into a block of rows, in the bytes that Flink's {@code BinaryRowWriter}
 * produces. That writer works by row and is several times slower; see journal/flink-connector.md.
 *
 * <p>A row has a bit set of nulls, a slot of 8 bytes for each field, and then the values that do
 * not fit their slot, padded to 8 bytes. The slot of such a value has its offset and its length.
 */
final class ColumnEncoder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final int WIDE_DECIMAL_BYTES = 16;

  private enum Encoding {
    BIT,
    FIXED,
    BYTES,
    WIDE_DECIMAL,
    TIMESTAMP,
    TIME,
    UUID,
    NESTED
  }

  private final FieldVector vector;
  private final Encoding encoding;
  private final int precision;
  private final int slotOffset;
  private final int nullBitIndex;
  private final byte[][] nestedValues;
  private final ByteBuffer data;
  private final ByteBuffer valueOffsets;
  private final @Nullable ByteBuffer validity;

  ColumnEncoder(FieldVector vector, LogicalType type, int fieldIndex, int fieldCount) {
    this.vector = vector;
    encoding =
        switch (type.getTypeRoot()) {
          case BOOLEAN -> Encoding.BIT;
          case VARCHAR, VARBINARY -> vector instanceof UuidVector ? Encoding.UUID : Encoding.BYTES;
          case TIME_WITHOUT_TIME_ZONE -> Encoding.TIME;
          case ARRAY, ROW, MAP -> Encoding.NESTED;
          case DECIMAL ->
              DecimalData.isCompact(LogicalTypeChecks.getPrecision(type))
                  ? Encoding.FIXED
                  : Encoding.WIDE_DECIMAL;
          case TIMESTAMP_WITHOUT_TIME_ZONE, TIMESTAMP_WITH_LOCAL_TIME_ZONE -> Encoding.TIMESTAMP;
          default -> Encoding.FIXED;
        };
    precision = encoding == Encoding.TIMESTAMP ? LogicalTypeChecks.getPrecision(type) : 0;
    slotOffset = BinaryRowData.calculateBitSetWidthInBytes(fieldCount) + 8 * fieldIndex;
    nullBitIndex = BinaryRowData.HEADER_SIZE_IN_BITS + fieldIndex;
    nestedValues =
        encoding == Encoding.NESTED ? NestedReader.serializeValues(vector, type) : new byte[0][];
    data =
        encoding == Encoding.NESTED ? ByteBuffer.allocate(0) : viewBuffer(vector.getDataBuffer());
    valueOffsets =
        encoding == Encoding.BYTES ? viewBuffer(vector.getOffsetBuffer()) : ByteBuffer.allocate(0);
    validity = vector.getNullCount() == 0 ? null : viewBuffer(vector.getValidityBuffer());
  }

  static ByteBuffer viewBuffer(ArrowBuf buffer) {
    return buffer.nioBuffer(0, Math.toIntExact(buffer.capacity())).order(LITTLE_ENDIAN);
  }

  /** Adds what each row from {@code firstRow} needs outside its slot. */
  void addVariableBytes(int firstRow, int[] rowBytes) {
    if (encoding == Encoding.NESTED) {
      for (int row = 0; row < rowBytes.length; row++) {
        rowBytes[row] += padLength(nestedValues[firstRow + row].length);
      }
    } else if (encoding == Encoding.BYTES) {
      for (int row = 0; row < rowBytes.length; row++) {
        int length = isNull(firstRow + row) ? 0 : getLength(firstRow + row);
        rowBytes[row] += length <= BinaryFormat.MAX_FIX_PART_DATA_SIZE ? 0 : padLength(length);
      }
    } else if (encoding == Encoding.WIDE_DECIMAL
        || encoding == Encoding.UUID
        || !TimestampData.isCompact(precision)) {
      int valueBytes =
          switch (encoding) {
            case WIDE_DECIMAL -> WIDE_DECIMAL_BYTES;
            case UUID -> padLength(TypeMapping.UUID_TEXT_LENGTH);
            default -> Long.BYTES;
          };
      for (int row = 0; row < rowBytes.length; row++) {
        rowBytes[row] += isNull(firstRow + row) ? 0 : valueBytes;
      }
    }
  }

  /**
   * @param block zeroed, apart from the other columns
   * @param usedBytes where in each row the next value outside a slot goes; advanced by this call
   */
  void encodeValues(int firstRow, byte[] block, int[] rowOffsets, int[] usedBytes) {
    int width = vector instanceof BaseFixedWidthVector fixed ? fixed.getTypeWidth() : 0;
    for (int row = 0; row < usedBytes.length; row++) {
      int index = firstRow + row;
      int start = rowOffsets[row];
      if (isNull(index)) {
        block[start + (nullBitIndex >>> 3)] |= (byte) (1 << (nullBitIndex & 7));
        continue;
      }
      long slot =
          switch (encoding) {
            case BIT -> readBit(data, index);
            case FIXED -> readWord(index * width, width);
            case BYTES -> encodeBytes(index, block, start, usedBytes, row);
            case WIDE_DECIMAL -> encodeWideDecimal(index, block, start, usedBytes, row);
            case TIME ->
                Timestamps.getMillisOfDay(vector.getName(), data.getLong(Long.BYTES * index));
            case UUID ->
                appendValue(
                    vector.getObject(index).toString().getBytes(StandardCharsets.US_ASCII),
                    block,
                    start,
                    usedBytes,
                    row);
            case NESTED -> appendValue(nestedValues[index], block, start, usedBytes, row);
            case TIMESTAMP -> encodeTimestamp(index, block, start, usedBytes, row);
          };
      LONGS.set(block, start + slotOffset, slot);
    }
  }

  private long encodeBytes(int index, byte[] block, int start, int[] usedBytes, int row) {
    int offset = valueOffsets.getInt(4 * index);
    int length = getLength(index);
    if (length <= BinaryFormat.MAX_FIX_PART_DATA_SIZE) {
      return ((0x80L | length) << 56) | readWord(offset, length);
    }
    int target = start + usedBytes[row];
    for (int copied = 0; copied < length; copied += Long.BYTES) {
      LONGS.set(block, target + copied, readWord(offset + copied, length - copied));
    }
    return allocateBytes(usedBytes, row, padLength(length)) | length;
  }

  private long encodeWideDecimal(int index, byte[] block, int start, int[] usedBytes, int row) {
    byte[] unscaled = ((DecimalVector) vector).getObject(index).unscaledValue().toByteArray();
    System.arraycopy(unscaled, 0, block, start + usedBytes[row], unscaled.length);
    return allocateBytes(usedBytes, row, WIDE_DECIMAL_BYTES) | unscaled.length;
  }

  /** Above a precision of 3, the nanoseconds take the place of the length. */
  private static long appendValue(byte[] value, byte[] block, int start, int[] usedBytes, int row) {
    System.arraycopy(value, 0, block, start + usedBytes[row], value.length);
    return allocateBytes(usedBytes, row, padLength(value.length)) | value.length;
  }

  private long encodeTimestamp(int index, byte[] block, int start, int[] usedBytes, int row) {
    long value = data.getLong(Long.BYTES * index);
    long millis = Timestamps.getMillis(value, precision);
    if (TimestampData.isCompact(precision)) {
      return millis;
    }
    LONGS.set(block, start + usedBytes[row], millis);
    return allocateBytes(usedBytes, row, Long.BYTES) | Timestamps.getNanoOfMilli(value, precision);
  }

  /** Returns the offset half of the slot. */
  private static long allocateBytes(int[] usedBytes, int row, int byteCount) {
    long slot = (long) usedBytes[row] << 32;
    usedBytes[row] += byteCount;
    return slot;
  }

  /** Returns the first {@code length} bytes at the offset, but at most 8. */
  private long readWord(int offset, int length) {
    if (length >= Long.BYTES) {
      return data.getLong(offset);
    }
    if (offset <= data.limit() - Long.BYTES) {
      return data.getLong(offset) & ((1L << (8 * length)) - 1);
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (data.get(offset + index) & 0xFFL) << (8 * index);
    }
    return word;
  }

  private int getLength(int index) {
    return valueOffsets.getInt(4 * index + 4) - valueOffsets.getInt(4 * index);
  }

  private boolean isNull(int index) {
    return validity != null && readBit(validity, index) == 0;
  }

  private static int readBit(ByteBuffer bits, int index) {
    return (bits.get(index >>> 3) >>> (index & 7)) & 1;
  }

  private static int padLength(int length) {
    return (length + 7) & ~7;
  }
}
