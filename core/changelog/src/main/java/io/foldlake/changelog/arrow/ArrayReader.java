package io.foldlake.changelog.arrow;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Copies a range of rows out of Arrow buffers and checks their structure, but not their values.
 *
 * <p>Values of at most 64 bits become a {@link LongColumn}, half floats as floats; so do decimals
 * of at most 18 digits. Other decimals become big-endian bytes. The validity of a result marks the
 * rows that are present, that is both used and not null; the content of the other rows is never
 * interpreted and becomes 0 or empty. Assumes a little-endian host.
 */
final class ArrayReader {
  private static final int VIEW_INTS = 4;
  private static final int MAX_INLINE_VIEW_BYTES = 12;

  private final List<ByteRange> buffers;
  private final int from;
  private final int rowCount;
  private final long @Nullable [] presentRows;
  private final int maxDataBytes;

  private ArrayReader(
      ArrowArray array, int from, int rowCount, long @Nullable [] usedRows, int maxDataBytes) {
    this.buffers = array.buffers();
    this.from = from;
    this.rowCount = rowCount;
    this.maxDataBytes = maxDataBytes;
    this.presentRows =
        RowMasks.intersectBitmaps(
            usedRows,
            array.hasNulls() ? RowMasks.readBitmap(buffers.getFirst(), from, rowCount) : null);
  }

  /**
   * Returns the rows, or null if they are strings or binary values of over {@code maxDataBytes} in
   * all.
   */
  static @Nullable Column readRows(
      ArrowArray array, int from, int rowCount, long @Nullable [] usedRows, int maxDataBytes) {
    ArrayReader reader = new ArrayReader(array, from, rowCount, usedRows, maxDataBytes);
    return switch (array.type()) {
      case ArrowType.Null _ ->
          new LongColumn(rowCount, new long[rowCount], Bitmaps.allocateBits(rowCount));
      case ArrowType.Bool _ -> reader.readBooleans();
      case ArrowType.Int type -> reader.readIntegers(type.getBitWidth(), type.getIsSigned());
      case ArrowType.FloatingPoint type ->
          switch (type.getPrecision()) {
            case HALF -> reader.readHalfFloats();
            case SINGLE -> reader.readIntegers(Integer.SIZE, true);
            case DOUBLE -> reader.readIntegers(Long.SIZE, true);
          };
      case ArrowType.Date type ->
          reader.readIntegers(type.getUnit() == DateUnit.DAY ? Integer.SIZE : Long.SIZE, true);
      case ArrowType.Timestamp _ -> reader.readIntegers(Long.SIZE, true);
      case ArrowType.Time type -> reader.readIntegers(type.getBitWidth(), true);
      case UuidType _ ->
          reader.readValues(
              reader.computeOffsets(UuidType.UUID_BYTE_WIDTH), array.buffers().get(1));
      case ArrowType.Decimal type -> reader.readDecimals(type);
      case ArrowType.Utf8 _, ArrowType.Binary _ ->
          reader.readValues(reader.readOffsets(false), array.buffers().get(2));
      case ArrowType.LargeUtf8 _, ArrowType.LargeBinary _ ->
          reader.readValues(reader.readOffsets(true), array.buffers().get(2));
      case ArrowType.FixedSizeBinary type ->
          reader.readValues(reader.computeOffsets(type.getByteWidth()), array.buffers().get(1));
      case ArrowType.Utf8View _, ArrowType.BinaryView _ -> reader.readViews();
      default -> throw FoldlakeException.invalidArgument("unsupported type=%s", array.type());
    };
  }

  /** Returns the rows that are used and not null, or null for all. */
  static long @Nullable [] readPresentRows(
      ArrowArray array, int from, int rowCount, long @Nullable [] usedRows) {
    return new ArrayReader(array, from, rowCount, usedRows, 0).presentRows;
  }

  /** Returns the offsets of lists or maps, which ascend and end within the child array. */
  static int[] readListOffsets(ArrowArray array, int from, int rowCount) {
    ArrayReader reader = new ArrayReader(array, from, rowCount, null, 0);
    int[] offsets =
        array.type() instanceof ArrowType.FixedSizeList list
            ? reader.computeOffsets(list.getListSize())
            : reader.readOffsets(array.type() instanceof ArrowType.LargeList);
    reader.checkOffsets(offsets, "entry_count", array.children().getFirst().rowCount());
    return offsets;
  }

  private void checkOffsets(int[] offsets, String limitName, long limit) {
    int signBits = offsets[0];
    for (int row = 0; row < rowCount; row++) {
      signBits |= offsets[row + 1] | (offsets[row + 1] - offsets[row]);
    }
    if (signBits < 0 || offsets[rowCount] > limit) {
      throw FoldlakeException.invalidArgument(
          "malformed offsets: they must ascend and end within %s=%d; first=%d, last=%d",
          limitName, limit, offsets[0], offsets[rowCount]);
    }
  }

  private LongColumn readBooleans() {
    long[] bits = RowMasks.readBitmap(buffers.get(1), from, rowCount);
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = (bits[row >>> 6] >>> row) & 1;
    }
    return clearAbsentRows(values);
  }

  private LongColumn readIntegers(int bitWidth, boolean isSigned) {
    long[] values = new long[rowCount];
    long mask = isSigned ? -1L : -1L >>> -bitWidth;
    switch (bitWidth) {
      case Byte.SIZE -> {
        byte[] bytes = buffers.get(1).readBytes(from, rowCount);
        for (int row = 0; row < rowCount; row++) {
          values[row] = bytes[row] & mask;
        }
      }
      case Short.SIZE -> {
        short[] shorts = new short[rowCount];
        copyElements(MemorySegment.ofArray(shorts), Short.BYTES);
        for (int row = 0; row < rowCount; row++) {
          values[row] = shorts[row] & mask;
        }
      }
      case Integer.SIZE -> {
        int[] ints = new int[rowCount];
        copyElements(MemorySegment.ofArray(ints), Integer.BYTES);
        for (int row = 0; row < rowCount; row++) {
          values[row] = ints[row] & mask;
        }
      }
      default -> copyElements(MemorySegment.ofArray(values), Long.BYTES);
    }
    return clearAbsentRows(values);
  }

  private LongColumn readHalfFloats() {
    LongColumn column = readIntegers(Short.SIZE, true);
    long[] values = column.values();
    for (int row = 0; row < rowCount; row++) {
      values[row] = Float.floatToRawIntBits(Float.float16ToFloat((short) values[row]));
    }
    return column;
  }

  private Column readDecimals(ArrowType.Decimal type) {
    if (type.getBitWidth() <= Long.SIZE) {
      return readIntegers(type.getBitWidth(), true);
    }
    int wordCount = type.getBitWidth() / Long.SIZE;
    long[] words = new long[rowCount * wordCount];
    copyElements(MemorySegment.ofArray(words), wordCount * Long.BYTES);
    if (type.getPrecision() <= ColumnType.MAX_LONG_DECIMAL_PRECISION) {
      long[] values = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        long value = words[row * wordCount];
        for (int word = 1; word < wordCount; word++) {
          if (words[row * wordCount + word] != value >> 63 && RowMasks.isSet(presentRows, row)) {
            throw FoldlakeException.invalidArgument(
                "the value at row=%d exceeds precision=%d", from + row, type.getPrecision());
          }
        }
        values[row] = value;
      }
      return clearAbsentRows(values);
    }
    ByteBuffer data = ByteBuffer.allocate(words.length * Long.BYTES);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      if (RowMasks.isSet(presentRows, row)) {
        for (int word = wordCount - 1; word >= 0; word--) {
          data.putLong(words[row * wordCount + word]);
        }
      }
      offsets[row + 1] = data.position();
    }
    return new BytesColumn(rowCount, offsets, data.array(), presentRows);
  }

  /** Returns the offsets of the rows. Large ones saturate, since no message has 2 GiB. */
  private int[] readOffsets(boolean isLarge) {
    int[] offsets = new int[rowCount + 1];
    if (rowCount == 0) {
      return offsets;
    }
    if (!isLarge) {
      copyElements(MemorySegment.ofArray(offsets), Integer.BYTES);
      return offsets;
    }
    long[] largeOffsets = new long[rowCount + 1];
    copyElements(MemorySegment.ofArray(largeOffsets), Long.BYTES);
    for (int index = 0; index <= rowCount; index++) {
      offsets[index] = Math.clamp(largeOffsets[index], -1, Integer.MAX_VALUE);
    }
    return offsets;
  }

  private int[] computeOffsets(int byteWidth) {
    int[] offsets = new int[rowCount + 1];
    Arrays.setAll(
        offsets, index -> (int) Math.min((long) (from + index) * byteWidth, Integer.MAX_VALUE));
    return offsets;
  }

  /** Copies each run of present rows in one piece, and rewrites {@code offsets} for the result. */
  private @Nullable BytesColumn readValues(int[] offsets, ByteRange source) {
    checkOffsets(offsets, "data_bytes", source.getLength());
    int dataBytes = offsets[rowCount] - offsets[0];
    for (int row = findAbsentRow(0); row < rowCount; row = findAbsentRow(row + 1)) {
      dataBytes -= offsets[row + 1] - offsets[row];
    }
    if (dataBytes > maxDataBytes) {
      return null;
    }
    byte[] data = Bytes.allocatePadded(dataBytes);
    MemorySegment target = MemorySegment.ofArray(data);
    int position = 0;
    for (int start = 0; start <= rowCount; ) {
      int end = findAbsentRow(start);
      while (end < rowCount && offsets[end + 1] == offsets[end]) {
        end = findAbsentRow(end + 1);
      }
      int shift = offsets[start] - position;
      source.copyBytes(offsets[start], target, position, offsets[end] - offsets[start]);
      position = offsets[end] - shift;
      for (int row = start; row <= end; row++) {
        offsets[row] -= shift;
      }
      start = end + 1;
    }
    return new BytesColumn(rowCount, offsets, data, presentRows);
  }

  private @Nullable BytesColumn readViews() {
    int[] views = new int[rowCount * VIEW_INTS];
    MemorySegment viewBytes = MemorySegment.ofArray(views);
    copyElements(viewBytes, VIEW_INTS * Integer.BYTES);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      int length = RowMasks.isSet(presentRows, row) ? views[row * VIEW_INTS] : 0;
      if (length < 0) {
        throw FoldlakeException.invalidArgument(
            "malformed view at row=%d: length=%d", from + row, length);
      }
      if (length > maxDataBytes - offsets[row]) {
        return null;
      }
      offsets[row + 1] = offsets[row] + length;
    }
    byte[] data = new byte[offsets[rowCount]];
    MemorySegment target = MemorySegment.ofArray(data);
    for (int row = 0; row < rowCount; row++) {
      int length = offsets[row + 1] - offsets[row];
      int bufferIndex = views[row * VIEW_INTS + 2];
      if (length <= MAX_INLINE_VIEW_BYTES) {
        MemorySegment.copy(
            viewBytes, (row * (long) VIEW_INTS + 1) * Integer.BYTES, target, offsets[row], length);
      } else if (bufferIndex >= 0 && bufferIndex < buffers.size() - 2) {
        buffers
            .get(bufferIndex + 2)
            .copyBytes(views[row * VIEW_INTS + 3], target, offsets[row], length);
      } else {
        throw FoldlakeException.invalidArgument(
            "malformed view at row=%d: buffer_index=%d", from + row, bufferIndex);
      }
    }
    return new BytesColumn(rowCount, offsets, data, presentRows);
  }

  /** Fills {@code target} from the values buffer, starting at the element of the first row. */
  private void copyElements(MemorySegment target, int elementBytes) {
    buffers.get(1).copyBytes((long) from * elementBytes, target, 0, target.byteSize());
  }

  private LongColumn clearAbsentRows(long[] values) {
    for (int row = findAbsentRow(0); row < rowCount; row = findAbsentRow(row + 1)) {
      values[row] = 0;
    }
    return new LongColumn(rowCount, values, presentRows);
  }

  private int findAbsentRow(int start) {
    return RowMasks.findClearBit(presentRows, start, rowCount);
  }
}
