package io.foldlake.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.PeriodDuration;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.IntervalUnit;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * A column of a SQL result, which is read from the received message. Arrow's vectors would need a
 * copy in direct memory, and for that the JVM option {@code --add-opens}.
 *
 * @param validity null if no value is null
 */
record HeapColumn(@Nullable ByteBuffer validity, IntFunction<? extends @Nullable Object> values) {
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  /** Returns the columns of an uncompressed record batch. */
  static List<HeapColumn> parseColumns(FlightMessage message, List<Field> fields) {
    return new Parser(message).parseColumns(fields);
  }

  @Nullable Object getValue(int row) {
    return validity == null || getBit(validity, row) ? values.apply(row) : null;
  }

  private List<@Nullable Object> listValues(int startRow, int endRow) {
    return IntStream.range(startRow, endRow).<@Nullable Object>mapToObj(this::getValue).toList();
  }

  private static boolean getBit(ByteBuffer bits, int index) {
    return ((bits.get(index >> 3) >> (index & 7)) & 1) != 0;
  }

  /** Consumes the nodes and buffers of a batch, which are in the pre-order of its fields. */
  private static final class Parser {
    private final FlightMessage message;
    private final RecordBatch batch;
    private int nodeIndex;
    private int bufferIndex;

    Parser(FlightMessage message) {
      this.message = message;
      this.batch = requireNonNull(message.getRecordBatch());
      if (batch.compression() != null) {
        throw new IllegalStateException("A batch of a SQL result is compressed");
      }
    }

    List<HeapColumn> parseColumns(List<Field> fields) {
      return fields.stream().map(this::parseColumn).toList();
    }

    private HeapColumn parseColumn(Field field) {
      boolean hasNulls = batch.nodes(nodeIndex++).nullCount() > 0;
      if (field.getType() instanceof ArrowType.Null) {
        return new HeapColumn(null, row -> null);
      }
      ByteBuffer validity = takeBuffer();
      return new HeapColumn(hasNulls ? validity : null, parseValues(field));
    }

    private ByteBuffer takeBuffer() {
      Buffer buffer = batch.buffers(bufferIndex++);
      return ByteBuffer.wrap(message.bytes())
          .slice(message.bodyOffset() + (int) buffer.offset(), (int) buffer.length())
          .order(ByteOrder.LITTLE_ENDIAN);
    }

    private IntFunction<Object> parseValues(Field field) {
      ArrowType type = field.getType();
      if (type instanceof ArrowType.Struct) {
        return parseStructs(field.getChildren());
      }
      if (type instanceof ArrowType.FixedSizeList array) {
        HeapColumn elements = parseColumn(field.getChildren().get(0));
        return row ->
            elements.listValues(row * array.getListSize(), (row + 1) * array.getListSize());
      }
      ByteBuffer data = takeBuffer();
      return switch (type.getTypeID()) {
        case Bool -> row -> getBit(data, row);
        case Int -> parseIntegers((ArrowType.Int) type, data);
        case FloatingPoint -> parseFloats((ArrowType.FloatingPoint) type, data);
        case Decimal -> parseDecimals((ArrowType.Decimal) type, data);
        case Utf8, Binary -> parseByteStrings(type, data);
        case Date -> {
          checkType(type, ((ArrowType.Date) type).getUnit() == DateUnit.DAY);
          yield row -> LocalDate.ofEpochDay(data.getInt(4 * row));
        }
        case Time -> {
          checkType(type, ((ArrowType.Time) type).getBitWidth() == 64);
          long unitNanos = getUnitNanos(((ArrowType.Time) type).getUnit());
          yield row -> LocalTime.ofNanoOfDay(data.getLong(8 * row) * unitNanos);
        }
        case Timestamp -> parseTimestamps((ArrowType.Timestamp) type, data);
        case Interval -> {
          checkType(type, ((ArrowType.Interval) type).getUnit() == IntervalUnit.MONTH_DAY_NANO);
          yield row ->
              new PeriodDuration(
                  Period.of(0, data.getInt(16 * row), data.getInt(16 * row + 4)),
                  Duration.ofNanos(data.getLong(16 * row + 8)));
        }
        case List -> {
          HeapColumn elements = parseColumn(field.getChildren().get(0));
          yield row -> elements.listValues(data.getInt(4 * row), data.getInt(4 * row + 4));
        }
        case Map -> parseMaps(field.getChildren().get(0), data);
        default -> throw createTypeError(type);
      };
    }

    private static IntFunction<Object> parseIntegers(ArrowType.Int type, ByteBuffer data) {
      checkType(type, type.getIsSigned());
      return switch (type.getBitWidth()) {
        case 8 -> data::get;
        case 16 -> row -> data.getShort(2 * row);
        case 32 -> row -> data.getInt(4 * row);
        default -> row -> data.getLong(8 * row);
      };
    }

    private static IntFunction<Object> parseFloats(ArrowType.FloatingPoint type, ByteBuffer data) {
      return switch (type.getPrecision()) {
        case SINGLE -> row -> data.getFloat(4 * row);
        case DOUBLE -> row -> data.getDouble(8 * row);
        case HALF -> throw createTypeError(type);
      };
    }

    private static IntFunction<Object> parseDecimals(ArrowType.Decimal type, ByteBuffer data) {
      checkType(type, type.getBitWidth() == 128);
      return row -> {
        long low = data.getLong(16 * row);
        long high = data.getLong(16 * row + 8);
        return high == low >> 63
            ? BigDecimal.valueOf(low, type.getScale())
            : new BigDecimal(
                new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array()),
                type.getScale());
      };
    }

    @SuppressWarnings("ByteBufferBackingArray") // The buffer is a slice of the message's array.
    private IntFunction<Object> parseByteStrings(ArrowType type, ByteBuffer offsets) {
      int dataOffset = takeBuffer().arrayOffset();
      return row -> {
        int start = dataOffset + offsets.getInt(4 * row);
        int end = dataOffset + offsets.getInt(4 * row + 4);
        return type instanceof ArrowType.Utf8
            ? new String(message.bytes(), start, end - start, UTF_8)
            : Arrays.copyOfRange(message.bytes(), start, end);
      };
    }

    private static IntFunction<Object> parseTimestamps(ArrowType.Timestamp type, ByteBuffer data) {
      long unitNanos = getUnitNanos(type.getUnit());
      long unitsPerSecond = NANOS_PER_SECOND / unitNanos;
      // A zone that only DuckDB knows gives the same instant at the offset 0.
      ZoneId zone =
          type.getTimezone() == null ? null : TimeZone.getTimeZone(type.getTimezone()).toZoneId();
      return row -> {
        long units = data.getLong(8 * row);
        long seconds = Math.floorDiv(units, unitsPerSecond);
        int nanos = (int) (Math.floorMod(units, unitsPerSecond) * unitNanos);
        return zone == null
            ? LocalDateTime.ofEpochSecond(seconds, nanos, ZoneOffset.UTC)
            : OffsetDateTime.ofInstant(Instant.ofEpochSecond(seconds, nanos), zone);
      };
    }

    private IntFunction<Object> parseStructs(List<Field> fields) {
      List<HeapColumn> children = parseColumns(fields);
      return row -> {
        Map<String, @Nullable Object> struct = new LinkedHashMap<>();
        for (int index = 0; index < fields.size(); index++) {
          struct.put(fields.get(index).getName(), children.get(index).getValue(row));
        }
        return struct;
      };
    }

    private IntFunction<Object> parseMaps(Field entryField, ByteBuffer offsets) {
      // An entry is never null.
      nodeIndex++;
      bufferIndex++;
      List<HeapColumn> entries = parseColumns(entryField.getChildren());
      return row -> {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (int index = offsets.getInt(4 * row); index < offsets.getInt(4 * row + 4); index++) {
          map.put(entries.get(0).getValue(index), entries.get(1).getValue(index));
        }
        return map;
      };
    }

    private static long getUnitNanos(TimeUnit unit) {
      return switch (unit) {
        case SECOND -> NANOS_PER_SECOND;
        case MILLISECOND -> 1_000_000;
        case MICROSECOND -> 1000;
        case NANOSECOND -> 1;
      };
    }

    private static void checkType(ArrowType type, boolean isSupported) {
      if (!isSupported) {
        throw createTypeError(type);
      }
    }

    private static IllegalStateException createTypeError(ArrowType type) {
      return new IllegalStateException(
          "A SQL result has the unsupported type=" + type + "; cast it to VARCHAR");
    }
  }
}
