package io.foldlake.jdbc;

import io.foldlake.client.SqlQuery;
import java.math.BigDecimal;
import java.sql.Array;
import java.sql.Date;
import java.sql.Struct;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type, as JDBC describes it.
 *
 * @param code a constant of {@link Types}
 * @param children a list's element, a struct's fields, or a map's key and value
 */
record SqlType(String name, int code, int precision, int scale, List<SqlType> children) {
  /** Each with its greatest precision and scale. */
  static final List<SqlType> SCALAR_TYPES =
      List.of(
          new SqlType("BOOLEAN", Types.BOOLEAN, 1, 0),
          new SqlType("TINYINT", Types.TINYINT, 3, 0),
          new SqlType("SMALLINT", Types.SMALLINT, 5, 0),
          new SqlType("INTEGER", Types.INTEGER, 10, 0),
          new SqlType("BIGINT", Types.BIGINT, 19, 0),
          new SqlType("FLOAT", Types.REAL, 9, 0),
          new SqlType("DOUBLE", Types.DOUBLE, 17, 0),
          new SqlType("DECIMAL", Types.DECIMAL, 38, 38),
          new SqlType("VARCHAR", Types.VARCHAR, Integer.MAX_VALUE, 0),
          new SqlType("UUID", Types.VARCHAR, 36, 0),
          new SqlType("BLOB", Types.VARBINARY, Integer.MAX_VALUE, 0),
          new SqlType("DATE", Types.DATE, 10, 0),
          new SqlType("TIME", Types.TIME, 15, 6),
          new SqlType("TIME_NS", Types.TIME, 18, 9),
          new SqlType("TIMESTAMP", Types.TIMESTAMP, 26, 6),
          new SqlType("TIMESTAMP_S", Types.TIMESTAMP, 19, 0),
          new SqlType("TIMESTAMP_MS", Types.TIMESTAMP, 23, 3),
          new SqlType("TIMESTAMP_NS", Types.TIMESTAMP, 29, 9),
          new SqlType("TIMESTAMP WITH TIME ZONE", Types.TIMESTAMP_WITH_TIMEZONE, 32, 6),
          new SqlType("TIMESTAMPTZ_NS", Types.TIMESTAMP_WITH_TIMEZONE, 35, 9));

  private static final Map<String, SqlType> TYPES_BY_NAME =
      SCALAR_TYPES.stream().collect(Collectors.toUnmodifiableMap(SqlType::name, type -> type));

  private SqlType(String name, int code, int precision, int scale) {
    this(name, code, precision, scale, List.of());
  }

  /** Returns a type of {@link #SCALAR_TYPES}, or else one with the code {@code OTHER}. */
  static SqlType parseName(String name) {
    return TYPES_BY_NAME.getOrDefault(
        name.toUpperCase(Locale.ROOT), new SqlType(name, Types.OTHER, 0, 0));
  }

  static List<SqlType> convertFields(List<Field> fields) {
    return fields.stream().map(SqlType::convertField).toList();
  }

  private static SqlType convertField(Field field) {
    List<SqlType> children = convertFields(field.getChildren());
    return switch (field.getType().getTypeID()) {
      case Null -> new SqlType("NULL", Types.NULL, 0, 0);
      case Decimal -> {
        var type = (ArrowType.Decimal) field.getType();
        yield new SqlType("DECIMAL", Types.DECIMAL, type.getPrecision(), type.getScale());
      }
      case List, FixedSizeList ->
          new SqlType(children.get(0).formatDeclaration() + "[]", Types.ARRAY, 0, 0, children);
      case Struct ->
          new SqlType(
              IntStream.range(0, children.size())
                  .mapToObj(index ->
                      '"'
                          + field.getChildren().get(index).getName().replace("\"", "\"\"")
                          + "\" "
                          + children.get(index).formatDeclaration())
                  .collect(Collectors.joining(", ", "STRUCT(", ")")),
              Types.STRUCT,
              0,
              0,
              children);
      case Map -> {
        List<SqlType> entry = children.get(0).children;
        yield new SqlType(
            entry.stream()
                .map(SqlType::formatDeclaration)
                .collect(Collectors.joining(", ", "MAP(", ")")),
            Types.JAVA_OBJECT,
            0,
            0,
            entry);
      }
      default -> parseName(getScalarName(field.getType()));
    };
  }

  private static String getScalarName(ArrowType type) {
    var minorType = org.apache.arrow.vector.types.Types.getMinorTypeForArrowType(type);
    return switch (minorType) {
      case BIT -> "BOOLEAN";
      case INT -> "INTEGER";
      case FLOAT4 -> "FLOAT";
      case FLOAT8 -> "DOUBLE";
      case VARBINARY -> "BLOB";
      case DATEDAY -> "DATE";
      case TIMEMICRO -> "TIME";
      case TIMENANO -> "TIME_NS";
      case TIMESTAMPSEC -> "TIMESTAMP_S";
      case TIMESTAMPMILLI -> "TIMESTAMP_MS";
      case TIMESTAMPMICRO -> "TIMESTAMP";
      case TIMESTAMPNANO -> "TIMESTAMP_NS";
      case TIMESTAMPMICROTZ -> "TIMESTAMP WITH TIME ZONE";
      case TIMESTAMPNANOTZ -> "TIMESTAMPTZ_NS";
      case INTERVALMONTHDAYNANO -> "INTERVAL";
      default -> minorType.name();
    };
  }

  private String formatDeclaration() {
    return code == Types.DECIMAL ? name + "(" + precision + "," + scale + ")" : name;
  }

  /** Returns the class that holds every value of a type of {@link Types}. */
  static Class<?> getExactClass(int code) {
    return switch (code) {
      case Types.BOOLEAN, Types.BIT -> Boolean.class;
      case Types.TINYINT, Types.SMALLINT, Types.INTEGER -> Integer.class;
      case Types.BIGINT -> Long.class;
      case Types.REAL -> Float.class;
      case Types.FLOAT, Types.DOUBLE -> Double.class;
      case Types.DECIMAL, Types.NUMERIC -> BigDecimal.class;
      case Types.CHAR,
          Types.VARCHAR,
          Types.LONGVARCHAR,
          Types.NCHAR,
          Types.NVARCHAR,
          Types.LONGNVARCHAR ->
          String.class;
      case Types.BINARY, Types.VARBINARY, Types.LONGVARBINARY -> byte[].class;
      case Types.DATE -> LocalDate.class;
      case Types.TIME -> LocalTime.class;
      case Types.TIMESTAMP -> LocalDateTime.class;
      case Types.TIMESTAMP_WITH_TIMEZONE -> OffsetDateTime.class;
      default -> Object.class;
    };
  }

  /** Returns the class that JDBC prescribes for {@code getObject}. */
  Class<?> getObjectClass() {
    return switch (code) {
      case Types.DATE -> Date.class;
      case Types.TIME -> Time.class;
      case Types.TIMESTAMP -> Timestamp.class;
      case Types.ARRAY -> Array.class;
      case Types.STRUCT -> Struct.class;
      case Types.JAVA_OBJECT -> Map.class;
      default -> getExactClass(code);
    };
  }

  boolean isNumeric() {
    return Number.class.isAssignableFrom(getExactClass(code));
  }

  /** Converts a value of {@link SqlQuery} to JDBC's classes, except for dates and times. */
  @Nullable Object wrapValue(@Nullable Object value) {
    if (value == null) {
      return null;
    }
    return switch (code) {
      case Types.TINYINT, Types.SMALLINT -> ((Number) value).intValue();
      case Types.ARRAY -> new ArrayValue(children.get(0), (List<?>) value);
      case Types.STRUCT -> {
        Map<?, ?> fields = (Map<?, ?>) value;
        List<@Nullable Object> attributes = new ArrayList<>();
        fields
            .values()
            .forEach(field -> attributes.add(children.get(attributes.size()).wrapValue(field)));
        yield new StructValue(name, List.copyOf(fields.keySet()), attributes);
      }
      case Types.JAVA_OBJECT -> {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        ((Map<?, ?>) value)
            .forEach((key, item) ->
                map.put(children.get(0).wrapValue(key), children.get(1).wrapValue(item)));
        yield map;
      }
      default -> value;
    };
  }
}
