package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasClass;
import static io.foldlake.sql.SyntaxTrees.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import io.foldlake.table.scan.ScanPlan;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a {@code SELECT} that needs only the first rows of its table in an order of columns.
 */
final class TopNFinder {
  /** Each stream of each owner keeps and sends this many rows. */
  private static final int MAX_ROW_COUNT = 20_000;

  private TopNFinder() {}

  /** {@code select} does not aggregate. */
  static ScanPlan.@Nullable TopN findTopN(JsonNode select, TableScope scope) {
    JsonNode modifiers = select.path("modifiers");
    JsonNode limit = modifiers.path(1);
    int limitCount = SyntaxTrees.findSmallInteger(limit.path("limit"));
    int offsetCount =
        limit.path("offset").isNull() ? 0 : SyntaxTrees.findSmallInteger(limit.path("offset"));
    JsonNode items = select.path("select_list");
    if (modifiers.size() != 2
        || !hasType(modifiers.path(0), "ORDER_MODIFIER")
        || !limit.path("limit_type").asText().equals("ROW_COUNT")
        || limitCount < 1
        || offsetCount < 0
        || limitCount + offsetCount > MAX_ROW_COUNT
        || !select.path("aggregate_handling").asText().equals("STANDARD_HANDLING")
        || !select.path("having").isNull()
        || !select.path("qualify").isNull()
        || containsNode(items, node -> !isPlainStar(node) && !scope.isPlainNode(node))) {
      return null;
    }
    List<ScanPlan.SortKey> keys = new ArrayList<>();
    for (JsonNode order : modifiers.at("/0/orders")) {
      int index = scope.findColumn(resolveOrder(order.path("expression"), items));
      if (index < 0 || !hasStoredOrder(scope.getColumns().get(index).type())) {
        return null;
      }
      keys.add(
          new ScanPlan.SortKey(
              index,
              hasType(order, "DESCENDING"),
              order.path("null_order").asText().equals("NULLS FIRST")));
    }
    return new ScanPlan.TopN(keys, limitCount + offsetCount);
  }

  /** Returns whether DuckDB orders the values as their stored numbers or bytes. */
  private static boolean hasStoredOrder(ColumnType type) {
    return type.isStoredAsLong()
        || EnumSet.of(Kind.STRING, Kind.BINARY, Kind.DECIMAL, Kind.UUID).contains(type.kind());
  }

  /** Returns whether {@code node} is a star that neither renames nor replaces a column. */
  private static boolean isPlainStar(JsonNode node) {
    return hasClass(node, "STAR")
        && !node.path("columns").asBoolean()
        && node.path("replace_list").isEmpty()
        && node.path("rename_list").isEmpty();
  }

  /** Returns the select item that a position or an alias names, or else {@code expression}. */
  private static JsonNode resolveOrder(JsonNode expression, JsonNode items) {
    int position = SyntaxTrees.findSmallInteger(expression);
    if (position > 0 && !containsNode(items, node -> hasClass(node, "STAR"))) {
      return items.path(position - 1);
    }
    JsonNode path = expression.path("column_names");
    List<JsonNode> namedItems =
        items
            .valueStream()
            .filter(item ->
                path.size() == 1
                    && foldCase(item.path("alias").asText())
                        .equals(foldCase(path.path(0).asText())))
            .toList();
    return switch (namedItems.size()) {
      case 0 -> expression;
      case 1 -> namedItems.getFirst();
      default -> MissingNode.getInstance();
    };
  }
}
