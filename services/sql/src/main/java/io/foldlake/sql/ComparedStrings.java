package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the digits of a string literal or string parameter in a comparison. DuckDB converts it to
 * the type of the other operand, which rounds {@code '1.5'} to an integer and {@code '2027-01-01
 * 12:00'} to a date, so such a string gets a cast to a type that holds it.
 */
final class ComparedStrings {
  private static final String NUMBER_WITH_FRACTION =
      "[-+]?(?:\\d*+\\.\\d++|\\d++(?:\\.\\d*+)?(?=[eE]))(?:[eE][-+]?\\d{1,4})?";
  private static final String DATE_WITH_TIME =
      "-?\\d++[-/]\\d\\d?[-/]\\d\\d?[T ]\\s*+(?<time>\\d++:[\\d:]*+)(?:\\.(?<fraction>\\d*?)0*+(?!\\d))?[^'$]*+";
  private static final String VALUE =
      "\\s*+(?:(?<number>" + NUMBER_WITH_FRACTION + ")|" + DATE_WITH_TIME + ")\\s*+";
  private static final Pattern ROUNDABLE_VALUE = Pattern.compile(VALUE);
  private static final Pattern ROUNDABLE_LITERAL = Pattern.compile("['$]" + VALUE + "['$]");
  private static final int MICROSECOND_SCALE = 6;
  private static final int NANOSECOND_SCALE = 9;

  private static final Pattern LOCATION = Pattern.compile("\"query_location\\w*\":\\d+");
  private static final int NO_COMPARISON = -1;

  /** Equal comparisons share their operands, since {@code GROUP BY} matches expressions. */
  private record Operand(int comparisonIndex, String text) {}

  private final Map<String, QueryParameter> parametersByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, Integer> indexesByComparison = new HashMap<>();
  private final Map<Operand, String> namesByOperand = new HashMap<>();
  private final Map<TokenSpan, Operand> operandsBySpan = new HashMap<>();

  /**
   * Makes each operand a parameter, whose type DuckDB infers, and each other parameter a literal.
   */
  private final Map<TokenSpan, UnaryOperator<String>> probeReplacements = new HashMap<>();

  private ComparedStrings() {}

  /** Returns the admitted {@code statement} with those casts. Throws INVALID_ARGUMENT. */
  static String addCasts(Session session, String statement, List<QueryParameter> parameters) {
    if (!ROUNDABLE_LITERAL.matcher(statement).find()
        && parameters.stream()
            .map(ComparedStrings::getString)
            .noneMatch(ROUNDABLE_VALUE.asMatchPredicate())) {
      return statement;
    }
    var strings = new ComparedStrings();
    List<String> names = session.getParameterNames(statement);
    for (int index = 0; index < Math.min(names.size(), parameters.size()); index++) {
      strings.parametersByName.put(names.get(index), parameters.get(index));
    }
    String query = StatementGuard.removeExplain(statement);
    strings.collectOperands(StatementGuard.parseQueries(session, query), NO_COMPARISON);
    return statement.substring(0, statement.length() - query.length())
        + strings.castOperands(session, query);
  }

  private static String getString(QueryParameter parameter) {
    String text = parameter.text();
    return text != null && parameter.typeName().equals("VARCHAR") ? text : "";
  }

  private void collectOperands(JsonNode node, int comparisonIndex) {
    boolean isParameter = node.path("class").asText().equals("PARAMETER");
    if (!isParameter && !node.at("/literal/kind").asText().equals("STRING")) {
      int childIndex = node.has("class") ? findComparisonIndex(node) : comparisonIndex;
      node.forEach(child -> collectOperands(child, childIndex));
      return;
    }
    TokenSpan span = TokenSpan.locateNode(node);
    QueryParameter parameter =
        parametersByName.getOrDefault(
            node.path("identifier").asText(), QueryParameter.UNTYPED_NULL);
    String text = isParameter ? getString(parameter) : node.at("/literal/text").asText();
    if (comparisonIndex != NO_COMPARISON && ROUNDABLE_VALUE.matcher(text).matches()) {
      var operand = new Operand(comparisonIndex, text);
      namesByOperand.putIfAbsent(operand, Integer.toString(namesByOperand.size() + 1));
      operandsBySpan.put(span, operand);
      probeReplacements.put(span, _ -> "$" + namesByOperand.get(operand));
    } else if (isParameter) {
      probeReplacements.put(span, _ -> formatLiteral(parameter));
    }
  }

  /** A table function refuses a null argument, so the probe has the value. */
  private static String formatLiteral(QueryParameter parameter) {
    String text = parameter.text();
    if (text == null) {
      return "(NULL)";
    }
    // The parser takes a NUL character for the end of the statement.
    String literal = "'" + text.replace("'", "''").replace('\0', ' ') + "'";
    return parameter.typeName().equals("VARCHAR")
        ? literal
        : "CAST(" + literal + " AS " + parameter.typeName() + ")";
  }

  private int findComparisonIndex(JsonNode expression) {
    if (!expression.path("type").asText().startsWith("COMPARE_")
        && !expression.path("function_name").asText().equals("nullif")) {
      return NO_COMPARISON;
    }
    return indexesByComparison.computeIfAbsent(
        LOCATION.matcher(expression.toString()).replaceAll(""), _ -> indexesByComparison.size());
  }

  private String castOperands(Session session, String query) {
    if (operandsBySpan.isEmpty()) {
      return query;
    }
    String probe = TokenSpan.replaceSpans(query, probeReplacements);
    Iterator<ParameterUse> uses = ParameterInference.inferUses(session, probe).iterator();
    Map<String, ColumnType> typesByName = new HashMap<>();
    session.getParameterNames(probe).forEach(name -> typesByName.put(name, uses.next().type()));
    Map<TokenSpan, UnaryOperator<String>> casts = new HashMap<>();
    operandsBySpan.forEach((span, operand) -> {
      ColumnType type =
          findWiderType(
              typesByName.getOrDefault(namesByOperand.get(operand), SqlTypes.STRING),
              operand.text());
      if (type != null) {
        casts.put(span, token -> "CAST(" + token + " AS " + SqlTypes.getTypeName(type) + ")");
      }
    });
    return TokenSpan.replaceSpans(query, casts);
  }

  /** Returns null if {@code type} holds the value, or is not a type that rounds such a value. */
  private static @Nullable ColumnType findWiderType(ColumnType type, String text) {
    Matcher value = ROUNDABLE_VALUE.matcher(text);
    if (!value.matches()) {
      return null;
    }
    if (value.group("number") != null) {
      BigDecimal number = new BigDecimal(value.group("number")).stripTrailingZeros();
      // DuckDB needs room for the digits before it applies an exponent.
      int precision = Math.min(ArrowTypes.MAX_DECIMAL_PRECISION, text.length() + number.scale());
      return switch (type.kind()) {
        case INT8, INT16, INT32, INT64, DECIMAL ->
            number.scale() <= type.scale()
                ? null
                : new ColumnType(Kind.DECIMAL, precision, number.scale(), null);
        default -> null;
      };
    }
    int scale = value.group("fraction") == null ? 0 : value.group("fraction").length();
    boolean isRounded =
        type.kind() == Kind.DATE
            ? scale > 0 || !value.group("time").matches("[0:]*")
            : type.kind() == Kind.TIMESTAMP && scale > type.scale();
    if (!isRounded) {
      return null;
    }
    // DuckDB does not compare TIMESTAMPTZ with TIMESTAMPTZ_NS.
    int maxScale = type.timeZone() == null ? NANOSECOND_SCALE : type.scale();
    if (scale > maxScale) {
      throw FoldlakeException.invalidArgument(
          "value='%.100s' has %d fractional digits, but a comparison with type=%s keeps only %d",
          text, scale, SqlTypes.getTypeName(type), maxScale);
    }
    return new ColumnType(
        Kind.TIMESTAMP,
        0,
        scale > MICROSECOND_SCALE ? NANOSECOND_SCALE : MICROSECOND_SCALE,
        type.timeZone());
  }
}
