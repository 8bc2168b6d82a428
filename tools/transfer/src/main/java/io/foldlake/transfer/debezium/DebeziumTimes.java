package io.foldlake.transfer.debezium;

import static io.foldlake.transfer.debezium.DebeziumTypes.CONNECT;
import static io.foldlake.transfer.debezium.DebeziumTypes.TIME;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.transfer.value.TemporalText;
import io.foldlake.transfer.value.Timestamps;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Set;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Turns the dates and times of every {@code time.precision.mode} into ISO 8601, for one column. A
 * value has an offset only if the source's type has a time zone. Thread-safe.
 */
final class DebeziumTimes {
  /** What Debezium sends for PostgreSQL's infinite dates, in days. */
  private static final long POSITIVE_INFINITY_DAYS = 2_146_033_979;

  private static final long NEGATIVE_INFINITY_DAYS = -2_147_472_691;

  /** What it sends for infinite timestamps in any unit, besides the limits of a long. */
  private static final long POSITIVE_INFINITY = 9223372036825200000L;

  private static final long NEGATIVE_INFINITY = -9223372036832400000L;

  private static final Set<String> INFINITY_TEXTS =
      Set.of("infinity", "-infinity", "+292278994-08-16T23:00:00Z", "-292275055-05-16T23:00:00Z");

  private static final Set<String> INFINITE_DATE_TEXTS =
      Set.of("+5877611-06-21Z", "-5877611-06-22Z");

  private final ArrowType type;
  private final boolean clampsInfinity;
  private final @Nullable TimeUnit timestampUnit;

  /** {@code timestampUnit} is that of the numbers without a schema, if it is known. */
  DebeziumTimes(ArrowType type, boolean clampsInfinity, @Nullable TimeUnit timestampUnit) {
    this.timestampUnit = timestampUnit;
    this.clampsInfinity = clampsInfinity;
    this.type = type;
  }

  /** Decodes a number of the logical type {@code typeName}, which need not be temporal. */
  String decodeInteger(long value, String typeName) {
    return switch (typeName) {
      case CONNECT + "Date", TIME + "Date" -> formatDate(value);
      case CONNECT + "Timestamp", TIME + "Timestamp" ->
          formatTimestamp(value, TimeUnit.MILLISECOND);
      case TIME + "MicroTimestamp" -> formatTimestamp(value, TimeUnit.MICROSECOND);
      case TIME + "NanoTimestamp" -> formatTimestamp(value, TimeUnit.NANOSECOND);
      case CONNECT + "Time", TIME + "Time" -> TemporalText.formatTime(Duration.ofMillis(value));
      case TIME + "MicroTime" -> TemporalText.formatTime(Duration.of(value, ChronoUnit.MICROS));
      case TIME + "NanoTime" -> TemporalText.formatTime(Duration.ofNanos(value));
      default -> Long.toString(value);
    };
  }

  /** Decodes a number without a schema by the column's type. */
  String decodeUntypedInteger(long value) {
    if (type instanceof ArrowType.Date) {
      return formatDate(value);
    }
    if (!(type instanceof ArrowType.Timestamp)) {
      return Long.toString(value);
    }
    if (timestampUnit == null && value != 0 && !isInfinite(value)) {
      throw new IllegalArgumentException(
          "it names no unit, and is %s in ms, %s in us and %s in ns; send events with schemas, or give --timestamp-unit [COLUMN=]UNIT"
              .formatted(
                  formatTimestamp(value, TimeUnit.MILLISECOND),
                  formatTimestamp(value, TimeUnit.MICROSECOND),
                  formatTimestamp(value, TimeUnit.NANOSECOND)));
    }
    return formatTimestamp(value, Objects.requireNonNullElse(timestampUnit, TimeUnit.MICROSECOND));
  }

  /** Decodes a string, which need not be temporal; {@code typeName} is null without a schema. */
  String decodeText(String text, @Nullable String typeName) {
    if (type instanceof ArrowType.Timestamp && INFINITY_TEXTS.contains(text)) {
      return formatInfinity(text.startsWith("-") ? NEGATIVE_INFINITY : POSITIVE_INFINITY);
    }
    boolean isIsoType = typeName != null && typeName.startsWith(TIME + "Iso");
    if ((isIsoType || type instanceof ArrowType.Date || type instanceof ArrowType.Timestamp)
        && (INFINITY_TEXTS.contains(text) || INFINITE_DATE_TEXTS.contains(text))) {
      checkInfinityIsClamped();
    }
    // The mode isostring appends a Z to values that have no time zone.
    boolean isLocal =
        switch (typeName) {
          case null -> type instanceof ArrowType.Date;
          case TIME + "IsoDate", TIME + "IsoTime", TIME + "IsoTimestamp" -> true;
          default -> false;
        };
    return isLocal && text.endsWith("Z") ? text.substring(0, text.length() - 1) : text;
  }

  /** Returns null unless the value is a date or time of the mode {@code structured}. */
  @Nullable String decodeStruct(JsonNode value, @Nullable String typeName) {
    boolean isTemporal =
        typeName == null
            ? type instanceof ArrowType.Date || type instanceof ArrowType.Timestamp
            : typeName.startsWith(TIME + "Structured") && !typeName.endsWith("Duration");
    if (!isTemporal || !(value.has("year") || value.has("hour"))) {
      return null;
    }
    if (value.hasNonNull("specialValue")) {
      boolean isPositive =
          switch (value.path("specialValue").asText()) {
            case "POSITIVE_INFINITY" -> true;
            case "NEGATIVE_INFINITY" -> false;
            default -> throw new IllegalArgumentException("its specialValue is unknown");
          };
      return value.has("hour")
          ? formatInfinity(isPositive ? POSITIVE_INFINITY : NEGATIVE_INFINITY)
          : formatDate(isPositive ? POSITIVE_INFINITY_DAYS : NEGATIVE_INFINITY_DAYS);
    }
    String date =
        value.has("year")
            ? LocalDate.of(
                    value.path("year").asInt(),
                    value.path("month").asInt(),
                    value.path("day").asInt())
                .toString()
            : "";
    if (!value.has("hour")) {
      return date;
    }
    Duration time =
        Duration.ofHours(value.path("hour").asInt())
            .plusMinutes(value.path("minute").asInt())
            .plusSeconds(value.path("second").asInt())
            .plusNanos(value.path("nanos").asInt());
    return (date.isEmpty() ? "" : date + "T")
        + TemporalText.formatTime(time)
        + (value.hasNonNull("offsetSeconds")
            ? ZoneOffset.ofTotalSeconds(value.path("offsetSeconds").asInt())
            : "");
  }

  private String formatDate(long epochDay) {
    if (epochDay == POSITIVE_INFINITY_DAYS || epochDay == NEGATIVE_INFINITY_DAYS) {
      checkInfinityIsClamped();
    }
    return LocalDate.ofEpochDay(epochDay).toString();
  }

  private void checkInfinityIsClamped() {
    if (!clampsInfinity) {
      throw new IllegalArgumentException(
          "it is infinite, which no date or timestamp holds; give --clamp-infinity to store a distant one");
    }
  }

  private String formatTimestamp(long value, TimeUnit unit) {
    return isInfinite(value)
        ? formatInfinity(value)
        : formatDateTime(Timestamps.decodeTimestamp(value, unit));
  }

  private static boolean isInfinite(long value) {
    return value == POSITIVE_INFINITY
        || value == NEGATIVE_INFINITY
        || value == Long.MAX_VALUE
        || value == Long.MIN_VALUE;
  }

  /** Returns a time at the end of the column's range, or of the range of microseconds. */
  private String formatInfinity(long value) {
    checkInfinityIsClamped();
    TimeUnit unit =
        type instanceof ArrowType.Timestamp timestamp ? timestamp.getUnit() : TimeUnit.MICROSECOND;
    LocalDateTime time =
        switch (unit) {
          case NANOSECOND ->
              Timestamps.decodeTimestamp(value > 0 ? Long.MAX_VALUE : Long.MIN_VALUE, unit);
          case MICROSECOND -> Timestamps.decodeTimestamp(value, unit);
          case MILLISECOND, SECOND ->
              Timestamps.decodeTimestamp(value, TimeUnit.MICROSECOND)
                  .truncatedTo(Timestamps.getChronoUnit(unit));
        };
    return formatDateTime(time) + "Z";
  }

  private static String formatDateTime(LocalDateTime time) {
    return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
  }
}
