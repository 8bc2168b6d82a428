package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.getFunctionName;
import static io.foldlake.sql.SyntaxTrees.hasClass;
import static io.foldlake.sql.SyntaxTrees.hasType;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Refuses the constructs for which DuckDB returns wrong rows under every usable setting.
 * DefectGuardTest fails for a construct once the bundled DuckDB evaluates it correctly.
 */
final class DefectGuard {
  /** A statement has the defect if each of {@code conditions} holds for a node of its tree. */
  private record Defect(String construct, String remedy, List<Predicate<JsonNode>> conditions) {}

  /** The collation of a language only orders strings, and starts_with ignores it too. */
  private static final Predicate<String> IS_FOLDING_COLLATION =
      Pattern.compile("(?i)nocase|noaccent|nfc").asPredicate();

  private static final Set<String> UNCOLLATED_FUNCTIONS = Set.of("ends_with", "suffix", "prefix");

  /** The plan shows inherited collations, but lacks a constant call that is another's argument. */
  private static final Defect IGNORED_COLLATION =
      new Defect(
          "an argument of ends_with, suffix or prefix with the collation NOCASE, NOACCENT or NFC",
          "write ends_with(lower(x) COLLATE C, ...), or use LIKE",
          List.of(DefectGuard::hasCollatedArgument));

  private static final List<Defect> DEFECTS =
      List.of(
          new Defect(
              "a call in catalog=system of a function that Foldlake corrects",
              "omit the catalog",
              List.of(DefectGuard::bypassesMacro)),
          new Defect(
              "an inequality with ANY or ALL in a statement with COLLATE",
              "use EXISTS",
              List.of(DefectGuard::isQuantifiedInequality, node -> hasClass(node, "COLLATE"))),
          new Defect(
              "GROUP BY with both the position and the alias of one column",
              "use only one of them",
              List.of(GroupingDefects::groupsByPositionAndAlias)),
          new Defect(
              "a reference to an alias or lambda parameter that is a number below the count of GROUP BY terms",
              "rename it",
              List.of(GroupingDefects::hasNameOfGroupIndex)),
          new Defect(
              "a repeated empty grouping set",
              "use UNION ALL",
              List.of(node ->
                  node.path("group_sets").valueStream().filter(JsonNode::isEmpty).count() > 1)),
          new Defect(
              "ORDER BY in the arguments of rank or percent_rank, or of lead or lag with IGNORE NULLS",
              "move it to the OVER clause",
              List.of(DefectGuard::hasDefectiveArgumentOrder)),
          new Defect(
              "arg_min_nulls_last or arg_max_nulls_last",
              "use first(value ORDER BY key NULLS LAST)",
              List.of(node -> isCallOf(node, "arg_min_nulls_last", "arg_max_nulls_last"))),
          new Defect(
              "LIMIT over a set operation in the recursive term of WITH RECURSIVE",
              "use QUALIFY row_number() OVER (ORDER BY ...) <= n",
              List.of(DefectGuard::limitsRecursiveUnion)),
          new Defect(
              "COLUMNS with a lambda over a FULL JOIN with USING or NATURAL",
              "list the columns, or move the join to a subquery",
              List.of(DefectGuard::filtersColumnsOfFullJoin)),
          new Defect(
              "random() in several operands of AND or OR",
              "use one call",
              List.of(node ->
                  hasClass(node, "CONJUNCTION")
                      && node.path("children")
                              .valueStream()
                              .filter(child -> containsCall(child, "random"))
                              .count()
                          > 1)),
          new Defect(
              "random() in a WHERE clause over unnest in a select list",
              "move unnest to the FROM clause",
              List.of(DefectGuard::samplesUnnestedRows)),
          new Defect(
              "strptime with a list of formats of which only some have %z, or only some %Z,",
              "use coalesce of a try_strptime for each format",
              List.of(DefectGuard::mixesZonedFormats)),
          IGNORED_COLLATION,
          new Defect(
              "list or string_agg with DISTINCT in a statement with the collation NOCASE, NOACCENT or NFC",
              "aggregate a subquery with SELECT DISTINCT",
              List.of(DefectGuard::collectsDistinctValues, DefectGuard::hasFoldingCollation)),
          new Defect(
              "a struct field with the collation NOCASE, NOACCENT or NFC",
              "apply COLLATE where the field is compared",
              List.of(DefectGuard::hasCollatedField)),
          new Defect(
              "an equality of a column and random() in WHERE or ON",
              "compute the random value in a MATERIALIZED subquery",
              List.of(DefectGuard::equatesColumnWithRandom)),
          new Defect(
              "regexp_extract with a list of names and the option k",
              "extract each group by its index",
              List.of(DefectGuard::keepsInputForNamedGroups)),
          new Defect(
              "COLUMNS of an expression over a qualified star",
              "list the columns, or apply COLUMNS in a subquery of that table",
              List.of(DefectGuard::computesColumnsOfQualifiedStar)),
          new Defect(
              "an aggregate of the first n values in USING KEY",
              "aggregate the result of the recursion",
              List.of(DefectGuard::hasRankedKeyAggregate)),
          new Defect(
              "a recurring table in a nested recursion",
              "move the inner WITH RECURSIVE to the top level",
              List.of(DefectGuard::nestsRecurringTable)),
          new Defect(
              "JOIN BY (TYPE MARK)",
              "use EXISTS, IN or ANY",
              List.of(node -> node.path("join_type").asText().equals("MARK"))),
          new Defect(
              "constant_or_null or remap_struct",
              "use CASE or struct_pack",
              List.of(node -> isCallOf(node, "constant_or_null", "remap_struct"))),
          new Defect(
              "ORDER BY ... DESC in the arguments of quantile, or of quantile_cont or quantile_disc of another expression,",
              "use percentile_cont or percentile_disc with WITHIN GROUP",
              List.of(DefectGuard::hasDefectiveQuantileOrder)));

  private DefectGuard() {}

  /** Throws INVALID_ARGUMENT if the syntax tree has such a construct. */
  static void checkSyntax(JsonNode tree) {
    for (Defect defect : DEFECTS) {
      if (defect.conditions().stream().allMatch(condition -> containsNode(tree, condition))) {
        throw createError(defect.construct(), defect.remedy());
      }
    }
  }

  /** Throws INVALID_ARGUMENT if a statement's tokens have one of the {@link ParserDefects}. */
  static void checkTokens(List<String> tokens) {
    var defects = new ParserDefects(tokens);
    if (defects.hasReplacedWithClause()) {
      throw createError(
          "WITH ... (WITH ...)", "merge the two clauses, or write WITH ... FROM (WITH ...)");
    }
    if (defects.hasPredicateAsOnlyInItem()) {
      throw createError(
          "an IN list whose only item is EXISTS, ANY or IN on a subquery",
          "use = for the outer IN");
    }
    if (defects.hasComplementAfterArithmeticOperator()) {
      throw createError("~ directly after an arithmetic operator", "write (~x)");
    }
  }

  /** Throws INVALID_ARGUMENT for a call in a {@link BoundPlan} that ignores a collation. */
  static void checkCollatedCall(JsonNode node) {
    if (UNCOLLATED_FUNCTIONS.contains(BoundPlan.getFunctionName(node))
        && node.path("children")
            .valueStream()
            .map(argument -> BoundPlan.getType(argument).at("/type_info/collation").asText())
            .anyMatch(IS_FOLDING_COLLATION)) {
      throw createError(IGNORED_COLLATION.construct(), IGNORED_COLLATION.remedy());
    }
  }

  private static boolean hasCollatedArgument(JsonNode call) {
    return UNCOLLATED_FUNCTIONS.contains(getFunctionName(call))
        && SyntaxTrees.listArguments(call).stream()
            .map(argument -> argument.path("collation").asText())
            .anyMatch(IS_FOLDING_COLLATION);
  }

  /** Throws INVALID_ARGUMENT for a cast in a {@link BoundPlan} that ignores the time zone. */
  static void checkZonedCast(JsonNode node) {
    if (node.path("function_data").path("is_default_cast").asBoolean()
        && hasTimeZone(node)
        && !hasTimeZone(node.path("children").path(0))
        && !Execution.getCurrentExecution().isUtc()) {
      throw createError(
          "a TIMESTAMPTZ with IN, ANY or ALL on a subquery of local times or dates, outside UTC,",
          "cast the subquery's column to TIMESTAMPTZ");
    }
  }

  private static boolean hasTimeZone(JsonNode expression) {
    return BoundPlan.getType(expression).toString().matches(".*(WITH TIME ZONE|TZ_NS)\".*");
  }

  static FoldlakeException createError(String construct, String remedy) {
    return FoldlakeException.invalidArgument("%s", formatRefusal(construct, remedy));
  }

  static String formatRefusal(String construct, String remedy) {
    return "%s is not supported, because DuckDB can return wrong rows for it; %s"
        .formatted(construct, remedy);
  }

  private static boolean isCallOf(JsonNode node, String... functionNames) {
    return List.of(functionNames).contains(getFunctionName(node));
  }

  private static boolean containsCall(JsonNode tree, String functionName) {
    return containsNode(tree, node -> isCallOf(node, functionName));
  }

  private static boolean samplesUnnestedRows(JsonNode select) {
    return containsCall(select.path("where_clause"), "random")
        && containsNode(
            select.path("from_table"), node -> containsCall(node.path("select_list"), "unnest"));
  }

  private static boolean mixesZonedFormats(JsonNode node) {
    return isCallOf(node, "strptime", "try_strptime")
        && node.at("/arguments/1").findValuesAsText("text").stream()
                .filter(format -> format.contains("%"))
                .map(format -> List.of(format.contains("%z"), format.contains("%Z")))
                .distinct()
                .count()
            > 1;
  }

  private static boolean bypassesMacro(JsonNode node) {
    String name = getFunctionName(node);
    return (DateTruncMacros.NAMES.contains(name)
            || QueryTime.hasMacro(name)
            || CorrectionMacros.hasMacro(name))
        && SchemaNames.foldPath(node.at("/qualified_name/path")).contains("system");
  }

  private static boolean isQuantifiedInequality(JsonNode node) {
    return node.path("subquery_type").asText().equals("ANY")
        && node.path("comparison_type").asText().contains("THAN");
  }

  private static boolean hasJoin(JsonNode source, Predicate<JsonNode> condition) {
    return hasType(source, "JOIN")
        && (condition.test(source)
            || hasJoin(source.path("left"), condition)
            || hasJoin(source.path("right"), condition));
  }

  private static boolean hasFoldingCollation(JsonNode node) {
    return hasClass(node, "COLLATE") && IS_FOLDING_COLLATION.test(node.path("collation").asText());
  }

  private static boolean collectsDistinctValues(JsonNode node) {
    return node.path("distinct").asBoolean()
        && isCallOf(node, "list", "array_agg", "string_agg", "listagg", "group_concat");
  }

  private static boolean hasCollatedField(JsonNode node) {
    return isCallOf(node, "struct_pack", "row")
        && SyntaxTrees.listArguments(node).stream().anyMatch(DefectGuard::hasFoldingCollation);
  }

  private static boolean equatesColumnWithRandom(JsonNode node) {
    return Stream.of("where_clause", "condition")
        .anyMatch(clause ->
            containsNode(
                node.path(clause),
                comparison ->
                    hasType(comparison, "COMPARE_EQUAL")
                        && callsRandomOutsideSubqueries(comparison)
                        && containsNode(comparison, child -> hasClass(child, "COLUMN_REF"))));
  }

  private static boolean callsRandomOutsideSubqueries(JsonNode node) {
    return isCallOf(node, "random")
        || (!hasClass(node, "SUBQUERY")
            && node.valueStream().anyMatch(DefectGuard::callsRandomOutsideSubqueries));
  }

  private static boolean keepsInputForNamedGroups(JsonNode call) {
    return isCallOf(call, "regexp_extract")
        && isCallOf(call.at("/arguments/2/expression"), "list_value")
        && call.at("/arguments/3/expression/literal/text").asText().contains("k");
  }

  private static boolean computesColumnsOfQualifiedStar(JsonNode node) {
    return hasClass(node, "STAR")
        && containsNode(node.path("expr"), child -> child.has("relation_name"));
  }

  private static boolean hasRankedKeyAggregate(JsonNode node) {
    return node.path("key_targets")
        .valueStream()
        .anyMatch(call -> call.path("arguments").size() > (isCallOf(call, "min", "max") ? 1 : 2));
  }

  private static boolean nestsRecurringTable(JsonNode node) {
    return hasType(node, "RECURSIVE_CTE_NODE")
        && containsNode(
            node.path("right"),
            inner ->
                hasType(inner, "RECURSIVE_CTE_NODE")
                    && containsNode(
                        inner,
                        table -> table.path("schema_name").asText().equalsIgnoreCase("recurring")));
  }

  private static boolean hasDefectiveArgumentOrder(JsonNode node) {
    return node.has("arg_orders")
        && (isCallOf(node, "rank", "percent_rank")
            || (isCallOf(node, "lead", "lag") && node.path("ignore_nulls").asBoolean()));
  }

  /** With WITHIN GROUP, the fraction is the only argument. */
  private static boolean hasDefectiveQuantileOrder(JsonNode call) {
    if (!isCallOf(call, "quantile", "quantile_cont", "quantile_disc")
        || call.path("arguments").size() != 2) {
      return false;
    }
    JsonNode order = call.at("/order_bys/orders/0");
    return hasType(order, "DESCENDING")
        && (isCallOf(call, "quantile")
            || !SyntaxTrees.equalsIgnoringLocations(
                order.path("expression"), call.at("/arguments/0/expression")));
  }

  private static boolean limitsRecursiveUnion(JsonNode node) {
    return hasType(node, "RECURSIVE_CTE_NODE")
        && containsNode(
            node.path("right"),
            query ->
                hasType(query.at("/modifiers/0"), "LIMIT_MODIFIER")
                    && containsNode(query, child -> hasType(child, "SET_OPERATION_NODE")));
  }

  private static boolean filtersColumnsOfFullJoin(JsonNode select) {
    return hasJoin(
            select.path("from_table"),
            join -> join.path("join_type").asText().equals("FULL") && !join.has("condition"))
        && containsNode(
            select.path("select_list"),
            node ->
                hasClass(node, "STAR")
                    && containsNode(node.path("expr"), child -> hasClass(child, "LAMBDA")));
  }
}
