package io.foldlake.format;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transient encoding of a {@link RowBatch}, little-endian: a version byte, the row count and
 * the column count, then for each column a flag byte, the validity words if it has nulls, and
 * either the values or the lengths and the data.
 *
 * <p>Values and lengths are a 64-bit base, a byte for the width, and for each row a code of that
 * many bytes: 0 for the value 0, which nulls and deletes have, and else the value minus the base.
 */
final class RowBatchCodec {
  private static final byte VERSION = 2;
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
  private static final int NUMBERS_HEADER_BYTES = Long.BYTES + 1;
  private static final int IS_BYTES = 1;
  private static final int HAS_NULLS = 2;

  private final byte[] data;
  private final int end;
  private int position;

  private RowBatchCodec(byte[] data, int position, int end) {
    this.data = data;
    this.position = position;
    this.end = end;
  }

  static ByteBuffer encodeBatch(RowBatch batch) {
    int rowCount = batch.rowCount();
    int wordCount = Bitmaps.getWordCount(rowCount);
    long maxSizeBytes = HEADER_BYTES + batch.getSizeBytes();
    for (Column column : batch.columns()) {
      maxSizeBytes +=
          1
              + NUMBERS_HEADER_BYTES
              + (column.validity() == null ? 0 : (long) wordCount * Long.BYTES);
    }
    byte[] data = Bytes.allocatePadded(maxSizeBytes);
    RowBatchCodec output = new RowBatchCodec(data, 0, data.length);
    output.writeNumber(VERSION, 1);
    output.writeNumber(rowCount, Integer.BYTES);
    output.writeNumber(batch.columns().size(), Integer.BYTES);
    long[] lengths = new long[rowCount];
    for (Column column : batch.columns()) {
      output.writeColumn(column, lengths);
    }
    return ByteBuffer.wrap(data).slice(0, output.position);
  }

  static RowBatch decodeBatch(ByteBuffer bytes) {
    ByteBuffer heapBytes =
        bytes.hasArray()
            ? bytes
            : ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
    int start = heapBytes.arrayOffset() + heapBytes.position();
    RowBatchCodec input =
        new RowBatchCodec(heapBytes.array(), start, start + heapBytes.remaining());
    long version = input.readNumber(1);
    int rowCount = (int) input.readNumber(Integer.BYTES);
    int columnCount = (int) input.readNumber(Integer.BYTES);
    if (version != VERSION || rowCount < 0 || columnCount < 0) {
      throw createError(
          "version=%d row_count=%d column_count=%d".formatted(version, rowCount, columnCount));
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      columns.add(input.readColumn(rowCount));
    }
    return new RowBatch(rowCount, List.copyOf(columns));
  }

  private void writeColumn(Column column, long[] lengths) {
    int rowCount = column.rowCount();
    long[] validity = column.validity();
    writeNumber(
        (column instanceof BytesColumn ? IS_BYTES : 0) | (validity == null ? 0 : HAS_NULLS), 1);
    if (validity != null) {
      writeCodes(validity, Bitmaps.getWordCount(rowCount), 0, Long.BYTES);
    }
    switch (column) {
      case LongColumn longs -> writeNumbers(longs.values(), rowCount);
      case BytesColumn bytes -> {
        int[] offsets = bytes.offsets();
        for (int row = 0; row < rowCount; row++) {
          lengths[row] = (long) offsets[row + 1] - offsets[row];
        }
        writeNumbers(lengths, rowCount);
        System.arraycopy(bytes.data(), 0, data, position, offsets[rowCount]);
        position += offsets[rowCount];
      }
    }
  }

  private void writeNumber(long value, int width) {
    Bytes.putLong(data, position, value);
    position += width;
  }

  private void writeNumbers(long[] values, int count) {
    int firstRow = 0;
    while (firstRow < count && values[firstRow] == 0) {
      firstRow++;
    }
    long first = firstRow < count ? values[firstRow] : 0;
    long min = first;
    long max = first;
    for (int row = firstRow; row < count; row++) {
      long value = values[row] | (first & ~getNonzeroMask(values[row]));
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    // The greatest code is 0 only by overflow.
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(max - min + 1);
    int width = bitCount == 0 ? Long.BYTES : Math.ceilDiv(bitCount, Byte.SIZE);
    long base = width == Long.BYTES ? 0 : min - 1;
    writeNumber(base, Long.BYTES);
    writeNumber(width, 1);
    writeCodes(values, count, base, width);
  }

  private void writeCodes(long[] values, int count, long base, int width) {
    for (int row = 0; row < count; row++) {
      Bytes.putLong(
          data, position + row * width, values[row] - (base & getNonzeroMask(values[row])));
    }
    position += count * width;
  }

  private static long getNonzeroMask(long value) {
    return (value | -value) >> 63;
  }

  private Column readColumn(int rowCount) {
    long flags = readNumber(1);
    long[] validity =
        (flags & HAS_NULLS) == 0 ? null : readCodes(Bitmaps.getWordCount(rowCount), 0, Long.BYTES);
    long base = readNumber(Long.BYTES);
    int width = (int) readNumber(1);
    if (width < 1 || width > Long.BYTES) {
      throw createError("width=" + width);
    }
    long[] values = readCodes(rowCount, base, width);
    return (flags & IS_BYTES) == 0
        ? new LongColumn(rowCount, values, validity)
        : readBytes(values, validity);
  }

  private BytesColumn readBytes(long[] lengths, long @Nullable [] validity) {
    int[] offsets = new int[lengths.length + 1];
    long sizeBytes = 0;
    long usedBits = 0;
    for (int row = 0; row < lengths.length; row++) {
      usedBits |= lengths[row];
      sizeBytes += lengths[row];
      offsets[row + 1] = (int) sizeBytes;
    }
    if (usedBits >>> 31 != 0) {
      throw createError("a length is out of range in a column of row_count=" + lengths.length);
    }
    int start = takeBytes(sizeBytes);
    byte[] values = Bytes.allocatePadded(sizeBytes);
    System.arraycopy(data, start, values, 0, (int) sizeBytes);
    return new BytesColumn(lengths.length, offsets, values, validity);
  }

  private long readNumber(int width) {
    return Bytes.getPaddedLong(data, takeBytes(width), position);
  }

  private long[] readCodes(int count, long base, int width) {
    int start = takeBytes((long) count * width);
    long[] values = new long[count];
    for (int row = 0; row < count; row++) {
      long code = Bytes.getPaddedLong(data, start + row * width, start + row * width + width);
      values[row] = code + (base & getNonzeroMask(code));
    }
    return values;
  }

  /** Advances past {@code length} bytes and returns their start. */
  private int takeBytes(long length) {
    if (length > end - position) {
      throw createError("length=%d exceeds remaining_bytes=%d".formatted(length, end - position));
    }
    position += (int) length;
    return position - (int) length;
  }

  private static FoldlakeException createError(String detail) {
    return new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "malformed row batch: " + detail);
  }
}
