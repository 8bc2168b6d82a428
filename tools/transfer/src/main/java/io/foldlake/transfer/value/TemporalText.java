package io.foldlake.transfer.value;

import io.foldlake.transfer.options.ImportOptions.DateOrder;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A date, with a time and an offset if its text has them. */
public record TemporalText(LocalDate date, @Nullable LocalTime time, @Nullable ZoneOffset offset) {
  private static final String ISO_TEMPLATE = "0000-00-00T00:00:00.000000000";
  private static final int ISO_SECONDS_LENGTH = 19;
  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\\.?,? )?";
  private static final String DATE =
      "([+-]?\\d{1,9}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]{1,2}(\\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]{1,2}(\\d{1,4})";
  private static final String TIME =
      "(?:(?:T|,? +)(\\d{1,2}):(\\d{2})(?::(\\d{2})(?:[.,](\\d{1,9}))?)?\\h?([ap]m)? ?(Z|UTC|GMT|[+-]\\d{2}(?::?\\d{2})?)?)?";
  private static final Pattern PATTERN =
      Pattern.compile(WEEKDAY + DATE + TIME, Pattern.CASE_INSENSITIVE);

  /**
   * Returns null if the text is no valid date in that order. A year has four digits, since its
   * century is not guessed.
   */
  public static @Nullable TemporalText parseText(String text, DateOrder order) {
    try {
      TemporalText iso = parseIsoText(text);
      if (iso != null) {
        return iso;
      }
      Matcher matcher = PATTERN.matcher(text);
      LocalDate date =
          matcher.matches()
              ? parseDate(matcher.group(1), matcher.group(2), matcher.group(3), order)
              : null;
      if (date == null) {
        return null;
      }
      String zone = matcher.group(9);
      return new TemporalText(
          date,
          matcher.group(4) == null ? null : parseTime(matcher),
          zone == null
              ? null
              : Character.isLetter(zone.charAt(0)) ? ZoneOffset.UTC : ZoneOffset.of(zone));
    } catch (DateTimeException | NumberFormatException e) {
      return null;
    }
  }

  /** Returns whether the text starts with a year, so that it has the same value in both orders. */
  static boolean startsWithYear(String text) {
    return text.length() > 4
        && text.charAt(4) == '-'
        && Character.isDigit(text.charAt(1))
        && Character.isDigit(text.charAt(2));
  }

  /**
   * Reads {@code yyyy-MM-dd[ HH:mm:ss[.fraction][offset]]} several times faster than the pattern,
   * or returns null.
   */
  private static @Nullable TemporalText parseIsoText(String text) {
    int length = Math.min(text.length(), ISO_SECONDS_LENGTH);
    while (length < text.length() && text.charAt(length) >= '.' && text.charAt(length) <= '9') {
      length++;
    }
    if (length != 10
        && length != ISO_SECONDS_LENGTH
        && (length < ISO_SECONDS_LENGTH + 2 || length > ISO_TEMPLATE.length())) {
      return null;
    }
    if (length < text.length() && "Z+-".indexOf(text.charAt(length)) < 0) {
      return null;
    }
    int[] fields = new int[7];
    for (int index = 0, field = 0; index < length; index++) {
      char character = text.charAt(index);
      char expected = ISO_TEMPLATE.charAt(index);
      if (expected == '0' && character >= '0' && character <= '9') {
        fields[field] = 10 * fields[field] + character - '0';
      } else if (expected != '0'
          && (character == expected || (expected == 'T' && character == ' '))) {
        field++;
      } else {
        return null;
      }
    }
    LocalTime time =
        length == 10
            ? null
            : LocalTime.of(
                fields[3],
                fields[4],
                fields[5],
                fields[6] * Math.powExact(10, Math.min(9, ISO_TEMPLATE.length() - length)));
    return new TemporalText(
        LocalDate.of(fields[0], fields[1], fields[2]),
        time,
        length == text.length() ? null : ZoneOffset.of(text.substring(length)));
  }

  private static @Nullable LocalDate parseDate(
      String first, String second, String third, DateOrder order) {
    boolean isFirstName = Character.isLetter(first.charAt(0));
    if (!isFirstName && first.length() >= 4) {
      return LocalDate.of(Integer.parseInt(first), parseMonth(second), Integer.parseInt(third));
    }
    if (third.length() != 4) {
      return null;
    }
    boolean isMonthFirst =
        isFirstName || (order == DateOrder.MDY && !Character.isLetter(second.charAt(0)));
    return LocalDate.of(
        Integer.parseInt(third),
        parseMonth(isMonthFirst ? first : second),
        Integer.parseInt(isMonthFirst ? second : first));
  }

  private static Month parseMonth(String text) {
    if (!Character.isLetter(text.charAt(0))) {
      return Month.of(Integer.parseInt(text));
    }
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(() -> new DateTimeException("unknown month=" + text));
  }

  private static LocalTime parseTime(Matcher matcher) {
    int hour = Integer.parseInt(matcher.group(4));
    if (matcher.group(8) != null) {
      if (hour < 1 || hour > 12) {
        throw new DateTimeException("hour=" + hour + " is not on a 12-hour clock");
      }
      hour = hour % 12 + (matcher.group(8).equalsIgnoreCase("pm") ? 12 : 0);
    }
    String fraction = matcher.group(7);
    return LocalTime.of(
        hour,
        Integer.parseInt(matcher.group(5)),
        matcher.group(6) == null ? 0 : Integer.parseInt(matcher.group(6)),
        fraction == null
            ? 0
            : Integer.parseInt(fraction) * Math.powExact(10, 9 - fraction.length()));
  }

  /** A time of day can be 24:00:00, and in MySQL also longer or negative. */
  public static String formatTime(Duration time) {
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

  public boolean fitsNanoseconds() {
    // The range is from 1677 to 2262.
    return (date.getYear() > 1677 && date.getYear() < 2262)
        || (Math.abs(date.getYear()) <= 9999
            && Timestamps.fitsNanoseconds(
                getDateTime().minusSeconds(offset == null ? 0 : offset.getTotalSeconds())));
  }

  public int getNanoOfSecond() {
    return time == null ? 0 : time.get(java.time.temporal.ChronoField.NANO_OF_SECOND);
  }

  LocalDateTime getDateTime() {
    return date.atTime(time == null ? LocalTime.MIDNIGHT : time);
  }
}
