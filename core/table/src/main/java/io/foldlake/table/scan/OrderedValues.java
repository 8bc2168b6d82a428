package io.foldlake.table.scan;

import io.foldlake.format.ColumnType;

/** Maps the values of a {@code LongColumn} to integers of the same order, with NaN greatest. */
final class OrderedValues {
  private static final long FLOAT_INFINITY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
  private static final long DOUBLE_INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

  private OrderedValues() {}

  /** Returns the keys of {@code values}, in which -0.0 is -1 and 0.0 is 0. */
  static long[] encodeValues(ColumnType type, long[] values, int rowCount) {
    if (!type.isFloatingPoint()) {
      return values;
    }
    boolean isFloat = type.kind() == ColumnType.Kind.FLOAT;
    long magnitudeMask = isFloat ? Integer.MAX_VALUE : Long.MAX_VALUE;
    long infinity = isFloat ? FLOAT_INFINITY : DOUBLE_INFINITY;
    long nan =
        isFloat ? Float.floatToRawIntBits(Float.NaN) : Double.doubleToRawLongBits(Double.NaN);
    long[] keys = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long magnitude = values[row] & magnitudeMask;
      keys[row] = magnitude > infinity ? nan : magnitude ^ (values[row] >> 63);
    }
    return keys;
  }

  static long decodeKey(ColumnType type, long key) {
    if (!type.isFloatingPoint() || key >= 0) {
      return key;
    }
    return ~key | (type.kind() == ColumnType.Kind.FLOAT ? Integer.MIN_VALUE : Long.MIN_VALUE);
  }
}
