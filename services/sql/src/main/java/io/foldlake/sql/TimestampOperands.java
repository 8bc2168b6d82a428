package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a {@link BoundPlan} whether a parameter is compared or combined with local times or with
 * instants. The type that DuckDB infers does not tell: it is the common type of all operands, so
 * {@code now()} makes an instant of the parameter in {@code local_time BETWEEN ? AND now()}.
 */
final class TimestampOperands implements PlanColumns.Analysis<TimestampOperands.Sources> {
  enum TimeKind {
    LOCAL,
    INSTANT
  }

  private static final String MARKER = "foldlake_parameter=";

  /** What the value of an expression comes from, with the kinds before any implicit cast. */
  static final class Sources {
    final Set<String> parameterNames = new HashSet<>();
    final Set<TimeKind> columnKinds = EnumSet.noneOf(TimeKind.class);
    final Set<TimeKind> constantKinds = EnumSet.noneOf(TimeKind.class);

    /** Null for an expression that is no date or timestamp, nor a list of them. */
    @Nullable TimeKind kind;

    boolean readsColumn;

    void addSources(Sources other) {
      parameterNames.addAll(other.parameterNames);
      columnKinds.addAll(other.columnKinds);
      constantKinds.addAll(other.constantKinds);
    }
  }

  /**
   * What is kept of an expression, whose children the plan does not retain.
   *
   * @param inputIndex -1 unless it is a reference
   * @param lambdas operands whose references are not to the operator's inputs
   */
  private record Expression(
      @Nullable TimeKind kind,
      boolean hasFields,
      boolean isCast,
      boolean testsFirst,
      int inputIndex,
      @Nullable String parameterName,
      List<Expression> operands,
      List<Expression> lambdas) {}

  /** The visited expressions that are not yet the operand of another. */
  private final IdentityHashMap<JsonNode, Expression> expressionsByNode = new IdentityHashMap<>();

  private final Sources unknownColumn = new Sources();
  private final Set<Sources> droppedColumns = new HashSet<>();
  private final Map<String, Set<TimeKind>> kindsByName = new HashMap<>();
  private final List<JsonNode> plans = new ArrayList<>();
  private boolean convertsColumn;

  /** Whether an instant of unknown origin can have been converted from a local column. */
  private boolean dropsConvertedColumn;

  private TimestampOperands() {}

  /** Returns an expression of a parameter's type that binding cannot fold into a constant. */
  static String formatMarker(String name, String typeName) {
    return "((%s || random())::%s)"
        .formatted(new QueryParameter("VARCHAR", MARKER + name).formatLiteral(), typeName);
  }

  /**
   * Returns the kinds that each marked parameter of {@code query} must have. Both mean that the
   * query does not determine it, and none that any kind which binds is right.
   */
  static Map<String, Set<TimeKind>> findRequiredKinds(Session session, String query) {
    var operands = new TimestampOperands();
    BoundPlan.visitObjects(
        session,
        PlanProbes.hideExplicitCasts(session, PlanProbes.createProbe(session, query, List.of())),
        operands::inspectNode);
    operands.plans.forEach(plan -> PlanColumns.analyzePlan(plan, operands));
    for (Sources output : operands.droppedColumns) {
      if (output.columnKinds.isEmpty()
          && (!output.constantKinds.isEmpty() || operands.convertsColumn)) {
        operands.requireKinds(output, EnumSet.allOf(TimeKind.class));
      }
    }
    return operands.kindsByName;
  }

  private void inspectNode(JsonNode node) {
    node.path("plans").forEach(plans::add);
    if (!node.has("expression_class")) {
      return;
    }
    List<Expression> lambdas = new ArrayList<>();
    takeOperands(node.path("function_data"), lambdas);
    List<Expression> operands = new ArrayList<>();
    node.forEach(child -> takeOperands(child, operands));
    String text = node.at("/value/value").asText();
    expressionsByNode.put(
        node,
        new Expression(
            findKind(BoundPlan.getType(node)),
            hasFields(BoundPlan.getType(node)),
            BoundPlan.isCast(node),
            node.path("type").asText().matches("COMPARE_(NOT_)?(BETWEEN|IN)"),
            node.path("expression_class").asText().endsWith("_REF")
                ? node.path("index").asInt()
                : -1,
            text.startsWith(MARKER) ? text.substring(MARKER.length()) : null,
            List.copyOf(operands),
            List.copyOf(lambdas)));
  }

  private void takeOperands(JsonNode node, List<Expression> operands) {
    Expression operand = expressionsByNode.remove(node);
    if (operand == null) {
      node.forEach(child -> takeOperands(child, operands));
    } else {
      operands.add(operand);
    }
  }

  @Override
  public Sources createStoredColumn(JsonNode type) {
    var column = new Sources();
    column.kind = findKind(type);
    return column;
  }

  @Override
  public Sources createUnknownColumn() {
    return unknownColumn;
  }

  @Override
  public Sources evaluateExpression(JsonNode expression, @Nullable List<Sources> inputs) {
    return findSources(Objects.requireNonNull(expressionsByNode.get(expression)), inputs);
  }

  @Override
  public Sources uniteColumns(List<Sources> columns) {
    var result = new Sources();
    result.kind = columns.getFirst().kind;
    columns.forEach(result::addSources);
    requireKinds(result, result.columnKinds);
    return result;
  }

  @Override
  public void compareColumns(Sources left, Sources right) {
    consumeOperands(false, selectTimes(List.of(left, right)));
  }

  @Override
  public void dropColumn(Sources column) {
    droppedColumns.add(column);
    dropsConvertedColumn |= isConvertedColumn(column);
  }

  private static boolean isConvertedColumn(Sources column) {
    return column.kind == TimeKind.INSTANT && column.columnKinds.contains(TimeKind.LOCAL);
  }

  private static List<Sources> selectTimes(List<Sources> operands) {
    return operands.stream().filter(operand -> operand.kind != null).toList();
  }

  private Sources findSources(Expression expression, @Nullable List<Sources> inputs) {
    if (expression.inputIndex() >= 0) {
      return resolveReference(expression, inputs);
    }
    List<Sources> operands = new ArrayList<>();
    for (Expression operand : expression.operands()) {
      operands.add(findSources(operand, inputs));
    }
    if (!expression.lambdas().isEmpty()) {
      selectTimes(operands).forEach(this::dropColumn);
      expression.lambdas().forEach(lambda -> operands.add(findSources(lambda, null)));
    }
    List<Sources> times = selectTimes(operands);
    var result = new Sources();
    result.kind = expression.kind();
    result.readsColumn = operands.stream().anyMatch(operand -> operand.readsColumn);
    if (passesValue(expression, times)) {
      times.forEach(result::addSources);
      requireKinds(result, result.columnKinds);
      convertsColumn |= result.readsColumn && times.getFirst().kind != result.kind;
    } else {
      consumeOperands(expression.testsFirst(), times);
      // A marker passes through the strings of its own expression.
      operands.stream().filter(operand -> operand.kind == null).forEach(result::addSources);
      if (expression.parameterName() != null) {
        result.parameterNames.add(expression.parameterName());
      } else if (result.kind != null && result.parameterNames.isEmpty()) {
        (result.readsColumn ? result.columnKinds : result.constantKinds).add(result.kind);
      }
      // The fields of a struct or map are not followed.
      dropsConvertedColumn |=
          expression.hasFields() && times.stream().anyMatch(TimestampOperands::isConvertedColumn);
      if (dropsConvertedColumn
          && result.kind != null
          && expression.operands().stream().anyMatch(Expression::hasFields)) {
        result.columnKinds.add(TimeKind.LOCAL);
      }
    }
    return result;
  }

  private Sources resolveReference(Expression reference, @Nullable List<Sources> inputs) {
    var result = new Sources();
    result.kind = reference.kind();
    result.readsColumn = true;
    if (result.kind == null) {
      return result;
    }
    int index = reference.inputIndex();
    Sources input = inputs != null && index < inputs.size() ? inputs.get(index) : unknownColumn;
    if (input.kind != result.kind) {
      if (inputs != null && (index >= inputs.size() || !input.equals(unknownColumn))) {
        // The layout is not the expected one.
        inputs.forEach(this::dropColumn);
      }
      result.columnKinds.add(result.kind);
      if (dropsConvertedColumn) {
        result.columnKinds.add(TimeKind.LOCAL);
      }
    } else if (input.columnKinds.isEmpty() && input.parameterNames.isEmpty()) {
      result.columnKinds.add(result.kind);
    } else {
      result.addSources(input);
    }
    return result;
  }

  /** Returns whether the result is a time of the same meaning as {@code times}. */
  private static boolean passesValue(Expression expression, List<Sources> times) {
    TimeKind kind = expression.kind();
    if (kind == null || times.isEmpty()) {
      return false;
    }
    // An explicit cast has a VARIANT between its two types.
    return (expression.isCast() && kind == TimeKind.INSTANT)
        || times.stream().allMatch(operand -> operand.kind == kind);
  }

  /** Columns decide before constants, and the bounds or items of a test ignore each other. */
  private void consumeOperands(boolean testsFirst, List<Sources> times) {
    for (int index = 0; index < times.size(); index++) {
      Sources operand = times.get(index);
      if (operand.parameterNames.isEmpty()) {
        continue;
      }
      var others = new Sources();
      (testsFirst && index > 0 ? times.subList(0, 1) : times)
          .stream().filter(other -> !Objects.equals(other, operand)).forEach(others::addSources);
      if (!others.columnKinds.isEmpty() || !operand.columnKinds.isEmpty()) {
        requireKinds(operand, others.columnKinds);
      } else if (!others.constantKinds.isEmpty()) {
        requireKinds(operand, others.constantKinds);
      } else if (!operand.constantKinds.isEmpty()) {
        requireKinds(operand, EnumSet.allOf(TimeKind.class));
      }
    }
  }

  private void requireKinds(Sources expression, Set<TimeKind> kinds) {
    for (String name : expression.parameterNames) {
      kindsByName.computeIfAbsent(name, _ -> EnumSet.noneOf(TimeKind.class)).addAll(kinds);
    }
  }

  private static boolean hasFields(JsonNode type) {
    return type.findValue("child_types") != null;
  }

  private static @Nullable TimeKind findKind(JsonNode type) {
    String id = type.path("id").asText();
    if (id.equals("LIST") || id.equals("ARRAY")) {
      return findKind(type.at("/type_info/child_type"));
    }
    if (!id.equals("DATE") && !id.startsWith("TIMESTAMP")) {
      return null;
    }
    return id.contains("TZ") || id.contains("ZONE") ? TimeKind.INSTANT : TimeKind.LOCAL;
  }
}
