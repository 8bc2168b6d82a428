package io.foldlake.sql;

import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.UNNECESSARY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.foldlake.changelog.arrow.ArrowTypes;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the digits of a string literal or string parameter in a comparison. DuckDB converts it to
 * the type of the other operand, which rounds {@code '1.5'} to an integer and {@code '2027-01-01
 * 12:00'} to a date, so such a string gets a cast to a type that holds it.
 */
final class ComparedStrings {
  private static final String DIGITS = "(?:\\d[\\d_]*+)";
  private static final String NUMBER_WITH_FRACTION =
      "[-+]?(?:%1$s?+\\.%1$s|%1$s(?:\\.%1$s?+)?(?=[eE]))(?:[eE][-+]?\\d{1,4})?".formatted(DIGITS);
  private static final String TIME_WITH_OPTIONAL_DATE =
      "(?:-?\\d++[-/ \\\\]\\d\\d?[-/ \\\\]\\d\\d?(?: \\(BC\\))?[T\\s]\\s*+)?"
          + "(?<time>\\d++:[\\d:]*+)(?:\\.(?<fraction>\\d*?)0*+(?!\\d))?[^'$]*+";
  private static final String VALUE =
      "\\s*+(?:(?<number>" + NUMBER_WITH_FRACTION + ")|" + TIME_WITH_OPTIONAL_DATE + ")\\s*+";
  private static final Pattern ROUNDABLE_VALUE = Pattern.compile(VALUE);
  private static final Pattern ROUNDABLE_LITERAL = Pattern.compile("['$]" + VALUE + "['$]");
  private static final int MICROSECOND_SCALE = 6;
  private static final int NANOSECOND_SCALE = 9;

  private static final Pattern LOCATION = Pattern.compile("\"query_location\\w*\":\\d+");
  private static final int NO_COMPARISON = -1;

  /** The functions that compare an argument with another, or with its elements or keys. */
  private static final Pattern COMPARING_FUNCTION =
      Pattern.compile(
          "nullif|contains|element_at|map_(contains|extract)\\w*|(list|array|struct)_(contains|has|position|indexof)");

  /** The expressions, by type or function name, whose result is or holds one of their operands. */
  private static final Set<String> SELECTING_EXPRESSIONS =
      Set.of(
          "ARRAY_CONSTRUCTOR",
          "CASE_EXPR",
          "OPERATOR_COALESCE",
          "greatest",
          "if",
          "least",
          "list_value");

  /**
   * Equal comparisons share their operands, since {@code GROUP BY} matches expressions.
   *
   * @param rounding the direction in which the value can be rounded with the same result
   */
  private record Operand(int comparisonIndex, String text, RoundingMode rounding) {}

  private final Map<String, QueryParameter> parametersByName;
  private final Map<String, Integer> indexesByComparison = new HashMap<>();

  /** By index, each comparison without what differs between the spellings of one expression. */
  private final List<String> normalizedComparisons = new ArrayList<>();

  private final Map<Operand, String> namesByOperand = new HashMap<>();
  private final Map<TokenSpan, Operand> operandsBySpan = new HashMap<>();

  /** Replaces each parameter of the statement with its value, in the probes for types. */
  private final Map<TokenSpan, UnaryOperator<String>> probeReplacements = new HashMap<>();

  /** The SELECT that is being visited. In another, an equal comparison can have other types. */
  private int selectIndex;

  private int selectCount;

  private ComparedStrings(Map<String, QueryParameter> parametersByName) {
    this.parametersByName = parametersByName;
  }

  /** Returns the admitted {@code statement} with those casts. Throws INVALID_ARGUMENT. */
  static String addCasts(Session session, String statement, List<QueryParameter> parameters) {
    if (!ROUNDABLE_LITERAL.matcher(statement).find()
        && parameters.stream()
            .map(ComparedStrings::getString)
            .noneMatch(ROUNDABLE_VALUE.asMatchPredicate())) {
      return statement;
    }
    var strings = new ComparedStrings(session.mapParameters(statement, parameters));
    String query = StatementGuard.removeExplain(statement);
    strings.collectOperands(
        StatementGuard.parseQueries(session, query), MissingNode.getInstance(), NO_COMPARISON);
    return statement.substring(0, statement.length() - query.length())
        + strings.castOperands(session, query);
  }

  private static String getString(QueryParameter parameter) {
    String text = parameter.text();
    return text != null && parameter.typeName().equals("VARCHAR") ? text : "";
  }

  private void collectOperands(JsonNode node, JsonNode parent, int comparisonIndex) {
    boolean isParameter = node.path("class").asText().equals("PARAMETER");
    if (!isParameter && !node.at("/literal/kind").asText().equals("STRING")) {
      int childIndex =
          node.has("type") ? findComparisonIndex(node, comparisonIndex) : comparisonIndex;
      int enclosingSelectIndex = selectIndex;
      if (SyntaxTrees.hasType(node, "SELECT_NODE")) {
        selectIndex = ++selectCount;
      }
      node.forEach(child -> collectOperands(child, node, childIndex));
      selectIndex = enclosingSelectIndex;
      return;
    }
    TokenSpan span = TokenSpan.locateNode(node);
    QueryParameter parameter =
        parametersByName.getOrDefault(
            node.path("identifier").asText(), QueryParameter.UNTYPED_NULL);
    String text = isParameter ? getString(parameter) : node.at("/literal/text").asText();
    if (comparisonIndex != NO_COMPARISON && ROUNDABLE_VALUE.matcher(text).matches()) {
      var operand = new Operand(comparisonIndex, text, findRounding(parent, node));
      namesByOperand.putIfAbsent(operand, Integer.toString(namesByOperand.size() + 1));
      operandsBySpan.put(span, operand);
    }
    if (isParameter) {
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

  private static RoundingMode findRounding(JsonNode comparison, JsonNode operand) {
    boolean isRight = operand.equals(comparison.get("right"));
    return switch (comparison.path("comparison_type").asText(comparison.path("type").asText())) {
      case "COMPARE_LESSTHAN", "COMPARE_GREATERTHANOREQUALTO" -> isRight ? CEILING : FLOOR;
      case "COMPARE_GREATERTHAN", "COMPARE_LESSTHANOREQUALTO" -> isRight ? FLOOR : CEILING;
      default ->
          operand.equals(comparison.get("lower"))
              ? CEILING
              : operand.equals(comparison.get("upper")) ? FLOOR : UNNECESSARY;
    };
  }

  /** Returns the index of the comparison that the operands of {@code expression} are part of. */
  private int findComparisonIndex(JsonNode expression, int enclosingIndex) {
    String type = expression.path("type").asText();
    String name = type.equals("FUNCTION") ? SyntaxTrees.getFunctionName(expression) : type;
    if (!type.startsWith("COMPARE_")
        && !type.equals("ARRAY_EXTRACT")
        && !expression.path("subquery_type").asText().equals("ANY")
        && !COMPARING_FUNCTION.matcher(name).matches()) {
      return SELECTING_EXPRESSIONS.contains(name) ? enclosingIndex : NO_COMPARISON;
    }
    return indexesByComparison.computeIfAbsent(
        selectIndex + LOCATION.matcher(expression.toString()).replaceAll(""),
        _ -> {
          normalizedComparisons.add(selectIndex + normalizeExpression(expression));
          return normalizedComparisons.size() - 1;
        });
  }

  private static String normalizeExpression(JsonNode expression) {
    JsonNode copy = expression.deepCopy();
    SyntaxTrees.visitObjects(
        copy,
        node -> {
          node.remove("alias");
          JsonNode path = node.path("column_names");
          if (path.isArray()) {
            node.set("column_names", path.path(path.size() - 1));
          }
        });
    return SyntaxTrees.foldCase(LOCATION.matcher(copy.toString()).replaceAll(""));
  }

  /** Probes one operand, and then also its other spellings, which {@code GROUP BY} must match. */
  private @Nullable String inferIsolatedType(Session session, String query, Operand operand) {
    String typeName = inferTypes(session, query, Map.of(operand, "1")).get("1");
    if (typeName != null) {
      return typeName;
    }
    String comparison = normalizedComparisons.get(operand.comparisonIndex());
    Map<Operand, String> spellings =
        namesByOperand.keySet().stream()
            .filter(other ->
                other.text().equals(operand.text())
                    && normalizedComparisons.get(other.comparisonIndex()).equals(comparison))
            .collect(Collectors.toMap(other -> other, _ -> "1"));
    return spellings.size() == 1 ? null : inferTypes(session, query, spellings).get("1");
  }

  private String castOperands(Session session, String query) {
    if (operandsBySpan.isEmpty()) {
      return query;
    }
    Map<String, String> typeNames = inferTypes(session, query, namesByOperand);
    Map<Operand, UnaryOperator<String>> castsByOperand = new HashMap<>();
    namesByOperand.forEach((operand, name) -> {
      // After a parameter without a type, DuckDB infers none for the others.
      String typeName =
          typeNames.containsKey(name)
              ? typeNames.get(name)
              : inferIsolatedType(session, query, operand);
      UnaryOperator<String> cast = typeName == null ? null : findCast(typeName, operand);
      if (cast != null) {
        castsByOperand.put(operand, cast);
      }
    });
    Map<TokenSpan, UnaryOperator<String>> casts = new HashMap<>();
    operandsBySpan.forEach(
        (span, operand) -> casts.computeIfAbsent(span, _ -> castsByOperand.get(operand)));
    return TokenSpan.replaceSpans(query, casts);
  }

  /** Makes the selected operands parameters, and returns the types that DuckDB infers by name. */
  private Map<String, String> inferTypes(
      Session session, String query, Map<Operand, String> selectedNames) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>(probeReplacements);
    operandsBySpan.forEach((span, operand) -> {
      if (selectedNames.containsKey(operand)) {
        replacements.put(span, _ -> "$" + selectedNames.get(operand));
      }
    });
    return ParameterInference.tryBind(session, TokenSpan.replaceSpans(query, replacements))
        .orElse(Map.of());
  }

  /** Returns null if the type holds the value, or is not a type that rounds such a value. */
  private static @Nullable UnaryOperator<String> findCast(String typeName, Operand operand) {
    Matcher value = ROUNDABLE_VALUE.matcher(operand.text());
    if (!value.matches()) {
      return null;
    }
    ColumnType type =
        SqlTypes.isInteger(typeName) || typeName.equals("BIGNUM")
            ? SqlTypes.BIGINT
            : SqlTypes.parseTypeName(typeName);
    if (value.group("time") != null && typeName.matches("TIME(_NS| WITH TIME ZONE)?")) {
      return findTimeCast(typeName, value, operand.rounding());
    }
    ColumnType widerType = findWiderType(type, value);
    return widerType == null
        ? null
        : token -> "CAST(" + token + " AS " + SqlTypes.getTypeName(widerType) + ")";
  }

  /** DuckDB truncates a time of day, and compares TIME with TIME_NS only for equality. */
  private static @Nullable UnaryOperator<String> findTimeCast(
      String typeName, Matcher value, RoundingMode rounding) {
    if (getScale(value) <= (typeName.equals("TIME_NS") ? NANOSECOND_SCALE : MICROSECOND_SCALE)
        || rounding == FLOOR) {
      return null;
    }
    checkScale(value, typeName, typeName.endsWith("ZONE") ? MICROSECOND_SCALE : NANOSECOND_SCALE);
    // The successor of a day's last microsecond wraps to 00:00.
    return rounding == CEILING
        ? token ->
            "CAST(regexp_replace(CAST(CAST("
                + token
                + " AS TIME) + INTERVAL 1 MICROSECOND AS VARCHAR), '^00:00:00$', '24:00:00') AS TIME)"
        : token -> "CAST(" + token + " AS TIME_NS)";
  }

  /** Returns the number of fractional digits of a time, without trailing zeros. */
  private static int getScale(Matcher value) {
    return value.group("fraction") == null ? 0 : value.group("fraction").length();
  }

  private static void checkScale(Matcher value, String typeName, int maxScale) {
    if (getScale(value) > maxScale) {
      throw FoldlakeException.invalidArgument(
          "value='%.100s' has %d fractional digits, but a comparison with type=%s keeps only %d",
          value.group(), getScale(value), typeName, maxScale);
    }
  }

  private static @Nullable ColumnType findWiderType(ColumnType type, Matcher value) {
    if (value.group("number") != null) {
      BigDecimal number =
          new BigDecimal(value.group("number").replace("_", "")).stripTrailingZeros();
      // DuckDB needs room for the digits before it applies an exponent.
      int precision =
          Math.min(ArrowTypes.MAX_DECIMAL_PRECISION, value.group().length() + number.scale());
      return switch (type.kind()) {
        case INT8, INT16, INT32, INT64, DECIMAL ->
            number.scale() <= type.scale()
                ? null
                : new ColumnType(Kind.DECIMAL, precision, number.scale(), null);
        default -> null;
      };
    }
    int scale = getScale(value);
    boolean isRounded =
        type.kind() == Kind.DATE
            ? scale > 0 || !value.group("time").matches("[0:]*")
            : type.kind() == Kind.TIMESTAMP && scale > type.scale();
    if (!isRounded) {
      return null;
    }
    // DuckDB does not compare TIMESTAMPTZ with TIMESTAMPTZ_NS.
    checkScale(
        value,
        SqlTypes.getTypeName(type),
        type.timeZone() == null ? NANOSECOND_SCALE : type.scale());
    return new ColumnType(
        Kind.TIMESTAMP,
        0,
        scale > MICROSECOND_SCALE ? NANOSECOND_SCALE : MICROSECOND_SCALE,
        type.timeZone());
  }
}
