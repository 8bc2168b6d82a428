package io.foldlake.jdbc;

import io.foldlake.client.SqlParameter;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts between {@code java.time} and the date and time classes of {@code java.sql}.
 *
 * <p>Those classes hold an instant, and show it in a zone and, before 1582, in the Julian calendar.
 * A local value keeps the fields that they show. A null calendar stands for the JVM's zone.
 */
@SuppressWarnings({"JavaUtilDate", "JavaLocalDateTimeGetNano"})
final class LegacyTimes {
  private static final int NANOS_PER_MILLI = 1_000_000;
  private static final long MILLIS_PER_DAY = 86_400_000;

  private LegacyTimes() {}

  static SqlParameter createParameter(java.util.Date value, @Nullable Calendar calendar) {
    Object local = convertToLocal(value, calendar);
    return local instanceof LocalDateTime time
        ? SqlParameter.convertTimestamp(time, value.toInstant())
        : SqlParameter.convertValue(local);
  }

  /**
   * Returns a {@code LocalDate}, {@code LocalTime} or {@code LocalDateTime}, by the value's class.
   */
  static Object convertToLocal(java.util.Date value, @Nullable Calendar calendar) {
    Calendar fields = new GregorianCalendar(getZone(calendar), Locale.ROOT);
    fields.setTime(value);
    LocalDateTime time =
        readFields(fields)
            .withNano(
                value instanceof Timestamp timestamp
                    ? timestamp.getNanos()
                    : fields.get(Calendar.MILLISECOND) * NANOS_PER_MILLI);
    return value instanceof Date
        ? time.toLocalDate()
        : value instanceof Time ? time.toLocalTime() : time;
  }

  static Date createDate(LocalDate date, @Nullable Calendar calendar) {
    // A day whose midnight is skipped starts at the end of the gap.
    return new Date(convertToMillis(date.atStartOfDay(), ChronoUnit.DAYS, calendar));
  }

  static Time createTime(LocalTime time, @Nullable Calendar calendar) {
    if (time.toNanoOfDay() % NANOS_PER_MILLI != 0) {
      throw new DateTimeException("it has digits below the millisecond; read it as a LocalTime");
    }
    return new Time(createTimestamp(time.atDate(LocalDate.EPOCH), calendar).getTime());
  }

  static Timestamp createTimestamp(LocalDateTime time, @Nullable Calendar calendar) {
    var timestamp = new Timestamp(convertToMillis(time, ChronoUnit.SECONDS, calendar));
    timestamp.setNanos(time.getNano());
    return timestamp;
  }

  /** Returns the whole second at which the zone shows {@code time}, to the {@code precision}. */
  private static long convertToMillis(
      LocalDateTime time, ChronoUnit precision, @Nullable Calendar calendar) {
    TimeZone zone = getZone(calendar);
    long localMillis = Math.multiplyExact(time.toEpochSecond(ZoneOffset.UTC), 1000);
    int offsetMillis = zone.getOffset(localMillis + MILLIS_PER_DAY);
    // A calendar is slow, and needed only for Julian dates and shortly before a change of offset.
    if (time.getYear() > 1582 && zone.getOffset(localMillis - offsetMillis) == offsetMillis) {
      return localMillis - offsetMillis;
    }
    Calendar fields = writeFields(time, zone);
    if (!readFields(fields).truncatedTo(precision).equals(time.truncatedTo(precision))) {
      throw new DateTimeException(
          "the calendar of time_zone="
              + zone.getID()
              + " skips it; read it as a LocalDate or LocalDateTime");
    }
    return fields.getTimeInMillis();
  }

  /** Takes only the zone of {@code calendar}, which can count years in another era. */
  private static TimeZone getZone(@Nullable Calendar calendar) {
    return calendar == null ? TimeZone.getDefault() : calendar.getTimeZone();
  }

  private static Calendar writeFields(LocalDateTime time, TimeZone zone) {
    Calendar fields = new GregorianCalendar(zone, Locale.ROOT);
    fields.clear();
    // A lenient calendar takes the year 0 for 1 BC, as ISO 8601 does.
    fields.set(
        time.getYear(),
        time.getMonthValue() - 1,
        time.getDayOfMonth(),
        time.getHour(),
        time.getMinute(),
        time.getSecond());
    return fields;
  }

  private static LocalDateTime readFields(Calendar fields) {
    int year = fields.get(Calendar.YEAR);
    return LocalDateTime.of(
        fields.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
        fields.get(Calendar.MONTH) + 1,
        fields.get(Calendar.DAY_OF_MONTH),
        fields.get(Calendar.HOUR_OF_DAY),
        fields.get(Calendar.MINUTE),
        fields.get(Calendar.SECOND));
  }
}
