package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasClass;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the terms of GROUP BY that DuckDB resolves wrongly, in a select node of a syntax tree. */
final class GroupingDefects {
  private GroupingDefects() {}

  static boolean groupsByPositionAndAlias(JsonNode select) {
    JsonNode terms = select.path("group_expressions");
    return terms
        .valueStream()
        .map(term -> select.path("select_list").path(SyntaxTrees.findSmallInteger(term) - 1))
        .anyMatch(item -> terms.valueStream().anyMatch(term -> isAliasOf(term, item)));
  }

  /**
   * Makes the grouping sets of a select node refer to one term for all spellings of an expression.
   * DuckDB takes two spellings for two groups, of which a set lacks one.
   */
  static void mergeEqualTerms(ObjectNode select) {
    if (select.path("group_sets").size() < 2) {
      return;
    }
    List<JsonNode> terms = select.path("group_expressions").valueStream().toList();
    List<JsonNode> keys = terms.stream().map(term -> normalizeTerm(select, term)).toList();
    List<JsonNode> distinctKeys = keys.stream().distinct().toList();
    if (distinctKeys.size() == keys.size()) {
      return;
    }
    // The parser numbers the terms in the order of their first use.
    List<JsonNode> usedKeys = new ArrayList<>();
    List<JsonNode> sets = select.path("group_sets").valueStream().toList();
    ArrayNode mergedSets = select.putArray("group_sets");
    for (JsonNode set : sets) {
      List<JsonNode> setKeys = set.valueStream().map(index -> keys.get(index.asInt())).toList();
      setKeys.stream().distinct().filter(key -> !usedKeys.contains(key)).forEach(usedKeys::add);
      ArrayNode indexes = mergedSets.addArray();
      setKeys.stream().map(usedKeys::indexOf).distinct().sorted().forEach(indexes::add);
    }
    ArrayNode mergedTerms = select.putArray("group_expressions");
    usedKeys.forEach(key -> mergedTerms.add(findExpression(select, terms.get(keys.indexOf(key)))));
  }

  private static JsonNode findExpression(JsonNode select, JsonNode term) {
    JsonNode items = select.path("select_list");
    JsonNode item = items.path(SyntaxTrees.findSmallInteger(term) - 1);
    return item.isMissingNode()
            || hasClass(item, "CONSTANT")
            || containsNode(items, node -> hasClass(node, "STAR"))
        ? term
        : item.<ObjectNode>deepCopy().put("alias", "");
  }

  /** Returns the expression in lower case, without the table names that do not change it. */
  private static JsonNode normalizeTerm(JsonNode select, JsonNode term) {
    JsonNode expression = findExpression(select, term).deepCopy();
    List<String> tableNames = listTableNames(select.path("from_table"));
    // A name without its table is unambiguous, but two table names can tell two columns apart.
    List<List<String>> paths = new ArrayList<>();
    SyntaxTrees.visitObjects(
        select.path("group_expressions"),
        node -> paths.add(SchemaNames.foldPath(node.path("column_names"))));
    SyntaxTrees.visitObjects(
        expression,
        node -> {
          if (hasClass(node, "COLUMN_REF")) {
            List<String> path = SchemaNames.foldPath(node.path("column_names"));
            boolean isRedundant =
                path.size() > 1
                    && tableNames.contains(path.getFirst())
                    && (tableNames.size() == 1 || paths.contains(path.subList(1, path.size())));
            ArrayNode names = node.putArray("column_names");
            path.stream().skip(isRedundant ? 1 : 0).forEach(names::add);
          }
        });
    return expression;
  }

  /** Returns nothing for a join with USING, whose column without a table name is another. */
  private static List<String> listTableNames(JsonNode source) {
    if (!SyntaxTrees.hasType(source, "JOIN")) {
      String alias = source.path("alias").asText();
      return List.of(foldCase(alias.isEmpty() ? source.path("table_name").asText() : alias));
    }
    List<String> left = listTableNames(source.path("left"));
    List<String> right = listTableNames(source.path("right"));
    return left.isEmpty()
            || right.isEmpty()
            || !source.path("using_columns").isEmpty()
            || source.path("ref_type").asText().equals("NATURAL")
        ? List.of()
        : Stream.concat(left.stream(), right.stream()).toList();
  }

  /** Throws INVALID_ARGUMENT if a node of a {@link BoundPlan} still has two such groups. */
  static void checkGroups(JsonNode node) {
    List<JsonNode> groups =
        node.path("groups").valueStream().filter(group -> !isConstantGroup(group)).toList();
    if (node.path("grouping_sets").size() > 1
        && groups.stream().map(BoundPlan::getDigest).distinct().count() < groups.size()) {
      throw DefectGuard.createError(
          "two spellings of one column in GROUPING SETS, ROLLUP or CUBE",
          "use only its position, its alias or its expression");
    }
  }

  /** Two select items with the same constant are two columns. */
  private static boolean isConstantGroup(JsonNode group) {
    return BoundPlan.isCast(group)
        ? isConstantGroup(group.at("/children/0"))
        : BoundPlan.isConstant(group);
  }

  private static boolean isAliasOf(JsonNode term, JsonNode item) {
    return SchemaNames.foldPath(term.path("column_names"))
        .equals(List.of(foldCase(item.path("alias").asText())));
  }

  /** DuckDB names a select item that is grouped by its position or alias after its group index. */
  static boolean hasNameOfGroupIndex(JsonNode select) {
    JsonNode terms = select.path("group_expressions");
    List<String> indexes = IntStream.range(0, terms.size()).mapToObj(Integer::toString).toList();
    return !indexes.isEmpty()
        && containsNode(
            select,
            node ->
                hasClass(node, "COLUMN_REF")
                    && indexes.contains(node.at("/column_names/0").asText()))
        && containsNode(
            select.path("select_list"),
            node ->
                indexes.contains(node.path("alias").asText())
                    || indexes.contains(node.at("/lhs/column_names/0").asText()));
  }
}
