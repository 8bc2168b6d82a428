package io.foldlake.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
/**
 * A row-major copy of a batch of short rows. Reading a row by position takes a few adjacent cache
 * lines, instead of one or two in each column; see journal/key-search.md.
 *
 * <p>A row holds a null bit for each column; then for each column its value, or the 16-bit end of its
 * bytes in the row; then those bytes.
 */
public final class PackedRows {
  public static final int MAX_ROW_BYTES = 4096;

  /** The rows that are transposed at a time, while they are in the processor's first cache. */
  private static final int BLOCK_ROW_COUNT = 128;

  private static final int CACHE_LINE_BYTES = 64;

  /** Where each column's field starts in a row, and then where the bytes start. */
  private final int[] fieldOffsets;

  private final boolean hasNulls;
  private final int[] rowStarts;
  private final byte[] data;

  private PackedRows(int[] fieldOffsets, boolean hasNulls, int[] rowStarts) {
    this.fieldOffsets = fieldOffsets;
    this.hasNulls = hasNulls;
    this.rowStarts = rowStarts;
    data = Bytes.allocatePadded(rowStarts[rowStarts.length - 1]);
  }

  /** Returns null if a row exceeds {@link #MAX_ROW_BYTES}. The batch is smaller than 1 GiB. */
  public static @Nullable PackedRows packRows(RowBatch rows) {
    List<Column> columns = rows.columns();
    int[] fieldOffsets = new int[columns.size() + 1];
    fieldOffsets[0] = Math.ceilDiv(columns.size(), Byte.SIZE);
    int[] rowStarts = new int[rows.rowCount() + 1];
    List<BytesColumn> bytesColumns = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      fieldOffsets[index + 1] = fieldOffsets[index] + Long.BYTES;
      if (columns.get(index) instanceof BytesColumn bytes) {
        fieldOffsets[index + 1] = fieldOffsets[index] + Character.BYTES;
        bytesColumns.add(bytes);
        addValues(bytes.offsets(), rowStarts);
      }
    }
    if (addFields(fieldOffsets[columns.size()], rowStarts) > MAX_ROW_BYTES) {
      return null;
    }
    boolean hasNulls = columns.stream().anyMatch(column -> column.validity() != null);
    PackedRows packed = new PackedRows(fieldOffsets, hasNulls, rowStarts);
    byte[][] sourceData = bytesColumns.stream().map(BytesColumn::data).toArray(byte[][]::new);
    int[][] sourceOffsets = bytesColumns.stream().map(BytesColumn::offsets).toArray(int[][]::new);
    Column[] sources = columns.toArray(Column[]::new);
    for (int from = 0; from < rows.rowCount(); from += BLOCK_ROW_COUNT) {
      int to = Math.min(rows.rowCount(), from + BLOCK_ROW_COUNT);
      // Bytes come first, because their copies overwrite what follows them.
      packed.packBytes(sourceData, sourceOffsets, from, to);
      packed.packFields(sources, from, to);
    }
    return packed;
  }

  public long getSizeBytes() {
    return data.length + (long) Integer.BYTES * rowStarts.length;
  }

  public int getMeanRowBytes() {
    return data.length / rowStarts.length;
  }

  private static void addValues(int[] values, int[] sums) {
    for (int index = 0; index < sums.length; index++) {
      sums[index] += values[index];
    }
  }

  /** Adds the fields of the preceding rows to each row's start, and returns the greatest row size. */
  private static int addFields(int fieldBytes, int[] rowStarts) {
    int maxRowBytes = 0;
    for (int row = 1; row < rowStarts.length; row++) {
      rowStarts[row] += row * fieldBytes;
      maxRowBytes = Math.max(maxRowBytes, rowStarts[row] - rowStarts[row - 1]);
    }
    return maxRowBytes;
  }

  private void packBytes(byte[][] sourceData, int[][] sourceOffsets, int from, int to) {
    int fieldBytes = fieldOffsets[fieldOffsets.length - 1];
    for (int row = from; row < to; row++) {
      int position = rowStarts[row] + fieldBytes;
      for (int index = 0; index < sourceData.length; index++) {
        int start = sourceOffsets[index][row];
        int length = sourceOffsets[index][row + 1] - start;
        Bytes.copyValue(sourceData[index], start, data, position, length);
        position += length;
      }
    }
  }

  private void packFields(Column[] sources, int from, int to) {
    int[] ends = new int[to - from];
    Arrays.fill(ends, fieldOffsets[sources.length]);
    for (int index = 0; index < sources.length; index++) {
      switch (sources[index]) {
        case LongColumn longs -> packLongs(longs.values(), fieldOffsets[index], from, to);
        case BytesColumn bytes -> packEnds(bytes.offsets(), fieldOffsets[index], from, ends);
      }
    }
    for (int index = 0; index < sources.length && hasNulls; index++) {
      packNulls(sources[index].validity(), index, from, to);
    }
    for (int offset = 0; offset < fieldOffsets[0] && !hasNulls; offset++) {
      packNulls(null, offset * Byte.SIZE, from, to);
    }
  }

  private void packLongs(long[] values, int fieldOffset, int from, int to) {
    for (int row = from; row < to; row++) {
      Bytes.putLong(data, rowStarts[row] + fieldOffset, values[row]);
    }
  }

  private void packEnds(int[] offsets, int fieldOffset, int from, int[] ends) {
    for (int index = 0; index < ends.length; index++) {
      ends[index] += offsets[from + index + 1] - offsets[from + index];
      Bytes.putChar(data, rowStarts[from + index] + fieldOffset, ends[index]);
    }
  }

  /** The first column of a byte clears its other bits. */
  private void packNulls(long @Nullable [] validity, int columnIndex, int from, int to) {
    int shift = columnIndex & 7;
    for (int row = from; row < to; row++) {
      int position = rowStarts[row] + (columnIndex >>> 3);
      long isNull = 1 - Bitmaps.getBit(validity, row);
      data[position] = (byte) ((data[position] & ~(-1 << shift)) | isNull << shift);
    }
  }

  /**
   * Returns a batch whose row {@code i} is row {@code rowIndexes[i]} of {@code rowSources[i]}. All
   * sources have the same columns, and there is at least one row.
   */
  public static RowBatch gatherRows(PackedRows[] rowSources, int[] rowIndexes, int rowCount) {
    int[] sourceStarts = new int[rowCount];
    int[] rowStarts = new int[rowCount + 1];
    boolean hasNulls = false;
    for (int row = 0; row < rowCount; row++) {
      PackedRows source = rowSources[row];
      sourceStarts[row] = source.rowStarts[rowIndexes[row]];
      rowStarts[row + 1] =
          Math.addExact(rowStarts[row], source.rowStarts[rowIndexes[row] + 1] - sourceStarts[row]);
      hasNulls |= source.hasNulls;
    }
    PackedRows gathered = new PackedRows(rowSources[0].fieldOffsets, hasNulls, rowStarts);
    for (int from = 0; from < rowCount; from += BLOCK_ROW_COUNT) {
      gathered.copyRows(rowSources, sourceStarts, from, Math.min(rowCount, from + BLOCK_ROW_COUNT));
    }
    return gathered.unpackRows();
  }

  private void copyRows(PackedRows[] rowSources, int[] sourceStarts, int from, int to) {
    // A short loop takes the cache misses first, so that they overlap. The copy overwrites its sum.
    int sum = 0;
    for (int row = from; row < to; row++) {
      byte[] source = rowSources[row].data;
      int last = sourceStarts[row] + rowStarts[row + 1] - rowStarts[row] - 1;
      sum += source[sourceStarts[row]] + source[Math.min(last, sourceStarts[row] + CACHE_LINE_BYTES)] + source[last];
    }
    data[rowStarts[from]] = (byte) sum;
    for (int row = from; row < to; row++) {
      System.arraycopy(rowSources[row].data, sourceStarts[row], data, rowStarts[row], rowStarts[row + 1] - rowStarts[row]);
    }
  }

  private RowBatch unpackRows() {
    int rowCount = rowStarts.length - 1;
    Column[] columns = new Column[fieldOffsets.length - 1];
    int[] valueStarts = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      valueStarts[row] = rowStarts[row] + fieldOffsets[columns.length];
    }
    for (int index = 0; index < columns.length; index++) {
      long[] validity = hasNulls ? unpackValidity(index, rowCount) : null;
      columns[index] =
          fieldOffsets[index + 1] - fieldOffsets[index] == Long.BYTES
              ? new LongColumn(rowCount, unpackLongs(fieldOffsets[index], rowCount), validity)
              : unpackBytes(fieldOffsets[index], valueStarts, validity);
    }
    return new RowBatch(rowCount, List.of(columns));
  }

  private long @Nullable [] unpackValidity(int columnIndex, int rowCount) {
    long[] validity = Bitmaps.allocateBits(rowCount);
    for (int row = 0; row < rowCount; row++) {
      validity[row >>> 6] |= (~data[rowStarts[row] + (columnIndex >>> 3)] >>> (columnIndex & 7) & 1L) << row;
    }
    return Bitmaps.normalizeValidity(validity, rowCount);
  }

  private long[] unpackLongs(int fieldOffset, int rowCount) {
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = Bytes.getLong(data, rowStarts[row] + fieldOffset);
    }
    return values;
  }

  /** Reads the values at {@code valueStarts}, and advances those to the next column's. */
  private BytesColumn unpackBytes(int fieldOffset, int[] valueStarts, long @Nullable [] validity) {
    int rowCount = valueStarts.length;
    int[] offsets = new int[rowCount + 1];
    for (int row = 0, offset = 0; row < rowCount; row++) {
      offset += rowStarts[row] + Bytes.getChar(data, rowStarts[row] + fieldOffset) - valueStarts[row];
      offsets[row + 1] = offset;
    }
    byte[] values = Bytes.allocatePadded(offsets[rowCount]);
    for (int row = 0; row < rowCount; row++) {
      int length = offsets[row + 1] - offsets[row];
      Bytes.copyValue(data, valueStarts[row], values, offsets[row], length);
      valueStarts[row] += length;
    }
    return new BytesColumn(rowCount, offsets, values, validity);
  }
}
