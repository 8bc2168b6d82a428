package io.foldlake.client;

import io.foldlake.common.FoldlakeException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on one column of a scan.
 *
 * @param operator one of {@code = != < <= > >= in is_null is_not_null}
 * @param value a number, boolean, string, {@code BigDecimal}, {@code byte[]} or {@code java.time}
 *     value; a collection of them for {@code in}; null for the null tests
 */
public record Filter(String column, String operator, @Nullable Object value) {
  /** Returns whether a request has a value as a string, which a binary column reads as Base64. */
  boolean hasTextEncoding() {
    return listValues().stream().anyMatch(element -> encodeValue(element) instanceof String);
  }

  /** Requires a {@code byte[]} for exactly the binary columns. */
  void checkValue(List<TableDescription.ColumnDescription> columns) {
    for (TableDescription.ColumnDescription other : columns) {
      for (Object element : other.name().equals(column) ? listValues() : List.of()) {
        if (element != null && (element instanceof byte[]) != other.type().equals("binary")) {
          throw FoldlakeException.invalidArgument(
              "a %s cannot filter column=%s of type=%s",
              element.getClass().getSimpleName(), column, other.type());
        }
      }
    }
  }

  private Collection<?> listValues() {
    return value instanceof Collection<?> values ? values : Collections.singleton(value);
  }

  /** Returns the form that the protocol defines. */
  List<@Nullable Object> encodeFilter() {
    return Arrays.asList(column, operator, encodeValue(value));
  }

  private static @Nullable Object encodeValue(@Nullable Object value) {
    if (value instanceof Collection<?> values) {
      List<@Nullable Object> encoded = new ArrayList<>();
      values.forEach(element -> encoded.add(encodeValue(element)));
      return encoded;
    }
    if (value instanceof BigDecimal decimal) {
      return decimal.toPlainString();
    }
    if (value instanceof byte[] bytes) {
      return Base64.getEncoder().encodeToString(bytes);
    }
    if (value instanceof Float number) {
      return number.doubleValue();
    }
    return value == null || value instanceof Number || value instanceof Boolean
        ? value
        : value.toString();
  }
}
