package io.foldlake.transfer.parquet;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.BinaryValues;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.foldlake.common.FoldlakeException;
import io.foldlake.common.UuidText;
import io.foldlake.transfer.value.TemporalText;
import io.foldlake.transfer.value.Timestamps;
import io.foldlake.transfer.value.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Copies the values of one Parquet column to Arrow vectors. Where Arrow has the column's type, the
 * vectors have it too, and the server casts them exactly. Other values are converted here.
 */
final class ParquetColumn {
  private static final int MAX_DECIMAL_PRECISION = 38;
  private static final int DECIMAL_BYTES = 16;
  private static final int UINT64_PRECISION = 20;
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  private final ColumnSchema column;
  private final ArrowType vectorType;
  private final Conversion conversion;
  private final LegacyCalendar calendar;

  private enum Conversion {
    NONE,
    /** Through the text of the value. */
    TEXT,
    /** Through the date and time of the value, in the time zone of the table's column. */
    LOCAL_TIME
  }

  @FunctionalInterface
  private interface ValueCopier {
    void copyValue(int sourceRow, int targetRow);
  }

  /** Throws INVALID_ARGUMENT. */
  ParquetColumn(ColumnSchema column, ArrowType tableType, LegacyCalendar calendar) {
    this.calendar = calendar;
    this.column = column;
    ArrowType fileType = getFileType(column);
    boolean isLocalTime =
        fileType instanceof ArrowType.Date
            || (fileType instanceof ArrowType.Timestamp type && type.getTimezone() == null);
    if (column.type() == PhysicalType.INT96) {
      if (Timestamps.hasLocalOffset(tableType)) {
        throw FoldlakeException.invalidArgument(
            "column=%s is INT96, which does not say whether its times are UTC or local to type=%s;"
                + " write it as TIMESTAMP, or import it into a column with tz=UTC or without a time zone",
            column.name(), tableType);
      }
      conversion = Conversion.LOCAL_TIME;
      vectorType = tableType instanceof ArrowType.Timestamp ? tableType : fileType;
    } else if (isLocalTime
        && tableType instanceof ArrowType.Timestamp type
        && type.getTimezone() != null) {
      conversion = Conversion.LOCAL_TIME;
      vectorType = tableType;
    } else if (column.logicalType() instanceof LogicalType.UuidType
        && tableType instanceof ArrowType.Binary) {
      conversion = Conversion.NONE;
      vectorType = tableType;
    } else {
      conversion = hasOnlyTextForm(column) ? Conversion.TEXT : Conversion.NONE;
      vectorType = conversion == Conversion.TEXT ? tableType : fileType;
    }
  }

  /** Returns the type of a new table's column, which holds every value but nanoseconds of INT96. */
  static ArrowType getColumnType(ColumnSchema column) {
    if (column.logicalType() instanceof LogicalType.IntType type) {
      int bitWidth = type.isSigned() ? type.bitWidth() : 2 * type.bitWidth();
      return bitWidth <= Long.SIZE
          ? new ArrowType.Int(bitWidth, true)
          : new ArrowType.Decimal(UINT64_PRECISION, 0, 128);
    }
    return switch (column.logicalType()) {
      case LogicalType.UuidType _ -> UuidType.INSTANCE;
      case LogicalType.TimeType type when type.unit() != LogicalType.TimeUnit.NANOS ->
          new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case null, default -> getFileType(column);
    };
  }

  private static ArrowType getFileType(ColumnSchema column) {
    if (hasOnlyTextForm(column)) {
      return ArrowType.Utf8.INSTANCE;
    }
    return switch (column.logicalType()) {
      case null -> getPhysicalType(column.type());
      case LogicalType.IntType type ->
          new ArrowType.Int(Math.max(Integer.SIZE, type.bitWidth()), type.isSigned());
      case LogicalType.Float16Type _ -> getPhysicalType(PhysicalType.FLOAT);
      case LogicalType.DecimalType type ->
          new ArrowType.Decimal(type.precision(), type.scale(), 128);
      case LogicalType.DateType _ -> new ArrowType.Date(DateUnit.DAY);
      case LogicalType.TimestampType type when column.type() == PhysicalType.INT64 ->
          new ArrowType.Timestamp(convertUnit(type.unit()), type.isAdjustedToUTC() ? "UTC" : null);
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          ArrowType.Utf8.INSTANCE;
      case LogicalType.BsonType _, LogicalType.GeometryType _, LogicalType.GeographyType _ ->
          ArrowType.Binary.INSTANCE;
      default ->
          throw FoldlakeException.invalidArgument(
              "column=%s has the unsupported logical_type=%s of physical_type=%s",
              column.name(), column.logicalType(), column.type());
    };
  }

  private static ArrowType getPhysicalType(PhysicalType type) {
    return switch (type) {
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case INT32 -> new ArrowType.Int(Integer.SIZE, true);
      case INT64 -> new ArrowType.Int(Long.SIZE, true);
      case INT96 -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> ArrowType.Binary.INSTANCE;
    };
  }

  private static boolean hasOnlyTextForm(ColumnSchema column) {
    return switch (column.logicalType()) {
      case LogicalType.DecimalType type -> type.precision() > MAX_DECIMAL_PRECISION;
      case LogicalType.TimeType _,
          LogicalType.UuidType _,
          LogicalType.IntervalType _,
          LogicalType.NullType _ ->
          true;
      case null, default -> false;
    };
  }

  private static TimeUnit convertUnit(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> TimeUnit.MILLISECOND;
      case MICROS -> TimeUnit.MICROSECOND;
      case NANOS -> TimeUnit.NANOSECOND;
    };
  }

  ArrowType getVectorType() {
    return vectorType;
  }

  /**
   * Copies the rows {@code [from, to)} of the reader's batch, which follows {@code
   * precedingRowCount} rows of the file, to a new vector. Throws INVALID_ARGUMENT.
   */
  void copyRows(ColumnReader reader, int from, int to, long precedingRowCount, FieldVector vector) {
    vector.setInitialCapacity(to - from);
    vector.allocateNew();
    if (column.logicalType() instanceof LogicalType.NullType) {
      return;
    }
    ValueCopier copier = createCopier(reader, vector);
    Validity validity = reader.getLeafValidity();
    int row = from;
    try {
      for (; row < to; row++) {
        if (validity.isNotNull(row)) {
          copier.copyValue(row, row - from);
        }
      }
    } catch (LegacyCalendar.ConversionException e) {
      throw FoldlakeException.invalidArgument(
          "row=%d column=%s is in the legacy calendar, and cannot be converted: %s; write the file"
              + " with Spark's datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED",
          precedingRowCount + row + 1, column.name(), e.getMessage());
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw FoldlakeException.invalidArgument(
          "row=%d column=%s value='%.80s' is not a valid %s: %s",
          precedingRowCount + row + 1,
          column.name(),
          conversion == Conversion.LOCAL_TIME
                  || column.logicalType() instanceof LogicalType.TimestampType
              ? readLocalTimes(reader).apply(row)
              : readTexts(reader).apply(row),
          vectorType,
          e instanceof ArithmeticException ? ValueParser.INEXACT_REASON : e.getMessage());
    }
  }

  private ValueCopier createCopier(ColumnReader reader, FieldVector vector) {
    if (conversion == Conversion.TEXT) {
      IntFunction<String> texts = readTexts(reader);
      ValueParser parser = ValueParser.createPlainParser();
      return (source, target) -> parser.writeValue(vector, target, texts.apply(source));
    }
    if (conversion == Conversion.LOCAL_TIME) {
      IntFunction<LocalDateTime> times = readLocalTimes(reader);
      var type = (ArrowType.Timestamp) vectorType;
      return (source, target) ->
          ((TimeStampVector) vector)
              .set(target, Timestamps.encodeTimestamp(times.apply(source), null, type));
    }
    return switch (vector) {
      case BitVector booleans -> {
        boolean[] values = reader.getBooleans();
        yield (source, target) -> booleans.set(target, values[source] ? 1 : 0);
      }
      case Float4Vector floats -> {
        float[] values = reader.getFloats();
        yield (source, target) -> floats.set(target, values[source]);
      }
      case Float8Vector doubles -> {
        double[] values = reader.getDoubles();
        yield (source, target) -> doubles.set(target, values[source]);
      }
      case BaseVariableWidthVector strings -> {
        BinaryValues values = reader.getBinaryValues();
        yield (source, target) ->
            strings.setSafe(
                target, values.buffer(source), values.start(source), values.length(source));
      }
      case DecimalVector decimals when hasBinaryValues(column) -> {
        BinaryValues values = reader.getBinaryValues();
        yield (source, target) -> writeDecimal(decimals, target, values.getBinary(source));
      }
      default -> createIntegerCopier(readIntegers(reader), vector);
    };
  }

  private static ValueCopier createIntegerCopier(IntToLongFunction values, FieldVector vector) {
    return switch (vector) {
      case DecimalVector decimals ->
          (source, target) -> decimals.set(target, values.applyAsLong(source));
      case DateDayVector dates ->
          (source, target) -> dates.set(target, (int) values.applyAsLong(source));
      case TimeStampVector timestamps ->
          (source, target) -> timestamps.set(target, values.applyAsLong(source));
      default ->
          (source, target) ->
              ((BaseIntVector) vector)
                  .setUnsafeWithPossibleTruncate(target, values.applyAsLong(source));
    };
  }

  /** A writer can pad the bytes of a decimal beyond those that its precision needs. */
  private static void writeDecimal(DecimalVector decimals, int row, byte[] unscaled) {
    decimals.setBigEndian(
        row, unscaled.length <= DECIMAL_BYTES ? unscaled : new BigInteger(unscaled).toByteArray());
  }

  private static boolean hasBinaryValues(ColumnSchema column) {
    return column.type() == PhysicalType.BYTE_ARRAY
        || column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
  }

  private IntToLongFunction readIntegers(ColumnReader reader) {
    if (column.type() == PhysicalType.INT32) {
      int[] values = reader.getInts();
      return calendar.hasDates() && column.logicalType() instanceof LogicalType.DateType
          ? row -> LegacyCalendar.convertDay(values[row])
          : row -> values[row];
    }
    long[] values = reader.getLongs();
    // Spark writes a timestamp without a time zone in the Gregorian calendar under every setting.
    if (calendar.hasTimestamps()
        && column.logicalType() instanceof LogicalType.TimestampType type
        && type.isAdjustedToUTC()) {
      var fileType = new ArrowType.Timestamp(convertUnit(type.unit()), null);
      return row ->
          Timestamps.encodeTimestamp(
              calendar.convertTime(Timestamps.decodeTimestamp(values[row], fileType.getUnit())),
              null,
              fileType);
    }
    return row -> values[row];
  }

  private IntFunction<LocalDateTime> readLocalTimes(ColumnReader reader) {
    if (column.type() == PhysicalType.INT96) {
      BinaryValues values = reader.getBinaryValues();
      return calendar.hasInt96()
          ? row -> calendar.convertTime(decodeInt96(values.getBinary(row)))
          : row -> decodeInt96(values.getBinary(row));
    }
    IntToLongFunction values = readIntegers(reader);
    return column.logicalType() instanceof LogicalType.TimestampType type
        ? row -> Timestamps.decodeTimestamp(values.applyAsLong(row), convertUnit(type.unit()))
        : row -> LocalDate.ofEpochDay(values.applyAsLong(row)).atStartOfDay();
  }

  /** The bytes are the nanoseconds of the day and the Julian day. */
  static LocalDateTime decodeInt96(byte[] bytes) {
    ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    return LocalDate.ofEpochDay(fields.getInt(Long.BYTES) - JULIAN_DAY_OF_EPOCH)
        .atStartOfDay()
        .plusNanos(fields.getLong(0));
  }

  private IntFunction<String> readTexts(ColumnReader reader) {
    if (column.logicalType() instanceof LogicalType.TimeType type) {
      IntToLongFunction values = readIntegers(reader);
      var unit = Timestamps.getChronoUnit(convertUnit(type.unit()));
      return row ->
          TemporalText.formatTime(Duration.of(values.applyAsLong(row), unit))
              + (type.isAdjustedToUTC() && !(vectorType instanceof ArrowType.Time) ? "Z" : "");
    }
    BinaryValues values = reader.getBinaryValues();
    return row -> formatBytes(values.getBinary(row));
  }

  private String formatBytes(byte[] value) {
    if (column.logicalType() instanceof LogicalType.DecimalType type) {
      return new BigDecimal(new BigInteger(value), type.scale()).toPlainString();
    }
    ByteBuffer bytes = ByteBuffer.wrap(value);
    if (column.logicalType() instanceof LogicalType.UuidType) {
      return UuidText.formatUuid(value);
    }
    // An interval has unsigned counts of months, days and milliseconds.
    bytes.order(ByteOrder.LITTLE_ENDIAN);
    return "P%sM%sDT%sS"
        .formatted(
            Integer.toUnsignedString(bytes.getInt()),
            Integer.toUnsignedString(bytes.getInt()),
            BigDecimal.valueOf(Integer.toUnsignedLong(bytes.getInt()), 3));
  }
}
