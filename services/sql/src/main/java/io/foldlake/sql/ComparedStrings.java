package io.foldlake.sql;

import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.UNNECESSARY;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the digits of a string literal or string parameter in a comparison. DuckDB converts it to
 * the type of the other operand, which rounds {@code '1.5'} to an integer and {@code '2027-01-01
 * 12:00'} to a date, so such a string gets a cast to a type that holds it. So does a compared
 * string expression that contains one.
 */
final class ComparedStrings {
  /** DuckDB converts a string expression only for these. It refuses one in an inequality. */
  private static final Pattern EQUALITY =
      Pattern.compile("COMPARE_(NOT_?)?(EQUAL|IN|DISTINCT_FROM)|nullif");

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
   * @param values the string, or those of its elements or of an expression's strings that can be
   *     rounded
   * @param shape an expression without its constants; null for a literal or a parameter
   */
  private record Operand(
      int comparisonIndex, List<String> values, RoundingMode rounding, @Nullable String shape) {}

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
    if (!StringCasts.mayHaveRoundableLiteral(statement)
        && parameters.stream()
            .map(ComparedStrings::getString)
            .allMatch(text -> StringCasts.listRoundableValues(text).isEmpty())) {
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

  /** Returns nothing for a node that is neither a string literal nor a parameter. */
  private List<String> listRoundableValues(JsonNode node) {
    return StringCasts.listRoundableValues(
        node.at("/literal/kind").asText().equals("STRING")
            ? node.at("/literal/text").asText()
            : getString(getParameter(node)));
  }

  private QueryParameter getParameter(JsonNode node) {
    return parametersByName.getOrDefault(
        node.path("identifier").asText(), QueryParameter.UNTYPED_NULL);
  }

  private static String getExpressionName(JsonNode expression) {
    String type = expression.path("type").asText();
    return type.equals("FUNCTION") ? SyntaxTrees.getFunctionName(expression) : type;
  }

  /** Collects the operands of an equality that are expressions of roundable strings. */
  private void collectExpressions(JsonNode equality, int comparisonIndex) {
    List<JsonNode> expressions = new ArrayList<>(SyntaxTrees.listArguments(equality));
    expressions.addAll(List.of(equality.path("left"), equality.path("right")));
    equality.path("children").forEach(expressions::add);
    for (JsonNode expression : expressions) {
      List<String> values = new ArrayList<>();
      SyntaxTrees.visitObjects(expression, node -> values.addAll(listRoundableValues(node)));
      if (!values.isEmpty() && listRoundableValues(expression).isEmpty()) {
        JsonNode shape = expression.deepCopy();
        SyntaxTrees.visitObjects(shape, node -> node.remove(List.of("text", "identifier")));
        operandsBySpan.put(
            TokenSpan.locateExpression(expression),
            new Operand(comparisonIndex, values, UNNECESSARY, normalizeExpression(shape)));
      }
    }
  }

  private void collectOperands(JsonNode node, JsonNode parent, int comparisonIndex) {
    boolean isParameter = node.path("class").asText().equals("PARAMETER");
    if (!isParameter && !node.at("/literal/kind").asText().equals("STRING")) {
      int childIndex =
          node.has("type") ? findComparisonIndex(node, comparisonIndex) : comparisonIndex;
      if (EQUALITY.matcher(getExpressionName(node)).matches()) {
        collectExpressions(node, childIndex);
      }
      int enclosingSelectIndex = selectIndex;
      if (SyntaxTrees.hasType(node, "SELECT_NODE")) {
        selectIndex = ++selectCount;
      }
      node.forEach(child -> collectOperands(child, node, childIndex));
      selectIndex = enclosingSelectIndex;
      return;
    }
    TokenSpan span = TokenSpan.locateNode(node);
    List<String> values = listRoundableValues(node);
    if (comparisonIndex != NO_COMPARISON && !values.isEmpty()) {
      var operand = new Operand(comparisonIndex, values, findRounding(parent, node), null);
      namesByOperand.putIfAbsent(operand, Integer.toString(namesByOperand.size() + 1));
      operandsBySpan.put(span, operand);
    }
    if (isParameter) {
      probeReplacements.put(span, _ -> formatLiteral(getParameter(node)));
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
    String name = getExpressionName(expression);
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

  /**
   * Replaces one operand, and if that gives no result also its other spellings, which {@code GROUP
   * BY} must match.
   */
  private <T> Optional<T> probeOperand(
      Operand operand,
      Function<Map<Operand, UnaryOperator<String>>, Optional<T>> probe,
      UnaryOperator<String> replacement) {
    return probe
        .apply(Map.of(operand, replacement))
        .or(() -> {
          String comparison = normalizedComparisons.get(operand.comparisonIndex());
          Map<Operand, UnaryOperator<String>> spellings =
              operandsBySpan.values().stream()
                  .filter(other ->
                      other.values().equals(operand.values())
                          && Objects.equals(other.shape(), operand.shape())
                          && normalizedComparisons.get(other.comparisonIndex()).equals(comparison))
                  .distinct()
                  .collect(Collectors.toMap(other -> other, _ -> replacement));
          return spellings.size() == 1 ? Optional.empty() : probe.apply(spellings);
        });
  }

  private Optional<String> inferIsolatedType(Session session, String query, Operand operand) {
    return probeOperand(
        operand, probes -> tryBind(session, query, probes).map(types -> types.get("1")), _ -> "$1");
  }

  private boolean isString(Session session, String query, Operand operand) {
    return probeOperand(
            operand,
            probes -> tryBind(session, query, probes),
            text -> "CASE WHEN strlen(" + text + ") > 0 THEN NULL END")
        .isPresent();
  }

  private String castOperands(Session session, String query) {
    Map<Operand, UnaryOperator<String>> probes = new HashMap<>();
    namesByOperand.forEach((operand, name) -> probes.put(operand, _ -> "$" + name));
    Map<String, String> typeNames =
        probes.isEmpty() ? Map.of() : tryBind(session, query, probes).orElse(Map.of());
    // The items of a long list share their probes.
    Map<String, Optional<String>> typeNamesByShape = new HashMap<>();
    Map<Operand, UnaryOperator<String>> casts = new HashMap<>();
    for (Operand operand : Set.copyOf(operandsBySpan.values())) {
      // After a parameter without a type, DuckDB infers none for the others.
      Optional<String> typeName =
          operand.shape() == null
              ? Optional.ofNullable(typeNames.get(namesByOperand.get(operand)))
                  .or(() -> inferIsolatedType(session, query, operand))
              : typeNamesByShape.computeIfAbsent(
                  operand.comparisonIndex() + operand.shape(),
                  _ ->
                      isString(session, query, operand)
                          ? inferIsolatedType(session, query, operand)
                          : Optional.empty());
      typeName
          .map(name ->
              StringCasts.findCast(
                  name, operand.values(), operand.rounding(), operand.shape() != null))
          .ifPresent(cast -> casts.put(operand, cast));
    }
    return replaceOperands(session, query, casts, Map.of());
  }

  /** Returns the types that DuckDB infers for the parameters in {@code probes}, by name. */
  private Optional<Map<String, String>> tryBind(
      Session session, String query, Map<Operand, UnaryOperator<String>> probes) {
    return ParameterInference.tryBind(
        session, replaceOperands(session, query, probes, probeReplacements));
  }

  private String replaceOperands(
      Session session,
      String query,
      Map<Operand, UnaryOperator<String>> replacementsByOperand,
      Map<TokenSpan, UnaryOperator<String>> defaultReplacements) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>(defaultReplacements);
    operandsBySpan.forEach((span, operand) -> {
      UnaryOperator<String> replacement = replacementsByOperand.get(operand);
      if (replacement != null) {
        replacements.put(
            span,
            operand.shape() == null
                ? replacement
                : text -> replaceExpression(session, text, replacement));
      }
    });
    return TokenSpan.replaceSpans(query, replacements);
  }

  /** Completes the parentheses of {@code text}, and matches those that precede or follow it. */
  private static String replaceExpression(
      Session session, String text, UnaryOperator<String> replacement) {
    int depth = 0;
    int minDepth = 0;
    for (String token : session.splitTokens(text)) {
      depth += token.startsWith("(") ? 1 : token.startsWith(")") ? -1 : 0;
      minDepth = Math.min(minDepth, depth);
    }
    return "(".repeat(depth - minDepth)
        + replacement.apply("(".repeat(-minDepth) + text + ")".repeat(depth - minDepth))
        + ")".repeat(-minDepth);
  }
}
