package io.foldlake.sql;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.common.UuidText;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.format.ColumnValues;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The correspondence between column types and DuckDB's types and values. */
final class SqlTypes {
  static final ColumnType STRING = ColumnType.of(Kind.STRING);
  static final ColumnType BIGINT = ColumnType.of(Kind.INT64);
  static final ColumnType INSTANT = new ColumnType(Kind.TIMESTAMP, 0, 6, "UTC");
  private static final Pattern DECIMAL_NAME = Pattern.compile("DECIMAL\\((\\d\\d?), ?(\\d\\d?)\\)");

  private static final Pattern INTEGER_NAME = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?");

  private SqlTypes() {}

  static boolean isInteger(String typeName) {
    return INTEGER_NAME.matcher(typeName).matches();
  }

  /** Returns the name that DuckDB gives the corresponding type. */
  static String getTypeName(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN, FLOAT, DOUBLE, DATE, TIME, UUID -> type.kind().name();
      case INT8 -> "TINYINT";
      case INT16 -> "SMALLINT";
      case INT32 -> "INTEGER";
      case INT64 -> "BIGINT";
      case DECIMAL -> "DECIMAL(" + type.precision() + "," + type.scale() + ")";
      case STRING -> "VARCHAR";
      case BINARY -> "BLOB";
      case LIST -> getTypeName(type.getChildType(0)) + "[]";
      case STRUCT ->
          type.children().stream()
              .map(child ->
                  '"' + child.name().replace("\"", "\"\"") + "\" " + getTypeName(child.type()))
              .collect(Collectors.joining(", ", "STRUCT(", ")"));
      case MAP -> {
        ColumnType entry = type.getChildType(0);
        yield "MAP(%s, %s)"
            .formatted(getTypeName(entry.getChildType(0)), getTypeName(entry.getChildType(1)));
      }
      case TIMESTAMP -> {
        if (type.timeZone() != null) {
          yield type.scale() == 9 ? "TIMESTAMPTZ_NS" : "TIMESTAMP WITH TIME ZONE";
        }
        yield List.of("TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS")
            .get(type.scale() / 3);
      }
    };
  }

  /** Returns the column type of a DuckDB type, or the string type if there is none. */
  static ColumnType parseTypeName(String typeName) {
    Matcher decimal = DECIMAL_NAME.matcher(typeName);
    if (decimal.matches()) {
      return new ColumnType(
          Kind.DECIMAL,
          Integer.parseInt(decimal.group(1)),
          Integer.parseInt(decimal.group(2)),
          null);
    }
    Stream<ColumnType> timestamps =
        Stream.of(6, 0, 3, 9)
            .flatMap(scale ->
                Stream.of(
                    new ColumnType(Kind.TIMESTAMP, 0, scale, null),
                    new ColumnType(Kind.TIMESTAMP, 0, scale, "UTC")));
    return Stream.concat(timestamps, Stream.of(Kind.values()).map(ColumnType::of))
        .filter(type -> !type.isNested() && getTypeName(type).equals(typeName))
        .findFirst()
        .orElse(typeName.equals("HUGEINT") ? BIGINT : STRING);
  }

  /**
   * Returns the number of DuckDB's units in one unit of the column. DuckDB has no timestamp with a
   * time zone that is coarser than microseconds.
   */
  static long getUnitFactor(ColumnType type) {
    return type.timeZone() == null || type.scale() >= 6 ? 1 : Math.powExact(10L, 6 - type.scale());
  }

  /**
   * Converts a DuckDB value of the type that {@link #getTypeName} names to a {@link ColumnValues}
   * object. The type must have a {@link #getUnitFactor} of 1.
   */
  static @Nullable Object readValue(ColumnType type, long value) {
    if (DuckDb.getLong("value_is_null", value) != 0) {
      return null;
    }
    return switch (type.kind()) {
      case BOOLEAN -> DuckDb.getLong("value_get_bool", value) != 0;
      case INT8, INT16, INT32, INT64 -> DuckDb.getLong("value_get_bigint", value);
      case FLOAT -> Float.intBitsToFloat((int) DuckDb.getLong("value_get_float", value));
      case DOUBLE -> Double.longBitsToDouble(DuckDb.getLong("value_get_double", value));
      case DECIMAL -> readDecimal(value, type.scale());
      case STRING -> DuckDb.getString("value_get_varchar", value);
      case BINARY -> DuckDb.getBytes("value_get_blob", value);
      case TIME -> DuckDb.getLong("value_get_time", value);
      case UUID -> readUuid(value);
      // No filter compares a nested value.
      case LIST, STRUCT, MAP -> null;
      case DATE -> (long) (int) DuckDb.getLong("value_get_date", value);
      case TIMESTAMP -> {
        String suffix =
            type.timeZone() == null
                ? List.of("_sec", "_ms", "", "_ns").get(type.scale() / 3)
                : type.scale() == 9 ? "_tz_ns" : "_tz";
        yield DuckDb.getLong("value_get_timestamp" + suffix, value);
      }
    };
  }

  private static byte[] readUuid(long value) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(JAVA_LONG, 2);
      DuckDb.callFunction("value_get_uuid", value, words.address());
      return ByteBuffer.allocate(2 * Long.BYTES)
          .putLong(words.getAtIndex(JAVA_LONG, 1) ^ Long.MIN_VALUE)
          .putLong(words.getAtIndex(JAVA_LONG, 0))
          .array();
    }
  }

  private static BigDecimal readDecimal(long value, int scale) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(JAVA_LONG, 2);
      DuckDb.callFunction(
          "value_get_decimal",
          value,
          words.address(),
          arena.allocate(1).address(),
          arena.allocate(1).address());
      byte[] bytes =
          ByteBuffer.allocate(ColumnValues.DECIMAL_BYTES)
              .putLong(words.getAtIndex(JAVA_LONG, 1))
              .putLong(words.getAtIndex(JAVA_LONG, 0))
              .array();
      return new BigDecimal(new BigInteger(bytes), scale);
    }
  }

  /**
   * Returns the text that DuckDB casts to a {@link ColumnValues} object. A year has no plus sign.
   * An instant has an offset, since DuckDB reads other text in the time zone of the session.
   */
  static String formatValue(ColumnType type, Object value) {
    return switch (type.kind()) {
      case DECIMAL -> ((BigDecimal) value).toPlainString();
      case BINARY -> HexFormat.of().withPrefix("\\x").formatHex((byte[]) value);
      case TIME ->
          LocalTime.ofNanoOfDay((Long) value * 1000)
              .format(java.time.format.DateTimeFormatter.ISO_LOCAL_TIME);
      case UUID -> UuidText.formatUuid((byte[]) value);
      case DATE -> LocalDate.ofEpochDay((Long) value).toString().replace("+", "");
      case TIMESTAMP -> {
        long unitsPerSecond = Math.powExact(10L, type.scale());
        int nanos =
            (int) (Math.floorMod((Long) value, unitsPerSecond) * (1_000_000_000 / unitsPerSecond));
        yield LocalDateTime.ofEpochSecond(
                    Math.floorDiv((Long) value, unitsPerSecond), nanos, ZoneOffset.UTC)
                .format(java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME)
                .replace("+", "")
            + (type.timeZone() == null ? "" : "Z");
      }
      default -> value.toString();
    };
  }
}
