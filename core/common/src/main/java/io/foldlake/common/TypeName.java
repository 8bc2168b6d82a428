package io.foldlake.common;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column type in the notation of the protocol and the command line, which is what pyarrow prints.
 *
 * @param kind the name without parameters, of which {@code boolean}, {@code decimal} and {@code
 *     date} replace their aliases
 * @param scale that of a decimal, or the fractional second digits of a timestamp
 */
public record TypeName(String kind, int precision, int scale, @Nullable String timeZone) {
  public static final String SYNTAX =
      "bool, int8, int16, int32, int64, float, double, decimal128(precision, scale), string, "
          + "binary, uuid, date32, time64[us], timestamp[unit] or timestamp[unit, tz=zone], with the unit s, ms, us or ns";

  private static final Pattern DECIMAL =
      Pattern.compile("decimal(?:128)?\\((\\d{1,2}),\\s*(\\d{1,2})\\)");
  private static final Pattern TIMESTAMP =
      Pattern.compile("timestamp(?:\\[(s|ms|us|ns)(?:,\\s*tz=(\\S{1,255}))?\\])?");
  private static final List<String> TIME_UNITS = List.of("s", "ms", "us", "ns");

  /** Returns null for an unknown name. */
  public static @Nullable TypeName parseType(String text) {
    Matcher decimal = DECIMAL.matcher(text);
    if (decimal.matches()) {
      return new TypeName(
          "decimal", Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)), null);
    }
    Matcher timestamp = TIMESTAMP.matcher(text);
    if (timestamp.matches()) {
      return new TypeName(
          "timestamp",
          0,
          3 * TIME_UNITS.indexOf(Objects.requireNonNullElse(timestamp.group(1), "us")),
          timestamp.group(2));
    }
    return switch (text) {
      case "bool", "boolean" -> new TypeName("boolean", 0, 0, null);
      case "date32", "date32[day]", "date" -> new TypeName("date", 0, 0, null);
      case "time64[us]", "time64", "time" -> new TypeName("time", 0, 0, null);
      case "uuid", "extension<arrow.uuid>" -> new TypeName("uuid", 0, 0, null);
      case "int8", "int16", "int32", "int64", "float", "double", "string", "binary" ->
          new TypeName(text, 0, 0, null);
      default -> null;
    };
  }
}
