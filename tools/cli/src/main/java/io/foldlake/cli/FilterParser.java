package io.foldlake.cli;

import static java.util.Objects.requireNonNull;

import io.foldlake.client.ArrowValues;
import io.foldlake.client.Filter;
import io.foldlake.common.FoldlakeException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.FloatingPointVector;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Parses a condition such as {@code weight_kg >= 2.5}, {@code status in lost,returned} or {@code
 * eta is_null}.
 */
final class FilterParser {
  private static final Pattern CONDITION =
      Pattern.compile(
          "\\s*(.+?)(?:\\s*([!<>=]++)\\s*(.*)|\\s+(in)\\s+(.*)|\\s+(is_null|is_not_null)\\s*)",
          Pattern.DOTALL);
  private static final Set<String> COMPARISONS = Set.of("=", "!=", "<", "<=", ">", ">=");

  /** One value of {@code in} and its comma. Single quotes around the value protect commas. */
  private static final Pattern LIST_VALUE =
      Pattern.compile("\\s*+('.*?'|[^,]*?)\\s*,", Pattern.DOTALL);

  private FilterParser() {}

  static Filter parseFilter(String text, Schema schema, BufferAllocator allocator) {
    Matcher matcher = CONDITION.matcher(text);
    if (!matcher.matches()
        || (matcher.group(2) != null && !COMPARISONS.contains(matcher.group(2)))) {
      throw FoldlakeException.invalidArgument(
          "filter=%s is not of the form 'column operator value'; an operator is =, !=, <, <=, >, >=, in, is_null or is_not_null",
          text);
    }
    String column = matcher.group(1);
    Field field =
        schema.getFields().stream()
            .filter(candidate -> candidate.getName().equals(column))
            .findFirst()
            .orElseThrow(() ->
                FoldlakeException.invalidArgument(
                    "filter=%s names column=%s, which the table does not have", text, column));
    if (matcher.group(6) != null) {
      return new Filter(column, matcher.group(6), null);
    }
    try (FieldVector vector = field.createVector(allocator)) {
      if (matcher.group(2) != null) {
        return new Filter(column, matcher.group(2), parseValue(matcher.group(3), vector));
      }
      return new Filter(
          column,
          "in",
          LIST_VALUE
              .matcher(matcher.group(5) + ",")
              .results()
              .map(value -> parseValue(value.group(1), vector))
              .toList());
    }
  }

  /** Converts text to the type of the vector. Single quotes around the text are dropped. */
  private static Object parseValue(String text, FieldVector vector) {
    boolean isQuoted = text.length() >= 2 && text.startsWith("'") && text.endsWith("'");
    String value = isQuoted ? text.substring(1, text.length() - 1) : text;
    vector.reset();
    try {
      ArrowValues.writeValue(vector, 0, value);
    } catch (FoldlakeException e) {
      // The server compares a number that has more digits than the column.
      if (vector instanceof FloatingPointVector && e.getCause() instanceof ArithmeticException) {
        return value;
      }
      throw e;
    }
    return requireNonNull(ArrowValues.readValue(vector, 0));
  }
}
