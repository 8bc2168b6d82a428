package io.foldlake.format.parquet;

import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.ColumnType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The least and greatest value of a page or column, in Parquet's plain encoding.
 *
 * @param isExact whether both are stored values, and not truncated
 */
record Bounds(byte[] min, byte[] max, boolean isExact) {
  private static final int MAX_BOUND_BYTES = 64;

  /** Returns the bounds of the non-empty {@code values[from, to)}, or null if one is NaN. */
  static @Nullable Bounds computeFloatBounds(PhysicalType type, long[] values, int from, int to) {
    // Flipping the magnitude of negative numbers makes integer order the numeric order.
    long magnitudeMask = type == PhysicalType.FLOAT ? Integer.MAX_VALUE : Long.MAX_VALUE;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = from; index < to; index++) {
      long ordered = values[index] ^ ((values[index] >> 63) & magnitudeMask);
      min = Math.min(min, ordered);
      max = Math.max(max, ordered);
    }
    long infinity =
        type == PhysicalType.FLOAT
            ? Float.floatToRawIntBits(Float.POSITIVE_INFINITY)
            : Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    if (max > infinity || min < ~infinity) {
      return null;
    }
    // Parquet requires -0.0 as a zero minimum and +0.0 as a zero maximum.
    min = min == 0 ? -1 : min;
    max = max == -1 ? 0 : max;
    return encodeNumbers(
        type, min ^ ((min >> 63) & magnitudeMask), max ^ ((max >> 63) & magnitudeMask));
  }

  static Bounds encodeNumbers(PhysicalType type, long min, long max) {
    return new Bounds(encodeNumber(type, min), encodeNumber(type, max), true);
  }

  private static byte[] encodeNumber(PhysicalType type, long value) {
    byte[] bytes = new byte[type.sizeBytes];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) (value >>> (8 * index));
    }
    return bytes;
  }

  /**
   * Returns the bounds of the non-empty rows {@code [from, to)}, as {@link #truncateValues} does.
   */
  static @Nullable Bounds computeBytesBounds(
      ColumnType.Kind kind, BytesColumn values, int from, int to) {
    int[] offsets = values.offsets();
    byte[] data = values.data();
    long signFlip = kind == ColumnType.Kind.DECIMAL ? 0 : Long.MIN_VALUE;
    int minRow = from;
    int maxRow = from;
    long minPrefix = Bytes.getPrefix(data, offsets[from], offsets[from + 1]) ^ signFlip;
    long maxPrefix = minPrefix;
    for (int row = from + 1; row < to; row++) {
      long prefix = Bytes.getPrefix(data, offsets[row], offsets[row + 1]) ^ signFlip;
      if (prefix > maxPrefix
          || (prefix == maxPrefix && values.compareValue(row, values, maxRow) > 0)) {
        maxPrefix = prefix;
        maxRow = row;
      } else if (prefix < minPrefix
          || (prefix == minPrefix && values.compareValue(row, values, minRow) < 0)) {
        minPrefix = prefix;
        minRow = row;
      }
    }
    return truncateValues(kind, values, minRow, maxRow);
  }

  /**
   * Returns short bounds of two values, valid UTF-8 for a string, or null if the maximum has no
   * short upper bound.
   */
  static @Nullable Bounds truncateValues(
      ColumnType.Kind kind, BytesColumn values, int minRow, int maxRow) {
    boolean isText = kind == ColumnType.Kind.STRING;
    byte[] data = values.data();
    int[] offsets = values.offsets();
    int minStart = offsets[minRow];
    int minEnd = offsets[minRow + 1];
    boolean isMinExact = minEnd - minStart <= MAX_BOUND_BYTES;
    if (!isMinExact) {
      minEnd = minStart + MAX_BOUND_BYTES;
      while (isText && minEnd > minStart && isContinuationByte(data[minEnd])) {
        minEnd--;
      }
    }
    byte[] min = Arrays.copyOfRange(data, minStart, minEnd);
    int maxStart = offsets[maxRow];
    if (offsets[maxRow + 1] - maxStart <= MAX_BOUND_BYTES) {
      return new Bounds(min, values.getBytes(maxRow), isMinExact);
    }
    for (int maxEnd = maxStart + MAX_BOUND_BYTES; maxEnd > maxStart; maxEnd--) {
      int last = data[maxEnd - 1] & 0xFF;
      if (isText
          ? !isContinuationByte(data[maxEnd]) && last != 0x7F && last < 0xBF
          : last != 0xFF) {
        byte[] max = Arrays.copyOfRange(data, maxStart, maxEnd);
        max[max.length - 1]++;
        return new Bounds(min, max, false);
      }
    }
    return null;
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xC0) == 0x80;
  }

  /** Returns the bounds that cover these and {@code other}. */
  Bounds mergeBounds(PhysicalType type, Bounds other) {
    return new Bounds(
        compareValues(type, min, other.min) <= 0 ? min : other.min,
        compareValues(type, max, other.max) >= 0 ? max : other.max,
        isExact && other.isExact);
  }

  private static int compareValues(PhysicalType type, byte[] left, byte[] right) {
    return switch (type) {
      case BOOLEAN -> left[0] - right[0];
      case INT32 -> Integer.compare(Bytes.getInt(left, 0), Bytes.getInt(right, 0));
      case INT64 -> Long.compare(Bytes.getLong(left, 0), Bytes.getLong(right, 0));
      case FLOAT ->
          Float.compare(
              Float.intBitsToFloat(Bytes.getInt(left, 0)),
              Float.intBitsToFloat(Bytes.getInt(right, 0)));
      case DOUBLE ->
          Double.compare(
              Double.longBitsToDouble(Bytes.getLong(left, 0)),
              Double.longBitsToDouble(Bytes.getLong(right, 0)));
      case BYTE_ARRAY -> Arrays.compareUnsigned(left, right);
      case FIXED_LEN_BYTE_ARRAY ->
          left[0] != right[0] ? left[0] - right[0] : Arrays.compareUnsigned(left, right);
    };
  }
}
