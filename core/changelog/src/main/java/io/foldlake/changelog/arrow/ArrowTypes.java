package io.foldlake.changelog.arrow;

import io.foldlake.common.FoldlakeException;
import io.foldlake.common.TypeName;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.arrow.vector.extension.UuidType;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/** The mapping between column types and Arrow types. */
public final class ArrowTypes {
  /** The field metadata key of a field id, which Arrow's Parquet readers and writers use too. */
  public static final String FIELD_ID_KEY = "PARQUET:field_id";

  public static final int MAX_DECIMAL_PRECISION = 38;
  private static final List<TimeUnit> TIME_UNITS =
      List.of(TimeUnit.SECOND, TimeUnit.MILLISECOND, TimeUnit.MICROSECOND, TimeUnit.NANOSECOND);
  private static final List<String> TIME_UNIT_NAMES = List.of("s", "ms", "us", "ns");

  private ArrowTypes() {}

  public static ArrowType toArrowType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case INT8 -> new ArrowType.Int(8, true);
      case INT16 -> new ArrowType.Int(16, true);
      case INT32 -> new ArrowType.Int(32, true);
      case INT64 -> new ArrowType.Int(64, true);
      case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case DECIMAL -> new ArrowType.Decimal(type.precision(), type.scale(), 128);
      case STRING -> ArrowType.Utf8.INSTANCE;
      case BINARY -> ArrowType.Binary.INSTANCE;
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case TIMESTAMP -> new ArrowType.Timestamp(TIME_UNITS.get(type.scale() / 3), type.timeZone());
      case TIME -> new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case UUID -> UuidType.INSTANCE;
      case LIST -> ArrowType.List.INSTANCE;
      case STRUCT -> ArrowType.Struct.INSTANCE;
      case MAP -> new ArrowType.Map(false);
    };
  }

  /** Returns the column type for a field of a new table. Throws INVALID_ARGUMENT. */
  public static ColumnType toColumnType(ArrowField field) {
    return switch (field.type()) {
      case ArrowType.Bool _ -> ColumnType.of(Kind.BOOLEAN);
      case ArrowType.Int type when type.getIsSigned() ->
          ColumnType.of(
              switch (type.getBitWidth()) {
                case 8 -> Kind.INT8;
                case 16 -> Kind.INT16;
                case 32 -> Kind.INT32;
                default -> Kind.INT64;
              });
      case ArrowType.FloatingPoint type when type.getPrecision() == FloatingPointPrecision.SINGLE ->
          ColumnType.of(Kind.FLOAT);
      case ArrowType.FloatingPoint type when type.getPrecision() == FloatingPointPrecision.DOUBLE ->
          ColumnType.of(Kind.DOUBLE);
      case ArrowType.Decimal type
          when type.getPrecision() <= MAX_DECIMAL_PRECISION
              && type.getScale() >= 0
              && type.getScale() <= type.getPrecision() ->
          new ColumnType(Kind.DECIMAL, type.getPrecision(), type.getScale(), null);
      case ArrowType.Utf8 _, ArrowType.LargeUtf8 _, ArrowType.Utf8View _ ->
          ColumnType.of(Kind.STRING);
      case ArrowType.Binary _, ArrowType.LargeBinary _, ArrowType.BinaryView _ ->
          ColumnType.of(Kind.BINARY);
      case ArrowType.Date type when type.getUnit() == DateUnit.DAY -> ColumnType.of(Kind.DATE);
      case ArrowType.List _, ArrowType.LargeList _, ArrowType.FixedSizeList _ ->
          ColumnType.createList(toColumnType(field.children().getFirst()));
      case ArrowType.Struct _ ->
          ColumnType.createStruct(
              field.children().stream()
                  .map(child -> new ColumnType.Child(child.name(), toColumnType(child)))
                  .toList());
      case ArrowType.Map _ -> {
        List<ArrowField> entry = field.children().getFirst().children();
        yield ColumnType.createMap(toColumnType(entry.getFirst()), toColumnType(entry.getLast()));
      }
      case ArrowType.Time _ -> ColumnType.of(Kind.TIME);
      case UuidType _ -> ColumnType.of(Kind.UUID);
      case ArrowType.Timestamp type ->
          new ColumnType(
              Kind.TIMESTAMP,
              0,
              getFractionDigits(type),
              hasTimeZone(type) ? type.getTimezone() : null);
      default ->
          throw FoldlakeException.invalidArgument(
              "column=%s has the unsupported type=%s; supported are boolean, signed integers, float, double,"
                  + " decimal128 with 0 <= scale <= precision, string, binary, arrow.uuid, date32, time, timestamp, list, struct and map",
              field.name(), field.type());
    };
  }

  /**
   * Returns the Arrow schema of {@code columns}; positive field ids are added as metadata on
   * request.
   */
  public static Schema toArrowSchema(
      List<ColumnDefinition> columns, boolean hasFieldIds, Map<String, String> metadata) {
    List<Field> fields = new ArrayList<>(columns.size());
    for (ColumnDefinition column : columns) {
      Map<String, String> fieldMetadata =
          hasFieldIds && column.fieldId() > 0
              ? Map.of(FIELD_ID_KEY, Integer.toString(column.fieldId()))
              : Map.of();
      FieldType type =
          new FieldType(column.isNullable(), toArrowType(column.type()), null, fieldMetadata);
      fields.add(new Field(column.name(), type, convertChildren(column.type(), false)));
    }
    return new Schema(fields, metadata);
  }

  private static List<Field> convertChildren(ColumnType type, boolean isMapEntry) {
    List<Field> fields = new ArrayList<>();
    boolean isMap = type.kind() == Kind.MAP;
    for (ColumnType.Child child : type.children()) {
      boolean isNullable = !isMap && !(isMapEntry && fields.isEmpty());
      fields.add(
          new Field(
              child.name(),
              new FieldType(isNullable, toArrowType(child.type()), null),
              convertChildren(child.type(), isMap)));
    }
    return fields;
  }

  /** Returns the field in which a stream has the values of a column type. */
  public static ArrowField toArrowField(String name, ColumnType type, boolean isNullable) {
    return new ArrowField(
        name,
        toArrowType(type),
        isNullable,
        null,
        0,
        type.children().stream()
            .map(child -> toArrowField(child.name(), child.type(), true))
            .toList());
  }

  /** Returns the name of a type as pyarrow prints it, such as {@code timestamp[us, tz=UTC]}. */
  public static String formatType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> "bool";
      case DATE -> "date32";
      case TIME -> "time64[us]";
      case LIST, STRUCT ->
          type.children().stream()
              .map(
                  child -> TypeName.formatFieldName(child.name()) + ": " + formatType(child.type()))
              .collect(
                  Collectors.joining(", ", type.kind() == Kind.LIST ? "list<" : "struct<", ">"));
      case MAP -> {
        ColumnType entry = type.getChildType(0);
        yield "map<%s, %s>"
            .formatted(formatType(entry.getChildType(0)), formatType(entry.getChildType(1)));
      }
      case DECIMAL -> "decimal128(%d, %d)".formatted(type.precision(), type.scale());
      case TIMESTAMP ->
          "timestamp[%s%s]"
              .formatted(
                  TIME_UNIT_NAMES.get(type.scale() / 3),
                  type.timeZone() == null ? "" : ", tz=" + type.timeZone());
      default -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }

  static int getFractionDigits(ArrowType.Timestamp type) {
    return 3 * TIME_UNITS.indexOf(type.getUnit());
  }

  static boolean hasTimeZone(ArrowType.Timestamp type) {
    return type.getTimezone() != null && !type.getTimezone().isEmpty();
  }
}
