package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Shadows the functions of a statement that DuckDB evaluates wrongly for some arguments. */
final class CorrectionMacros {
  /** By function name, the overloads of the macro that a call in a {@link BoundPlan} needs. */
  private static final Map<String, Function<JsonNode, List<String>>> FORMATTERS =
      Map.of(
          "regexp_matches",
          _ -> formatRegexpMatches(),
          "json_merge_patch",
          call -> List.of(formatMergePatch(call.path("children").size())),
          "list_select",
          call -> formatSelection(call, "index_list"),
          "array_select",
          call -> formatSelection(call, "index_list"),
          "list_where",
          call -> formatSelection(call, "mask_list"),
          "array_where",
          call -> formatSelection(call, "mask_list"),
          "list_zip",
          CorrectionMacros::formatZip,
          "array_zip",
          CorrectionMacros::formatZip);

  private static final Set<String> VARIADIC_NAMES =
      Set.of("json_merge_patch", "list_zip", "array_zip");

  /** Found by their tokens, since a plan lacks a constant call that is another's argument. */
  private static final Set<String> NORMALIZATION_NAMES = Set.of("strip_accents", "nfc_normalize");

  private final Map<String, Set<String>> overloadsByName = new HashMap<>();

  /** The functions with a call that can be wrong. Their macros also serve their other calls. */
  private final Set<String> defectiveNames = new HashSet<>();

  static boolean hasMacro(String functionName) {
    return FORMATTERS.containsKey(functionName) || NORMALIZATION_NAMES.contains(functionName);
  }

  /** Records the macros that a statement with {@code tokens} needs whatever its plan. */
  void recordTokens(List<String> tokens) {
    for (int index = 0; index < tokens.size(); index++) {
      String name = ConstantLists.getWord(tokens, index).replace("\"", "");
      if (NORMALIZATION_NAMES.contains(name) && defectiveNames.add(name)) {
        overloadsByName.put(name, Set.of(formatNormalization(name)));
      }
    }
  }

  /** Records the overloads that a node of a {@link BoundPlan} needs, if any. */
  void recordCall(JsonNode node) {
    String name = BoundPlan.getFunctionName(node);
    Function<JsonNode, List<String>> formatter = FORMATTERS.get(name);
    if (formatter == null) {
      return;
    }
    overloadsByName.computeIfAbsent(name, _ -> new HashSet<>()).addAll(formatter.apply(node));
    if (canBeWrong(node)) {
      defectiveNames.add(name);
    }
  }

  private static boolean canBeWrong(JsonNode call) {
    return !call.at("/return_type/id").asText().equals("LIST")
        || call.path("children").valueStream().anyMatch(CorrectionMacros::containsStruct);
  }

  /** Adds the overload for a call in a syntax tree, since a plan lacks the calls of constants. */
  private void recordFoldedCall(JsonNode call) {
    String name = SyntaxTrees.getFunctionName(call);
    Set<String> overloads = overloadsByName.get(name);
    if (overloads == null || !VARIADIC_NAMES.contains(name)) {
      return;
    }
    int argumentCount = call.path("arguments").size();
    String parameters = formatParameters(argumentCount);
    if (overloads.stream().noneMatch(overload -> overload.startsWith("(" + parameters + ")"))) {
      overloads.add(
          name.equals("json_merge_patch")
              ? formatMergePatch(argumentCount)
              : "(%1$s) AS system.main.list_zip(%1$s)".formatted(parameters));
    }
  }

  private static boolean containsStruct(JsonNode argument) {
    return BoundPlan.getType(argument).findValue("child_types") != null;
  }

  /** Creates the macros for the query of {@code tokens}. */
  void createMacros(Session session, List<String> tokens) {
    overloadsByName.keySet().retainAll(defectiveNames);
    if (overloadsByName.keySet().stream().anyMatch(VARIADIC_NAMES::contains)) {
      SyntaxTrees.visitObjects(
          StatementGuard.parseQueries(session, String.join("", tokens)), this::recordFoldedCall);
    }
    overloadsByName.forEach((name, overloads) ->
        session.executeCommand("CREATE TEMPORARY MACRO " + name + String.join(", ", overloads)));
  }

  /**
   * RegexOptimizationRule, which cannot be disabled alone, takes an empty non-capturing group for
   * an anchor. It skips a pattern with a capturing group, so an empty one is prepended to each
   * pattern that has a non-capturing group, unless the option {@code l} makes it a literal. Both
   * overloads are defined, since a plan lacks the calls in a COLUMNS lambda.
   */
  private static List<String> formatRegexpMatches() {
    String overload =
        """
        (string, regex%1$s) AS system.main.regexp_matches(
          string, regexp_replace(regex, '(?s)^.*\\(\\?[a-zA-Z-]*:', %2$s)%1$s)\
        """;
    return List.of(
        overload.formatted("", "'()\\0'"),
        overload.formatted(", options", "if(contains(options, 'l'), '\\0', '()\\0')"));
  }

  /**
   * RFC 7396 replaces a target that is no object with an empty object, whereas DuckDB returns the
   * patch with its nulls. An empty patch before each patch makes that replacement.
   */
  private static String formatMergePatch(int argumentCount) {
    String parameters = formatParameters(argumentCount);
    return "(%s) AS system.main.json_merge_patch(%s)"
        .formatted(parameters, parameters.replace(", ", ", '{}', "));
  }

  /**
   * DuckDB normalizes a string only up to its first NUL. During the call, U+0000 is escaped as
   * U+0001 U+0003 and U+0001 as U+0001 U+0002, which no normalization changes.
   */
  private static String formatNormalization(String functionName) {
    return """
    (string) AS replace(replace(
      system.main.%s(replace(replace(string, chr(1), chr(1) || chr(2)), chr(0), chr(1) || chr(3))),
      chr(1) || chr(3), chr(0)), chr(1) || chr(2), chr(1))\
    """
        .formatted(functionName);
  }

  private static List<String> formatSelection(JsonNode call, String selectorName) {
    return List.of(
        "(value_list, %1$s) AS list_transform(system.main.%2$s(value_list, %1$s), lambda __element: %3$s)"
            .formatted(
                selectorName, BoundPlan.getFunctionName(call), formatNullPropagation("__element")));
  }

  private static List<String> formatZip(JsonNode call) {
    int fieldCount = call.at("/return_type/type_info/child_type/type_info/child_types").size();
    return List.of(
        "(%1$s) AS list_transform(system.main.list_zip(%1$s), lambda __row: row(%2$s))"
            .formatted(
                formatParameters(call.path("children").size()),
                IntStream.rangeClosed(1, fieldCount)
                    .mapToObj(number -> formatNullPropagation("__row[" + number + "]"))
                    .collect(Collectors.joining(", "))));
  }

  /**
   * The null struct with which DuckDB pads a list keeps the fields of another element. A null from
   * CASE has null fields.
   */
  private static String formatNullPropagation(String value) {
    return "CASE WHEN %1$s IS NOT NULL THEN %1$s END".formatted(value);
  }

  private static String formatParameters(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(number -> "value" + number)
        .collect(Collectors.joining(", "));
  }
}
