package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.sql.ParameterUse.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link ParameterUse} of each parameter of a statement. DuckDB infers no type for an
 * argument of a table function or an operand of arithmetic, and then none for the parameters that
 * it binds later, so each such parameter is bound again with nulls in place of the others.
 */
final class ParameterInference {
  private static final String INTEGER = "INTEGER";
  private static final String INSTANT = SqlTypes.getTypeName(SqlTypes.INSTANT);

  /** Tried in order for a parameter whose type DuckDB does not infer. */
  private static final List<String> CANDIDATE_TYPES = List.of("VARCHAR", INTEGER, INSTANT);

  private static final Set<String> EQUALITY_OPERATORS = Set.of("=", "==", "!=", "<>");

  /**
   * What the enclosing expressions do with a value.
   *
   * @param isDivisionOperand whether it is part of an operand of {@code //}, without a cast
   * @param isSourceArgument whether it is part of a row count or of a table function's argument
   * @param isPosition whether it is part of a position in a table's history
   */
  private record Context(boolean isDivisionOperand, boolean isSourceArgument, boolean isPosition) {
    static final Context SELECT = new Context(false, false, false);

    Context enterNode(JsonNode node) {
      String type = node.path("type").asText();
      String function = SyntaxTrees.getFunctionName(node);
      return type.equals("SELECT_NODE")
          ? SELECT
          : new Context(
              isDivision(node)
                  || (isDivisionOperand
                      && !type.equals("OPERATOR_CAST")
                      && !type.startsWith("COMPARE_")),
              isSourceArgument || type.equals("TABLE_FUNCTION") || type.equals("LIMIT_MODIFIER"),
              isPosition
                  || function.equals(TableFunction.AT_TIME.getSqlName())
                  || function.equals(TableFunction.CHANGES.getSqlName()));
    }
  }

  /** A parameter's token, and the node of the syntax tree that contains it. */
  private record Occurrence(String name, TokenSpan span, JsonNode parent, Context context) {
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
  private boolean hasDivision;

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
    hasDivision = SyntaxTrees.containsNode(tree, ParameterInference::isDivision);
    collectOccurrences(tree, tree, Context.SELECT);
    Map<String, List<Occurrence>> occurrencesByName =
        occurrencesByOffset.values().stream()
            .collect(
                Collectors.groupingBy(
                    Occurrence::name,
                    () -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
                    Collectors.toList()));
    Map<String, String> inferredTypes = tryBind(query).orElse(Map.of());

    List<ParameterUse> uses = new ArrayList<>();
    for (String name : names) {
      List<Occurrence> occurrences = occurrencesByName.getOrDefault(name, List.of());
      String inferredType =
          inferredTypes.containsKey(name)
              ? inferredTypes.get(name)
              : inferIsolatedType(occurrences);
      String typeName = inferredType == null ? findCandidateType(occurrences) : inferredType;
      uses.add(
          new ParameterUse(
              typeName,
              combineRoles(occurrences),
              occurrences.stream().flatMap(Occurrence::listColumnNames).distinct().toList(),
              findAmbiguity(occurrences, typeName, inferredType == null)));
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

  private ParameterAmbiguity findAmbiguity(
      List<Occurrence> occurrences, String typeName, boolean isCandidate) {
    List<Context> contexts = occurrences.stream().map(Occurrence::context).toList();
    if (SqlTypes.isInteger(typeName)
        && (contexts.stream().anyMatch(Context::isDivisionOperand)
            || reachesDivision(occurrences))) {
      return ParameterAmbiguity.INTEGER_OR_DECIMAL;
    }
    if (isCandidate
        && typeName.equals(INTEGER)
        && contexts.stream().noneMatch(Context::isSourceArgument)
        && acceptsTemporalType(occurrences)) {
      return ParameterAmbiguity.NUMBER_OR_TEMPORAL;
    }
    return isCandidate
            && typeName.equals(INSTANT)
            && !Execution.getCurrentExecution().isUtc()
            && contexts.stream().noneMatch(Context::isPosition)
        ? ParameterAmbiguity.LOCAL_OR_INSTANT
        : ParameterAmbiguity.NONE;
  }

  private static boolean isDivision(JsonNode node) {
    return List.of("//", "divide").contains(SyntaxTrees.getFunctionName(node));
  }

  /**
   * Returns whether the parameter's type decides if some {@code //} divides integers, also through
   * subqueries and aliases. The probes have {@code xor} in its place, which takes only integers.
   */
  private boolean reachesDivision(List<Occurrence> occurrences) {
    if (!hasDivision || combineRoles(occurrences) != Role.OTHER) {
      return false;
    }
    String decimalProbe = createProbe(occurrences, "DECIMAL");
    if (tryBind(decimalProbe).isEmpty()) {
      return false;
    }
    return !probeDivisions(createProbe(occurrences, INTEGER)).equals(probeDivisions(decimalProbe));
  }

  /** Returns for each {@code //} of {@code probe} whether it divides integers. */
  private List<Boolean> probeDivisions(String probe) {
    var trees = new SyntaxTrees(session);
    JsonNode tree = trees.parseQuery(probe);
    List<Boolean> results = new ArrayList<>();
    SyntaxTrees.visitObjects(
        tree,
        division -> {
          if (isDivision(division)) {
            JsonNode copy = tree.deepCopy();
            SyntaxTrees.visitObjects(
                copy,
                node -> {
                  if (node.path("arguments").equals(division.path("arguments"))
                      && isDivision(node)) {
                    String alias = node.path("alias").asText();
                    SyntaxTrees.replaceCall(node, "xor", SyntaxTrees.listArguments(node));
                    node.put("is_operator", false).put("alias", alias);
                  }
                });
            results.add(tryBind(trees.formatQuery(copy)).isPresent());
          }
        });
    return results;
  }

  /** DuckDB binds an equality of any two types, so the probes have an inequality in its place. */
  private boolean acceptsTemporalType(List<Occurrence> occurrences) {
    List<String> probes =
        Stream.of("DATE", "TIMESTAMP", "TIME")
            .map(typeName -> createProbe(occurrences, typeName))
            .filter(probe -> tryBind(probe).isPresent())
            .toList();
    return !probes.isEmpty()
        && (probes.stream().anyMatch(this::bindsWithoutEqualities)
            || !bindsWithoutEqualities(createProbe(occurrences, INTEGER)));
  }

  private boolean bindsWithoutEqualities(String probe) {
    return tryBind(
            session.splitTokens(probe).stream()
                .map(token -> EQUALITY_OPERATORS.contains(token.strip()) ? " < " : token)
                .collect(Collectors.joining()))
        .isPresent();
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
