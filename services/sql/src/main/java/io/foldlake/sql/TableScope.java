package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasClass;
import static io.foldlake.sql.SyntaxTrees.hasType;
import static io.foldlake.sql.SyntaxTrees.replaceNode;
import static io.foldlake.sql.SyntaxTrees.visitObjects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanOutput.Function;
import io.foldlake.table.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of a {@code SELECT} on one table, and the columns that a rewrite adds to that table.
 */
final class TableScope {
  /** The types of expression that see only the values of their operands, with all comparisons. */
  private static final Set<String> PLAIN_TYPES =
      Set.of(
          "ARRAY_CONSTRUCTOR",
          "ARRAY_EXTRACT",
          "ARRAY_SLICE",
          "CASE_EXPR",
          "COLLATE",
          "CONJUNCTION_AND",
          "CONJUNCTION_OR",
          "GROUPING_FUNCTION",
          "OPERATOR_CAST",
          "OPERATOR_COALESCE",
          "OPERATOR_IS_NOT_NULL",
          "OPERATOR_IS_NULL",
          "OPERATOR_NOT",
          "OPERATOR_TRY",
          "STRUCT_EXTRACT",
          "TYPE",
          "VALUE_CONSTANT",
          "VALUE_PARAMETER");

  /** The parser takes these for columns. */
  private static final Set<String> VALUE_FUNCTIONS =
      Set.of("current_date", "current_time", "current_timestamp", "localtime", "localtimestamp");

  private final SyntaxTrees trees;
  private final FunctionKinds functions;
  private final String alias;
  private final List<ColumnDefinition> columns;
  private final List<String> foldedNames;
  private final List<Reduction.ExtraColumn> extraColumns = new ArrayList<>();

  TableScope(
      SyntaxTrees trees, FunctionKinds functions, String alias, List<ColumnDefinition> columns) {
    this.trees = trees;
    this.functions = functions;
    this.alias = foldCase(alias);
    this.columns = columns;
    foldedNames = columns.stream().map(column -> foldCase(column.name())).toList();
  }

  /** Returns the expressions of a select node other than its WHERE clause. */
  static Stream<JsonNode> listClauses(JsonNode select) {
    return Stream.of("select_list", "group_expressions", "having", "qualify", "modifiers")
        .map(select::path);
  }

  boolean hasDistinctNames() {
    return Set.copyOf(foldedNames).size() == foldedNames.size();
  }

  List<ColumnDefinition> getColumns() {
    return columns;
  }

  /** Returns the index of the table's column that {@code node} refers to, or else -1. */
  int findColumn(JsonNode node) {
    JsonNode path = node.path("column_names");
    boolean isOwn =
        path.size() == 1 || (path.size() == 2 && foldCase(path.path(0).asText()).equals(alias));
    return hasClass(node, "COLUMN_REF") && isOwn
        ? foldedNames.indexOf(foldCase(path.path(path.size() - 1).asText()))
        : -1;
  }

  /**
   * Returns whether {@code node}, apart from its children, is a function of single values of one
   * row, and sees no other columns than it names.
   */
  boolean isPlainNode(JsonNode node) {
    if (hasClass(node, "COLUMN_REF")) {
      return findColumn(node) >= 0 || !foldCase(node.at("/column_names/0").asText()).equals(alias);
    }
    if (hasClass(node, "FUNCTION")) {
      return functions.isPureScalar(node) && !SyntaxTrees.isQualifiedCall(node);
    }
    String type = node.path("type").asText();
    return !node.has("class") || type.startsWith("COMPARE_") || PLAIN_TYPES.contains(type);
  }

  /**
   * Returns whether {@code select} has a name that an added column could hide, or an alias that
   * hides a value such as {@code current_date}.
   */
  static boolean hasReservedName(JsonNode select) {
    return containsNode(select, node -> node.at("/column_names/0").asText().startsWith("_"))
        || select
            .path("select_list")
            .valueStream()
            .anyMatch(item -> VALUE_FUNCTIONS.contains(foldCase(item.path("alias").asText())));
  }

  /** Returns whether an expression depends only on constants and the columns of the table's row. */
  boolean isRowExpression(JsonNode expression) {
    return !containsNode(
        expression,
        node ->
            !isPlainNode(node)
                || (hasClass(node, "COLUMN_REF")
                    && findColumn(node) < 0
                    && !VALUE_FUNCTIONS.contains(foldCase(node.at("/column_names/0").asText()))));
  }

  /** Returns a reference to a column that has {@code output}. */
  ObjectNode addOutput(ScanOutput output) {
    return addColumn(output.function().name().toLowerCase(Locale.ROOT), output, false);
  }

  private ObjectNode addColumn(String role, ScanOutput output, boolean isFilterColumn) {
    // No column of a table starts with an underscore.
    String name =
        "_"
            + role
            + (output.function() == Function.ROW_COUNT
                ? ""
                : ":" + columns.get(output.columnIndex()).name());
    var column = new Reduction.ExtraColumn(name, output, isFilterColumn);
    if (!extraColumns.contains(column)) {
      extraColumns.add(column);
    }
    return trees.createColumnReference(name);
  }

  /**
   * Makes a WHERE clause, which is a row expression, read filter columns. An upper bound gets a
   * column of its own: DuckDB would join it with a lower bound into a range that does not tell
   * whether its bounds are strict.
   */
  void rewriteFilter(JsonNode predicate, RangeBounds bounds) {
    visitObjects(
        predicate,
        node -> {
          if (hasClass(node, "BETWEEN")
              && findColumn(node.path("input")) >= 0
              && bounds.canSplitRange(node)) {
            replaceNode(
                node,
                trees.createExpression(
                    "$1 >= $2 AND $1 <= $3",
                    node.path("input"),
                    node.path("lower"),
                    node.path("upper")));
          }
        });
    visitObjects(
        predicate,
        node -> {
          String type = node.path("type").asText();
          if (type.startsWith("COMPARE_LESSTHAN")) {
            copyColumn("upper", node.path("left"));
          } else if (type.startsWith("COMPARE_GREATERTHAN")) {
            copyColumn("upper", node.path("right"));
          }
        });
    visitObjects(predicate, node -> copyColumn("where", node));
    visitObjects(predicate, TableScope::flattenConjunction);
  }

  private void copyColumn(String role, JsonNode node) {
    int index = findColumn(node);
    if (index >= 0) {
      replaceNode((ObjectNode) node, addColumn(role, new ScanOutput(Function.VALUE, index), true));
    }
  }

  /** Gives a conjunction the form that the parser would. */
  private static void flattenConjunction(ObjectNode node) {
    if (hasType(node, "CONJUNCTION_AND")) {
      List<JsonNode> children =
          node.path("children")
              .valueStream()
              .flatMap(child ->
                  hasType(child, "CONJUNCTION_AND")
                      ? child.path("children").valueStream()
                      : Stream.of(child))
              .toList();
      node.putArray("children").addAll(children);
    }
  }

  Reduction createReduction(ScanPlan.@Nullable TopN topN) {
    return new Reduction(columns, List.copyOf(extraColumns), topN);
  }
}
