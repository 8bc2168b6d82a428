package io.foldlake.changelog.arrow;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a nested column in Arrow's layout, directly from the bytes that
 * docs/formats/nested-value.md specifies. One pass measures the buffers and a second one fills
 * them, so it needs no memory besides the output. An instance handles one part of the type.
 */
final class NestedEncoder {
  private static final int FIXED_BYTES = ColumnValues.DECIMAL_BYTES;

  private final ColumnType type;
  private final boolean isLong;
  private final NestedEncoder[] children;
  private int rowCount;
  private int nullCount;
  private int dataBytes;

  // The positions of the buffers in the output. A part without nulls has no validity.
  private int validityStart = -1;
  private int valuesStart;
  private int dataStart;

  private NestedEncoder(ColumnType type) {
    this.type = type;
    isLong = type.isStoredAsLong();
    children =
        type.children().stream()
            .map(child -> new NestedEncoder(child.type()))
            .toArray(NestedEncoder[]::new);
  }

  /** Returns the size of the column's padded buffers. */
  static long computeEncodedBytes(ColumnType type, BytesColumn column) {
    NestedEncoder root = new NestedEncoder(type);
    root.visitRows(column, null);
    return root.streamParts()
        .flatMapToLong(part -> Arrays.stream(part.getBufferLengths()))
        .map(length -> (length + 7) & ~7L)
        .sum();
  }

  static EncodedColumn encodeColumn(ColumnType type, BytesColumn column, ByteBuffer output) {
    NestedEncoder root = new NestedEncoder(type);
    root.visitRows(column, null);
    int start = output.position();
    IntStream.Builder bufferLengths = IntStream.builder();
    int[] nodes =
        root.streamParts()
            .flatMapToInt(part -> IntStream.of(part.rowCount, part.nullCount))
            .toArray();
    root.streamParts().forEach(part -> part.allocateBuffers(output, bufferLengths));
    ByteBuffer bytes = output.slice(start, output.position() - start);
    MemorySegment.ofBuffer(bytes).fill((byte) 0);
    root.visitRows(column, output);
    return new EncodedColumn(
        nodes[1],
        bytes,
        bufferLengths.build().toArray(),
        Arrays.copyOfRange(nodes, 2, nodes.length));
  }

  /** Returns this part and its descendants in depth-first order. */
  private Stream<NestedEncoder> streamParts() {
    return Stream.concat(
        Stream.of(this), Arrays.stream(children).flatMap(NestedEncoder::streamParts));
  }

  private long[] getBufferLengths() {
    long count = rowCount;
    long validityBytes = nullCount == 0 ? 0 : Math.ceilDiv(count, Long.SIZE) * Long.BYTES;
    return switch (type.kind()) {
      case STRUCT -> new long[] {validityBytes};
      case LIST, MAP -> new long[] {validityBytes, (count + 1) * Integer.BYTES};
      case STRING, BINARY -> new long[] {validityBytes, (count + 1) * Integer.BYTES, dataBytes};
      case BOOLEAN -> new long[] {validityBytes, Math.ceilDiv(count, Byte.SIZE)};
      default -> new long[] {validityBytes, count * ColumnEncoder.getValueBytes(type)};
    };
  }

  /** Advances {@code output} past the measured buffers, and prepares the second pass. */
  private void allocateBuffers(ByteBuffer output, IntStream.Builder bufferLengths) {
    long[] lengths = getBufferLengths();
    int[] starts = new int[3];
    for (int index = 0; index < lengths.length; index++) {
      int length = Math.toIntExact(lengths[index]);
      bufferLengths.add(length);
      starts[index] = output.position();
      output.position(starts[index] + EncodedColumn.padLength(length));
    }
    validityStart = nullCount == 0 ? -1 : starts[0];
    valuesStart = starts[1];
    dataStart = starts[2];
    rowCount = 0;
    nullCount = 0;
    dataBytes = 0;
  }

  /** Counts the values, and writes them unless {@code output} is null. */
  private void visitRows(BytesColumn column, @Nullable ByteBuffer output) {
    ByteBuffer input = ByteBuffer.wrap(column.data()).order(ByteOrder.LITTLE_ENDIAN);
    // A row without bytes has the body of a null, which is all zeros.
    ByteBuffer emptyValue = ByteBuffer.allocate((1 + FIXED_BYTES) * type.countRowSlots());
    int[] offsets = column.offsets();
    for (int row = 0; row < column.rowCount(); row++) {
      boolean isNull = column.isNull(row);
      visitValue(
          isNull || offsets[row] == offsets[row + 1]
              ? emptyValue.clear().put(0, (byte) (isNull ? 0 : 1))
              : input.limit(offsets[row + 1]).position(offsets[row]),
          output);
    }
  }

  private void visitValue(ByteBuffer input, @Nullable ByteBuffer output) {
    int row = rowCount++;
    if (input.get() == 0) {
      nullCount++;
    } else if (output != null && validityStart >= 0) {
      setBit(output, validityStart, row);
    }
    if (isLong) {
      long value = input.getLong();
      if (output != null && value != 0) {
        writeLong(output, row, value);
      }
    } else if (type.kind() == ColumnType.Kind.STRUCT) {
      for (NestedEncoder child : children) {
        child.visitValue(input, output);
      }
    } else if (type.isNested()) {
      for (int count = input.getInt(); count > 0; count--) {
        children[0].visitValue(input, output);
      }
      if (output != null) {
        output.putInt(valuesStart + (row + 1) * Integer.BYTES, children[0].rowCount);
      }
    } else if (type.hasFixedLength()) {
      visitFixedBytes(input, output, row);
    } else {
      int length = input.getInt();
      if (output != null) {
        output.put(dataStart + dataBytes, input, input.position(), length);
        output.putInt(valuesStart + (row + 1) * Integer.BYTES, dataBytes + length);
      }
      input.position(input.position() + length);
      dataBytes += length;
    }
  }

  /** A UUID keeps its byte order, and a decimal becomes little-endian. */
  private void visitFixedBytes(ByteBuffer input, @Nullable ByteBuffer output, int row) {
    long first = input.getLong();
    long second = input.getLong();
    if (output != null) {
      boolean isUuid = type.kind() == ColumnType.Kind.UUID;
      int start = valuesStart + row * FIXED_BYTES;
      output.putLong(start, isUuid ? first : Long.reverseBytes(second));
      output.putLong(start + Long.BYTES, isUuid ? second : Long.reverseBytes(first));
    }
  }

  private void writeLong(ByteBuffer output, int row, long value) {
    switch (type.kind()) {
      case BOOLEAN -> setBit(output, valuesStart, row);
      case INT8 -> output.put(valuesStart + row, (byte) value);
      case INT16 -> output.putShort(valuesStart + row * Short.BYTES, (short) value);
      case INT32, FLOAT, DATE -> output.putInt(valuesStart + row * Integer.BYTES, (int) value);
      case DECIMAL ->
          output
              .putLong(valuesStart + row * FIXED_BYTES, value)
              .putLong(valuesStart + row * FIXED_BYTES + Long.BYTES, value >> 63);
      default -> output.putLong(valuesStart + row * Long.BYTES, value);
    }
  }

  private static void setBit(ByteBuffer output, int start, int row) {
    int position = start + (row >>> 3);
    output.put(position, (byte) (output.get(position) | 1 << (row & 7)));
  }
}
