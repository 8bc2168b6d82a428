package io.foldlake.sql;

import static io.foldlake.sql.SyntaxTrees.hasClass;
import static io.foldlake.sql.SyntaxTrees.hasType;
import static io.foldlake.sql.SyntaxTrees.replaceNode;
import static io.foldlake.sql.SyntaxTrees.visitObjects;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the digits of a string column or string expression in an equality. DuckDB converts it to
 * the other operand's type, so {@code code = 2} would match {@code '1.5'}. A string that this type
 * rounds equals none of its values, so the equality gets that as a further condition. The original
 * comparison stays, for joins, key lookups and filters. DuckDB refuses other comparisons of such
 * operands, and {@link ComparedStrings} handles literals and parameters.
 */
final class StringEqualities {
  private static final Pattern CANDIDATE =
      Pattern.compile("(?i)(?<![<>])=|<>|\\b(?:in|distinct|case|nullif)\\b");
  private static final Pattern EQUALITY =
      Pattern.compile("COMPARE_(NOT_?)?(EQUAL|IN|DISTINCT_FROM)");
  private static final Pattern NEGATION = Pattern.compile("COMPARE_(NOTEQUAL|DISTINCT_FROM)");
  private static final Pattern STRING_TYPE = Pattern.compile("(?i)(char|string|json|:\"text)\"");

  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("gen_random_uuid", "random", "uuid", "uuidv4", "uuidv7");

  /** A plan takes several KB for each constant, so a longer query is bound with short lists. */
  private static final int MAX_UNSHORTENED_TOKEN_COUNT = 200;

  /** Of a longer parameter, the plan gets only the type. */
  private static final int MAX_INLINED_LENGTH = 16 << 10;

  /**
   * @param span the location of the node, or of the CASE that implies it
   * @param scope the SELECT or join in which equal expressions have equal types
   */
  private record Equality(ObjectNode node, TokenSpan span, JsonNode scope) {}

  /** The {@code predicates} are keyed by operand index, negative from the end. */
  private record RoundedEquality(Equality equality, Map<Integer, String> predicates) {}

  private final Session session;
  private final SyntaxTrees trees;

  /** The equalities to rewrite, by their node. */
  private final IdentityHashMap<JsonNode, RoundedEquality> roundedEqualities =
      new IdentityHashMap<>();

  /** The conjuncts of WHERE and ON, where null acts like false and DuckDB finds its join keys. */
  private final Set<JsonNode> filters = Collections.newSetFromMap(new IdentityHashMap<>());

  private StringEqualities(Session session) {
    this.session = session;
    trees = new SyntaxTrees(session);
  }

  /** A statement, and its parameters in the order of their first use. */
  record Rewrite(String statement, List<QueryParameter> parameters) {}

  /** Returns the admitted {@code statement} with those conditions, and the same result schema. */
  static Rewrite addConditions(Session session, String statement, List<QueryParameter> parameters) {
    var original = new Rewrite(statement, parameters);
    String query = StatementGuard.removeExplain(statement);
    if (!CANDIDATE.matcher(query).find()) {
      return original;
    }
    try {
      String rewritten = new StringEqualities(session).rewriteQuery(query, parameters);
      if (rewritten.equals(query)) {
        return original;
      }
      List<List<String>> description = ResultCasts.describeColumns(session, query, parameters);
      // DuckDB prints the clauses in its own order, which can differ from that of the query.
      List<QueryParameter> values =
          session.getParameterNames(rewritten).stream()
              .map(session.mapParameters(query, parameters)::get)
              .toList();
      return description.equals(ResultCasts.describeColumns(session, rewritten, values))
          ? new Rewrite(
              statement.substring(0, statement.length() - query.length()) + rewritten, values)
          : original;
    } catch (FoldlakeException e) {
      if (SqlLimits.isMemoryError(e)) {
        throw e;
      }
      // The query is invalid, which running it reports, or nested too deeply for its JSON form.
      Execution.getCurrentExecution().checkNotFailed();
      return original;
    }
  }

  private String rewriteQuery(String query, List<QueryParameter> parameters) {
    List<String> tokens = session.splitTokens(query);
    if (tokens.size() > SyntaxTrees.MAX_TOKEN_COUNT) {
      return query;
    }
    String probe =
        tokens.size() > MAX_UNSHORTENED_TOKEN_COUNT ? StatementGuard.shortenLists(tokens) : query;
    Map<Integer, Map<Integer, String>> predicates = findPredicates(probe, parameters);
    if (predicates.isEmpty()) {
      return query;
    }
    JsonNode tree = trees.parseQuery(query);
    List<Equality> equalities = listEqualities(tree);
    addAliases(
        tree,
        predicates.keySet().stream().<JsonNode>map(index -> equalities.get(index).node()).toList());
    predicates.forEach((index, operands) ->
        roundedEqualities.put(
            equalities.get(index).node(), new RoundedEquality(equalities.get(index), operands)));
    visitObjects(
        tree,
        node -> {
          addFilters(node.path("where_clause"));
          addFilters(node.path("condition"));
        });
    rewriteNode(tree);
    return trees.formatVerifiedQuery(tree).orElse(query);
  }

  private void addFilters(JsonNode condition) {
    if (hasType(condition, "CONJUNCTION_AND")) {
      condition.path("children").forEach(this::addFilters);
    } else if (condition.has("class")) {
      filters.add(condition);
    }
  }

  /** Rewrites the rounded equalities in {@code node}, each after those in its operands. */
  private void rewriteNode(JsonNode node) {
    if (isNestedSimpleCase(node)) {
      rewriteNestedSimpleCase((ObjectNode) node);
      return;
    }
    RoundedEquality rounded = roundedEqualities.get(node);
    boolean isRepeatable = rounded == null || hasRepeatableOperands(node);
    JsonNode joinKey = filters.contains(node) && isIndirectEquality(node) ? node.deepCopy() : null;
    node.forEach(this::rewriteNode);
    if (rounded != null) {
      rewriteEquality(rounded.equality(), rounded.predicates(), isRepeatable);
    } else if (joinKey != null) {
      // The rewritten filter implies the original, from which DuckDB derives a hash join.
      replaceNode(
          (ObjectNode) node, trees.createExpression("CAST($1 AND $2 AS BOOLEAN)", joinKey, node));
    }
  }

  /** Copies of a rewritten operand grow exponentially, and those of a volatile one differ. */
  private boolean hasRepeatableOperands(JsonNode equality) {
    return listOperands(equality).stream()
        .noneMatch(operand -> hasRoundedEquality(operand) || isVolatile(operand));
  }

  private boolean hasRoundedEquality(JsonNode expression) {
    return SyntaxTrees.containsNode(expression, roundedEqualities::containsKey);
  }

  private static boolean isVolatile(JsonNode expression) {
    return SyntaxTrees.containsNode(
        expression, node -> VOLATILE_FUNCTIONS.contains(SyntaxTrees.getFunctionName(node)));
  }

  /** Returns whether {@code filter} has the form {@code NOT (a <> b)} or {@code (a = b) = true}. */
  private boolean isIndirectEquality(JsonNode filter) {
    boolean isNegated = hasType(filter, "OPERATOR_NOT");
    JsonNode equality = isNegated ? filter.at("/children/0") : filter.path("left");
    boolean isComparedWithTrue =
        hasType(filter, "COMPARE_EQUAL")
            && filter.path("right").equals(trees.createExpression("true"));
    return (isNegated || isComparedWithTrue)
        && roundedEqualities.containsKey(equality)
        && hasClass(equality, "COMPARISON")
        && isNegated == NEGATION.matcher(equality.path("type").asText()).matches()
        && hasRepeatableOperands(equality);
  }

  /**
   * Returns whether {@code node} is a simple CASE with scalar branches whose operand, which the
   * parser repeats for each WHEN, has a rounded equality.
   */
  private boolean isNestedSimpleCase(JsonNode node) {
    JsonNode checks = node.path("case_checks");
    JsonNode operand = checks.at("/0/when_expr/left");
    return checks.size() > 1
        && isScalarExpression(node.path("else_expr"))
        && checks
            .valueStream()
            .allMatch(check ->
                hasType(check.path("when_expr"), "COMPARE_EQUAL")
                    && isScalarExpression(check.at("/when_expr/right"))
                    && isScalarExpression(check.path("then_expr"))
                    && check.at("/when_expr/left").equals(operand))
        && hasRoundedEquality(operand)
        && !isVolatile(operand);
  }

  /** Returns whether {@code expression} can be moved into the body of a lambda. */
  private boolean isScalarExpression(JsonNode expression) {
    return !SyntaxTrees.containsNode(
        expression,
        node ->
            hasClass(node, "SUBQUERY")
                || hasClass(node, "WINDOW")
                || hasClass(node, "STAR")
                || (hasClass(node, "FUNCTION")
                    && !FunctionKinds.getKinds(session).isPureScalar(node)));
  }

  private static boolean isLiteral(JsonNode expression) {
    return hasClass(expression, "CONSTANT") || hasClass(expression, "PARAMETER");
  }

  /** Binds the operand of the CASE once for all its branches. */
  private void rewriteNestedSimpleCase(ObjectNode simpleCase) {
    JsonNode operand = simpleCase.at("/case_checks/0/when_expr/left");
    for (JsonNode check : simpleCase.path("case_checks")) {
      check.withObjectProperty("when_expr").set("left", trees.createColumnReference("_operand"));
    }
    rewriteNode(operand);
    simpleCase.forEach(this::rewriteNode);
    String alias = simpleCase.path("alias").asText();
    replaceNode(
        simpleCase,
        trees
            .createExpression(
                "list_transform([$1], lambda _operand: $2)[1]",
                operand,
                simpleCase.put("alias", ""))
            .put("alias", alias));
  }

  /** Keeps the names of the columns whose expressions change, after which DuckDB names them. */
  private void addAliases(JsonNode tree, List<JsonNode> changedNodes) {
    List<JsonNode> items = new ArrayList<>();
    visitObjects(tree, node -> node.path("select_list").forEach(items::add));
    items.removeIf(item ->
        !item.path("alias").asText().isEmpty()
            || hasClass(item, "STAR")
            || hasColumnsExpression(item)
            || !SyntaxTrees.containsNode(
                item, node -> changedNodes.contains(node) || hasType(node, "EXPRESSION_LIST")));
    List<String> names = items.stream().map(trees::formatExpression).toList();
    for (int index = 0; index < items.size(); index++) {
      ((ObjectNode) items.get(index)).put("alias", names.get(index));
    }
  }

  private static boolean hasColumnsExpression(JsonNode expression) {
    return SyntaxTrees.containsNode(expression, node -> node.path("columns").asBoolean());
  }

  /** A long parameter is probed as an empty text, and as null if that yields no cast. */
  private Map<Integer, Map<Integer, String>> findPredicates(
      String query, List<QueryParameter> parameters) {
    Map<Integer, Map<Integer, String>> predicates =
        findPredicates(inlineParameters(query, parameters, ""));
    return predicates.isEmpty() && parameters.stream().anyMatch(StringEqualities::isLongParameter)
        ? findPredicates(inlineParameters(query, parameters, null))
        : predicates;
  }

  private static boolean isLongParameter(QueryParameter parameter) {
    return parameter.text() != null && parameter.text().length() > MAX_INLINED_LENGTH;
  }

  private String inlineParameters(
      String query, List<QueryParameter> parameters, @Nullable String longParameterText) {
    if (parameters.isEmpty()) {
      return query;
    }
    Map<String, QueryParameter> parametersByName = session.mapParameters(query, parameters);
    parametersByName.replaceAll((_, parameter) ->
        isLongParameter(parameter)
            ? new QueryParameter(parameter.typeName(), longParameterText)
            : parameter);
    Map<TokenSpan, UnaryOperator<String>> literals =
        ComparedStrings.mapParametersToLiterals(
            StatementGuard.parseQueries(session, query), parametersByName);
    return TokenSpan.replaceSpans(query, literals);
  }

  /** Returns the rounding predicates by the index of their equality, and then of their operand. */
  private Map<Integer, Map<Integer, String>> findPredicates(String query) {
    var casts = new ImplicitCasts(session, query);
    if (!casts.hasRoundingCast()) {
      return Map.of();
    }
    List<Equality> equalities = listEqualities(StatementGuard.parseQueries(session, query));
    Map<Integer, Map<Integer, String>> predicates = new TreeMap<>();
    for (int index = 0; index < equalities.size(); index++) {
      JsonNode node = equalities.get(index).node();
      List<JsonNode> operands = listOperands(node);
      for (int operandIndex = 0; operandIndex < operands.size(); operandIndex++) {
        JsonNode operand = operands.get(operandIndex);
        String predicate = casts.findRoundingPredicate(operands, operandIndex).orElse(null);
        if (predicate != null
            && !isExplicitConversion(operand)
            && !hasColumnsExpression(node)
            && (!hasClass(operand, "CONSTANT") || (isNullif(node) && operandIndex == 0))) {
          // A shortened list lacks its first items, so these count from the end.
          predicates
              .computeIfAbsent(index, _ -> new TreeMap<>())
              .put(operandIndex == 0 ? 0 : operandIndex - operands.size(), predicate);
        }
      }
    }
    Map<Integer, Map<Integer, String>> boundPredicates = new HashMap<>(predicates);
    for (int index = 0; index < equalities.size(); index++) {
      Equality equality = equalities.get(index);
      for (var bound : boundPredicates.entrySet()) {
        if (!casts.isBound(equality.span())
            && isRepetition(equality, equalities.get(bound.getKey()))) {
          predicates.putIfAbsent(index, bound.getValue());
        }
      }
    }
    return predicates;
  }

  private static boolean isExplicitConversion(JsonNode operand) {
    return hasClass(operand, "CAST")
        && !STRING_TYPE.matcher(operand.<ObjectNode>deepCopy().without("child").toString()).find();
  }

  private static boolean isRepetition(Equality first, Equality second) {
    return hasType(first.scope(), "SELECT_NODE")
        && ComparedStrings.normalizeExpression(first.node())
            .equals(ComparedStrings.normalizeExpression(second.node()))
        && (first.scope().equals(second.scope())
            || ComparedStrings.normalizeExpression(first.scope())
                .equals(ComparedStrings.normalizeExpression(second.scope())));
  }

  /** Returns each equality after those in its operands. */
  private static List<Equality> listEqualities(JsonNode tree) {
    List<Equality> equalities = new ArrayList<>();
    collectEqualities(tree, TokenSpan.locateNode(tree), tree, equalities);
    return equalities;
  }

  private static void collectEqualities(
      JsonNode node, TokenSpan enclosingSpan, JsonNode enclosingScope, List<Equality> equalities) {
    TokenSpan ownSpan = TokenSpan.locateNode(node);
    TokenSpan span = ownSpan.length() > 0 ? ownSpan : enclosingSpan;
    JsonNode scope = hasType(node, "SELECT_NODE") || hasType(node, "JOIN") ? node : enclosingScope;
    node.forEach(child -> collectEqualities(child, span, scope, equalities));
    if (isNullif(node) || EQUALITY.matcher(node.path("type").asText()).matches()) {
      equalities.add(new Equality((ObjectNode) node, span, scope));
    }
  }

  /** Returns whether {@code equality} is a conjunct of an ASOF join, where null acts like false. */
  private static boolean isAsOfKey(Equality equality) {
    JsonNode condition = equality.scope().path("condition");
    return equality.scope().path("ref_type").asText().equals("ASOF")
        && (hasType(equality.node(), "COMPARE_EQUAL")
            || hasType(equality.node(), "COMPARE_NOT_DISTINCT_FROM"))
        && hasType(condition, "CONJUNCTION_AND")
        && condition.path("children").valueStream().anyMatch(equality.node()::equals);
  }

  private static boolean isNullif(JsonNode node) {
    return SyntaxTrees.getFunctionName(node).equals("nullif") && node.path("arguments").size() == 2;
  }

  private static List<JsonNode> listOperands(JsonNode equality) {
    if (isNullif(equality)) {
      return SyntaxTrees.listArguments(equality);
    }
    return equality.has("left")
        ? List.of(equality.path("left"), equality.path("right"))
        : equality.path("children").valueStream().toList();
  }

  private void rewriteEquality(
      Equality equality, Map<Integer, String> predicates, boolean isRepeatable) {
    ObjectNode node = equality.node();
    String alias = node.path("alias").asText();
    node.put("alias", "");
    boolean isNullSafeJoinKey =
        filters.contains(node) && hasType(node, "COMPARE_NOT_DISTINCT_FROM") && !isVolatile(node);
    ObjectNode replacement;
    if (isRepeatable || isNullSafeJoinKey) {
      replacement = createExactForm(node, predicates, isAsOfKey(equality));
    } else if (filters.contains(node) && hasType(node, "COMPARE_EQUAL")) {
      replacement = createExactFilter(node, predicates);
    } else {
      replacement = createBoundForm(node, predicates);
    }
    replaceNode(node, replacement.put("alias", alias));
  }

  private ObjectNode createExactForm(
      ObjectNode equality, Map<Integer, String> predicates, boolean isAsOfKey) {
    return isNullif(equality)
        ? createExactNullif(listOperands(equality), predicates)
        : createExactEquality(equality, predicates, isAsOfKey);
  }

  /** Replaces a rounded string by null, which leaves an equality with one copy of each operand. */
  private ObjectNode createExactFilter(ObjectNode equality, Map<Integer, String> predicates) {
    ObjectNode filter = equality.deepCopy();
    predicates.forEach((index, predicate) -> {
      String side = index == 0 ? "left" : "right";
      filter.set(
          side,
          trees.createExpression(
              "list_transform([$1], lambda _operand: CASE WHEN $2 THEN NULL ELSE _operand END)[1]",
              filter.path(side),
              applyPredicate(predicate, trees.createColumnReference("_operand"))));
    });
    return filter;
  }

  /** Evaluates each operand once. A literal stays in the comparison, whose type it adopts. */
  private ObjectNode createBoundForm(ObjectNode equality, Map<Integer, String> predicates) {
    ObjectNode body = equality.deepCopy();
    List<JsonNode> values = new ArrayList<>();
    for (JsonNode operand : listOperands(body)) {
      if (!isLiteral(operand)) {
        values.add(operand.deepCopy());
        replaceNode(
            (ObjectNode) operand,
            trees.createExpression(
                "struct_extract_at(_operands, $1)", trees.createInteger(values.size())));
      }
    }
    ObjectNode row = trees.createExpression("abs(0)");
    SyntaxTrees.replaceCall(row, "row", values);
    return trees.createExpression(
        "list_transform([$1], lambda _operands: $2)[1]",
        row,
        createExactForm(body, predicates, false));
  }

  /**
   * The first operand is also the result, so only the second changes: to a null, which matches
   * nothing.
   */
  private ObjectNode createExactNullif(List<JsonNode> operands, Map<Integer, String> predicates) {
    JsonNode comparedValue = operands.getLast();
    for (var predicate : predicates.entrySet()) {
      JsonNode operand = predicate.getKey() == 0 ? operands.getFirst() : operands.getLast();
      // A nullif returns its first operand or null, so a chain need not grow exponentially.
      while (isNullif(operand)) {
        operand = listOperands(operand).getFirst();
      }
      comparedValue =
          trees.createExpression(
              "CASE WHEN $1 THEN NULL ELSE $2 END",
              applyPredicate(predicate.getValue(), operand),
              comparedValue);
    }
    return trees.createExpression("nullif($1, $2)", operands.getFirst(), comparedValue);
  }

  /** A rounded string is compared as text, which no typed value matches and which keeps nulls. */
  private ObjectNode createExactEquality(
      ObjectNode equality, Map<Integer, String> predicates, boolean isAsOfKey) {
    ObjectNode fallback = equality.deepCopy();
    for (JsonNode operand : listOperands(fallback)) {
      replaceNode((ObjectNode) operand, trees.createExpression("CAST($1 AS VARCHAR)", operand));
    }
    ObjectNode unroundedEquality = equality.deepCopy();
    List<JsonNode> operands = listOperands(unroundedEquality);
    ObjectNode hasRoundedOperand = trees.createExpression("false");
    for (var predicate : predicates.entrySet()) {
      var operand = (ObjectNode) operands.get(Math.floorMod(predicate.getKey(), operands.size()));
      JsonNode isRounded = applyPredicate(predicate.getValue(), operand);
      hasRoundedOperand =
          trees.createExpression(
              "CASE WHEN $1 THEN true ELSE $2 END", isRounded, hasRoundedOperand);
      replaceNode(
          operand,
          trees.createExpression("CASE WHEN $1 THEN NULL ELSE $2 END", isRounded, operand));
    }
    if (isAsOfKey) {
      // With any other condition than equalities, DuckDB runs this join as a nested loop.
      return trees.createExpression(
          "CAST($1 AND ($2 IS NULL) = ($3 IS NULL) AS BOOLEAN)",
          unroundedEquality,
          equality.path("left"),
          equality.path("right"));
    }
    if (operands.size() > 2 && predicates.keySet().stream().anyMatch(index -> index != 0)) {
      // The other items of the list can still match.
      fallback =
          trees.createExpression("CASE WHEN $1 THEN true ELSE $2 END", unroundedEquality, fallback);
    }
    // Without the cast, the parser would merge the conjunction with an enclosing one.
    return trees.createExpression(
        NEGATION.matcher(equality.path("type").asText()).matches()
            ? "CAST($1 OR ($2 AND $3) AS BOOLEAN)"
            : "CAST($1 AND (NOT $2 OR $3) AS BOOLEAN)",
        equality,
        hasRoundedOperand,
        fallback);
  }

  /** A predicate repeats its operand, so a lambda binds one that is expensive or can have grown. */
  private JsonNode applyPredicate(String predicate, JsonNode operand) {
    boolean isSimple =
        listEqualities(operand).isEmpty()
            && !SyntaxTrees.containsNode(operand, node -> hasClass(node, "SUBQUERY"));
    return trees.parseExpression(
        isSimple
            ? predicate
            : "list_transform([$1], lambda _value: %s)[1]"
                .formatted(predicate.replace("$1", "_value")),
        operand);
  }
}
