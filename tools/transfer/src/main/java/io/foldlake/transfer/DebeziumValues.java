package io.foldlake.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.transfer.DebeziumOptions.DecimalMode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Turns Debezium's encoding of one column's values into the text that {@link ValueParser} reads.
 * Without a schema, the column's type gives the scale of a decimal and the unit of a timestamp.
 * Thread-safe.
 */
final class DebeziumValues {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";
  private static final String BINARY_PLACEHOLDER =
      Base64.getEncoder().encodeToString(PLACEHOLDER.getBytes(UTF_8));

  /** The placeholder as a string, a binary value, an hstore and arrays of several types. */
  private static final Set<String> PLACEHOLDERS =
      Set.of(
          PLACEHOLDER,
          BINARY_PLACEHOLDER,
          "{\"%s\":\"%s\"}".formatted(PLACEHOLDER, PLACEHOLDER),
          "[\"%s\"]".formatted(PLACEHOLDER),
          "[\"%s\"]".formatted(BINARY_PLACEHOLDER),
          "[\"%s\"]".formatted(UUID.nameUUIDFromBytes(PLACEHOLDER.getBytes(UTF_8))),
          Arrays.toString(PLACEHOLDER.getBytes(UTF_8)).replace(" ", ""));

  private static final String CONNECT = "org.apache.kafka.connect.data.";
  private static final String TIME = "io.debezium.time.";
  private static final int MAX_DECIMAL_PRECISION = 38;

  /** PostgreSQL's limit of the digits after the point. */
  private static final int MAX_DECIMAL_SCALE = 16_383;

  private static final Pattern DECIMAL_TEXT = Pattern.compile("-?\\d+(\\.\\d+)?");
  private static final List<ChronoUnit> ARROW_UNITS =
      List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

  /** What Debezium sends for an infinite timestamp without a time zone, in microseconds. */
  private static final long POSITIVE_INFINITY = 9223372036825200000L;

  private static final long NEGATIVE_INFINITY = -9223372036832400000L;

  /** A time before the year 2243, read in a unit that is 1,000 times too small, is below this. */
  private static final Duration MIN_EVIDENT_TIME = Duration.ofDays(100);

  private static final Instant MAX_EVIDENT_TIME = Instant.parse("9999-12-31T23:59:59.999999999Z");

  private final ArrowType type;
  private volatile @Nullable DecimalMode decimalMode;
  private volatile boolean isUnitEvident;

  DebeziumValues(ArrowType type, @Nullable DecimalMode decimalMode) {
    this.type = type;
    this.decimalMode = decimalMode;
  }

  /** Returns whether a decoded value stands for an unchanged TOAST value of PostgreSQL. */
  static boolean isUnavailable(@Nullable String text) {
    return text != null
        && text.length() >= PLACEHOLDER.length()
        && text.length() <= 4 * PLACEHOLDER.length()
        && PLACEHOLDERS.contains(text);
  }

  /** Returns the column type for a Kafka Connect schema. What has no such type is a string. */
  static ArrowType getType(JsonNode field) {
    int precision = field.at("/parameters/connect.decimal.precision").asInt();
    int scale = field.at("/parameters/scale").asInt();
    return switch (field.path("name").asText()) {
      case CONNECT + "Decimal" ->
          precision >= Math.max(1, scale) && precision <= MAX_DECIMAL_PRECISION && scale >= 0
              ? new ArrowType.Decimal(precision, scale, 128)
              : ArrowType.Utf8.INSTANCE;
      case CONNECT + "Date", TIME + "Date" -> new ArrowType.Date(DateUnit.DAY);
      case CONNECT + "Timestamp", TIME + "Timestamp" ->
          new ArrowType.Timestamp(TimeUnit.MILLISECOND, null);
      case TIME + "MicroTimestamp" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, null);
      case TIME + "NanoTimestamp" -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, null);
      case TIME + "ZonedTimestamp" -> new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC");
      case CONNECT + "Time", TIME + "Time", TIME + "MicroTime", TIME + "NanoTime" ->
          ArrowType.Utf8.INSTANCE;
      default -> getPhysicalType(field.path("type").asText());
    };
  }

  private static ArrowType getPhysicalType(String name) {
    return switch (name) {
      case "boolean" -> ArrowType.Bool.INSTANCE;
      case "int8", "int16", "int32", "int64" ->
          new ArrowType.Int(Integer.parseInt(name.substring("int".length())), true);
      case "float" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case "double" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case "bytes" -> ArrowType.Binary.INSTANCE;
      default -> ArrowType.Utf8.INSTANCE;
    };
  }

  /**
   * Decodes a value, whose schema is {@code field} if it has one. Throws IllegalArgumentException,
   * ArithmeticException or DateTimeException with the reason.
   */
  @Nullable String decodeValue(JsonNode value, @Nullable JsonNode field) {
    if (value.isNull()) {
      return null;
    }
    if (value.isContainerNode()) {
      return value.size() == 2 && value.path("scale").isInt() && value.path("value").isTextual()
          ? decodeDecimal(value.path("value").asText(), value.path("scale").asInt())
          : value.toString();
    }
    if (value.isTextual()) {
      return decodeText(value.asText(), field);
    }
    if (value.isIntegralNumber() && value.canConvertToLong() && !(type instanceof ArrowType.Int)) {
      return field == null
          ? decodeUntypedInteger(value.asLong())
          : decodeInteger(value.asLong(), field.path("name").asText());
    }
    return value.asText();
  }

  private String decodeText(String text, @Nullable JsonNode field) {
    if (type instanceof ArrowType.Timestamp && text.endsWith("infinity")) {
      return formatTimestamp(
          text.startsWith("-") ? NEGATIVE_INFINITY : POSITIVE_INFINITY, ChronoUnit.MICROS);
    }
    if (field == null) {
      return type instanceof ArrowType.Decimal decimal
          ? decodeUntypedDecimal(text, decimal.getScale())
          : text;
    }
    if (field.path("name").asText().equals(CONNECT + "Decimal")) {
      return decodeDecimal(text, field.at("/parameters/scale").asInt());
    }
    if (type instanceof ArrowType.Binary && !field.path("type").asText().equals("bytes")) {
      throw new IllegalArgumentException("a binary column needs binary.handling.mode=bytes");
    }
    return text;
  }

  private String decodeUntypedDecimal(String text, int scale) {
    if (decimalMode == null) {
      boolean isNumber = DECIMAL_TEXT.matcher(text).matches();
      if (isNumber && text.length() % 4 == 0 && text.chars().allMatch(Character::isDigit)) {
        throw new IllegalArgumentException(
            "it can be base64 or a number; give --decimal-mode precise or string");
      }

      decimalMode = isNumber ? DecimalMode.STRING : DecimalMode.PRECISE;
    }
    return decimalMode == DecimalMode.STRING ? text : decodeDecimal(text, scale);
  }

  private static String decodeDecimal(String base64, int scale) {
    if (base64.length() % 4 != 0 || Math.abs((long) scale) > MAX_DECIMAL_SCALE) {
      throw new IllegalArgumentException("it is not a base64 decimal of a valid scale");
    }
    return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), scale)
        .toPlainString();
  }

  private static String decodeInteger(long value, String logicalType) {
    return switch (logicalType) {
      case CONNECT + "Date", TIME + "Date" -> LocalDate.ofEpochDay(value).toString();
      case CONNECT + "Timestamp", TIME + "Timestamp" -> formatTimestamp(value, ChronoUnit.MILLIS);
      case TIME + "MicroTimestamp" -> formatTimestamp(value, ChronoUnit.MICROS);
      case TIME + "NanoTimestamp" -> formatTimestamp(value, ChronoUnit.NANOS);
      case CONNECT + "Time", TIME + "Time" -> formatTime(Duration.ofMillis(value));
      case TIME + "MicroTime" -> formatTime(Duration.of(value, ChronoUnit.MICROS));
      case TIME + "NanoTime" -> formatTime(Duration.ofNanos(value));
      default -> Long.toString(value);
    };
  }

  private String decodeUntypedInteger(long value) {
    if (type instanceof ArrowType.Date) {
      return LocalDate.ofEpochDay(value).toString();
    }
    if (!(type instanceof ArrowType.Timestamp timestamp)) {
      return Long.toString(value);
    }
    ChronoUnit unit = ARROW_UNITS.get(timestamp.getUnit().getFlatbufID());
    if (!isUnitEvident && value != 0 && value != POSITIVE_INFINITY && value != NEGATIVE_INFINITY) {
      Duration time = Duration.of(value, unit).abs();
      if (time.compareTo(MIN_EVIDENT_TIME) < 0
          || time.toSeconds() > MAX_EVIDENT_TIME.getEpochSecond()) {
        throw new IllegalArgumentException(
            "it is an unlikely time in the column's unit; give the column the source's unit, or send events with schemas");
      }
      isUnitEvident = true;
    }
    return formatTimestamp(value, unit);
  }

  private static String formatTimestamp(long value, ChronoUnit unit) {
    // Debezium sends the same two numbers for infinity in every unit.
    boolean isInfinite = value == POSITIVE_INFINITY || value == NEGATIVE_INFINITY;
    return Instant.EPOCH.plus(value, isInfinite ? ChronoUnit.MICROS : unit).toString();
  }

  /** A time of day can be 24:00:00, and in MySQL also longer or negative. */
  private static String formatTime(Duration time) {
    Duration length = time.abs();
    StringBuilder text = new StringBuilder(time.isNegative() ? "-" : "");
    for (long part : new long[] {length.toHours(), length.toMinutesPart()}) {
      text.append(part < 10 ? "0" : "").append(part).append(':');
    }
    BigDecimal seconds =
        BigDecimal.valueOf(length.toNanosPart(), 9).add(BigDecimal.valueOf(length.toSecondsPart()));
    return text.append(length.toSecondsPart() < 10 ? "0" : "")
        .append(seconds.stripTrailingZeros().toPlainString())
        .toString();
  }
}
