package io.foldlake.sql;

import com.github.benmanes.caffeine.cache.Cache;
import io.foldlake.changelog.arrow.ArrowTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;

/** Casts the result columns whose values DuckDB's Arrow export or a stock client would change. */
final class ResultCasts {
  /** The JDBC driver reads an unsigned integer as the signed one of the same width. */
  private static final Map<String, String> EXACT_TYPES =
      Map.ofEntries(
          Map.entry("UTINYINT", "SMALLINT"),
          Map.entry("USMALLINT", "INTEGER"),
          Map.entry("UINTEGER", "BIGINT"),
          Map.entry("UBIGINT", "DECIMAL(20,0)"),
          Map.entry("UHUGEINT", "VARCHAR"),
          Map.entry("BIGNUM", "VARCHAR"),
          Map.entry("BIT", "VARCHAR"),
          Map.entry("TIME WITH TIME ZONE", "VARCHAR"),
          Map.entry("INTERVAL", "VARCHAR"),
          Map.entry("ENUM", "VARCHAR"),
          Map.entry("GEOMETRY", "VARCHAR"),
          Map.entry("VARIANT", "JSON"));

  /**
   * Matches a quoted field name, the start of a union, or a type of {@link #EXACT_TYPES} with its
   * modifiers. A field name without quotes is followed by a space.
   */
  private static final Pattern TYPE_TOKEN =
      Pattern.compile(
          "\"[^\"]*+\"|(?<union>\\bUNION\\()|\\b(?<name>%s)(?:\\((?:'[^']*+'|[^')])*+\\))?(?![\\w ])"
              .formatted(String.join("|", EXACT_TYPES.keySet())));

  /** Arrow counts the time of an interval in nanoseconds, which overflow at this many hours. */
  private static final long MAX_INTERVAL_HOURS = Long.MAX_VALUE / 3_600_000_000_000L;

  /**
   * The statements that needed {@code DESCRIBE}. A client asks for the schema before the rows, so
   * this spares the call for the rows a scan that is abandoned.
   */
  private static final Cache<String, Boolean> DESCRIBED_STATEMENTS =
      StatementGuard.createStatementCache();

  private ResultCasts() {}

  /** Starts {@code statement}, or a query of its rows with casts if a column needs one. */
  static Session.Result executeQuery(
      Session session, String statement, List<QueryParameter> parameters) {
    if (DESCRIBED_STATEMENTS.getIfPresent(statement) == null) {
      Session.Result result = session.executeQuery(statement, parameters);
      if (result.getSchema().getFields().stream().allMatch(ResultCasts::isKnownExact)) {
        return result;
      }
      // A session runs one statement at a time, and an Arrow result does not tell DuckDB's types.
      result.close();
      DESCRIBED_STATEMENTS.put(statement, true);
    }
    return executeQuery(
        session, statement, describeColumns(session, statement, parameters), parameters);
  }

  /** As above, for a statement of which {@link #describeColumns} has returned {@code columns}. */
  static Session.Result executeQuery(
      Session session,
      String statement,
      List<List<String>> columns,
      List<QueryParameter> parameters) {
    return session.executeQuery(addCasts(session, statement, columns), parameters);
  }

  /** Returns the name and the type of each column of the result. */
  static List<List<String>> describeColumns(
      Session session, String statement, List<QueryParameter> parameters) {
    return session.readTextRows("DESCRIBE " + statement, parameters).stream()
        .map(row -> row.subList(0, 2))
        .toList();
  }

  /** Returns whether only types that need no cast are exported as the type of {@code field}. */
  private static boolean isKnownExact(Field field) {
    return field.getDictionary() == null
        && switch (field.getType()) {
          case ArrowType.Int integer -> integer.getIsSigned();
          case ArrowType.Decimal decimal ->
              decimal.getPrecision() < ArrowTypes.MAX_DECIMAL_PRECISION || decimal.getScale() > 0;
          case ArrowType.Bool _,
              ArrowType.FloatingPoint _,
              ArrowType.Utf8 _,
              ArrowType.Date _,
              ArrowType.Timestamp _ ->
              true;
          default -> false;
        };
  }

  private static String addCasts(Session session, String statement, List<List<String>> columns) {
    List<String> expressions = new ArrayList<>();
    boolean hasCast = false;
    for (List<String> description : columns) {
      String reference = "#" + (expressions.size() + 1);
      String expression = convertColumn(reference, description.get(1));
      hasCast |= !expression.equals(reference);
      expressions.add(expression + " AS \"" + description.getFirst().replace("\"", "\"\"") + '"');
    }
    if (!hasCast) {
      return statement;
    }
    String query =
        session.splitTokens(statement).stream()
            .filter(token -> !token.startsWith(";"))
            .collect(Collectors.joining());
    return "SELECT " + String.join(", ", expressions) + " FROM (" + query + "\n)";
  }

  private static String convertColumn(String reference, String typeName) {
    if (typeName.equals("INTERVAL")) {
      return ("CASE WHEN abs(hour(%1$s)) >= %2$d THEN error('the result has interval=' || %1$s"
              + " || ', whose time exceeds the range of Arrow; cast it to VARCHAR') ELSE %1$s END")
          .formatted(reference, MAX_INTERVAL_HOURS);
    }
    // Arrow's Java library loses the values of a union's second member of one type.
    String exactType =
        TYPE_TOKEN.matcher(typeName).results().anyMatch(token -> token.group("union") != null)
            ? "VARCHAR"
            : TYPE_TOKEN.matcher(typeName).replaceAll(ResultCasts::replaceToken);
    return exactType.equals(typeName) ? reference : "CAST(" + reference + " AS " + exactType + ")";
  }

  private static String replaceToken(MatchResult token) {
    String name = token.group("name");
    return Matcher.quoteReplacement(
        name == null ? token.group() : EXACT_TYPES.getOrDefault(name, name));
  }
}
