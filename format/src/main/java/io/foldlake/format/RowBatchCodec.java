package io.foldlake.format;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transient encoding of a {@link RowBatch}, little-endian: a version byte, the row count and
 * the column count, then for each column a flag byte, the validity words if it has nulls, and
 * either the values or the offsets and the data.
 */
final class RowBatchCodec {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;
  private static final int IS_BYTES = 1;
  private static final int HAS_NULLS = 2;

  private RowBatchCodec() {}

  static ByteBuffer encodeBatch(RowBatch batch) {
    int rowCount = batch.rowCount();
    int wordCount = Bitmaps.getWordCount(rowCount);
    long maxSizeBytes = HEADER_BYTES + batch.getSizeBytes();
    for (Column column : batch.columns()) {
      maxSizeBytes +=
          1 + Integer.BYTES + (column.validity() == null ? 0 : (long) wordCount * Long.BYTES);
    }
    ByteBuffer output =
        ByteBuffer.wrap(Bytes.allocatePadded(maxSizeBytes)).order(ByteOrder.LITTLE_ENDIAN);
    output.put(VERSION).putInt(rowCount).putInt(batch.columns().size());
    for (Column column : batch.columns()) {
      long[] validity = column.validity();
      output.put(
          (byte)
              ((column instanceof BytesColumn ? IS_BYTES : 0)
                  | (validity == null ? 0 : HAS_NULLS)));
      if (validity != null) {
        takeBytes(output, wordCount, Long.BYTES).asLongBuffer().put(validity, 0, wordCount);
      }
      switch (column) {
        case LongColumn longs ->
            takeBytes(output, rowCount, Long.BYTES).asLongBuffer().put(longs.values(), 0, rowCount);
        case BytesColumn bytes -> {
          takeBytes(output, rowCount, Integer.BYTES)
              .asIntBuffer()
              .put(bytes.offsets(), 1, rowCount);
          output.put(bytes.data(), 0, bytes.offsets()[rowCount]);
        }
      }
    }
    return output.flip().slice();
  }

  static RowBatch decodeBatch(ByteBuffer bytes) {
    ByteBuffer input = bytes.slice();
    ByteBuffer header = takeBytes(input, 1, HEADER_BYTES);
    int version = header.get();
    int rowCount = header.getInt();
    int columnCount = header.getInt();
    if (version != VERSION || rowCount < 0 || columnCount < 0) {
      throw createError(
          "version=%d row_count=%d column_count=%d".formatted(version, rowCount, columnCount));
    }
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < columnCount; index++) {
      int flags = takeBytes(input, 1, 1).get();
      long[] validity =
          (flags & HAS_NULLS) == 0 ? null : readLongs(input, Bitmaps.getWordCount(rowCount));
      columns.add(
          (flags & IS_BYTES) == 0
              ? new LongColumn(rowCount, readLongs(input, rowCount), validity)
              : readBytesColumn(input, rowCount, validity));
    }
    return new RowBatch(rowCount, List.copyOf(columns));
  }

  private static BytesColumn readBytesColumn(
      ByteBuffer input, int rowCount, long @Nullable [] validity) {
    ByteBuffer offsetBytes = takeBytes(input, rowCount, Integer.BYTES);
    int[] offsets = new int[rowCount + 1];
    offsetBytes.asIntBuffer().get(offsets, 1, rowCount);
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= offsets[row + 1] | (offsets[row + 1] - offsets[row]);
    }
    if (signs < 0) {
      throw createError("offsets decrease in a column of row_count=" + rowCount);
    }
    ByteBuffer dataBytes = takeBytes(input, offsets[rowCount], 1);
    byte[] data = Bytes.allocatePadded(offsets[rowCount]);
    dataBytes.get(data, 0, offsets[rowCount]);
    return new BytesColumn(rowCount, offsets, data, validity);
  }

  private static long[] readLongs(ByteBuffer input, int count) {
    ByteBuffer bytes = takeBytes(input, count, Long.BYTES);
    long[] values = new long[count];
    bytes.asLongBuffer().get(values);
    return values;
  }

  /** Returns a little-endian view of the next {@code count} elements, and advances past them. */
  private static ByteBuffer takeBytes(ByteBuffer buffer, int count, int elementBytes) {
    long length = (long) count * elementBytes;
    if (length > buffer.remaining()) {
      throw createError(
          "length=%d exceeds remaining_bytes=%d".formatted(length, buffer.remaining()));
    }
    ByteBuffer view = buffer.slice(buffer.position(), (int) length).order(ByteOrder.LITTLE_ENDIAN);
    buffer.position(buffer.position() + (int) length);
    return view;
  }

  private static FoldlakeException createError(String detail) {
    return new FoldlakeException(ErrorCode.INVALID_ARGUMENT, "malformed row batch: " + detail);
  }
}
