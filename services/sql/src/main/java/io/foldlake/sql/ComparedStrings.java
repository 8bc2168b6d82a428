package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps the digits of a string literal or string parameter in a comparison. DuckDB converts it to
 * the type of the other operand, which rounds {@code '1.5'} to an integer and {@code '2027-01-01
 * 12:00'} to a date, so such a string gets a cast to a type that holds it. {@link ImplicitCasts}
 * refuses the other strings.
 */
final class ComparedStrings {
  private static final Pattern DESCRIBE_PREFIX = Pattern.compile("(?i)\\s*+DESC(RIBE)?\\b");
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
   * @param values the string, or those of its elements that can be rounded
   */
  private record Operand(int comparisonIndex, List<String> values, RoundingMode rounding) {}

  /**
   * @param statement the statement with its casts
   * @param namingStatement the statement whose column names the result has, since DuckDB names a
   *     column after its expression
   */
  record Rewrite(String statement, String namingStatement) {}

  private final Session session;
  private final String query;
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

  private ComparedStrings(
      Session session, String query, Map<String, QueryParameter> parametersByName) {
    this.session = session;
    this.query = query;
    this.parametersByName = parametersByName;
  }

  /** Returns the admitted {@code statement} with those casts. Throws INVALID_ARGUMENT. */
  static Rewrite addCasts(Session session, String statement, List<QueryParameter> parameters) {
    if (!StringCasts.mayHaveRoundableLiteral(statement)
        && parameters.stream()
            .map(ComparedStrings::getString)
            .allMatch(text -> StringCasts.listRoundableValues(text).isEmpty())) {
      return new Rewrite(statement, statement);
    }
    String query = StatementGuard.removeExplain(statement);
    var strings = new ComparedStrings(session, query, session.mapParameters(statement, parameters));
    JsonNode tree = StatementGuard.parseQueries(session, query);
    strings.probeReplacements.putAll(mapParametersToLiterals(tree, strings.parametersByName));
    strings.collectOperands(tree, MissingNode.getInstance(), NO_COMPARISON);
    Rewrite rewrite = strings.castOperands();
    if (query.length() < statement.length()) {
      String explanation =
          statement.substring(0, statement.length() - query.length()) + rewrite.statement();
      return new Rewrite(explanation, explanation);
    }
    return DESCRIBE_PREFIX.matcher(query).lookingAt()
        ? new Rewrite(rewrite.namingStatement(), rewrite.namingStatement())
        : rewrite;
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

  /** Returns the replacement of each parameter of {@code tree} with its value. */
  static Map<TokenSpan, UnaryOperator<String>> mapParametersToLiterals(
      JsonNode tree, Map<String, QueryParameter> parametersByName) {
    Map<TokenSpan, UnaryOperator<String>> literals = new HashMap<>();
    SyntaxTrees.visitObjects(
        tree,
        node -> {
          if (SyntaxTrees.hasClass(node, "PARAMETER")) {
            QueryParameter parameter =
                parametersByName.getOrDefault(
                    node.path("identifier").asText(), QueryParameter.UNTYPED_NULL);
            literals.put(TokenSpan.locateNode(node), _ -> formatLiteral(parameter));
          }
        });
    return literals;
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
    List<String> values = listRoundableValues(node);
    if (comparisonIndex != NO_COMPARISON && !values.isEmpty()) {
      var operand = new Operand(comparisonIndex, values, findRounding(parent, node));
      namesByOperand.putIfAbsent(operand, Integer.toString(namesByOperand.size() + 1));
      operandsBySpan.put(span, operand);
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
    boolean isSecond =
        operand.equals(comparison.get("right")) || operand.equals(comparison.get("lower"));
    return StringCasts.findRounding(
        comparison.path("comparison_type").asText(comparison.path("type").asText()),
        isSecond ? 1 : operand.equals(comparison.get("upper")) ? 2 : 0);
  }

  static boolean isComparingFunction(String name) {
    return COMPARING_FUNCTION.matcher(name).matches();
  }

  /** Returns the index of the comparison that the operands of {@code expression} are part of. */
  private int findComparisonIndex(JsonNode expression, int enclosingIndex) {
    String type = expression.path("type").asText();
    String name = getExpressionName(expression);
    if (!type.startsWith("COMPARE_")
        && !type.equals("ARRAY_EXTRACT")
        && !expression.path("subquery_type").asText().equals("ANY")
        && !isComparingFunction(name)) {
      return SELECTING_EXPRESSIONS.contains(name) ? enclosingIndex : NO_COMPARISON;
    }
    return indexesByComparison.computeIfAbsent(
        selectIndex + LOCATION.matcher(expression.toString()).replaceAll(""),
        _ -> {
          normalizedComparisons.add(selectIndex + normalizeExpression(expression));
          return normalizedComparisons.size() - 1;
        });
  }

  /** Returns equal text for the spellings of one expression. */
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
                          && normalizedComparisons.get(other.comparisonIndex()).equals(comparison))
                  .distinct()
                  .collect(Collectors.toMap(other -> other, _ -> replacement));
          return spellings.size() == 1 ? Optional.empty() : probe.apply(spellings);
        });
  }

  private Optional<String> inferIsolatedType(Operand operand) {
    return probeOperand(operand, probes -> tryBind(probes).map(types -> types.get("1")), _ -> "$1");
  }

  private Rewrite castOperands() {
    Map<Operand, UnaryOperator<String>> probes = new HashMap<>();
    namesByOperand.forEach((operand, name) -> probes.put(operand, _ -> "$" + name));
    Map<String, String> typeNames = probes.isEmpty() ? Map.of() : tryBind(probes).orElse(Map.of());
    Map<Operand, UnaryOperator<String>> casts = new HashMap<>();
    for (Operand operand : Set.copyOf(operandsBySpan.values())) {
      // After a parameter without a type, DuckDB infers none for the others.
      Optional<String> typeName =
          Optional.ofNullable(typeNames.get(namesByOperand.get(operand)))
              .or(() -> inferIsolatedType(operand));
      typeName
          .map(name -> StringCasts.findCast(name, operand.values(), operand.rounding()))
          .ifPresent(cast -> casts.put(operand, cast));
    }
    return new Rewrite(TokenSpan.replaceSpans(query, mapToSpans(casts)), query);
  }

  private Map<TokenSpan, UnaryOperator<String>> mapToSpans(
      Map<Operand, UnaryOperator<String>> replacementsByOperand) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>();
    operandsBySpan.forEach((span, operand) -> {
      UnaryOperator<String> replacement = replacementsByOperand.get(operand);
      if (replacement != null) {
        replacements.put(span, replacement);
      }
    });
    return replacements;
  }

  /** Returns the types that DuckDB infers for the parameters in {@code probes}, by name. */
  private Optional<Map<String, String>> tryBind(Map<Operand, UnaryOperator<String>> probes) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>(probeReplacements);
    replacements.putAll(mapToSpans(probes));
    return ParameterInference.tryBind(session, TokenSpan.replaceSpans(query, replacements));
  }
}
