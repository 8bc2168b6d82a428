package io.foldlake.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between columns and Java objects, for tests and low-rate code. A value is null, or by
 * type a Boolean, Long (integers, days of a date, units of a timestamp or time), Float, Double,
 * BigDecimal, String or byte[] (binary, UUID). As input, any Number is accepted where a Long, Float
 * or Double is returned.
 */
public final class ColumnValues {
  /** The length of a decimal in a {@link BytesColumn}. */
  public static final int DECIMAL_BYTES = 16;

  private ColumnValues() {}

  public static Column buildColumn(ColumnType type, List<? extends @Nullable Object> values) {
    int rowCount = values.size();
    long[] validity = Bitmaps.allocateBits(rowCount);
    long[] longs = new long[rowCount];
    int[] offsets = new int[rowCount + 1];
    java.io.ByteArrayOutputStream data = new java.io.ByteArrayOutputStream();
    for (int row = 0; row < rowCount; row++) {
      Object value = values.get(row);
      if (value != null) {
        validity[row >>> 6] |= 1L << row;
        if (type.isStoredAsLong()) {
          longs[row] = encodeLong(type, value);
        } else {
          data.writeBytes(encodeBytes(type, value));
        }
      }
      offsets[row + 1] = data.size();
    }
    validity = Bitmaps.normalizeValidity(validity, rowCount);
    return type.isStoredAsLong()
        ? new LongColumn(rowCount, longs, validity)
        : new BytesColumn(rowCount, offsets, data.toByteArray(), validity);
  }

  public static @Nullable Object getValue(ColumnType type, Column column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    if (column instanceof BytesColumn bytes) {
      byte[] value = bytes.getBytes(row);
      return switch (type.kind()) {
        case STRING -> new String(value, UTF_8);
        case DECIMAL ->
            new BigDecimal(
                value.length == 0 ? BigInteger.ZERO : new BigInteger(value), type.scale());
        default -> value;
      };
    }
    long value = ((LongColumn) column).values()[row];
    return switch (type.kind()) {
      case BOOLEAN -> value != 0;
      case FLOAT -> Float.intBitsToFloat((int) value);
      case DOUBLE -> Double.longBitsToDouble(value);
      case DECIMAL -> BigDecimal.valueOf(value, type.scale());
      default -> value;
    };
  }

  /** Returns one row of a batch that has {@code columns}. */
  public static List<@Nullable Object> getRow(
      List<ColumnDefinition> columns, RowBatch batch, int row) {
    List<@Nullable Object> values = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      values.add(getValue(columns.get(index).type(), batch.columns().get(index), row));
    }
    return values;
  }

  /** Returns all rows of a batch that has {@code columns}. */
  public static List<List<@Nullable Object>> getRows(
      List<ColumnDefinition> columns, RowBatch batch) {
    return IntStream.range(0, batch.rowCount())
        .mapToObj(row -> getRow(columns, batch, row))
        .toList();
  }

  private static long encodeLong(ColumnType type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? 1 : 0;
      case FLOAT -> Float.floatToRawIntBits(((Number) value).floatValue());
      case DOUBLE -> Double.doubleToRawLongBits(((Number) value).doubleValue());
      case DECIMAL -> getUnscaledValue(type, value).longValueExact();
      default -> ((Number) value).longValue();
    };
  }

  private static byte[] encodeBytes(ColumnType type, Object value) {
    if (type.kind() != ColumnType.Kind.DECIMAL) {
      return value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
    }
    BigInteger unscaled = getUnscaledValue(type, value);
    return ByteBuffer.allocate(DECIMAL_BYTES)
        .putLong(unscaled.shiftRight(Long.SIZE).longValueExact())
        .putLong(unscaled.longValue())
        .array();
  }

  private static BigInteger getUnscaledValue(ColumnType type, Object value) {
    return ((BigDecimal) value)
        .setScale(type.scale(), java.math.RoundingMode.UNNECESSARY)
        .unscaledValue();
  }
}
