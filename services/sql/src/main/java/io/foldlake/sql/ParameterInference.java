package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import io.foldlake.sql.ParameterUse.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the {@link ParameterUse} of each parameter of a statement. DuckDB infers no type for an
 * argument of a table function or an operand of arithmetic, and then none for the parameters that
 * it binds later, so each such parameter is bound again with nulls in place of the others.
 */
final class ParameterInference {
  /** Tried in order for a parameter whose type DuckDB does not infer. */
  private static final List<ColumnType> CANDIDATE_TYPES =
      List.of(SqlTypes.STRING, ColumnType.of(ColumnType.Kind.INT32), SqlTypes.INSTANT);

  /** A parameter's token, and the node of the syntax tree that contains it. */
  private record Occurrence(String name, TokenSpan span, JsonNode parent) {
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

    Stream<String> listColumnNames() {
      return parent.findValues("column_names").stream()
          .map(path -> path.path(path.size() - 1).asText());
    }
  }

  private final Session session;
  private final String query;
  private final SortedMap<Integer, Occurrence> occurrencesByOffset = new TreeMap<>();

  private ParameterInference(Session session, String query) {
    this.session = session;
    this.query = query;
  }

  /** Returns the uses in the order of the parameters of {@code statement}, which is admitted. */
  static List<ParameterUse> inferUses(Session session, String statement) {
    List<String> names = session.getParameterNames(statement);
    return names.isEmpty()
        ? List.of()
        : new ParameterInference(session, StatementGuard.removeExplain(statement)).inferUses(names);
  }

  private List<ParameterUse> inferUses(List<String> names) {
    JsonNode tree = StatementGuard.parseQueries(session, query);
    collectOccurrences(tree, tree);
    Map<String, List<Occurrence>> occurrencesByName =
        occurrencesByOffset.values().stream()
            .collect(
                Collectors.groupingBy(
                    Occurrence::name,
                    () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                    Collectors.toList()));
    Map<String, ColumnType> inferredTypes = tryBind(query).orElse(Map.of());

    List<ParameterUse> uses = new ArrayList<>();
    for (String name : names) {
      List<Occurrence> occurrences = occurrencesByName.getOrDefault(name, List.of());
      uses.add(
          new ParameterUse(
              Objects.requireNonNullElseGet(
                  inferredTypes.get(name), () -> inferIsolatedType(occurrences)),
              combineRoles(occurrences),
              occurrences.stream().flatMap(Occurrence::listColumnNames).distinct().toList()));
    }
    return uses;
  }

  private void collectOccurrences(JsonNode node, JsonNode parent) {
    if (node.path("class").asText().equals("PARAMETER")) {
      TokenSpan span = TokenSpan.locateNode(node);
      occurrencesByOffset.put(
          span.offset(), new Occurrence(node.path("identifier").asText(), span, parent));
    } else {
      node.forEach(child -> collectOccurrences(child, node.has("type") ? node : parent));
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

  private ColumnType inferIsolatedType(List<Occurrence> occurrences) {
    for (Occurrence occurrence : occurrences) {
      ColumnType type =
          tryBind(replaceParameters(List.of(occurrence), "$1")).orElse(Map.of()).get("1");
      if (type != null) {
        return type;
      }
    }
    return CANDIDATE_TYPES.stream()
        .filter(type ->
            tryBind(replaceParameters(occurrences, "(NULL::" + SqlTypes.getTypeName(type) + ")"))
                .isPresent())
        .findFirst()
        .orElse(SqlTypes.STRING);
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

  /** Returns the inferred types by parameter name, or nothing if {@code sql} does not bind. */
  private Optional<Map<String, ColumnType>> tryBind(String sql) {
    try {
      return Optional.of(session.inferParameterTypes(sql));
    } catch (FoldlakeException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      Execution.getCurrentExecution().checkNotFailed();
      return Optional.empty();
    }
  }
}
