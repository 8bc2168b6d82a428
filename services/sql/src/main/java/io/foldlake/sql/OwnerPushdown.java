package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.foldCase;
import static io.foldlake.sql.SyntaxTrees.hasType;
import static io.foldlake.sql.SyntaxTrees.replaceNode;
import static io.foldlake.sql.SyntaxTrees.visitObjects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.table.scan.ScanPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites each {@code SELECT} of a statement that aggregates one table, or takes its first rows,
 * to read a {@link Reduction}. See journal/sql-pushdown.md.
 */
final class OwnerPushdown {
  /** Spares key lookups the parser. */
  private static final Pattern CANDIDATE =
      Pattern.compile(
          "(?i)\\b(?:count|count_star|sum|avg|mean|min|max|group|distinct|limit|fetch|approx_count_distinct)\\b");

  /** A rewritten query, and the rows that {@code DESCRIBE} returns for it and for the original. */
  record Rewrite(String query, List<List<String>> description) {}

  private final Execution execution;
  private final SyntaxTrees trees;
  private final FunctionKinds functions;
  private final RangeBounds bounds;
  private final Set<String> commonTableNames = new HashSet<>();
  private boolean hasReduction;

  private OwnerPushdown(Execution execution, Session session, RangeBounds bounds) {
    this.bounds = bounds;
    this.execution = execution;
    trees = new SyntaxTrees(session);
    functions = FunctionKinds.getKinds(session);
  }

  /** Returns null if the admitted {@code query} must run as it is. */
  static @Nullable Rewrite rewriteQuery(
      Execution execution, Session session, String query, List<QueryParameter> parameters) {
    if (!CANDIDATE.matcher(query).find()
        || session.splitTokens(query).size() > SyntaxTrees.MAX_TOKEN_COUNT) {
      return null;
    }
    try {
      var bounds = new RangeBounds(session.mapParameters(query, parameters));
      String rewritten = new OwnerPushdown(execution, session, bounds).rewriteSelects(query);
      if (rewritten == null
          || !session.getParameterNames(rewritten).equals(session.getParameterNames(query))) {
        return null;
      }
      List<List<String>> description = ResultCasts.describeColumns(session, query, parameters);
      return description.equals(ResultCasts.describeColumns(session, rewritten, parameters))
          ? new Rewrite(rewritten, description)
          : null;
    } catch (FoldlakeException _) {
      // If the original is at fault, running it gives an error that quotes the user's text.
      execution.checkNotFailed();
      return null;
    }
  }

  private @Nullable String rewriteSelects(String query) {
    JsonNode tree = trees.parseQuery(query);
    for (JsonNode commonTables : tree.findValues("cte_map")) {
      visitObjects(
          commonTables, entry -> commonTableNames.add(foldCase(entry.path("key").asText())));
    }
    visitObjects(
        tree,
        node -> {
          if (hasType(node, "SELECT_NODE")) {
            rewriteSelect(node);
          }
        });
    return hasReduction ? trees.formatQueryExactly(tree) : null;
  }

  private void rewriteSelect(ObjectNode original) {
    JsonNode source = original.path("from_table");
    TableCall call = findTableCall(source);
    if (call == null || !original.path("sample").isNull()) {
      return;
    }
    var scope =
        new TableScope(trees, functions, call.alias(), execution.readColumns(call.getTableName()));
    ObjectNode select = original.deepCopy();
    JsonNode predicate = select.path("where_clause");
    if (!scope.hasDistinctNames()
        || TableScope.hasReservedName(select)
        || !scope.isRowExpression(predicate)) {
      return;
    }
    var aggregates = new AggregateRewriter(trees, functions, scope, execution.isUtc());
    boolean isAggregating = aggregates.isAggregating(select);
    ScanPlan.TopN topN = isAggregating ? null : TopNFinder.findTopN(select, scope);
    if (isAggregating ? !aggregates.rewriteSelect(select) : topN == null) {
      return;
    }
    scope.rewriteFilter(predicate, bounds);
    select.set(
        "from_table", createSource(call, execution.addReduction(scope.createReduction(topN))));
    if (!isAggregating) {
      hideFilterColumns(select, call.alias(), scope.getColumns());
    }
    replaceNode(original, select);
    hasReduction = true;
  }

  /** A reference to a snapshot, whose first argument is a string literal. */
  private record TableCall(TableFunction function, List<JsonNode> arguments, String alias) {
    String getTableName() {
      return arguments.getFirst().at("/literal/text").asText();
    }
  }

  private @Nullable TableCall findTableCall(JsonNode source) {
    if (!source.path("sample").isNull() || !source.path("column_name_alias").isEmpty()) {
      return null;
    }
    String alias = source.path("alias").asText();
    if (hasType(source, "BASE_TABLE")) {
      String name = source.path("table_name").asText();
      List<String> path = SchemaNames.foldPath(source.at("/qualified_name/path"));
      boolean isTable =
          path.size() == 1
              ? !commonTableNames.contains(path.getFirst())
              : path.equals(List.of(SchemaNames.MAIN, foldCase(name)));
      return !isTable || !source.path("at_clause").isNull()
          ? null
          : new TableCall(
              TableFunction.READ_TABLE,
              List.of(trees.createString(name)),
              alias.isEmpty() ? name : alias);
    }
    String name = SyntaxTrees.getFunctionName(source.path("function"));
    List<JsonNode> arguments = SyntaxTrees.listArguments(source.path("function"));
    return Stream.of(TableFunction.values())
        .filter(function -> function.readsSnapshot() && function.getSqlName().equals(name))
        .filter(_ -> source.path("with_ordinality").asText().equals("WITHOUT_ORDINALITY"))
        .filter(_ ->
            source.at("/function/arguments/0/expression/literal/kind").asText().equals("STRING"))
        .map(function -> new TableCall(function, arguments, alias.isEmpty() ? name : alias))
        .findFirst()
        .orElse(null);
  }

  private JsonNode createSource(TableCall call, int reductionIndex) {
    ObjectNode source = (ObjectNode) trees.createSelect("FROM name()").path("from_table");
    List<JsonNode> arguments = new ArrayList<>(call.arguments());
    arguments.add(trees.createInteger(reductionIndex));
    SyntaxTrees.replaceCall(
        source.withObjectProperty("function"), call.function().getReducingName(), arguments);
    return source.put("alias", call.alias());
  }

  /** Moves the FROM and WHERE clauses into a subquery, so that a star has the table's columns. */
  private void hideFilterColumns(ObjectNode select, String alias, List<ColumnDefinition> columns) {
    ObjectNode source = (ObjectNode) trees.createSelect("FROM (SELECT 1)").path("from_table");
    ObjectNode subquery = source.put("alias", alias).withObject("/subquery/node");
    ArrayNode items = subquery.putArray("select_list");
    columns.forEach(column -> items.add(trees.createColumnReference(column.name())));
    subquery.set("from_table", select.replace("from_table", source));
    subquery.set("where_clause", select.replace("where_clause", select.nullNode()));
  }
}
