package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasClass;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.stream.IntStream;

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

  /** DuckDB takes two spellings of a select item for two groups, of which each set lacks one. */
  static boolean hasTwoSpellingsInSets(JsonNode select) {
    JsonNode terms = select.path("group_expressions");
    JsonNode items = select.path("select_list");
    return select.path("group_sets").size() > 1
        && IntStream.range(0, items.size())
            .anyMatch(index ->
                terms.valueStream().filter(term -> refersToItem(term, items, index)).count() > 1);
  }

  private static boolean refersToItem(JsonNode term, JsonNode items, int index) {
    ObjectNode expression = items.path(index).deepCopy();
    return SyntaxTrees.findSmallInteger(term) == index + 1
        || isAliasOf(term, expression)
        || SyntaxTrees.equalsIgnoringLocations(term, expression.without("alias"));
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
