package io.foldlake.sql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.foldlake.common.FoldlakeException;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Admits only statements that read. DuckDB's own settings deny files, the network and SET, but some
 * of its table functions still change the instance that all queries share.
 */
final class StatementGuard {
  static final int MAX_STATEMENT_LENGTH = 1 << 20;

  /** The parser cannot be interrupted, and takes minutes for thousands of open brackets. */
  private static final int MAX_NESTING_DEPTH = 100;

  private static final Pattern EXPLAIN_PREFIX =
      Pattern.compile("^\\s*EXPLAIN\\s+(ANALYZE\\s+)?", Pattern.CASE_INSENSITIVE);
  private static final Pattern SHOW_TABLES =
      Pattern.compile("\\s*+SHOW\\s++TABLES[\\s;]*+", Pattern.CASE_INSENSITIVE);
  private static final SortedSet<String> ALLOWED_FUNCTIONS =
      Stream.concat(
              Stream.of(TableFunction.values()).map(TableFunction::getSqlName),
              Stream.of("generate_series", "json_each", "json_tree", "range", "unnest"))
          .collect(Collectors.toCollection(TreeSet::new));
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Each query is planned at least twice: once for its schema, and then for its rows. */
  private static final Cache<String, Boolean> ADMITTED_STATEMENTS =
      Caffeine.newBuilder()
          .maximumWeight(1 << 20)
          .<String, Boolean>weigher((sql, _) -> sql.length() + 100)
          .executor(Runnable::run)
          .build();

  private StatementGuard() {}

  /**
   * Returns the statement to execute for {@code sql}. Throws INVALID_ARGUMENT or LIMIT_EXCEEDED.
   */
  static String admitStatement(Session session, String sql) {
    if (sql.indexOf(0) >= 0) {
      throw FoldlakeException.invalidArgument(
          "the statement has a NUL character at index=%d", sql.indexOf(0));
    }
    if (SHOW_TABLES.matcher(sql).matches()) {
      return "FROM tables() ORDER BY table_name";
    }
    if (ADMITTED_STATEMENTS.getIfPresent(sql) == null) {
      checkStatement(session, sql);
      ADMITTED_STATEMENTS.put(sql, true);
    }
    return sql;
  }

  private static void checkStatement(Session session, String sql) {
    int nestingDepth = session.measureNestingDepth(sql);
    if (nestingDepth > MAX_NESTING_DEPTH) {
      throw FoldlakeException.limitExceeded(
          "the statement has bracket_depth=%d; limit=%d", nestingDepth, MAX_NESTING_DEPTH);
    }
    JsonNode tree = parseQueries(session, EXPLAIN_PREFIX.matcher(sql).replaceFirst(""));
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
    checkFunctions(tree);
  }

  private static JsonNode parseQueries(Session session, String sql) {
    try (Session.Result result =
        session.executeQuery(
            "SELECT json_serialize_sql(?::VARCHAR, skip_null := true, skip_empty := true)",
            List.of(new QueryParameter("VARCHAR", sql)))) {
      return MAPPER.readTree(
          requireNonNull(result.readBatch()).getVector(0).getObject(0).toString());
    } catch (JsonProcessingException e) {
      throw FoldlakeException.limitExceeded(
          "the statement is too complex: %s", e.getOriginalMessage());
    }
  }

  private static void checkFunctions(JsonNode node) {
    if (node.path("type").asText().equals("TABLE_FUNCTION")) {
      String name = node.path("function").path("function_name").asText().toLowerCase(Locale.ROOT);
      if (!ALLOWED_FUNCTIONS.contains(name)) {
        throw FoldlakeException.invalidArgument(
            "table function=%s is not available; functions=%s", name, ALLOWED_FUNCTIONS);
      }
    }
    node.forEach(StatementGuard::checkFunctions);
  }
}
