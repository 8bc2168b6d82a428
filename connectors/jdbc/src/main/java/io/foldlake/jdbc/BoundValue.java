package io.foldlake.jdbc;

import io.foldlake.client.SqlParameter;
import java.sql.Array;
import java.sql.SQLException;
import java.sql.Struct;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A parameter's value. A nested one becomes a SQL constructor with a parameter for each scalar. */
interface BoundValue {
  /** A value that is one parameter. */
  record Scalar(SqlParameter value) implements BoundValue {
    @Override
    public String formatExpression(List<SqlParameter> parameters) {
      parameters.add(value);
      return "$" + parameters.size();
    }
  }

  /** Appends the scalars to {@code parameters}, and returns an expression that refers to them. */
  String formatExpression(List<SqlParameter> parameters);

  /**
   * Copies {@code value}. A {@code java.sql} date or time is read in the zone of {@code calendar}.
   */
  static BoundValue convertValue(@Nullable Object value, @Nullable Calendar calendar)
      throws SQLException {
    if (value instanceof Array array) {
      return convertValue(getElements(array), calendar);
    } else if (value instanceof Collection<?> elements) {
      List<BoundValue> values = convertValues(elements);
      PackedList packed = PackedList.packValues(values);
      return packed != null ? packed : combineValues("[", values, "]");
    } else if (value instanceof Map<?, ?> map) {
      return combineValues("map(", convertValues(List.of(map.keySet(), map.values())), ")");
    } else if (value instanceof Struct struct) {
      return combineValues("row(", convertValues(Arrays.asList(struct.getAttributes())), ")");
    } else if (value != null && value.getClass().isArray() && !(value instanceof byte[])) {
      return convertValue(
          IntStream.range(0, java.lang.reflect.Array.getLength(value))
              .mapToObj(index -> java.lang.reflect.Array.get(value, index))
              .toList(),
          calendar);
    }
    return new Scalar(
        value instanceof java.util.Date date
            ? LegacyTimes.createParameter(date, calendar)
            : SqlParameter.convertValue(value));
  }

  /** JDBC has no type code for UUID, so such an array holds strings. */
  private static Object getElements(Array array) throws SQLException {
    if (!"UUID".equalsIgnoreCase(array.getBaseTypeName())) {
      return array.getArray();
    }
    List<@Nullable UUID> ids = new ArrayList<>();
    for (Object element : (Object[]) array.getArray()) {
      ids.add(element == null ? null : ValueConverter.convertValue(element, UUID.class, null));
    }
    return ids;
  }

  private static List<BoundValue> convertValues(Collection<?> values) throws SQLException {
    List<BoundValue> converted = new ArrayList<>();
    for (Object value : values) {
      converted.add(convertValue(value, null));
    }
    return converted;
  }

  private static BoundValue combineValues(String prefix, List<BoundValue> values, String suffix) {
    return parameters ->
        values.stream()
            .map(value -> value.formatExpression(parameters))
            .collect(Collectors.joining(", ", prefix, suffix));
  }
}
