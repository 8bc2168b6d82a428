package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Parses a column list such as {@code id:int64, eta:timestamp[us, tz=UTC] not null}. Types have the
 * names that {@code table describe} and pyarrow print.
 */
final class SchemaParser {
  static final String TYPES =
      "bool, int8, int16, int32, int64, float, double, decimal128(precision, scale), string, "
          + "binary, date32, timestamp[unit] or timestamp[unit, tz=zone], with the unit s, ms, us or ns";

  /** A comma outside brackets. */
  private static final Pattern SEPARATOR = Pattern.compile(",(?![^(\\[]*[)\\]])");

  private static final Pattern COLUMN = Pattern.compile("([^:]+):\\s*(.+?)(\\s+not null)?");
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

  private SchemaParser() {}

  static Schema parseSchema(String text, List<String> primaryKey) {
    List<Field> fields = new ArrayList<>();
    for (String column : SEPARATOR.split(text)) {
      Matcher matcher = COLUMN.matcher(column.strip());
      ArrowType type = matcher.matches() ? parseType(matcher.group(2)) : null;
      if (type == null) {
        throw FoldlakeException.invalidArgument(
            "column=%s is not of the form name:type; a type is %s", column.strip(), TYPES);
      }
      String name = matcher.group(1).strip();
      fields.add(
          new Field(
              name,
              new FieldType(matcher.group(3) == null && !primaryKey.contains(name), type, null),
              null));
    }
    return new Schema(fields);
  }

  private static @Nullable ArrowType parseType(String name) {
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
      case "date32", "date" -> new ArrowType.Date(DateUnit.DAY);
      default -> null;
    };
  }
}
