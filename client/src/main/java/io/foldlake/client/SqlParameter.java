package io.foldlake.client;

import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_TIME;

import io.foldlake.common.FoldlakeException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.UUID;
import org.apache.arrow.vector.PeriodDuration;
import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter of a {@link SqlQuery}, as a SQL type and a text that is cast to it.
 *
 * @param type null for a null that takes the type that its position requires
 * @param localValue of an instant, the local time that replaces it where the statement expects one
 */
public record SqlParameter(
    @Nullable String type, @Nullable String value, @Nullable String localValue) {
  private static final int MAX_DECIMAL_PRECISION = 38;

  /**
   * Returns the parameter whose type corresponds to the class of {@code value}. Throws
   * INVALID_ARGUMENT if no type holds the value exactly.
   */
  public static SqlParameter convertValue(@Nullable Object value) {
    if (value == null) {
      return new SqlParameter(null, null, null);
    } else if (value instanceof Boolean) {
      return createParameter("BOOLEAN", value);
    } else if (value instanceof Byte || value instanceof Short || value instanceof Integer) {
      return createParameter("INTEGER", value);
    } else if (value instanceof Long) {
      return createParameter("BIGINT", value);
    } else if (value instanceof Float) {
      return createParameter("FLOAT", value);
    } else if (value instanceof Double) {
      return createParameter("DOUBLE", value);
    } else if (value instanceof BigInteger integer) {
      return convertDecimal(new BigDecimal(integer));
    } else if (value instanceof BigDecimal decimal) {
      return convertDecimal(decimal);
    } else if (value instanceof CharSequence || value instanceof Character) {
      return createParameter("VARCHAR", value);
    } else if (value instanceof UUID) {
      return createParameter("UUID", value);
    } else if (value instanceof byte[] bytes) {
      return createParameter("BLOB", Base64.getEncoder().encodeToString(bytes));
    }
    return convertTemporalValue(value);
  }

  /** Returns a parameter that is a local time or an instant, whichever the statement expects. */
  public static SqlParameter convertTimestamp(LocalDateTime localTime, Instant instant) {
    SqlParameter zoned = convertValue(instant);
    return new SqlParameter(zoned.type, zoned.value, formatTimestamp(localTime));
  }

  @SuppressWarnings({
    "JavaLocalTimeGetNano",
    "JavaLocalDateTimeGetNano",
    "JavaInstantGetSecondsGetNano",
    "JavaPeriodGetDays"
  })
  private static SqlParameter convertTemporalValue(Object value) {
    if (value instanceof LocalDate date) {
      return createParameter("DATE", date.toString().replace("+", ""));
    } else if (value instanceof LocalTime time) {
      return createParameter(
          time.getNano() % 1000 == 0 ? "TIME" : "TIME_NS", time.format(ISO_LOCAL_TIME));
    } else if (value instanceof LocalDateTime time) {
      return createParameter(
          time.getNano() % 1000 == 0 ? "TIMESTAMP" : "TIMESTAMP_NS", formatTimestamp(time));
    } else if (value instanceof Instant instant) {
      return createParameter(
          instant.getNano() % 1000 == 0 ? "TIMESTAMP WITH TIME ZONE" : "TIMESTAMPTZ_NS",
          instant.toString().replace("+", ""));
    } else if (value instanceof OffsetDateTime time) {
      return convertValue(time.toInstant());
    } else if (value instanceof ZonedDateTime time) {
      return convertValue(time.toInstant());
    } else if (value instanceof Duration duration) {
      return convertValue(new PeriodDuration(Period.ZERO, duration));
    } else if (value instanceof Period period) {
      return convertValue(new PeriodDuration(period, Duration.ZERO));
    } else if (value instanceof PeriodDuration interval) {
      if (interval.getDuration().toNanosPart() % 1000 != 0) {
        throw FoldlakeException.invalidArgument(
            "parameter value=%s has digits below the microsecond, which an INTERVAL lacks",
            interval.getDuration());
      }
      return createParameter(
          "INTERVAL",
          interval.getPeriod().toTotalMonths()
              + " months "
              + interval.getPeriod().getDays()
              + " days "
              + interval.getDuration().dividedBy(Duration.ofNanos(1000))
              + " microseconds");
    }
    throw FoldlakeException.invalidArgument(
        "a parameter has class=%s, which has no SQL type", value.getClass().getName());
  }

  private static SqlParameter convertDecimal(BigDecimal value) {
    BigDecimal decimal =
        countDigits(value) > MAX_DECIMAL_PRECISION ? value.stripTrailingZeros() : value;
    if (countDigits(decimal) > MAX_DECIMAL_PRECISION) {
      throw FoldlakeException.invalidArgument(
          "parameter value=%.100s has digit_count=%d; a DECIMAL has at most %d",
          value, countDigits(decimal), MAX_DECIMAL_PRECISION);
    }
    return createParameter(
        "DECIMAL(" + countDigits(decimal) + "," + Math.max(decimal.scale(), 0) + ")",
        decimal.toPlainString());
  }

  private static long countDigits(BigDecimal value) {
    return Math.max((long) value.precision() - value.scale(), 0) + Math.max(value.scale(), 0);
  }

  /** DuckDB takes no plus sign before a year. */
  private static String formatTimestamp(LocalDateTime time) {
    return time.format(ISO_LOCAL_DATE_TIME).replace("+", "");
  }

  private static SqlParameter createParameter(String type, Object value) {
    return new SqlParameter(type, value.toString(), null);
  }
}
