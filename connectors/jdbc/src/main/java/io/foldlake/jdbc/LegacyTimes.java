package io.foldlake.jdbc;

import io.foldlake.client.SqlParameter;
import java.sql.Date;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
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
    Calendar fields = createCalendar(calendar);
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
    Calendar fields = writeFields(date.atStartOfDay(), calendar);
    checkExistence(readFields(fields).toLocalDate().equals(date), fields);
    return new Date(fields.getTimeInMillis());
  }

  static Time createTime(LocalTime time, @Nullable Calendar calendar) {
    if (time.toNanoOfDay() % NANOS_PER_MILLI != 0) {
      throw new DateTimeException("it has digits below the millisecond; read it as a LocalTime");
    }
    return new Time(createTimestamp(time.atDate(LocalDate.EPOCH), calendar).getTime());
  }

  static Timestamp createTimestamp(LocalDateTime time, @Nullable Calendar calendar) {
    Calendar fields = writeFields(time, calendar);
    checkExistence(readFields(fields).equals(time.withNano(0)), fields);
    var timestamp = new Timestamp(fields.getTimeInMillis());
    timestamp.setNanos(time.getNano());
    return timestamp;
  }

  private static void checkExistence(boolean exists, Calendar fields) {
    if (!exists) {
      throw new DateTimeException(
          "the calendar of time_zone="
              + fields.getTimeZone().getID()
              + " skips it; read it as a LocalDate or LocalDateTime");
    }
  }

  /** Takes only the zone of {@code calendar}, which can count years in another era. */
  private static Calendar createCalendar(@Nullable Calendar calendar) {
    return new GregorianCalendar(
        calendar == null ? TimeZone.getDefault() : calendar.getTimeZone(), Locale.ROOT);
  }

  private static Calendar writeFields(LocalDateTime time, @Nullable Calendar calendar) {
    Calendar fields = createCalendar(calendar);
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
