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
final class TimestampOperands {
  enum TimeKind {
    LOCAL,
    INSTANT
  }

  private static final String MARKER = "foldlake_parameter=";

  /** What the value of an expression comes from, with the kinds before any implicit cast. */
  private static final class Sources {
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

  /** The visited expressions that are not yet the operand of another. */
  private final IdentityHashMap<JsonNode, Sources> sourcesByExpression = new IdentityHashMap<>();

  private final Map<String, Set<TimeKind>> kindsByName = new HashMap<>();
  private boolean convertsColumn;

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
        PlanProbes.hideExplicitCasts(PlanProbes.createProbe(session, query, List.of())),
        operands::inspectNode);
    // These are the columns of operators, whose later uses are not followed.
    for (Sources output : operands.sourcesByExpression.values()) {
      if (output.columnKinds.isEmpty()
          && (!output.constantKinds.isEmpty() || operands.convertsColumn)) {
        operands.requireKinds(output, EnumSet.allOf(TimeKind.class));
      }
    }
    return operands.kindsByName;
  }

  private void inspectNode(JsonNode node) {
    boolean isJoinCondition = node.has("comparison") && node.has("left");
    if (!node.has("expression_class") && !isJoinCondition) {
      return;
    }
    List<Sources> operands = new ArrayList<>();
    node.forEach(child -> takeOperands(child, operands));
    List<Sources> times = operands.stream().filter(operand -> operand.kind != null).toList();
    var result = new Sources();
    result.kind = findKind(BoundPlan.getType(node));
    result.readsColumn =
        node.path("expression_class").asText().endsWith("_REF")
            || operands.stream().anyMatch(operand -> operand.readsColumn);
    if (passesValue(node, result.kind, times)) {
      times.forEach(result::addSources);
      requireKinds(result, result.columnKinds);
      convertsColumn |= result.readsColumn && times.getFirst().kind != result.kind;
    } else {
      consumeOperands(node, times);
      // A marker passes through the strings of its own expression.
      operands.stream().filter(operand -> operand.kind == null).forEach(result::addSources);
      String text = node.at("/value/value").asText();
      if (text.startsWith(MARKER)) {
        result.parameterNames.add(text.substring(MARKER.length()));
      } else if (result.kind != null && result.parameterNames.isEmpty()) {
        (result.readsColumn ? result.columnKinds : result.constantKinds).add(result.kind);
      }
    }
    sourcesByExpression.put(node, result);
  }

  private void takeOperands(JsonNode node, List<Sources> operands) {
    Sources operand = sourcesByExpression.remove(node);
    if (operand == null) {
      node.forEach(child -> takeOperands(child, operands));
    } else {
      operands.add(operand);
    }
  }

  /** Returns whether the result is a time of the same meaning as {@code times}. */
  private static boolean passesValue(JsonNode node, @Nullable TimeKind kind, List<Sources> times) {
    if (kind == null || times.isEmpty()) {
      return false;
    }
    // An explicit cast has a VARIANT between its two types.
    return (BoundPlan.isCast(node) && kind == TimeKind.INSTANT)
        || times.stream().allMatch(operand -> operand.kind == kind);
  }

  /** Columns decide before constants, and the bounds or items of a test ignore each other. */
  private void consumeOperands(JsonNode node, List<Sources> times) {
    boolean testsFirst = node.path("type").asText().matches("COMPARE_(NOT_)?(BETWEEN|IN)");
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
