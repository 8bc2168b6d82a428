package io.foldlake.client;

import io.foldlake.common.FoldlakeException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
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
  /** Refuses bytes for a column that is not binary, which would be compared with their Base64. */
  void checkValue(List<TableDescription.ColumnDescription> columns) {
    boolean hasBytes =
        value instanceof Collection<?> values
            ? values.stream().anyMatch(byte[].class::isInstance)
            : value instanceof byte[];
    if (hasBytes
        && columns.stream()
            .anyMatch(other -> other.name().equals(column) && !other.type().equals("binary"))) {
      throw FoldlakeException.invalidArgument(
          "a byte[] cannot filter column=%s, which is not binary", column);
    }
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
