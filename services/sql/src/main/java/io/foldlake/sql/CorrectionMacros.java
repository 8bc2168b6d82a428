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
          CorrectionMacros::formatMergePatch,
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
          CorrectionMacros::formatZip,
          "least",
          call -> formatExtreme(call, "list_min"),
          "greatest",
          call -> formatExtreme(call, "list_max"));

  private static final Set<String> EXTREME_NAMES = Set.of("least", "greatest");

  /** DuckDB's {@code least} and {@code greatest} compare the stored parts of these types. */
  private static final Set<String> NORMALIZED_TYPES = Set.of("INTERVAL", "TIME WITH TIME ZONE");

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
    if (canBeWrong(name, node)) {
      defectiveNames.add(name);
    }
  }

  private static boolean canBeWrong(String name, JsonNode call) {
    String returnType = call.at("/return_type/id").asText();
    return EXTREME_NAMES.contains(name)
        ? NORMALIZED_TYPES.contains(returnType)
        : !returnType.equals("LIST")
            || call.path("children").valueStream().anyMatch(CorrectionMacros::containsStruct);
  }

  private static boolean containsStruct(JsonNode argument) {
    return BoundPlan.getType(argument).findValue("child_types") != null;
  }

  void createMacros(Session session) {
    overloadsByName.keySet().retainAll(defectiveNames);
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
  private static List<String> formatMergePatch(JsonNode call) {
    List<String> names = listParameterNames(call, "json");
    return List.of(
        "(%s) AS system.main.json_merge_patch(%s)"
            .formatted(String.join(", ", names), String.join(", '{}', ", names)));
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

  private static List<String> formatExtreme(JsonNode call, String listFunctionName) {
    return List.of(
        """
        (%1$s) AS CASE WHEN typeof(system.main.%2$s(%1$s)) IN ('%4$s')
          THEN %3$s([%1$s]) ELSE system.main.%2$s(%1$s) END\
        """
            .formatted(
                String.join(", ", listParameterNames(call, "value")),
                BoundPlan.getFunctionName(call),
                listFunctionName,
                String.join("', '", NORMALIZED_TYPES)));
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
                String.join(", ", listParameterNames(call, "list")),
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

  private static List<String> listParameterNames(JsonNode call, String prefix) {
    return IntStream.rangeClosed(1, call.path("children").size())
        .mapToObj(number -> prefix + number)
        .toList();
  }
}
