package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The allow-lists of DuckDB's optimizer rules and join algorithms, several of which return wrong
 * rows. See journal/sql-optimizer-allow-list.md for the cost of each omission.
 */
final class OptimizerSettings {
  /** The setting below whose row count DuckDB runs an inequality join as a nested loop. */
  static final String NESTED_LOOP_SETTING = "nested_loop_join_threshold";

  /**
   * Add a rule only if SqlDifferentialTest generates queries that it rewrites, and passes. Never
   * add common_subplan, which merges two scans of a table that were given different filters.
   */
  private static final Set<String> ALLOWED_RULES =
      Set.of(
          "build_side_probe_side",
          "column_lifetime",
          "common_aggregate",
          "cte_filter_pusher",
          "cte_inlining",
          "empty_result_pullup",
          "expression_rewriter",
          "filter_pushdown",
          "in_clause",
          "join_order",
          "limit_pushdown",
          "reorder_filter",
          "top_n",
          "unnest_rewriter",
          "unused_columns");

  private static final Set<String> EQUALITIES =
      Set.of("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM");

  private OptimizerSettings() {}

  /** Disables every other rule in the instance of {@code session}. */
  static void restrictRules(Session session) {
    String disabledRules =
        session.readTextRows("FROM duckdb_optimizers()", List.of()).stream()
            .map(List::getFirst)
            .filter(rule -> !ALLOWED_RULES.contains(rule))
            .collect(Collectors.joining(","));
    session.executeCommand("SET GLOBAL disabled_optimizers = '" + disabledRules + "'");
  }

  /**
   * Returns whether DuckDB's sort-based range joins are allowed for a node of a {@link BoundPlan}.
   * They record the wrong rows as matched if a condition follows the two sorted inequalities. An
   * inner join records no matches, and a join with an equality is a hash join.
   */
  static boolean allowsRangeJoin(JsonNode node) {
    if (node.path("join_type").asText("INNER").equals("INNER")) {
      return true;
    }
    List<String> comparisons =
        node.path("conditions")
            .valueStream()
            .map(condition -> condition.path("comparison").asText())
            .toList();
    return comparisons.stream().anyMatch(EQUALITIES::contains)
        || (!comparisons.isEmpty()
            && comparisons.size() <= 2
            && comparisons.stream().allMatch(name -> name.startsWith("COMPARE_")));
  }

  /** Leaves only hash joins and nested loops to the statements of {@code session}. */
  static void disableRangeJoins(Session session) {
    session.executeCommand(
        "SET SESSION " + NESTED_LOOP_SETTING + " = " + Long.toUnsignedString(-1));
  }
}
