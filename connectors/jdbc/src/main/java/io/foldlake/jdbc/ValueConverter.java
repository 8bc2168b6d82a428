package io.foldlake.jdbc;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.sql.Date;
import java.sql.SQLDataException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Calendar;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.arrow.vector.PeriodDuration;
import org.jspecify.annotations.Nullable;

/**
 * Converts a value to the class that a getter or setter names. A conversion that would change the
 * value is refused, except to a floating-point number or to a {@code java.sql} date or time.
 */
final class ValueConverter {
  private interface Conversion {
    Object convertValue(Object value, @Nullable Calendar calendar);
  }

  private static final Map<Class<?>, Conversion> CONVERSIONS =
      Map.ofEntries(
          createEntry(String.class, ValueText::formatValue),
          createEntry(Boolean.class, ValueConverter::convertToBoolean),
          createEntry(Byte.class, value -> convertToExactNumber(value).byteValueExact()),
          createEntry(Short.class, value -> convertToExactNumber(value).shortValueExact()),
          createEntry(Integer.class, value -> convertToExactNumber(value).intValueExact()),
          createEntry(Long.class, value -> convertToExactNumber(value).longValueExact()),
          createEntry(BigInteger.class, value -> convertToExactNumber(value).toBigIntegerExact()),
          createEntry(BigDecimal.class, ValueConverter::convertToDecimal),
          createEntry(Float.class, ValueConverter::convertToFloat),
          createEntry(Double.class, value -> convertToNumber(value).doubleValue()),
          createEntry(byte[].class, value -> ((String) value).getBytes(StandardCharsets.UTF_8)),
          createEntry(UUID.class, value -> UUID.fromString((String) value)),
          createEntry(Instant.class, value -> convertToOffsetTime(value).toInstant()),
          createEntry(OffsetDateTime.class, ValueConverter::convertToOffsetTime),
          createEntry(ZonedDateTime.class, value -> convertToOffsetTime(value).toZonedDateTime()),
          createEntry(LocalDateTime.class, ValueConverter::convertToLocalTimestamp),
          createEntry(LocalDate.class, ValueConverter::convertToExactDate),
          createEntry(LocalTime.class, value -> (LocalTime) parseIfText(value)),
          createEntry(Duration.class, ValueConverter::convertToDuration),
          createEntry(Period.class, ValueConverter::convertToPeriod),
          Map.entry(Timestamp.class, ValueConverter::convertToTimestamp),
          Map.entry(
              Date.class,
              (value, calendar) ->
                  LegacyTimes.createDate(
                      convertToLocalTimestamp(removeOffset(value, calendar)).toLocalDate(),
                      calendar)),
          Map.entry(
              Time.class,
              (value, calendar) ->
                  LegacyTimes.createTime(
                      convertToLocalTime(removeOffset(value, calendar)), calendar)));

  private ValueConverter() {}

  private static <T> Map.Entry<Class<?>, Conversion> createEntry(
      Class<T> type, Function<Object, T> conversion) {
    return Map.entry(type, (value, calendar) -> conversion.apply(value));
  }

  /**
   * {@code calendar} has the zone of a {@code java.sql} date or time; null stands for the JVM's.
   */
  static <T> T convertValue(Object value, Class<T> type, @Nullable Calendar calendar)
      throws SQLDataException {
    if (type.isInstance(value)) {
      return type.cast(value);
    }
    try {
      return type.cast(
          CONVERSIONS
              .getOrDefault(type, (original, unused) -> original)
              .convertValue(value, calendar));
    } catch (ClassCastException e) {
      throw createError(value, type, "it is a " + value.getClass().getSimpleName(), "22018");
    } catch (ArithmeticException e) {
      throw createError(value, type, "it has a fraction or is out of range", "22003");
    } catch (IllegalArgumentException | DateTimeException e) {
      throw createError(value, type, e.getMessage(), "22018");
    }
  }

  /** Converts a parameter to a type of {@link Types}. */
  static Object convertToType(Object value, int typeCode) throws SQLDataException {
    if (value instanceof java.util.Date date) {
      boolean isTimestamp = !(value instanceof Date || value instanceof Time);
      if (isTimestamp && typeCode == Types.TIMESTAMP) {
        return value;
      }
      return isTimestamp && typeCode == Types.TIMESTAMP_WITH_TIMEZONE
          ? date.toInstant()
          : convertToType(LegacyTimes.convertToLocal(date, null), typeCode);
    }
    // A setter that names such a type asks for that part of a timestamp.
    if (value instanceof LocalDateTime time && (typeCode == Types.DATE || typeCode == Types.TIME)) {
      return typeCode == Types.DATE ? time.toLocalDate() : time.toLocalTime();
    }
    // Frameworks name TIMESTAMP for both kinds of timestamp.
    return typeCode == Types.TIMESTAMP && isInstant(value)
        ? value
        : convertValue(value, SqlType.getExactClass(typeCode), null);
  }

  private static SQLDataException createError(
      Object value, Class<?> type, @Nullable String reason, String sqlState) {
    return new SQLDataException(
        "cannot convert value=%.100s to class=%s: %s"
            .formatted(ValueText.formatValue(value), type.getTypeName(), reason),
        sqlState);
  }

  private static Boolean convertToBoolean(Object value) {
    String text =
        value instanceof Number
            ? convertToDecimal(value).stripTrailingZeros().toString()
            : (String) value;
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "1", "true" -> true;
      case "0", "false" -> false;
      default -> throw new IllegalArgumentException("expected 0, 1, false or true");
    };
  }

  private static BigDecimal convertToDecimal(Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal;
    } else if (value instanceof Boolean flag) {
      return flag ? BigDecimal.ONE : BigDecimal.ZERO;
    } else if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      return BigDecimal.valueOf(((Number) value).longValue());
    }
    return new BigDecimal(value instanceof Number ? value.toString() : ((String) value).strip());
  }

  /** The shortest text of a large floating-point number is another integer than its value. */
  private static BigDecimal convertToExactNumber(Object value) {
    return value instanceof Double || value instanceof Float
        ? new BigDecimal(((Number) value).doubleValue())
        : convertToDecimal(value);
  }

  private static Number convertToNumber(Object value) {
    return value instanceof Number number ? number : convertToDecimal(value);
  }

  private static Float convertToFloat(Object value) {
    Number number = convertToNumber(value);
    if (Float.isInfinite(number.floatValue()) && Double.isFinite(number.doubleValue())) {
      throw new ArithmeticException();
    }
    return number.floatValue();
  }

  private static boolean isInstant(Object value) {
    return value instanceof TemporalAccessor time && time.isSupported(ChronoField.INSTANT_SECONDS);
  }

  private static Object parseIfText(Object value) {
    return value instanceof String text ? ValueText.parseTemporal(text) : value;
  }

  private static OffsetDateTime convertToOffsetTime(Object value) {
    Object time = parseIfText(value);
    if (!isInstant(time)) {
      throw new DateTimeException("it has no time zone");
    }
    return time instanceof Instant instant
        ? instant.atOffset(ZoneOffset.UTC)
        : OffsetDateTime.from((TemporalAccessor) time);
  }

  private static LocalDateTime convertToLocalTimestamp(Object value) {
    Object time = parseIfText(value);
    if (isInstant(time)) {
      throw new DateTimeException("it has a time zone; use an OffsetDateTime or Instant");
    }
    return time instanceof LocalDate date ? date.atStartOfDay() : (LocalDateTime) time;
  }

  private static LocalDate convertToExactDate(Object value) {
    LocalDateTime time = convertToLocalTimestamp(value);
    if (!time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
      throw new DateTimeException("it has a time of day; read a LocalDateTime, or cast it to DATE");
    }
    return time.toLocalDate();
  }

  private static LocalTime convertToLocalTime(Object value) {
    return parseIfText(value) instanceof LocalTime time
        ? time
        : convertToLocalTimestamp(value).toLocalTime();
  }

  private static Timestamp convertToTimestamp(Object value, @Nullable Calendar calendar) {
    return parseIfText(value) instanceof OffsetDateTime time
        ? Timestamp.from(time.toInstant())
        : LegacyTimes.createTimestamp(convertToLocalTimestamp(value), calendar);
  }

  /** Returns an instant's local time in the zone of {@code calendar}, and any other value as is. */
  private static Object removeOffset(Object value, @Nullable Calendar calendar) {
    return parseIfText(value) instanceof OffsetDateTime time
        ? LegacyTimes.convertToLocal(Timestamp.from(time.toInstant()), calendar)
        : value;
  }

  /** A day counts 24 hours, as in the difference of two timestamps. */
  private static Duration convertToDuration(Object value) {
    var interval = (PeriodDuration) value;
    Period period = interval.getPeriod();
    if (period.getMonths() != 0) {
      throw new DateTimeException("it has months");
    }
    return interval.getDuration().plusDays(period.getDays());
  }

  private static Period convertToPeriod(Object value) {
    var interval = (PeriodDuration) value;
    if (!interval.getDuration().isZero()) {
      throw new DateTimeException("it has a time part");
    }
    return interval.getPeriod().normalized();
  }
}
