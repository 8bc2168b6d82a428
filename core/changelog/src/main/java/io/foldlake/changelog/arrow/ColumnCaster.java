package io.foldlake.changelog.arrow;

import static io.foldlake.format.ColumnValues.DECIMAL_BYTES;

import io.foldlake.common.FoldlakeException;
import io.foldlake.common.UuidText;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.LongColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Converts the result of {@link ArrayReader} to a column type, in place where possible. Each value
 * is checked: one that the type cannot hold exactly is INVALID_ARGUMENT.
 */
final class ColumnCaster {
  private static final long NANOS_PER_DAY = 86_400_000_000_000L;

  private final ArrowType source;
  private final ColumnType target;
  private final int firstRow;

  ColumnCaster(ArrowType source, ColumnType target, int firstRow) {
    this.source = source;
    this.target = target;
    this.firstRow = firstRow;
  }

  /** Returns whether values of {@code source} can be equal to values of {@code target}. */
  static boolean isCastable(ArrowType source, ColumnType target) {
    return switch (source) {
      case ArrowType.Null _ -> true;
      case ArrowType.Bool _ -> target.kind() == Kind.BOOLEAN;
      case ArrowType.Int _, ArrowType.FloatingPoint _, ArrowType.Decimal _ ->
          isInteger(target) || isFloatingPoint(target) || target.kind() == Kind.DECIMAL;
      case ArrowType.Date _ -> isTemporal(target) && target.timeZone() == null;
      case ArrowType.Timestamp type ->
          isTemporal(target) && ArrowTypes.hasTimeZone(type) == (target.timeZone() != null);
      case ArrowType.Time _ -> target.kind() == Kind.TIME;
      case UuidType _ -> target.kind() == Kind.UUID || target.kind() == Kind.BINARY;
      default ->
          target.kind() == Kind.STRING
              || target.kind() == Kind.BINARY
              || target.kind() == Kind.UUID;
    };
  }

  /** Returns a column with the same validity. */
  Column castColumn(Column column) {
    if (source instanceof ArrowType.Null) {
      int rowCount = column.rowCount();
      return target.isStoredAsLong()
          ? new LongColumn(rowCount, new long[rowCount], column.validity())
          : new BytesColumn(rowCount, new int[rowCount + 1], new byte[0], column.validity());
    }
    if (column instanceof BytesColumn bytes) {
      if (target.kind() == Kind.STRING) {
        checkUtf8(bytes);
      } else if (target.kind() == Kind.UUID && !(source instanceof UuidType)) {
        return castToUuids(bytes);
      }
      return source instanceof ArrowType.Decimal decimal
          ? castWideDecimals(bytes, decimal)
          : column;
    }
    LongColumn longs = (LongColumn) column;
    if (isTemporal(target) || target.kind() == Kind.TIME) {
      return castTemporals(longs);
    }
    if (source instanceof ArrowType.FloatingPoint type && target.kind() != Kind.DECIMAL) {
      return castFloats(longs, type.getPrecision() == FloatingPointPrecision.DOUBLE);
    }
    if (source instanceof ArrowType.Int type && target.kind() != Kind.DECIMAL) {
      return castIntegers(longs, type);
    }
    if (source instanceof ArrowType.Decimal type && hasSameScale(type) && target.isStoredAsLong()) {
      return checkRange(longs);
    }
    return target.kind() == Kind.BOOLEAN ? column : castThroughBigDecimal(column);
  }

  private Column castIntegers(LongColumn column, ArrowType.Int type) {
    long[] values = column.values();
    if (!type.getIsSigned() && Arrays.stream(values).anyMatch(value -> value < 0)) {
      return castThroughBigDecimal(column);
    }
    if (isInteger(target)) {
      return checkRange(column);
    }
    for (int row = 0; row < column.rowCount(); row++) {
      double value = (double) values[row];
      if ((long) value != values[row] || values[row] == Long.MAX_VALUE) {
        throw createCastError(row, values[row]);
      }
      values[row] = encodeFloatingPoint(value, row);
    }
    return column;
  }

  private Column castFloats(LongColumn column, boolean isDouble) {
    if (target.kind() == (isDouble ? Kind.DOUBLE : Kind.FLOAT)) {
      return column;
    }
    long[] values = column.values();
    boolean isTargetInteger = isInteger(target);
    for (int row = 0; row < column.rowCount(); row++) {
      double value =
          isDouble ? Double.longBitsToDouble(values[row]) : Float.intBitsToFloat((int) values[row]);
      if (isTargetInteger && (value != (double) (long) value || value >= 0x1p63)) {
        throw createCastError(row, value);
      }
      values[row] = isTargetInteger ? (long) value : encodeFloatingPoint(value, row);
    }
    return checkRange(column);
  }

  private long encodeFloatingPoint(double value, int row) {
    if (target.kind() == Kind.DOUBLE) {
      return Double.doubleToRawLongBits(value);
    }
    if ((float) value != value && !Double.isNaN(value)) {
      throw createCastError(row, value);
    }
    return Float.floatToRawIntBits((float) value);
  }

  private Column castTemporals(LongColumn column) {
    long sourceNanos =
        switch (source) {
          case ArrowType.Timestamp type ->
              Math.powExact(10L, 9 - ArrowTypes.getFractionDigits(type));
          case ArrowType.Time type -> Math.powExact(1000L, 3 - type.getUnit().getFlatbufID());
          default ->
              ((ArrowType.Date) source).getUnit() == DateUnit.DAY ? NANOS_PER_DAY : 1_000_000;
        };
    long targetNanos =
        switch (target.kind()) {
          case DATE -> NANOS_PER_DAY;
          case TIME -> 1000;
          default -> Math.powExact(10L, 9 - target.scale());
        };
    long[] values = column.values();
    long factor = Math.max(sourceNanos, targetNanos) / Math.min(sourceNanos, targetNanos);
    for (int row = 0; factor > 1 && row < column.rowCount(); row++) {
      long value = values[row];
      values[row] = sourceNanos > targetNanos ? value * factor : value / factor;
      if (sourceNanos > targetNanos
          ? Math.multiplyHigh(value, factor) != values[row] >> 63
          : values[row] * factor != value) {
        throw createCastError(row, value);
      }
    }
    return checkRange(column);
  }

  /** A string is the text of a UUID, and a binary value its bytes. */
  private Column castToUuids(BytesColumn column) {
    boolean isText =
        source instanceof ArrowType.Utf8
            || source instanceof ArrowType.LargeUtf8
            || source instanceof ArrowType.Utf8View;
    int[] offsets = new int[column.rowCount() + 1];
    ByteBuffer data = ByteBuffer.allocate(column.rowCount() * UuidType.UUID_BYTE_WIDTH);
    for (int row = 0; row < column.rowCount(); row++) {
      if (!column.isNull(row)) {
        byte[] value = column.getBytes(row);
        try {
          value = isText ? UuidText.parseUuid(new String(value, StandardCharsets.UTF_8)) : value;
        } catch (IllegalArgumentException _) {
          throw createCastError(row, "%.60s".formatted(new String(value, StandardCharsets.UTF_8)));
        }
        if (value.length != UuidType.UUID_BYTE_WIDTH) {
          throw createCastError(row, value.length + " bytes");
        }
        data.put(value);
      }
      offsets[row + 1] = data.position();
    }
    return new BytesColumn(column.rowCount(), offsets, data.array(), column.validity());
  }

  private Column castWideDecimals(BytesColumn column, ArrowType.Decimal type) {
    if (!hasSameScale(type) || type.getBitWidth() != DECIMAL_BYTES * Byte.SIZE) {
      return castThroughBigDecimal(column);
    }
    BigInteger bound = BigInteger.TEN.pow(target.precision());
    long boundHigh = bound.shiftRight(Long.SIZE).longValue();
    long boundLow = bound.longValue();
    long[] lowWords = new long[column.rowCount()];
    for (int row = 0; row < column.rowCount(); row++) {
      if (!column.isNull(row)) {
        long high = Bytes.getBigEndianLong(column.data(), column.offsets()[row]);
        long low = Bytes.getBigEndianLong(column.data(), column.offsets()[row] + Long.BYTES);
        long absoluteHigh = high >= 0 ? high : low == 0 ? -high : ~high;
        int order =
            absoluteHigh != boundHigh
                ? Long.compareUnsigned(absoluteHigh, boundHigh)
                : Long.compareUnsigned(high >= 0 ? low : -low, boundLow);
        if (order >= 0) {
          throw createCastError(row, readNumber(column, row));
        }
        lowWords[row] = low;
      }
    }
    return target.isStoredAsLong()
        ? new LongColumn(column.rowCount(), lowWords, column.validity())
        : column;
  }

  /** The general conversion between numeric types, for the uncommon pairs. */
  private Column castThroughBigDecimal(Column column) {
    int rowCount = column.rowCount();
    long[] values = new long[rowCount];
    int[] offsets = new int[rowCount + 1];
    ByteBuffer data = ByteBuffer.allocate(target.isStoredAsLong() ? 0 : rowCount * DECIMAL_BYTES);
    for (int row = 0; row < rowCount; row++) {
      if (!column.isNull(row)) {
        BigDecimal number = readNumber(column, row);
        if (isFloatingPoint(target)) {
          if (new BigDecimal(number.doubleValue()).compareTo(number) != 0) {
            throw createCastError(row, number);
          }
          values[row] = encodeFloatingPoint(number.doubleValue(), row);
        } else {
          BigInteger unscaled = rescaleNumber(number, row);
          values[row] = unscaled.longValue();
          if (!target.isStoredAsLong()) {
            data.putLong(unscaled.shiftRight(Long.SIZE).longValue()).putLong(values[row]);
          }
        }
      }
      offsets[row + 1] = data.position();
    }
    return target.isStoredAsLong()
        ? checkRange(new LongColumn(rowCount, values, column.validity()))
        : new BytesColumn(rowCount, offsets, data.array(), column.validity());
  }

  private BigInteger rescaleNumber(BigDecimal number, int row) {
    try {
      BigDecimal scaled = number.setScale(target.scale());
      if (isInteger(target)
          ? scaled.unscaledValue().bitLength() < Long.SIZE
          : scaled.precision() <= target.precision()) {
        return scaled.unscaledValue();
      }
    } catch (ArithmeticException _) {
      // The number has more fractional digits than the type.
    }
    throw createCastError(row, number);
  }

  /** Returns a value of the source; a float is taken as the shortest decimal that identifies it. */
  private BigDecimal readNumber(Column column, int row) {
    if (column instanceof BytesColumn bytes) {
      int offset = bytes.offsets()[row];
      return new BigDecimal(
          new BigInteger(bytes.data(), offset, bytes.offsets()[row + 1] - offset),
          ((ArrowType.Decimal) source).getScale());
    }
    long value = ((LongColumn) column).values()[row];
    if (source instanceof ArrowType.FloatingPoint type) {
      String text =
          type.getPrecision() == FloatingPointPrecision.DOUBLE
              ? Double.toString(Double.longBitsToDouble(value))
              : Float.toString(Float.intBitsToFloat((int) value));
      if (!Character.isDigit(text.charAt(text.length() - 1))) {
        throw createCastError(row, text);
      }
      return new BigDecimal(text);
    }
    if (source instanceof ArrowType.Int type && !type.getIsSigned()) {
      return new BigDecimal(Long.toUnsignedString(value));
    }
    return BigDecimal.valueOf(
        value, source instanceof ArrowType.Decimal type ? type.getScale() : 0);
  }

  private LongColumn checkRange(LongColumn column) {
    long maximum =
        switch (target.kind()) {
          case INT8 -> Byte.MAX_VALUE;
          case INT16 -> Short.MAX_VALUE;
          case INT32, DATE -> Integer.MAX_VALUE;
          case TIME -> NANOS_PER_DAY / 1000 - 1;
          case DECIMAL -> Math.powExact(10L, target.precision()) - 1;
          default -> Long.MAX_VALUE;
        };
    long minimum =
        switch (target.kind()) {
          case DECIMAL -> -maximum;
          case TIME -> 0;
          default -> -maximum - 1;
        };
    long[] values = column.values();
    for (int row = 0; maximum != Long.MAX_VALUE && row < column.rowCount(); row++) {
      if (values[row] < minimum || values[row] > maximum) {
        throw createCastError(row, BigDecimal.valueOf(values[row], target.scale()));
      }
    }
    return column;
  }

  /** All values are valid if their concatenation is and none starts with a continuation byte. */
  private void checkUtf8(BytesColumn column) {
    byte[] data = column.data();
    int[] offsets = column.offsets();
    int dataBytes = offsets[column.rowCount()];
    if (isAscii(data, dataBytes)) {
      return;
    }
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(data, 0, dataBytes);
    CharBuffer output = CharBuffer.allocate(Math.min(dataBytes + 2, 4096));
    CoderResult result;
    do {
      result = decoder.decode(input, output.clear(), true);
    } while (result.isOverflow());
    for (int row = 0; row < column.rowCount(); row++) {
      boolean endsInsideCharacter =
          offsets[row + 1] < dataBytes
              && offsets[row + 1] < input.position()
              && (data[offsets[row + 1]] & 0xC0) == 0x80;
      if (endsInsideCharacter || offsets[row + 1] > input.position()) {
        throw FoldlakeException.invalidArgument(
            "the value at row=%d is not valid UTF-8", firstRow + row);
      }
    }
  }

  private static boolean isAscii(byte[] data, int length) {
    long bits = 0;
    int index = 0;
    for (; index <= length - Long.BYTES; index += Long.BYTES) {
      bits |= Bytes.getLong(data, index);
    }
    for (; index < length; index++) {
      bits |= data[index];
    }
    return (bits & 0x8080808080808080L) == 0;
  }

  private boolean hasSameScale(ArrowType.Decimal type) {
    return target.kind() == Kind.DECIMAL && target.scale() == type.getScale();
  }

  private FoldlakeException createCastError(int row, Object value) {
    return FoldlakeException.invalidArgument(
        "value=%s of type=%s at row=%d is not exactly representable in type=%s",
        value, source, firstRow + row, ArrowTypes.formatType(target));
  }

  private static boolean isInteger(ColumnType type) {
    return switch (type.kind()) {
      case INT8, INT16, INT32, INT64 -> true;
      default -> false;
    };
  }

  private static boolean isFloatingPoint(ColumnType type) {
    return type.kind() == Kind.FLOAT || type.kind() == Kind.DOUBLE;
  }

  private static boolean isTemporal(ColumnType type) {
    return type.kind() == Kind.DATE || type.kind() == Kind.TIMESTAMP;
  }
}
