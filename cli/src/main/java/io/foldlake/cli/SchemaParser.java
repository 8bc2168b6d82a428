package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Parses a column list such as {@code id:int64, charge:decimal(12,2), eta:timestamp(6,UTC) not
 * null}.
 */
final class SchemaParser {
  private static final Pattern SEPARATOR = Pattern.compile(",(?![^(]*\\))");
  private static final Pattern COLUMN =
      Pattern.compile(
          "([^:]+):\\s*(\\w+)(?:\\(\\s*(\\d{1,2})\\s*(?:,\\s*([^\\s)]+)\\s*)?\\))?(\\s+not null)?",
          Pattern.CASE_INSENSITIVE);
  static final String TYPES =
      "boolean, int8, int16, int32, int64, float, double, decimal(precision,scale), string, "
          + "binary, date, timestamp, timestamp(digits) or timestamp(digits,zone), with 0, 3, 6 or 9 digits";

  private SchemaParser() {}

  static Schema parseSchema(String text, List<String> primaryKey) {
    List<Field> fields = new ArrayList<>();
    for (String column : SEPARATOR.split(text)) {
      Matcher matcher = COLUMN.matcher(column.strip());
      ArrowType type =
          matcher.matches()
              ? parseType(
                  matcher.group(2).toLowerCase(Locale.ROOT), matcher.group(3), matcher.group(4))
              : null;
      if (type == null) {
        throw FoldlakeException.invalidArgument(
            "column=%s is not of the form name:type; a type is %s", column.strip(), TYPES);
      }
      String name = matcher.group(1).strip();
      fields.add(
          new Field(
              name,
              new FieldType(matcher.group(5) == null && !primaryKey.contains(name), type, null),
              null));
    }
    return new Schema(fields);
  }

  private static @Nullable ArrowType parseType(
      String name, @Nullable String firstParameter, @Nullable String secondParameter) {
    if (name.equals("timestamp")) {
      int digitCount = firstParameter == null ? 6 : Integer.parseInt(firstParameter);
      return digitCount % 3 != 0 || digitCount > 9
          ? null
          : new ArrowType.Timestamp(
              org.apache.arrow.vector.types.TimeUnit.fromFlatbufID((short) (digitCount / 3)),
              secondParameter);
    }
    if (firstParameter != null) {
      return name.equals("decimal")
              && secondParameter != null
              && secondParameter.matches("\\d{1,2}")
          ? new ArrowType.Decimal(
              Integer.parseInt(firstParameter), Integer.parseInt(secondParameter), 128)
          : null;
    }
    return switch (name) {
      case "boolean" -> ArrowType.Bool.INSTANCE;
      case "int8", "int16", "int32", "int64" ->
          new ArrowType.Int(Integer.parseInt(name.substring(3)), true);
      case "float" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case "double" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case "string" -> ArrowType.Utf8.INSTANCE;
      case "binary" -> ArrowType.Binary.INSTANCE;
      case "date" -> new ArrowType.Date(DateUnit.DAY);
      default -> null;
    };
  }
}
