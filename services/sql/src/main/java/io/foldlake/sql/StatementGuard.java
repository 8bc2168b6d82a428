package io.foldlake.sql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Admits only statements that read. DuckDB's own settings deny files, the network and SET, but some
 * of its table functions still change the instance that all queries share.
 */
final class StatementGuard {
  static final int MAX_STATEMENT_LENGTH = 1 << 20;

  /** The parser cannot be interrupted, and takes minutes for thousands of open brackets. */
  private static final int MAX_NESTING_DEPTH = 100;

  private static final Pattern EXPLAIN_PREFIX =
      Pattern.compile("^\\s*EXPLAIN\\b\\s*(ANALYZE\\b\\s*)?", Pattern.CASE_INSENSITIVE);
  private static final Pattern BLANK_TOKEN = Pattern.compile("^\\s*+(?:--|/\\*|\\z)");
  private static final Pattern SHOW_TABLES =
      Pattern.compile("\\s*+SHOW\\s++(?:ALL\\s++)?TABLES[\\s;]*+", Pattern.CASE_INSENSITIVE);
  private static final SortedSet<String> ALLOWED_FUNCTIONS =
      Stream.concat(
              Stream.of(TableFunction.values()).map(TableFunction::getSqlName),
              Stream.of("generate_series", "json_each", "json_tree", "range", "unnest"))
          .collect(Collectors.toCollection(TreeSet::new));

  /** The names of the views that DuckDB finds without a schema, in preference to a table. */
  private static volatile @Nullable Set<String> catalogViewNames;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private static final Pattern ALLOCATION_ERROR = Pattern.compile("(?i)out of memory|bad.alloc");
  private static final Pattern INTEGER_TOKEN = Pattern.compile("[0-9]++\\s*+");

  /** The check takes as long as planning, and lookups differ only in their constants. */
  private static final Cache<String, Boolean> ADMITTED_SHAPES = createStatementCache();

  private StatementGuard() {}

  /** Returns a cache that holds a bounded amount of SQL text. */
  static Cache<String, Boolean> createStatementCache() {
    return Caffeine.newBuilder()
        .maximumWeight(1 << 20)
        .<String, Boolean>weigher((sql, _) -> sql.length() + 100)
        .executor(Runnable::run)
        .build();
  }

  /**
   * Returns the statement to execute for {@code sql}. Throws INVALID_ARGUMENT or LIMIT_EXCEEDED.
   */
  static String admitStatement(Session session, String sql) {
    if (sql.indexOf(0) >= 0) {
      throw FoldlakeException.invalidArgument(
          "the statement has a NUL character at index=%d", sql.indexOf(0));
    }
    List<String> tokens = session.splitTokens(sql);
    String withoutComments =
        tokens.stream().dropWhile(StatementGuard::isBlank).collect(Collectors.joining());
    if (SHOW_TABLES.matcher(withoutComments).matches()) {
      return "FROM tables() ORDER BY table_name";
    }
    checkNestingDepth(tokens);
    String statement =
        SchemaNames.resolveSchemas(
            session, EXPLAIN_PREFIX.matcher(withoutComments).find() ? withoutComments : sql);
    String shape = removeConstants(tokens);
    if (ADMITTED_SHAPES.getIfPresent(shape) == null) {
      checkStatement(session, statement);
      ADMITTED_SHAPES.put(shape, true);
    }
    return statement;
  }

  /**
   * Replaces each integer with a NUL character. A string stays, since it can name a table, and so
   * do the integers of a statement with GROUP BY, which can name columns.
   */
  private static String removeConstants(List<String> tokens) {
    boolean hasGroups =
        tokens.stream().anyMatch(token -> token.regionMatches(true, 0, "GROUP", 0, 5));
    return tokens.stream()
        .map(token -> !hasGroups && INTEGER_TOKEN.matcher(token).matches() ? "\0" : token)
        .collect(Collectors.joining());
  }

  private static void checkNestingDepth(List<String> tokens) {
    int depth = 0;
    int maxDepth = 0;
    for (String token : tokens) {
      switch (token.isEmpty() ? ' ' : token.charAt(0)) {
        case '(', '[', '{' -> maxDepth = Math.max(maxDepth, ++depth);
        case ')', ']', '}' -> depth--;
        default -> {}
      }
    }
    if (maxDepth > MAX_NESTING_DEPTH) {
      throw FoldlakeException.limitExceeded(
          "the statement has bracket_depth=%d; limit=%d", maxDepth, MAX_NESTING_DEPTH);
    }
  }

  private static void checkStatement(Session session, String sql) {
    List<String> tokens = ConstantLists.shortenLists(session, removeExplain(sql));
    JsonNode tree = parseQueries(session, String.join("", tokens));
    if (tree.path("error").asBoolean()) {
      throw tree.path("error_type").asText().equals("parser")
          ? FoldlakeException.invalidArgument("%s", tree.path("error_message").asText())
          : FoldlakeException.invalidArgument(
              "SQL is read-only: the statement is not SELECT, DESCRIBE, SUMMARIZE or EXPLAIN");
    }
    if (tree.path("statements").size() != 1) {
      throw FoldlakeException.invalidArgument(
          "statement_count=%d; expected 1", tree.path("statements").size());
    }
    checkSources(tree, getCatalogViewNames(session));
    DefectGuard.checkTokens(tokens);
    DefectGuard.checkSyntax(tree);
  }

  /** Returns whether {@code token} is white space or a comment. */
  static boolean isBlank(String token) {
    return BLANK_TOKEN.matcher(token).find();
  }

  static String removeExplain(String sql) {
    return EXPLAIN_PREFIX.matcher(sql).replaceFirst("");
  }

  /** Returns the syntax tree of {@code sql}, or an object with the field {@code error}. */
  static JsonNode parseQueries(Session session, String sql) {
    return parseQueries(session, sql, true);
  }

  /** A tree that {@code skipsEmpty} fields is smaller, but DuckDB cannot read it back. */
  static JsonNode parseQueries(Session session, String sql, boolean skipsEmpty) {
    try {
      JsonNode tree =
          MAPPER.readTree(
              session
                  .readTextRows(
                      "SELECT json_serialize_sql(?::VARCHAR, skip_null := %1$b, skip_empty := %1$b)"
                          .formatted(skipsEmpty),
                      List.of(new QueryParameter("VARCHAR", sql)))
                  .getFirst()
                  .getFirst());
      checkAllocationError(tree);
      return tree;
    } catch (JsonProcessingException e) {
      throw FoldlakeException.limitExceeded(
          "the statement is too complex: %s", e.getOriginalMessage());
    }
  }

  /** Throws LIMIT_EXCEEDED if DuckDB lacked the memory for the syntax tree or plan {@code tree}. */
  static void checkAllocationError(JsonNode tree) {
    String errorType = tree.path("error_type").asText();
    String errorMessage = tree.path("error_message").asText();
    if (!errorType.equals("parser") && ALLOCATION_ERROR.matcher(errorType + errorMessage).find()) {
      throw SqlLimits.createMemoryError(errorMessage);
    }
  }

  private static Set<String> getCatalogViewNames(Session session) {
    Set<String> names = catalogViewNames;
    if (names == null) {
      names =
          session
              .readTextRows(
                  "SELECT view_name FROM duckdb_views() WHERE schema_name != 'information_schema'",
                  List.of())
              .stream()
              .map(List::getFirst)
              .collect(Collectors.toUnmodifiableSet());
      catalogViewNames = names;
    }
    return names;
  }

  private static void checkSources(JsonNode node, Set<String> viewNames) {
    String tableName = node.path("table_name").asText().toLowerCase(Locale.ROOT);
    boolean readsCatalog =
        switch (node.path("type").asText()) {
          case "BASE_TABLE" ->
              viewNames.contains(tableName)
                  || node.path("schema_name").asText().equalsIgnoreCase("information_schema");
          case "SHOW_REF" -> !node.has("query");
          default -> false;
        };
    if (readsCatalog) {
      throw FoldlakeException.invalidArgument(
          "name=%s refers to DuckDB's own catalog, which has no Foldlake tables; use information_schema,"
              + " DESCRIBE or read_table('NAME')",
          tableName);
    }
    if (node.path("type").asText().equals("TABLE_FUNCTION")) {
      String name = node.path("function").path("function_name").asText().toLowerCase(Locale.ROOT);
      if (!ALLOWED_FUNCTIONS.contains(name)) {
        throw FoldlakeException.invalidArgument(
            "table function=%s is not available; functions=%s", name, ALLOWED_FUNCTIONS);
      }
    }
    node.forEach(child -> checkSources(child, viewNames));
  }
}
