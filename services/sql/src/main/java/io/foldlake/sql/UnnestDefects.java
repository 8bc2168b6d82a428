package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasType;

import com.fasterxml.jackson.databind.JsonNode;

/** Refuses the uses of {@code unnest} that DuckDB binds to a wrong plan. */
final class UnnestDefects {
  private UnnestDefects() {}

  /** Takes a node of the {@link BoundPlan} of a statement with unnest. Throws INVALID_ARGUMENT. */
  static void checkOperator(JsonNode node) {
    if (omitsDistinctColumns(node)) {
      throw DefectGuard.createError(
          "SELECT DISTINCT with unnest of a struct",
          "write SELECT DISTINCT * FROM (SELECT unnest(...) ...)");
    }
    if (unnestsDecorrelatedAggregate(node)) {
      throw DefectGuard.createError(
          "unnest over an aggregate in a correlated scalar subquery",
          "return the list from the subquery, and unnest it outside");
    }
  }

  /** DuckDB counts the columns to compare before it expands a struct into its fields. */
  private static boolean omitsDistinctColumns(JsonNode node) {
    JsonNode columns = node.at("/children/0/expressions");
    return node.path("distinct_type").asText().equals("DISTINCT")
        && node.path("distinct_targets").size() < columns.size()
        && columns
            .valueStream()
            .limit(node.path("distinct_targets").size())
            .anyMatch(column -> BoundPlan.getFunctionName(column).startsWith("struct_extract"));
  }

  /**
   * DuckDB inner-joins the correlated values with an ungrouped aggregate, which omits the row for
   * an empty input. That is right for unnest of a null column, but not of a list that is built from
   * it.
   */
  private static boolean unnestsDecorrelatedAggregate(JsonNode join) {
    if (!join.path("join_type").asText().equals("SINGLE")) {
      return false;
    }
    boolean unnestsExpression = false;
    JsonNode node = join.at("/children/1");
    for (; node.path("children").size() == 1; node = node.at("/children/0")) {
      unnestsExpression |=
          hasType(node, "LOGICAL_UNNEST")
              && node.path("expressions")
                  .valueStream()
                  .anyMatch(unnest -> !hasType(unnest.path("child"), "BOUND_REF"));
    }
    return unnestsExpression
        && node.path("join_type").asText().equals("INNER")
        && hasType(node.at("/children/1"), "LOGICAL_AGGREGATE_AND_GROUP_BY");
  }
}
