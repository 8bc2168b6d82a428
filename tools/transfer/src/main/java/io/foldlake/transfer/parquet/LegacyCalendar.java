package io.foldlake.transfer.parquet;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values that a file's footer declares to be in the calendar of {@link
 * GregorianCalendar}, which is Julian before 1582-10-15 and has other zone offsets before 1900. A
 * converted value has the date and time that the writer was given.
 *
 * @param zoneName the writer's time zone, if the footer names it
 */
record LegacyCalendar(
    boolean hasDates, boolean hasTimestamps, boolean hasInt96, @Nullable String zoneName) {
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
  private static final LocalDateTime FIRST_COMMON_TIME = LocalDate.of(1900, 1, 1).atStartOfDay();

  /** The value has no equivalent, or the footer does not determine it. */
  static final class ConversionException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ConversionException(@Nullable String reason) {
      super(reason);
    }
  }

  static LegacyCalendar parseFooter(Map<String, String> entries) {
    String version = entries.getOrDefault("org.apache.spark.version", "");
    boolean hasTimestamps =
        version.matches("[12]\\..*") || entries.containsKey("org.apache.spark.legacyDateTime");
    return new LegacyCalendar(
        // The second entry is Hive's.
        hasTimestamps || "false".equals(entries.get("writer.date.proleptic")),
        hasTimestamps,
        version.matches("([12]|3\\.0)\\..*") || entries.containsKey("org.apache.spark.legacyINT96"),
        entries.get("org.apache.spark.timeZone"));
  }

  /** Throws {@link ConversionException}. */
  static long convertDay(long epochDay) {
    return epochDay >= FIRST_GREGORIAN_DAY
        ? epochDay
        : readFields(TimeUnit.DAYS.toMillis(epochDay), ZoneOffset.UTC).toLocalDate().toEpochDay();
  }

  /** Takes and returns a time in UTC. Throws {@link ConversionException}. */
  LocalDateTime convertTime(LocalDateTime time) {
    if (!time.isBefore(FIRST_COMMON_TIME)) {
      return time;
    }
    if (zoneName == null) {
      throw new ConversionException(
          "a time before 1900 depends on the writer's time zone, which the file does not name");
    }
    try {
      ZoneId zone = ZoneId.of(zoneName, ZoneId.SHORT_IDS);
      Instant instant = time.toInstant(ZoneOffset.UTC);
      LocalDateTime localTime =
          readFields(instant.toEpochMilli(), zone).withNano(time.get(ChronoField.NANO_OF_SECOND));
      List<ZoneOffset> offsets = zone.getRules().getValidOffsets(localTime);
      if (offsets.size() != 1) {
        throw new ConversionException("a clock change skips or repeats local_time=" + localTime);
      }
      return localTime.minusSeconds(offsets.getFirst().getTotalSeconds());
    } catch (DateTimeException | ArithmeticException e) {
      throw new ConversionException(e.getMessage());
    }
  }

  private static LocalDateTime readFields(long epochMillis, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.setTimeInMillis(epochMillis);
    int year = calendar.get(Calendar.YEAR);
    try {
      return LocalDateTime.of(
          calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
          calendar.get(Calendar.MONTH) + 1,
          calendar.get(Calendar.DAY_OF_MONTH),
          calendar.get(Calendar.HOUR_OF_DAY),
          calendar.get(Calendar.MINUTE),
          calendar.get(Calendar.SECOND));
    } catch (DateTimeException _) {
      throw new ConversionException("February 29 of year=" + year + " is only a Julian date");
    }
  }
}
