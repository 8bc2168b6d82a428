package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.sql.ParameterDeclaration.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link ParameterDeclaration} of each parameter of a statement. DuckDB infers no type
 * for an argument of a table function or an operand of arithmetic, and then none for the parameters
 * that it binds later, so each such parameter is bound again with nulls in place of the others.
 */
final class ParameterInference {
  private static final String INTEGER = "INTEGER";
  private static final String INSTANT = SqlTypes.getTypeName(SqlTypes.INSTANT);

  /** Tried in order for a parameter whose type DuckDB does not infer. */
  private static final List<String> CANDIDATE_TYPES = List.of("VARCHAR", INTEGER, INSTANT);

  /**
   * What the enclosing expressions do with a value.
   *
   * @param isSourceArgument whether it is part of a row count or of a table function's argument
   * @param isPosition whether it is part of a position in a table's history
   */
  record Context(boolean isSourceArgument, boolean isPosition) {
    static final Context SELECT = new Context(false, false);

    Context enterNode(JsonNode node) {
      String type = node.path("type").asText();
      String function = SyntaxTrees.getFunctionName(node);
      return type.equals("SELECT_NODE")
          ? SELECT
          : new Context(
              isSourceArgument || type.equals("TABLE_FUNCTION") || type.equals("LIMIT_MODIFIER"),
              isPosition
                  || function.equals(TableFunction.AT_TIME.getSqlName())
                  || function.equals(TableFunction.CHANGES.getSqlName()));
    }
  }

  /** A parameter's token, and the node of the syntax tree that contains it. */
  record Occurrence(String name, TokenSpan span, JsonNode parent, Context context) {
    Role getRole() {
      String type = parent.path("type").asText();
      if (type.startsWith("COMPARE_")) {
        return Role.COMPARISON;
      }
      return switch (type) {
        case "LIMIT_MODIFIER" -> Role.ROW_COUNT;
        case "OPERATOR_CAST" -> Role.CAST;
        default -> Role.OTHER;
      };
    }
  }

  private final Session session;
  private final String query;
  private final SortedMap<Integer, Occurrence> occurrencesByOffset = new TreeMap<>();
  private final Map<String, List<Occurrence>> occurrencesByName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final boolean hasDivision;

  ParameterInference(Session session, String statement) {
    this.session = session;
    this.query = StatementGuard.removeExplain(statement);
    JsonNode tree = StatementGuard.parseQueries(session, query);
    hasDivision = SyntaxTrees.containsNode(tree, ParameterInference::isDivision);
    collectOccurrences(tree, tree, Context.SELECT);
    for (Occurrence occurrence : occurrencesByOffset.values()) {
      occurrencesByName.computeIfAbsent(occurrence.name(), _ -> new ArrayList<>()).add(occurrence);
    }
  }

  /** Returns the uses in the order of the parameters of {@code statement}, which is admitted. */
  static List<ParameterDeclaration> inferUses(Session session, String statement) {
    List<String> names = session.getParameterNames(statement);
    return names.isEmpty()
        ? List.of()
        : new ParameterInference(session, statement).inferUses(names);
  }

  List<Occurrence> getOccurrences(String name) {
    return occurrencesByName.getOrDefault(name, List.of());
  }

  private List<ParameterDeclaration> inferUses(List<String> names) {
    Map<String, String> inferredTypes = tryBind(query).orElse(Map.of());

    List<ParameterDeclaration> uses = new ArrayList<>();
    for (String name : names) {
      List<Occurrence> occurrences = getOccurrences(name);
      String inferredType =
          inferredTypes.containsKey(name)
              ? inferredTypes.get(name)
              : inferIsolatedType(occurrences);
      String typeName = inferredType == null ? findCandidateType(occurrences) : inferredType;
      Role role = combineRoles(occurrences);
      uses.add(
          new ParameterDeclaration(
              typeName,
              role == Role.OTHER && canSelectOverload(occurrences, typeName, inferredType != null)
                  ? Role.OVERLOAD_ARGUMENT
                  : role));
    }
    return uses;
  }

  private void collectOccurrences(JsonNode node, JsonNode parent, Context context) {
    if (node.path("class").asText().equals("PARAMETER")) {
      TokenSpan span = TokenSpan.locateNode(node);
      occurrencesByOffset.put(
          span.offset(), new Occurrence(node.path("identifier").asText(), span, parent, context));
    } else {
      Context childContext = context.enterNode(node);
      node.forEach(
          child -> collectOccurrences(child, node.has("type") ? node : parent, childContext));
    }
  }

  private static Role combineRoles(List<Occurrence> occurrences) {
    if (occurrences.size() == 1) {
      return occurrences.getFirst().getRole();
    }
    return occurrences.stream().allMatch(occurrence -> occurrence.getRole() == Role.CAST)
        ? Role.CAST
        : Role.OTHER;
  }

  private @Nullable String inferIsolatedType(List<Occurrence> occurrences) {
    for (Occurrence occurrence : occurrences) {
      String type = tryBind(replaceParameters(List.of(occurrence), "$1")).orElse(Map.of()).get("1");
      if (type != null) {
        return type;
      }
    }
    return null;
  }

  private String findCandidateType(List<Occurrence> occurrences) {
    return CANDIDATE_TYPES.stream()
        .filter(typeName -> tryBind(createProbe(occurrences, typeName)).isPresent())
        .findFirst()
        .orElse(CANDIDATE_TYPES.getFirst());
  }

  /** A number can reach a {@code //} through any subquery. Timestamps differ only outside UTC. */
  private boolean canSelectOverload(
      List<Occurrence> occurrences, String typeName, boolean isInferred) {
    if (SqlTypes.isInteger(typeName)) {
      return hasDivision
          || (!isInferred
              && occurrences.stream()
                  .noneMatch(occurrence -> occurrence.context().isSourceArgument()));
    }
    return !isInferred
        && !Execution.getCurrentExecution().isUtc()
        && occurrences.stream().noneMatch(occurrence -> occurrence.context().isPosition());
  }

  private static boolean isDivision(JsonNode node) {
    return List.of("//", "divide").contains(SyntaxTrees.getFunctionName(node));
  }

  private String createProbe(List<Occurrence> occurrences, String typeName) {
    return replaceParameters(occurrences, "(NULL::" + typeName + ")");
  }

  /** Returns the query with {@code expression} for {@code selected}, and nulls for the others. */
  private String replaceParameters(List<Occurrence> selected, String expression) {
    Map<TokenSpan, UnaryOperator<String>> replacements = new HashMap<>();
    occurrencesByOffset
        .values()
        .forEach(occurrence -> replacements.put(occurrence.span(), _ -> "(NULL)"));
    selected.forEach(occurrence -> replacements.put(occurrence.span(), _ -> expression));
    return TokenSpan.replaceSpans(query, replacements);
  }

  private Optional<Map<String, String>> tryBind(String sql) {
    return tryBind(session, sql);
  }

  /** Returns the inferred type names by parameter name, or nothing if {@code sql} does not bind. */
  static Optional<Map<String, String>> tryBind(Session session, String sql) {
    return tryProbe(() -> session.inferParameterTypes(sql));
  }

  /** Returns nothing if the statement of {@code probe} is invalid. */
  static <T> Optional<T> tryProbe(Supplier<T> probe) {
    try {
      return Optional.of(probe.get());
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      Execution.getCurrentExecution().checkNotFailed();
      return Optional.empty();
    }
  }
}
