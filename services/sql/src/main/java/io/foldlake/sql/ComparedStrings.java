package io.foldlake.sql;

import static java.math.RoundingMode.CEILING;
import static java.math.RoundingMode.FLOOR;
import static java.math.RoundingMode.UNNECESSARY;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the digits of a string literal or string parameter in a comparison. DuckDB converts it to
 * the type of the other operand, which rounds {@code '1.5'} to an integer and {@code '2027-01-01
 * 12:00'} to a date, so such a string gets a cast to a type that holds it. So does a compared
 * string expression that yields such a value.
 */
final class ComparedStrings {
  /** DuckDB converts a string expression only for these. It refuses one in an inequality. */
  private static final Pattern EQUALITY =
      Pattern.compile("COMPARE_(NOT_?)?(EQUAL|IN|DISTINCT_FROM)|nullif");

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
   * @param values the string, or those of its elements or of an expression's strings that can be
   *     rounded
   * @param shape an expression without its constants; null for a literal or a parameter
   */
  private record Operand(
      int comparisonIndex, List<String> values, RoundingMode rounding, @Nullable String shape) {}

  /**
   * @param statement the statement with its casts
   * @param namingStatement the statement whose column names the result has, since DuckDB names a
   *     column after its expression
   */
  record Rewrite(String statement, String namingStatement) {}

  private final Session session;
  private final String query;
  private final byte[] queryBytes;
  private final ConstantStrings constants;
  private final Map<String, QueryParameter> parametersByName;
  private final Map<String, Integer> indexesByComparison = new HashMap<>();

  /** By index, each comparison without what differs between the spellings of one expression. */
  private final List<String> normalizedComparisons = new ArrayList<>();

  private final Map<Operand, String> namesByOperand = new HashMap<>();
  private final Map<TokenSpan, Operand> operandsBySpan = new HashMap<>();

  /** Expressions with equal keys are compared with the same type, and so share their probes. */
  private final Map<Operand, String> probeKeysByOperand = new HashMap<>();

  /** The direct operands of the comparison operators and of nullif. */
  private final Set<TokenSpan> directSpans = new HashSet<>();

  /** By the first argument of each nullif, which is also its result, the second. */
  private final Map<TokenSpan, TokenSpan> nullifSpans = new HashMap<>();

  /** Replaces each parameter of the statement with its value, in the probes for types. */
  private final Map<TokenSpan, UnaryOperator<String>> probeReplacements = new HashMap<>();

  /** The SELECT that is being visited. In another, an equal comparison can have other types. */
  private int selectIndex;

  private int selectCount;

  private ComparedStrings(
      Session session, String query, Map<String, QueryParameter> parametersByName) {
    this.session = session;
    this.query = query;
    queryBytes = query.getBytes(UTF_8);
    constants = new ConstantStrings(session);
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
    strings.collectOperands(
        StatementGuard.parseQueries(session, query), MissingNode.getInstance(), NO_COMPARISON);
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

  /** Collects the operands of an equality that are expressions of roundable strings. */
  private void collectExpressions(JsonNode equality, int comparisonIndex) {
    List<JsonNode> expressions = new ArrayList<>(SyntaxTrees.listArguments(equality));
    if (expressions.size() == 2) {
      nullifSpans.put(
          TokenSpan.locateExpression(expressions.getFirst()),
          TokenSpan.locateExpression(expressions.getLast()));
    }
    expressions.addAll(List.of(equality.path("left"), equality.path("right")));
    equality.path("children").forEach(expressions::add);
    for (JsonNode expression : expressions) {
      List<String> values =
          listRoundableValues(expression).isEmpty() ? listResultValues(expression) : List.of();
      if (!values.isEmpty()) {
        var operand = new Operand(comparisonIndex, values, UNNECESSARY, computeShape(expression));
        operandsBySpan.put(TokenSpan.locateExpression(expression), operand);
        JsonNode other = equality.path(expression.equals(equality.get("left")) ? "right" : "left");
        probeKeysByOperand.put(
            operand,
            operand.shape()
                + (other.isMissingNode()
                    ? Integer.toString(comparisonIndex)
                    : selectIndex + LOCATION.matcher(other.toString()).replaceAll("")));
      }
    }
  }

  /** Returns the roundable values that {@code expression} yields, or can yield for some row. */
  private List<String> listResultValues(JsonNode expression) {
    List<String> values = listRoundableValues(expression);
    if (!values.isEmpty()
        || !SyntaxTrees.containsNode(expression, node -> !listRoundableValues(node).isEmpty())) {
      return values;
    }
    return constants
        .evaluateString(expression, computeShape(expression), () -> formatExpression(expression))
        .map(StringCasts::listRoundableValues)
        .orElseGet(() ->
            streamResultOperands(expression)
                .flatMap(operand -> listResultValues(operand).stream())
                .toList());
  }

  /** Returns the operands whose digits can reach the result of {@code expression}. */
  private Stream<JsonNode> streamResultOperands(JsonNode expression) {
    Stream<JsonNode> operands =
        Stream.concat(
            SyntaxTrees.listArguments(expression).stream(),
            expression.path("children").valueStream());
    return switch (getExpressionName(expression)) {
      case "CASE_EXPR" ->
          Stream.concat(
              expression.path("case_checks").valueStream().map(check -> check.path("then_expr")),
              Stream.of(expression.path("else_expr")));
      case "SUBQUERY" -> expression.at("/subquery/node/select_list").valueStream();
      // The cast of a literal or parameter to a string type has been evaluated.
      case "OPERATOR_CAST" ->
          Stream.of(expression.path("child")).filter(child -> listRoundableValues(child).isEmpty());
      case "if" -> operands.skip(1);
      case "nullif" -> operands.limit(1);
      default -> expression.has("child") ? Stream.of(expression.path("child")) : operands;
    };
  }

  private String computeShape(JsonNode expression) {
    JsonNode shape = expression.deepCopy();
    SyntaxTrees.visitObjects(
        shape,
        node -> {
          node.remove("text");
          if (SyntaxTrees.hasClass(node, "PARAMETER")) {
            node.put("identifier", getParameter(node).typeName());
          }
        });
    return normalizeExpression(shape);
  }

  /** Returns the text of {@code expression} with the values of its parameters. */
  private String formatExpression(JsonNode expression) {
    Map<TokenSpan, UnaryOperator<String>> literals = new HashMap<>();
    SyntaxTrees.visitObjects(
        expression,
        node -> {
          if (SyntaxTrees.hasClass(node, "PARAMETER")) {
            literals.put(TokenSpan.locateNode(node), _ -> formatLiteral(getParameter(node)));
          }
        });
    String text = TokenSpan.locateExpression(expression).extractText(queryBytes, literals);
    return countMissingParentheses(text).completeText(text);
  }

  private void collectOperands(JsonNode node, JsonNode parent, int comparisonIndex) {
    boolean isParameter = node.path("class").asText().equals("PARAMETER");
    if (!isParameter && !node.at("/literal/kind").asText().equals("STRING")) {
      int childIndex =
          node.has("type") ? findComparisonIndex(node, comparisonIndex) : comparisonIndex;
      if (EQUALITY.matcher(getExpressionName(node)).matches()) {
        collectExpressions(node, childIndex);
      }
      if (getExpressionName(node).startsWith("COMPARE_")
          || getExpressionName(node).equals("nullif")) {
        Stream.of(node, node.path("children"), SyntaxTrees.listArguments(node))
            .forEach(children ->
                children.forEach(child -> directSpans.add(TokenSpan.locateNode(child))));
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

  private Optional<String> inferIsolatedType(Operand operand) {
    return probeOperand(operand, probes -> tryBind(probes).map(types -> types.get("1")), _ -> "$1");
  }

  private boolean isString(Operand operand) {
    return probeOperand(
            operand,
            probes -> tryBind(probes),
            text -> "CASE WHEN strlen(" + text + ") > 0 THEN NULL END")
        .isPresent();
  }

  private Rewrite castOperands() {
    Map<Operand, UnaryOperator<String>> probes = new HashMap<>();
    namesByOperand.forEach((operand, name) -> probes.put(operand, _ -> "$" + name));
    Map<String, String> typeNames = probes.isEmpty() ? Map.of() : tryBind(probes).orElse(Map.of());
    Map<String, Optional<String>> typeNamesByProbeKey = new HashMap<>();
    Map<Operand, UnaryOperator<String>> casts = new HashMap<>();
    Set<Operand> columnTypeOperands = new HashSet<>();
    for (Operand operand : Set.copyOf(operandsBySpan.values())) {
      // After a parameter without a type, DuckDB infers none for the others.
      Optional<String> typeName =
          operand.shape() == null
              ? Optional.ofNullable(typeNames.get(namesByOperand.get(operand)))
                  .or(() -> inferIsolatedType(operand))
              : typeNamesByProbeKey.computeIfAbsent(
                  probeKeysByOperand.get(operand),
                  _ -> isString(operand) ? inferIsolatedType(operand) : Optional.empty());
      typeName
          .map(name ->
              StringCasts.findCast(
                  name, operand.values(), operand.rounding(), operand.shape() != null))
          .ifPresent(cast -> casts.put(operand, cast));
      if (typeName.isPresent() && !SqlTypes.parseTypeName(typeName.get()).equals(SqlTypes.STRING)) {
        columnTypeOperands.add(operand);
      }
    }
    return applyCasts(casts, columnTypeOperands);
  }

  /**
   * The cast of a direct operand that is compared with a scalar column type shows in a column's
   * name and in the result of nullif, on which programs for d310476 can rely. No other cast does.
   */
  private Rewrite applyCasts(
      Map<Operand, UnaryOperator<String>> casts, Set<Operand> columnTypeOperands) {
    Map<TokenSpan, UnaryOperator<String>> visibleCasts = new HashMap<>();
    Map<TokenSpan, UnaryOperator<String>> allCasts = new HashMap<>();
    operandsBySpan.forEach((span, operand) -> {
      UnaryOperator<String> cast = casts.get(operand);
      if (cast == null) {
        return;
      }
      TokenSpan comparedSpan = nullifSpans.get(span);
      if (operand.shape() == null
          && directSpans.contains(span)
          && columnTypeOperands.contains(operand)) {
        visibleCasts.put(span, cast);
      } else if (comparedSpan != null) {
        // DuckDB converts the string to this type. A value outside its range is unequal.
        allCasts.put(
            comparedSpan, text -> replaceExpression(text, value -> "TRY_" + cast.apply(value)));
      } else {
        allCasts.put(span, adaptReplacement(operand, cast));
      }
    });
    allCasts.putAll(visibleCasts);
    return new Rewrite(
        TokenSpan.replaceSpans(query, allCasts), TokenSpan.replaceSpans(query, visibleCasts));
  }

  /** Returns the types that DuckDB infers for the parameters in {@code probes}, by name. */
  private Optional<Map<String, String>> tryBind(Map<Operand, UnaryOperator<String>> probes) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>(probeReplacements);
    operandsBySpan.forEach((span, operand) -> {
      UnaryOperator<String> replacement = probes.get(operand);
      if (replacement != null) {
        replacements.put(span, adaptReplacement(operand, replacement));
      }
    });
    return ParameterInference.tryBind(session, TokenSpan.replaceSpans(query, replacements));
  }

  private UnaryOperator<String> adaptReplacement(
      Operand operand, UnaryOperator<String> replacement) {
    return operand.shape() == null ? replacement : text -> replaceExpression(text, replacement);
  }

  /** Completes the parentheses of {@code text}, and matches those that precede or follow it. */
  private String replaceExpression(String text, UnaryOperator<String> replacement) {
    MissingParentheses missing = countMissingParentheses(text);
    return "(".repeat(missing.closingCount())
        + replacement.apply(missing.completeText(text))
        + ")".repeat(missing.openingCount());
  }

  private record MissingParentheses(int openingCount, int closingCount) {
    String completeText(String text) {
      return "(".repeat(openingCount) + text + ")".repeat(closingCount);
    }
  }

  private MissingParentheses countMissingParentheses(String text) {
    int depth = 0;
    int minDepth = 0;
    for (String token : session.splitTokens(text)) {
      depth += token.startsWith("(") ? 1 : token.startsWith(")") ? -1 : 0;
      minDepth = Math.min(minDepth, depth);
    }
    return new MissingParentheses(-minDepth, depth - minDepth);
  }
}
