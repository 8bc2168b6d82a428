package io.foldlake.changelog.arrow;

import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Parses the names of column types, which are those that pyarrow prints. */
public final class TypeNames {
  public static final String TYPES =
      "bool, int8, int16, int32, int64, float, double, decimal128(precision, scale), string, "
          + "binary, date32, timestamp[unit] or timestamp[unit, tz=zone], with the unit s, ms, us or ns";

  private static final Pattern DECIMAL =
      Pattern.compile("decimal(?:128)?\\((\\d{1,2}),\\s*(\\d{1,2})\\)");
  private static final Pattern TIMESTAMP =
      Pattern.compile("timestamp(?:\\[(s|ms|us|ns)(?:,\\s*tz=(\\S+))?\\])?");
  private static final Map<String, TimeUnit> TIME_UNITS =
      Map.of(
          "s",
          TimeUnit.SECOND,
          "ms",
          TimeUnit.MILLISECOND,
          "us",
          TimeUnit.MICROSECOND,
          "ns",
          TimeUnit.NANOSECOND);

  private TypeNames() {}

  /** Returns null for an unknown name. */
  public static @Nullable ArrowType parseType(String name) {
    Matcher decimal = DECIMAL.matcher(name);
    if (decimal.matches()) {
      return new ArrowType.Decimal(
          Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)), 128);
    }
    Matcher timestamp = TIMESTAMP.matcher(name);
    if (timestamp.matches()) {
      return new ArrowType.Timestamp(
          TIME_UNITS.get(Objects.requireNonNullElse(timestamp.group(1), "us")), timestamp.group(2));
    }
    return switch (name) {
      case "bool", "boolean" -> ArrowType.Bool.INSTANCE;
      case "int8", "int16", "int32", "int64" ->
          new ArrowType.Int(Integer.parseInt(name.substring(3)), true);
      case "float" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case "double" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case "string" -> ArrowType.Utf8.INSTANCE;
      case "binary" -> ArrowType.Binary.INSTANCE;
      case "date32", "date32[day]", "date" -> new ArrowType.Date(DateUnit.DAY);
      default -> null;
    };
  }
}
