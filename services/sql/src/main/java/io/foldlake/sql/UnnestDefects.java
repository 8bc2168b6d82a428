package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;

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
          "unnest over an aggregate in a correlated scalar subquery or a LEFT JOIN LATERAL",
          "return the list from the subquery, and unnest it outside");
    }
  }

  /** Returns whether a node of a {@link BoundPlan} is a column from unnest of a struct. */
  static boolean isExpandedField(JsonNode node) {
    return BoundPlan.getFunctionName(node).startsWith("struct_extract")
        && node.has("alias")
        && !node.has("query_location");
  }

  /**
   * Takes the syntax tree of a statement with unnest of a struct. DuckDB resolves some sort keys to
   * an index in the select list, and does not add the columns of an earlier unnest to it.
   */
  static void checkSortKeys(JsonNode tree) {
    if (SyntaxTrees.containsNode(tree, UnnestDefects::hasShiftedSortKey)) {
      throw DefectGuard.createError(
          "beside unnest of a struct, ORDER BY or DISTINCT ON of #n or a name with COLLATE, or ORDER BY"
              + " after a set operation of anything but a result column's name or position,",
          "write SELECT * FROM (SELECT unnest(...) ...) ORDER BY ...");
    }
  }

  private static boolean hasShiftedSortKey(JsonNode query) {
    return query
        .path("modifiers")
        .valueStream()
        .flatMap(modifier ->
            Stream.concat(
                modifier.path("orders").valueStream().map(order -> order.path("expression")),
                modifier.path("distinct_on_targets").valueStream()))
        .anyMatch(key ->
            listItemsAfterUnnest(query).anyMatch(item -> isShiftedReference(query, key, item)));
  }

  private static boolean isShiftedReference(JsonNode query, JsonNode key, JsonNode item) {
    boolean isCollated = SyntaxTrees.hasClass(key, "COLLATE");
    JsonNode operand = isCollated ? key.path("child") : key;
    List<String> keyPath = SchemaNames.foldPath(operand.path("column_names"));
    List<String> itemPath = SchemaNames.foldPath(item.path("column_names"));
    String columnName = itemPath.isEmpty() ? "" : itemPath.getLast();
    boolean isResultName =
        keyPath.equals(List.of(SyntaxTrees.foldCase(item.path("alias").asText(columnName))));
    boolean isStar = SyntaxTrees.containsNode(item, node -> SyntaxTrees.hasClass(node, "STAR"));
    if (hasType(query, "SELECT_NODE")) {
      return SyntaxTrees.hasClass(operand, "POSITIONAL_REFERENCE")
          || (isCollated && (isResultName || (isStar && keyPath.size() == 1)));
    }
    return !isResultName
        && !SyntaxTrees.hasClass(operand, "CONSTANT")
        && !SyntaxTrees.hasClass(operand, "STAR")
        && (isStar
            ? keyPath.size() != 1
            : operand.path("class").equals(item.path("class"))
                && (keyPath.isEmpty() || keyPath.getLast().equals(columnName)));
  }

  /** Returns the select items of {@code query}, or of its operands, that follow an unnest. */
  private static Stream<JsonNode> listItemsAfterUnnest(JsonNode query) {
    if (hasType(query, "SET_OPERATION_NODE")) {
      return Stream.concat(
              Stream.of(query.path("left"), query.path("right")),
              query.path("children").valueStream())
          .flatMap(UnnestDefects::listItemsAfterUnnest);
    }
    return query
        .path("select_list")
        .valueStream()
        .dropWhile(item -> !SyntaxTrees.getFunctionName(item).matches("un(nest|list)"))
        .skip(1);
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
    String joinType = join.path("join_type").asText();
    if (!joinType.equals("SINGLE") && !joinType.equals("LEFT")) {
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
        && (joinType.equals("SINGLE") || joinsCorrelatedValues(node))
        && node.path("join_type").asText().equals("INNER")
        && hasType(node.at("/children/1"), "LOGICAL_AGGREGATE_AND_GROUP_BY");
  }

  /** DuckDB reads the distinct correlated values from a CTE, and matches their nulls too. */
  private static boolean joinsCorrelatedValues(JsonNode join) {
    return hasType(join.at("/children/0"), "LOGICAL_CTE_REF")
        && join.at("/conditions/0/comparison").asText().equals("COMPARE_NOT_DISTINCT_FROM");
  }
}
