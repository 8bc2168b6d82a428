package io.foldlake.jdbc;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.math.BigDecimal;
import java.sql.Array;
import java.sql.Struct;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.arrow.vector.PeriodDuration;
import org.jspecify.annotations.Nullable;

/** The text of values: ISO 8601 with a space for times, and JSON for nested values. */
final class ValueText {
  private static final DateTimeFormatter TEMPORAL_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral(' ')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalStart()
          .appendOffset("+HH:mm:ss", "+00")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private ValueText() {}

  static String formatValue(Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    } else if (value instanceof Number || value instanceof String) {
      return value.toString();
    } else if (value instanceof byte[] bytes) {
      return HexFormat.of().withPrefix("\\x").withUpperCase().formatHex(bytes);
    } else if (value instanceof LocalTime time) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    } else if (value instanceof LocalDateTime || value instanceof OffsetDateTime) {
      return TEMPORAL_FORMAT.format((TemporalAccessor) value);
    } else if (value instanceof PeriodDuration interval) {
      return interval.toISO8601IntervalString();
    } else if (value instanceof List<?> list) {
      return list.stream().map(ValueText::formatJson).collect(Collectors.joining(",", "[", "]"));
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> quoteValue(entry.getKey()) + ":" + formatJson(entry.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
    }
    return value.toString();
  }

  private static String formatJson(@Nullable Object value) {
    if (value == null) {
      return "null";
    }
    boolean isJson =
        value instanceof Boolean
            || (value instanceof Number number && Double.isFinite(number.doubleValue()))
            || value instanceof List
            || value instanceof Map
            || value instanceof Array
            || value instanceof Struct;
    return isJson ? formatValue(value) : quoteValue(value);
  }

  private static String quoteValue(Object value) {
    return '"'
        + new String(JsonStringEncoder.getInstance().quoteAsString(formatValue(value)))
        + '"';
  }

  /** Returns the {@code java.time} object that has the fields of {@code text}. */
  static TemporalAccessor parseTemporal(String text) {
    String normalized = text.strip().replace('T', ' ').replace("Z", "+00");
    return normalized.indexOf(':') == 2
        ? LocalTime.parse(normalized)
        : TEMPORAL_FORMAT.parseBest(
            normalized, OffsetDateTime::from, LocalDateTime::from, LocalDate::from);
  }
}
