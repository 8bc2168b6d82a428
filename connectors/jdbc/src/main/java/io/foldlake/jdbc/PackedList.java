package io.foldlake.jdbc;

import io.foldlake.client.SqlParameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A long list of one scalar type, which is sent as text and cast. A parameter for each element
 * would take a gateway quadratic time, and several KB of memory each.
 *
 * @param parts texts of lists, each within the size limit of a parameter
 */
record PackedList(String elementType, List<String> parts) implements BoundValue {
  private static final int MIN_ELEMENT_COUNT = 101;
  private static final int MAX_PART_LENGTH = 250_000;

  /** Returns null for a short list, and for one whose elements need parameters of their own. */
  static @Nullable PackedList packValues(List<BoundValue> values) {
    if (values.size() < MIN_ELEMENT_COUNT || !values.stream().allMatch(Scalar.class::isInstance)) {
      return null;
    }
    List<SqlParameter> elements = values.stream().map(value -> ((Scalar) value).value()).toList();
    List<String> types =
        elements.stream().map(SqlParameter::type).filter(Objects::nonNull).distinct().toList();
    // The gateway converts a BLOB, an instant and a value with nanoseconds.
    if (types.size() != 1 || types.get(0).matches("BLOB|.*ZONE|.*_NS")) {
      return null;
    }
    List<String> parts = new ArrayList<>();
    var part = new StringJoiner(",", "[", "]");
    for (SqlParameter element : elements) {
      String text = element.value();
      String item =
          text == null ? "NULL" : '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
      if (item.length() > MAX_PART_LENGTH) {
        return null;
      }
      if (part.length() + item.length() > MAX_PART_LENGTH) {
        parts.add(part.toString());
        part = new StringJoiner(",", "[", "]");
      }
      part.add(item);
    }
    parts.add(part.toString());
    return new PackedList(types.get(0), parts);
  }

  @Override
  public String formatExpression(List<SqlParameter> parameters) {
    // After IN, bare parentheses would make the list a single item.
    var expression = new StringJoiner(", ", "list_concat(", ")");
    for (String part : parts) {
      parameters.add(SqlParameter.convertValue(part));
      expression.add("$" + parameters.size() + "::" + elementType + "[]");
    }
    return expression.toString();
  }
}
