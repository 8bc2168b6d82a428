package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Evaluates the string expressions of one statement that do not depend on a row. */
final class ConstantStrings {
  private static final Set<String> ROW_DEPENDENT_TYPES =
      Set.of("BASE_TABLE", "COLUMN_REF", "TABLE_FUNCTION");

  private final Session session;
  private final Map<String, Boolean> isStringByShape = new HashMap<>();

  ConstantStrings(Session session) {
    this.session = session;
  }

  /**
   * Returns nothing unless {@code expression} is a constant string, at most as long as a statement.
   *
   * @param shape equal for expressions that differ only in the values of their constants
   * @param sql returns the text of {@code expression}, without parameters
   */
  Optional<String> evaluateString(JsonNode expression, String shape, Supplier<String> sql) {
    if (SyntaxTrees.containsNode(
            expression, node -> ROW_DEPENDENT_TYPES.contains(node.path("type").asText()))
        || !isStringByShape.computeIfAbsent(
            shape,
            _ ->
                ParameterInference.tryBind(session, "SELECT strlen(" + sql.get() + ")").isPresent())
        || SyntaxTrees.containsNode(expression, FunctionKinds.getKinds(session)::isVolatile)) {
      return Optional.empty();
    }
    String query =
        "SELECT text::VARCHAR FROM (SELECT %s AS text) WHERE strlen(text) <= %d LIMIT 2"
            .formatted(sql.get(), StatementGuard.MAX_STATEMENT_LENGTH);
    return ParameterInference.tryProbe(() -> session.readTextRows(query, List.of()))
        .filter(rows -> rows.size() == 1)
        .map(rows -> rows.getFirst().getFirst());
  }
}
