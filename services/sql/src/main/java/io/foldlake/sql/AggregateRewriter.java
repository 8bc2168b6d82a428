package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasClass;
import static io.foldlake.sql.SyntaxTrees.hasType;
import static io.foldlake.sql.SyntaxTrees.replaceNode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanOutput.Function;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes an aggregating {@code SELECT} read partial aggregates in place of rows. Each aggregate must
 * either combine partial ones, or not depend on how often a row occurs.
 */
final class AggregateRewriter {
  /** The aggregates that ignore duplicates, with the most arguments for which they do. */
  private static final Map<String, Integer> IDEMPOTENT_AGGREGATES =
      Map.of(
          "min",
          1,
          "max",
          1,
          "any_value",
          1,
          "approx_count_distinct",
          1,
          "bool_and",
          1,
          "bool_or",
          1,
          "arg_min",
          2,
          "arg_max",
          2,
          "min_by",
          2,
          "max_by",
          2);

  private static final Set<String> DAY_PARTS = Set.of("day", "week", "month", "quarter", "year");

  /** DuckDB rounds a finer timestamp to microseconds first, which can change its day. */
  private static final int MAX_ROUNDED_SCALE = 6;

  private final SyntaxTrees trees;
  private final FunctionKinds functions;
  private final TableScope scope;
  private final boolean isUtc;
  private final Set<String> aliases = new HashSet<>();

  AggregateRewriter(SyntaxTrees trees, FunctionKinds functions, TableScope scope, boolean isUtc) {
    this.isUtc = isUtc;
    this.trees = trees;
    this.functions = functions;
    this.scope = scope;
  }

  /** Returns whether the result of {@code select} has a row for each group or distinct row. */
  boolean isAggregating(JsonNode select) {
    if (!select.path("group_sets").isEmpty()
        || TableScope.listClauses(select)
            .anyMatch(clause -> containsNode(clause, functions::isAggregate))) {
      return true;
    }
    boolean isDistinct =
        select
                .path("modifiers")
                .valueStream()
                .anyMatch(modifier -> hasType(modifier, "DISTINCT_MODIFIER"))
            || (select.path("aggregate_handling").asText().equals("FORCE_AGGREGATES")
                && select
                    .path("select_list")
                    .valueStream()
                    .anyMatch(item -> scope.findColumn(item) >= 0));
    return isDistinct
        && TableScope.listClauses(select)
            .noneMatch(clause -> containsNode(clause, node -> hasClass(node, "WINDOW")));
  }

  /** Changes {@code select}, and returns false if it must then be discarded. */
  boolean rewriteSelect(ObjectNode select) {
    JsonNode originalItems = select.path("select_list").deepCopy();
    originalItems.forEach(item -> aliases.add(foldCase(item.path("alias").asText())));
    if (!TableScope.listClauses(select).allMatch(this::rewriteExpression)) {
      return false;
    }
    for (int index = 0; index < originalItems.size(); index++) {
      JsonNode original = originalItems.path(index);
      ObjectNode item = (ObjectNode) select.path("select_list").path(index);
      if (!item.equals(original)) {
        String alias = original.path("alias").asText();
        item.put("alias", alias.isEmpty() ? trees.formatExpression(original) : alias);
      }
    }
    return true;
  }

  private boolean rewriteExpression(JsonNode node) {
    if (functions.isAggregate(node)) {
      return rewriteAggregate((ObjectNode) node);
    }
    if (hasType(node, "ORDER_MODIFIER") && isOrderByAll(node.path("orders"))) {
      return true;
    }
    // A window is computed from the groups.
    if (hasClass(node, "WINDOW") ? SyntaxTrees.isQualifiedCall(node) : !scope.isPlainNode(node)) {
      return false;
    }
    roundTimestamp(node);
    return node.valueStream().allMatch(this::rewriteExpression);
  }

  private static boolean isOrderByAll(JsonNode orders) {
    JsonNode star = orders.at("/0/expression");
    return orders.size() == 1
        && star.path("columns").asBoolean()
        && star.path("expr").isNull()
        && star.valueStream().allMatch(JsonNode::isEmpty);
  }

  /**
   * Lets the owners group by the day or hour of a timestamp of which {@code node} needs no more.
   */
  private void roundTimestamp(JsonNode node) {
    String name = SyntaxTrees.getFunctionName(node);
    List<JsonNode> arguments = SyntaxTrees.listArguments(node);
    String part = "";
    JsonNode operand = node.path("child");
    if (hasClass(node, "CAST")
        && foldCase(node.at("/type_expr/type_name").asText()).equals("date")) {
      part = "day";
    } else if (hasClass(node, "FUNCTION") && !arguments.isEmpty() && arguments.size() <= 2) {
      boolean namesPart =
          arguments.size() == 2 && (name.equals("date_trunc") || name.equals("date_part"));
      part =
          namesPart
              ? foldCase(arguments.getFirst().at("/literal/text").asText())
              : arguments.size() == 1 ? name : "";
      operand = arguments.getLast();
    }
    int index = scope.findColumn(operand);
    if (index < 0 || !(DAY_PARTS.contains(part) || part.equals("hour"))) {
      return;
    }
    ColumnDefinition column = scope.getColumns().get(index);
    if (Function.DAY.acceptsType(column.type())
        && column.type().scale() <= MAX_ROUNDED_SCALE
        && (isUtc || column.type().timeZone() == null)
        && !aliases.contains(foldCase(column.name()))) {
      Function function = part.equals("hour") ? Function.HOUR : Function.DAY;
      replaceNode((ObjectNode) operand, scope.addOutput(new ScanOutput(function, index)));
    }
  }

  private boolean rewriteAggregate(ObjectNode call) {
    // An aggregate of an outer query's columns belongs to that query.
    if (call.path("export_state").asBoolean()
        || SyntaxTrees.isQualifiedCall(call)
        || !call.valueStream().allMatch(scope::isRowExpression)) {
      return false;
    }
    String name = SyntaxTrees.getFunctionName(call);
    List<JsonNode> arguments = SyntaxTrees.listArguments(call);
    if (call.path("distinct").asBoolean()) {
      return true;
    }
    JsonNode combination =
        arguments.size() > 1 || !call.at("/order_bys/orders").isEmpty()
            ? null
            : combineAggregate(
                call, name, arguments.isEmpty() ? trees.createInteger(1) : arguments.getFirst());
    if (combination == null) {
      return arguments.size() <= IDEMPOTENT_AGGREGATES.getOrDefault(name, -1);
    }
    replaceNode(call, combination);
    return true;
  }

  /** Returns an expression of the type of {@code call} on partial aggregates, if there is one. */
  private @Nullable JsonNode combineAggregate(ObjectNode call, String name, JsonNode argument) {
    return switch (name) {
      case "count", "count_star" ->
          trees.createExpression(
              "CAST(coalesce($1, 0) AS BIGINT)", createCall(call, "sum", countValues(argument)));
      case "sum" -> combineSum(call, argument);
      case "avg", "mean" -> combineAverage(call, argument);
      case "min", "max" -> {
        JsonNode extreme = findOutput(name.equals("min") ? Function.MIN : Function.MAX, argument);
        yield extreme == null ? null : createCall(call, name, extreme);
      }
      default -> null;
    };
  }

  private JsonNode countValues(JsonNode argument) {
    JsonNode count = findOutput(Function.COUNT, argument);
    return count != null
        ? count
        : trees.createExpression(
            "CASE WHEN $1 IS NULL THEN 0 ELSE $2 END",
            argument,
            scope.addOutput(ScanOutput.ROW_COUNT));
  }

  private @Nullable JsonNode combineSum(ObjectNode call, JsonNode argument) {
    ObjectNode terms = argument.deepCopy();
    Set<ColumnType> types = new HashSet<>();
    if (!replaceTerms(terms, types) || types.size() > 1) {
      return null;
    }
    JsonNode sum = createCall(call, "sum", terms);
    return types.stream()
            .anyMatch(type -> type.isFloatingPoint() || type.kind() == ColumnType.Kind.DECIMAL)
        ? sum
        : trees.createExpression("CAST($1 AS HUGEINT)", sum);
  }

  /** Replaces a column, a small integer or each result of a CASE of those by its partial sum. */
  private boolean replaceTerms(ObjectNode term, Set<ColumnType> types) {
    if (hasClass(term, "CASE")) {
      JsonNode otherwise = term.path("else_expr");
      return term.path("case_checks")
              .valueStream()
              .allMatch(check -> replaceTerms((ObjectNode) check.path("then_expr"), types))
          && (otherwise.equals(trees.createExpression("NULL"))
              || replaceTerms((ObjectNode) otherwise, types));
    }
    if (SyntaxTrees.findSmallInteger(term) >= 0) {
      replaceNode(
          term, trees.createExpression("$1 * $2", scope.addOutput(ScanOutput.ROW_COUNT), term));
      return true;
    }
    JsonNode sum = findOutput(Function.SUM, term);
    if (sum != null) {
      types.add(getType(term));
      replaceNode(term, sum);
    }
    return sum != null;
  }

  /** Divides integers, so that only the quotient is rounded. */
  private @Nullable JsonNode combineAverage(ObjectNode call, JsonNode argument) {
    JsonNode exactSum = findOutput(Function.UNSCALED_SUM, argument);
    JsonNode sum = exactSum != null ? exactSum : findOutput(Function.SUM, argument);
    return sum == null
        ? null
        : trees.createExpression(
            (exactSum == null ? "$1" : "CAST($1 AS HUGEINT)") + " / ($2 * $3)",
            createCall(call, "sum", sum),
            createCall(call, "sum", countValues(argument)),
            trees.createInteger(Math.powExact(10L, getType(argument).scale())));
  }

  private ColumnType getType(JsonNode reference) {
    return scope.getColumns().get(scope.findColumn(reference)).type();
  }

  /** Returns a column with {@code function} of {@code argument}, if the owners can compute it. */
  private @Nullable JsonNode findOutput(Function function, JsonNode argument) {
    int index = scope.findColumn(argument);
    return index >= 0 && function.acceptsType(getType(argument))
        ? scope.addOutput(new ScanOutput(function, index))
        : null;
  }

  /** Returns a call with the FILTER clause of {@code original}. */
  private static JsonNode createCall(ObjectNode original, String name, JsonNode argument) {
    return SyntaxTrees.createCall(original, name, List.of(argument));
  }
}
