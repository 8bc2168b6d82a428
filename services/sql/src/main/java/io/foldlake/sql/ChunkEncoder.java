package io.foldlake.sql;

import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnTree;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.NestedCodec;
import io.foldlake.format.RowBatch;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Encodes rows in the memory layout of DuckDB's vectors, so that {@link ChunkReader} only copies.
 *
 * <p>A chunk is its row count and its columns. A column is the sizes of its values, validity bits
 * and string content, and then those three. Counts and sizes take 8 bytes. A string that is not
 * inline has an offset into the content in place of its pointer. A nested column has its negated
 * child count in place of the content size, and is followed by the row count and the column of each
 * child.
 */
final class ChunkEncoder {
  /** A string takes 16 bytes: its length, then 12 bytes of content or a prefix and a pointer. */
  static final int STRING_BYTES = 16;

  static final int MAX_INLINE_BYTES = 12;
  static final int COLUMN_HEADER_BYTES = 3 * Long.BYTES;

  /** The capacity of DuckDB's vectors, and a multiple of the 64 rows of a validity word. */
  static final int MAX_ROW_COUNT = 2048;

  private static final VarHandle LITTLE_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle BIG_ENDIAN =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ChunkEncoder() {}

  /** Appends one chunk that starts at row {@code from}, and returns its row count. */
  static int encodeChunk(List<ColumnType> types, RowBatch batch, int from, NativeBuffer output) {
    int rowCount = Math.min(batch.rowCount() - from, MAX_ROW_COUNT);
    MEMORY.set(JAVA_LONG_UNALIGNED, output.appendBytes(Long.BYTES), rowCount);
    for (int index = 0; index < types.size(); index++) {
      ColumnType type = types.get(index);
      Column column = batch.columns().get(index);
      if (type.isNested()) {
        encodeTree(
            type,
            NestedCodec.decodeValues(type, (BytesColumn) column, from, from + rowCount),
            output);
      } else {
        encodeColumn(type, column, from, rowCount, output);
      }
    }
    return rowCount;
  }

  private static void encodeTree(ColumnType type, ColumnTree tree, NativeBuffer output) {
    int rowCount = tree.rowCount();
    if (!(tree instanceof ColumnTree.Branch branch)) {
      encodeColumn(type, ((ColumnTree.Leaf) tree).values(), 0, rowCount, output);
      return;
    }
    long[] validity = branch.validity();
    int wordCount = validity == null ? 0 : Math.ceilDiv(rowCount, Long.SIZE);
    long validityBytes = (long) wordCount * Long.BYTES;
    long entriesBytes = type.kind() == ColumnType.Kind.STRUCT ? 0 : 2L * Long.BYTES * rowCount;
    long header = output.appendBytes(COLUMN_HEADER_BYTES + entriesBytes + validityBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header, entriesBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header + Long.BYTES, validityBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header + 2 * Long.BYTES, -branch.children().size());
    long target = header + COLUMN_HEADER_BYTES;
    for (int row = 0; entriesBytes > 0 && row < rowCount; row++) {
      int offset = branch.offsets()[row];
      long entry = target + 2L * Long.BYTES * row;
      MEMORY.set(JAVA_LONG_UNALIGNED, entry, offset);
      MEMORY.set(
          JAVA_LONG_UNALIGNED, entry + Long.BYTES, (long) branch.offsets()[row + 1] - offset);
    }
    if (validity != null) {
      MemorySegment.copy(
          validity, 0, MEMORY, JAVA_LONG_UNALIGNED, target + entriesBytes, wordCount);
    }
    for (int index = 0; index < branch.children().size(); index++) {
      ColumnTree child = branch.children().get(index);
      MEMORY.set(JAVA_LONG_UNALIGNED, output.appendBytes(Long.BYTES), child.rowCount());
      encodeTree(type.getChildType(index), child, output);
    }
  }

  private static void encodeColumn(
      ColumnType type, Column column, int from, int rowCount, NativeBuffer output) {
    long[] validity = column.validity();
    int wordCount = validity == null ? 0 : Math.ceilDiv(rowCount, Long.SIZE);
    long validityBytes = (long) wordCount * Long.BYTES;
    long valuesBytes =
        (long) rowCount * (column instanceof LongColumn ? getValueBytes(type) : STRING_BYTES);
    int contentBytes =
        column instanceof BytesColumn bytes && !type.hasFixedLength()
            ? measureContent(bytes.offsets(), from, rowCount)
            : 0;
    long header =
        output.appendBytes(COLUMN_HEADER_BYTES + valuesBytes + validityBytes + contentBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header, valuesBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header + Long.BYTES, validityBytes);
    MEMORY.set(JAVA_LONG_UNALIGNED, header + 2 * Long.BYTES, contentBytes);
    long target = header + COLUMN_HEADER_BYTES;
    switch (column) {
      case LongColumn longs -> writeLongs(type, longs.values(), from, rowCount, target);
      case BytesColumn bytes when type.hasFixedLength() ->
          // DuckDB holds a UUID as a signed number that has the order of its bytes.
          writeHugeIntegers(
              bytes,
              type.kind() == ColumnType.Kind.UUID ? Long.MIN_VALUE : 0,
              from,
              rowCount,
              target);
      case BytesColumn bytes -> {
        writeStrings(bytes, from, rowCount, target);
        MemorySegment.copy(
            bytes.data(),
            bytes.offsets()[from],
            MEMORY,
            JAVA_BYTE,
            target + valuesBytes + validityBytes,
            contentBytes);
      }
    }
    if (validity != null) {
      MemorySegment.copy(
          validity, from / Long.SIZE, MEMORY, JAVA_LONG_UNALIGNED, target + valuesBytes, wordCount);
    }
  }

  private static int getValueBytes(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN, INT8 -> Byte.BYTES;
      case INT16 -> Short.BYTES;
      case INT32, FLOAT, DATE -> Integer.BYTES;
      case DECIMAL ->
          type.precision() <= 4 ? Short.BYTES : type.precision() <= 9 ? Integer.BYTES : Long.BYTES;
      default -> Long.BYTES;
    };
  }

  private static void writeLongs(
      ColumnType type, long[] values, int from, int rowCount, long target) {
    int valueBytes = getValueBytes(type);
    long unitFactor = SqlTypes.getUnitFactor(type);
    if (valueBytes == Byte.BYTES) {
      for (int row = 0; row < rowCount; row++) {
        MEMORY.set(JAVA_BYTE, target + row, (byte) values[from + row]);
      }
    } else if (valueBytes == Short.BYTES) {
      for (int row = 0; row < rowCount; row++) {
        MEMORY.set(
            JAVA_SHORT_UNALIGNED, target + (long) row * Short.BYTES, (short) values[from + row]);
      }
    } else if (valueBytes == Integer.BYTES) {
      for (int row = 0; row < rowCount; row++) {
        MEMORY.set(
            JAVA_INT_UNALIGNED, target + (long) row * Integer.BYTES, (int) values[from + row]);
      }
    } else if (unitFactor == 1) {
      MemorySegment.copy(values, from, MEMORY, JAVA_LONG_UNALIGNED, target, rowCount);
    } else {
      long maxValue = Long.MAX_VALUE / unitFactor;
      for (int row = 0; row < rowCount; row++) {
        long value = values[from + row];
        if (value > maxValue || value < -maxValue) {
          throw FoldlakeException.invalidArgument(
              "timestamp value=%d with scale=%d is outside the range of TIMESTAMPTZ",
              value, type.scale());
        }
        MEMORY.set(JAVA_LONG_UNALIGNED, target + (long) row * Long.BYTES, value * unitFactor);
      }
    }
  }

  private static void writeHugeIntegers(
      BytesColumn column, long invertedBits, int from, int rowCount, long target) {
    for (int row = 0; row < rowCount; row++) {
      int offset = column.offsets()[from + row];
      boolean isNull = column.isNull(from + row);
      long address = target + (long) row * ColumnValues.DECIMAL_BYTES;
      MEMORY.set(
          JAVA_LONG_UNALIGNED,
          address,
          isNull ? 0 : (long) BIG_ENDIAN.get(column.data(), offset + Long.BYTES));
      MEMORY.set(
          JAVA_LONG_UNALIGNED,
          address + Long.BYTES,
          isNull ? 0 : (long) BIG_ENDIAN.get(column.data(), offset) ^ invertedBits);
    }
  }

  /** Returns the size of the strings, or 0 if all are inline. */
  private static int measureContent(int[] offsets, int from, int rowCount) {
    int lengthBits = 0;
    for (int row = from; row < from + rowCount; row++) {
      lengthBits |= MAX_INLINE_BYTES - (offsets[row + 1] - offsets[row]);
    }
    return lengthBits < 0 ? offsets[from + rowCount] - offsets[from] : 0;
  }

  private static void writeStrings(BytesColumn column, int from, int rowCount, long target) {
    int[] offsets = column.offsets();
    byte[] data = column.data();
    int firstOffset = offsets[from];
    for (int row = 0; row < rowCount; row++) {
      int offset = offsets[from + row];
      int length = offsets[from + row + 1] - offset;
      long prefix = readPaddedBytes(data, offset, Math.min(length, Integer.BYTES));
      // Without a branch, which columns of mixed lengths would mispredict.
      long pointerMask = ((long) MAX_INLINE_BYTES - length) >> 63;
      int suffixBytes = Math.min(length, MAX_INLINE_BYTES) - Math.min(length, Integer.BYTES);
      long suffix =
          (readPaddedBytes(data, offset + Integer.BYTES, suffixBytes) & ~pointerMask)
              | ((offset - firstOffset) & pointerMask);
      long address = target + (long) row * STRING_BYTES;
      MEMORY.set(JAVA_LONG_UNALIGNED, address, (prefix << Integer.SIZE) | length);
      MEMORY.set(JAVA_LONG_UNALIGNED, address + Long.BYTES, suffix);
    }
  }

  /** Returns up to 8 bytes, padded with zeros, since DuckDB compares inline strings as words. */
  private static long readPaddedBytes(byte[] data, int offset, int length) {
    if (offset <= data.length - Long.BYTES) {
      // Two shifts, because a shift by 64 bits would shift by none.
      return (long) LITTLE_ENDIAN.get(data, offset) & ~(-1L << (4 * length) << (4 * length));
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (data[offset + index] & 0xFFL) << (Byte.SIZE * index);
    }
    return word;
  }
}
