package io.foldlake.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts rows in memory to a later schema of their table, as the readers of files do. */
public final class SchemaConversion {
  private SchemaConversion() {}

  /**
   * Returns whether every value of {@code source} is stored in files so that {@code target} reads
   * it.
   */
  public static boolean canWidenType(ColumnType source, ColumnType target) {
    return switch (source.kind()) {
      case INT8, INT16, INT32 ->
          target.kind().compareTo(source.kind()) >= 0
              && target.kind().compareTo(ColumnType.Kind.INT64) <= 0;
      case FLOAT ->
          target.kind() == ColumnType.Kind.FLOAT || target.kind() == ColumnType.Kind.DOUBLE;
      case DECIMAL ->
          target.kind() == ColumnType.Kind.DECIMAL
              && target.scale() == source.scale()
              && target.precision() >= source.precision();
      default -> source.equals(target);
    };
  }

  /** Matches columns by field id. A column that {@code source} lacks is null. */
  public static RowBatch convertRows(RowBatch rows, TableSchema source, TableSchema target) {
    if (source.equals(target)) {
      return rows;
    }
    List<Column> columns = new ArrayList<>(target.columns().size());
    int sourceIndex = 0;
    for (ColumnDefinition column : target.columns()) {
      // Columns keep their order, and added ones come last.
      while (sourceIndex < source.columns().size()
          && source.columns().get(sourceIndex).fieldId() != column.fieldId()) {
        sourceIndex++;
      }
      columns.add(
          sourceIndex == source.columns().size()
              ? Columns.createNulls(column.type(), rows.rowCount())
              : widenColumn(
                  rows.columns().get(sourceIndex),
                  source.columns().get(sourceIndex).type(),
                  column.type()));
    }
    return new RowBatch(rows.rowCount(), columns);
  }

  /** Requires {@link #canWidenType}. */
  public static Column widenColumn(Column column, ColumnType source, ColumnType target) {
    if (source.kind() == ColumnType.Kind.FLOAT && target.kind() == ColumnType.Kind.DOUBLE) {
      long[] values = Arrays.copyOf(((LongColumn) column).values(), column.rowCount());
      widenFloats(values, values.length);
      return new LongColumn(values.length, values, column.validity());
    }
    return source.isStoredAsLong() == target.isStoredAsLong() ? column : widenDecimals(column);
  }

  /** Replaces the bits of floats in {@code values[0, count)} with those of doubles. */
  public static void widenFloats(long[] values, int count) {
    for (int row = 0; row < count; row++) {
      values[row] = Double.doubleToRawLongBits(Float.intBitsToFloat((int) values[row]));
    }
  }

  /** Sign-extends unscaled decimals, held as numbers or as big-endian bytes, to 16 bytes. */
  public static BytesColumn widenDecimals(Column stored) {
    int rowCount = stored.rowCount();
    int[] offsets = new int[rowCount + 1];
    byte[] data = Bytes.allocatePadded((long) rowCount * ColumnValues.DECIMAL_BYTES);
    for (int row = 0; row < rowCount; row++) {
      int offset = offsets[row];
      offsets[row + 1] = offset + (stored.isNull(row) ? 0 : ColumnValues.DECIMAL_BYTES);
      if (stored instanceof LongColumn longs) {
        Bytes.putLong(data, offset, longs.values()[row] >> 63);
        Bytes.putBigEndianLong(data, offset + Long.BYTES, longs.values()[row]);
      } else if (stored instanceof BytesColumn bytes && !bytes.isNull(row)) {
        int start = bytes.offsets()[row];
        int length = bytes.offsets()[row + 1] - start;
        Bytes.putLong(data, offset, bytes.data()[start] >> 7);
        Bytes.putLong(data, offset + Long.BYTES, bytes.data()[start] >> 7);
        Bytes.copyValue(bytes.data(), start, data, offsets[row + 1] - length, length);
      }
    }
    return new BytesColumn(rowCount, offsets, data, stored.validity());
  }
}
