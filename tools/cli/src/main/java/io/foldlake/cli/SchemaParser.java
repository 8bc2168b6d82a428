package io.foldlake.cli;

import io.foldlake.common.FoldlakeException;
import io.foldlake.common.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Parses a column list such as {@code id:int64, eta:timestamp[us, tz=UTC] not null}. Types have the
 * names that {@code table describe} and pyarrow print.
 */
final class SchemaParser {

  /** A comma outside brackets. */
  private static final Pattern COLUMN = Pattern.compile("([^:]+):\\s*(.+?)(\\s+not null)?");

  private SchemaParser() {}

  static Schema parseSchema(String text, List<String> primaryKey) {
    List<Field> fields = new ArrayList<>();
    for (String column : TypeName.splitList(text)) {
      Matcher matcher = COLUMN.matcher(column.strip());
      TypeName type = matcher.matches() ? TypeName.parseType(matcher.group(2)) : null;
      if (type == null) {
        throw FoldlakeException.invalidArgument(
            "column=%s is not of the form name:type; a type is %s",
            column.strip(), TypeName.SYNTAX);
      }
      String name = matcher.group(1).strip();
      fields.add(createField(name, type, matcher.group(3) == null && !primaryKey.contains(name)));
    }
    return new Schema(fields);
  }

  private static Field createField(String name, TypeName type, boolean isNullable) {
    List<TypeName.Field> parts = type.fields();
    List<Field> children =
        switch (type.kind()) {
          case "list" -> List.of(createField("item", parts.getFirst().type(), true));
          case "map" ->
              List.of(
                  new Field(
                      "entries",
                      FieldType.notNullable(ArrowType.Struct.INSTANCE),
                      List.of(
                          createField("key", parts.getFirst().type(), false),
                          createField("value", parts.getLast().type(), true))));
          default ->
              parts.stream().map(part -> createField(part.name(), part.type(), true)).toList();
        };
    return new Field(name, new FieldType(isNullable, convertType(type), null), children);
  }

  private static ArrowType convertType(TypeName type) {
    return switch (type.kind()) {
      case "list" -> ArrowType.List.INSTANCE;
      case "struct" -> ArrowType.Struct.INSTANCE;
      case "map" -> new ArrowType.Map(false);
      case "boolean" -> ArrowType.Bool.INSTANCE;
      case "float" -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case "double" -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case "decimal" -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
      case "string" -> ArrowType.Utf8.INSTANCE;
      case "binary" -> ArrowType.Binary.INSTANCE;
      case "time" -> new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case "uuid" -> UuidType.INSTANCE;
      case "date" -> new ArrowType.Date(DateUnit.DAY);
      case "timestamp" ->
          new ArrowType.Timestamp(
              TimeUnit.fromFlatbufID((short) (type.scale() / 3)), type.timeZone());
      default -> new ArrowType.Int(Integer.parseInt(type.kind().substring("int".length())), true);
    };
  }
}
