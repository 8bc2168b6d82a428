package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.containsNode;
import static io.foldlake.sql.SyntaxTrees.foldCase;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Hides {@code date_trunc} from DuckDB's DateTruncSimplificationRule, which cannot be disabled
 * alone, where that rule replaces a comparison with a wrong range of the column. See
 * journal/bugs/sql-date-trunc.md.
 */
final class DateTruncMacros {
  static final List<String> NAMES = List.of("date_trunc", "datetrunc");

  /** A match that is no call only costs time. */
  private static final Pattern ANY_CALL = Pattern.compile("(?i)date_?trunc");

  /** In UTC, the rule is correct for these parts with every type. */
  private static final Pattern POSSIBLE_SUB_DAY_CALL =
      Pattern.compile(ANY_CALL + "(?!\\s*+\\(\\s*+'(?:day|week|month|quarter|year)'\\s*+,)");

  /** The rule would cast its bounds to DATE. It still applies to a column of the result's type. */
  private static final String CALL_WITH_CAST =
      "system.main.date_trunc(part, cast_to_type(\"timestamp\", system.main.date_trunc(part, \"timestamp\")))";

  /** The rule's bounds are wrong where a time zone's offset changes. It does not match a list. */
  private static final String CALL_IN_LIST = "[system.main.date_trunc(part, \"timestamp\")][1]";

  private DateTruncMacros() {}

  /** Creates the macros that {@code statement} needs. They change no name or type of its result. */
  static void createMacros(Session session, String statement, boolean isUtc) {
    if (!(isUtc ? POSSIBLE_SUB_DAY_CALL : ANY_CALL).matcher(statement).find()) {
      return;
    }
    // CALL_WITH_CAST has its operand twice, so each nested call would double the expression.
    String body = isUtc && !canNestCalls(session, statement) ? CALL_WITH_CAST : CALL_IN_LIST;
    for (String name : NAMES) {
      session.executeCommand(
          "CREATE TEMPORARY MACRO %s(part, \"timestamp\") AS %s".formatted(name, body));
    }
  }

  private static boolean canNestCalls(Session session, String statement) {
    if (ANY_CALL.matcher(statement).results().count() == 1) {
      return false;
    }
    String query = StatementGuard.removeExplain(statement);
    try {
      return session.splitTokens(query).size() > SyntaxTrees.MAX_TOKEN_COUNT
          || containsNode(
              new SyntaxTrees(session).parseQuery(query),
              node ->
                  (isCall(node) && containsCall(node.path("arguments")))
                      || nestsCallsByAlias(node.path("select_list")));
    } catch (FoldlakeException e) {
      if (SqlLimits.isMemoryError(e)) {
        throw e;
      }
      // The query is invalid, which running it reports, or nested too deeply for its JSON form.
      Execution.getCurrentExecution().checkNotFailed();
      return true;
    }
  }

  /** DuckDB replaces an alias of the same select list with its expression. */
  private static boolean nestsCallsByAlias(JsonNode selectList) {
    Set<String> callAliases = new HashSet<>();
    for (JsonNode item : selectList) {
      boolean hasCall = containsCall(item);
      boolean usesCallAlias =
          containsNode(
              item,
              node ->
                  node.path("column_names")
                      .valueStream()
                      .anyMatch(name -> callAliases.contains(foldCase(name.asText()))));
      if (hasCall && usesCallAlias) {
        return true;
      }
      if (hasCall || usesCallAlias) {
        callAliases.add(foldCase(item.path("alias").asText()));
      }
    }
    return false;
  }

  private static boolean containsCall(JsonNode tree) {
    return containsNode(tree, DateTruncMacros::isCall);
  }

  private static boolean isCall(JsonNode node) {
    return ANY_CALL.matcher(SyntaxTrees.getFunctionName(node)).matches();
  }
}
