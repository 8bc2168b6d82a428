package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Resolves the two schemas that BI tools name: {@code main}, which has all tables, and {@code
 * information_schema}. Both are served by table functions, which belong to no schema in DuckDB.
 */
public final class SchemaNames {
  public static final String MAIN = "main";

  /** Takes the place of {@code information_schema}, whose own views DuckDB would find first. */
  static final String INFORMATION = "_information_schema";

  private static final String STANDARD_INFORMATION = "information_schema";
  private static final Pattern QUALIFIER =
      Pattern.compile("(?i)(\"?)\\b(main|information_schema)\\1\\s*+\\.");

  private SchemaNames() {}

  /** Renames {@code information_schema}, and takes the schema out of references to columns. */
  static String resolveSchemas(Session session, String statement) {
    if (!QUALIFIER.matcher(statement).find()) {
      return statement;
    }
    String query = StatementGuard.removeExplain(statement);
    JsonNode tree = StatementGuard.parseQueries(session, query);
    Set<List<String>> tablePaths = new HashSet<>();
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>();
    SyntaxTrees.visitObjects(
        tree,
        node -> {
          List<String> path = foldPath(node.at("/qualified_name/path"));
          if (SyntaxTrees.hasType(node, "BASE_TABLE") && path.size() == 2) {
            tablePaths.add(path);
            if (path.getFirst().equals(STANDARD_INFORMATION)) {
              replacements.put(
                  TokenSpan.locateNode(node), text -> replaceQualifier(text, INFORMATION + "."));
            }
          }
        });
    SyntaxTrees.visitObjects(
        tree,
        node -> {
          List<String> path = foldPath(node.path("column_names"));
          if (path.size() > 2 && tablePaths.contains(path.subList(0, 2))) {
            replacements.put(TokenSpan.locateNode(node), text -> replaceQualifier(text, ""));
          }
        });
    return statement.substring(0, statement.length() - query.length())
        + TokenSpan.replaceSpans(query, replacements);
  }

  private static String replaceQualifier(String text, String replacement) {
    Matcher qualifier = QUALIFIER.matcher(text);
    return qualifier.lookingAt() ? replacement + text.substring(qualifier.end()) : text;
  }

  static List<String> foldPath(JsonNode path) {
    return path.valueStream().map(name -> SyntaxTrees.foldCase(name.asText())).toList();
  }
}
