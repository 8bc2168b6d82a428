package io.foldlake.flink.rows;

import java.util.List;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.VarCharType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;

/** Maps column types between Arrow and Flink. */
public final class TypeMapping {
  /** Flink has no UUID type. A string column is unbounded, so the length identifies a UUID. */
  static final int UUID_TEXT_LENGTH = 36;

  private static final Pattern UUID_TEXT =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private TypeMapping() {}

  /** Returns whether a result of {@link #toFlinkType} stands for a UUID. */
  public static boolean isUuid(LogicalType type) {
    return type instanceof VarCharType text && text.getLength() == UUID_TEXT_LENGTH;
  }

  /** Returns whether a UUID column can have this text. Other spellings differ from it in Flink. */
  public static boolean isUuidText(Object text) {
    return UUID_TEXT.matcher(text.toString()).matches();
  }

  public static DataType toFlinkType(Field field) {
    ArrowType type = field.getType();
    DataType result =
        switch (type.getTypeID()) {
          case Bool -> DataTypes.BOOLEAN();
          case Int ->
              switch (((ArrowType.Int) type).getBitWidth()) {
                case 8 -> DataTypes.TINYINT();
                case 16 -> DataTypes.SMALLINT();
                case 32 -> DataTypes.INT();
                default -> DataTypes.BIGINT();
              };
          case FloatingPoint ->
              ((ArrowType.FloatingPoint) type).getPrecision() == FloatingPointPrecision.SINGLE
                  ? DataTypes.FLOAT()
                  : DataTypes.DOUBLE();
          case Decimal ->
              DataTypes.DECIMAL(
                  ((ArrowType.Decimal) type).getPrecision(), ((ArrowType.Decimal) type).getScale());
          case Utf8 -> DataTypes.STRING();
          case Binary -> DataTypes.BYTES();
          case Date -> DataTypes.DATE();
          case Time -> DataTypes.TIME(3);
          case List -> DataTypes.ARRAY(toFlinkType(field.getChildren().get(0)));
          case Struct ->
              DataTypes.ROW(
                  field.getChildren().stream()
                      .map(child -> DataTypes.FIELD(child.getName(), toFlinkType(child)))
                      .toList());
          case Map -> {
            List<Field> pair = field.getChildren().get(0).getChildren();
            // The key of a map is nullable in Flink's DDL, unless it says otherwise.
            yield DataTypes.MAP(toFlinkType(pair.get(0)).nullable(), toFlinkType(pair.get(1)));
          }
          case FixedSizeBinary -> DataTypes.VARCHAR(UUID_TEXT_LENGTH);
          case Timestamp -> {
            ArrowType.Timestamp timestamp = (ArrowType.Timestamp) type;
            int precision = getPrecision(timestamp.getUnit());
            yield timestamp.getTimezone() == null
                ? DataTypes.TIMESTAMP(precision)
                : DataTypes.TIMESTAMP_LTZ(precision);
          }
          default ->
              throw new ValidationException(
                  "column=%s has type=%s, which Flink lacks".formatted(field.getName(), type));
        };
    return field.isNullable() ? result.nullable() : result.notNull();
  }

  private static ArrowType toArrowType(String column, LogicalType type) {
    return switch (type.getTypeRoot()) {
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case TINYINT -> new ArrowType.Int(8, true);
      case SMALLINT -> new ArrowType.Int(16, true);
      case INTEGER -> new ArrowType.Int(32, true);
      case BIGINT -> new ArrowType.Int(64, true);
      case FLOAT -> new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE);
      case DOUBLE -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case DECIMAL ->
          new ArrowType.Decimal(
              LogicalTypeChecks.getPrecision(type), LogicalTypeChecks.getScale(type), 128);
      case CHAR, VARCHAR -> ArrowType.Utf8.INSTANCE;
      case BINARY, VARBINARY -> ArrowType.Binary.INSTANCE;
      case TIME_WITHOUT_TIME_ZONE -> new ArrowType.Time(TimeUnit.MICROSECOND, Long.SIZE);
      case ARRAY -> ArrowType.List.INSTANCE;
      case ROW -> ArrowType.Struct.INSTANCE;
      case MAP -> new ArrowType.Map(false);
      case DATE -> new ArrowType.Date(DateUnit.DAY);
      case TIMESTAMP_WITHOUT_TIME_ZONE -> new ArrowType.Timestamp(selectUnit(type), null);
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> new ArrowType.Timestamp(selectUnit(type), "UTC");
      default ->
          throw new ValidationException(
              "column=%s has type=%s, which Foldlake cannot store".formatted(column, type));
    };
  }

  /** Returns the number of fractional digits of a second. */
  static int getPrecision(TimeUnit unit) {
    return switch (unit) {
      case SECOND -> 0;
      case MILLISECOND -> 3;
      case MICROSECOND -> 6;
      case NANOSECOND -> 9;
    };
  }

  private static TimeUnit selectUnit(LogicalType type) {
    return switch (LogicalTypeChecks.getPrecision(type)) {
      case 0 -> TimeUnit.SECOND;
      case 1, 2, 3 -> TimeUnit.MILLISECOND;
      case 4, 5, 6 -> TimeUnit.MICROSECOND;
      default -> TimeUnit.NANOSECOND;
    };
  }

  /**
   * Returns the field that stores a Flink type. Its parts are nullable, except the keys of maps.
   */
  public static Field toArrowField(String name, LogicalType type, boolean isNullable) {
    List<LogicalType> parts = type.getChildren();
    List<Field> children =
        switch (type.getTypeRoot()) {
          case ARRAY -> List.of(toArrowField("item", parts.get(0), true));
          case ROW ->
              ((RowType) type)
                  .getFields().stream()
                      .map(field -> toArrowField(field.getName(), field.getType(), true))
                      .toList();
          case MAP ->
              List.of(
                  new Field(
                      "entries",
                      FieldType.notNullable(ArrowType.Struct.INSTANCE),
                      List.of(
                          toArrowField("key", parts.get(0), false),
                          toArrowField("value", parts.get(1), true))));
          default -> List.of();
        };
    return new Field(name, new FieldType(isNullable, toArrowType(name, type), null), children);
  }
}
