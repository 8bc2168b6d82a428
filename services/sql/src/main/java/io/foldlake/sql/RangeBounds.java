package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasClass;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a {@code BETWEEN} equals two comparisons. It converts its three operands to one
 * type and collation, so that holds only if both bounds are known to lead to the same ones.
 */
record RangeBounds(Map<String, QueryParameter> parametersByName) {
  /** An integer or decimal that the common type of any two such numbers holds. */
  private static final Pattern EXACT_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,18})?");

  boolean canSplitRange(JsonNode between) {
    String typeClass = findTypeClass(between.path("lower"));
    return typeClass != null && typeClass.equals(findTypeClass(between.path("upper")));
  }

  /** Returns equal names for bounds with which a column compares alike, or null if unknown. */
  private @Nullable String findTypeClass(JsonNode bound) {
    if (hasClass(bound, "CAST")) {
      // A cast to a string keeps the collation of its operand.
      return findTypeClass(bound.path("child")) == null ? null : bound.path("type_expr").toString();
    }
    if (hasClass(bound, "CONSTANT")) {
      String kind = bound.at("/literal/kind").asText();
      return kind.equals("INTEGER") || kind.equals("NUMERIC")
          ? classifyNumber(bound.at("/literal/text").asText())
          : kind;
    }
    QueryParameter parameter =
        hasClass(bound, "PARAMETER")
            ? parametersByName.get(bound.path("identifier").asText())
            : null;
    if (parameter == null || parameter.text() == null) {
      return null;
    }
    String typeName = parameter.typeName();
    return SqlTypes.isInteger(typeName) || typeName.startsWith("DECIMAL")
        ? classifyNumber(parameter.text())
        : typeName;
  }

  private static @Nullable String classifyNumber(String text) {
    return EXACT_NUMBER.matcher(text).matches() ? "exact number" : null;
  }
}
