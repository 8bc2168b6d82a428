package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Shadows the functions of a statement that DuckDB evaluates wrongly for some arguments. */
final class CorrectionMacros {
  /** By function name, the macro's overload for an argument count. */
  private static final Map<String, IntFunction<String>> FORMATTERS =
      Map.of(
          "regexp_matches", CorrectionMacros::formatRegexpMatches,
          "json_merge_patch", CorrectionMacros::formatMergePatch);

  private final Map<String, Set<String>> overloadsByName = new HashMap<>();

  static boolean hasMacro(String functionName) {
    return FORMATTERS.containsKey(functionName);
  }

  /** Records the overload that a node of a {@link BoundPlan} needs, if any. */
  void recordCall(JsonNode node) {
    String name = BoundPlan.getFunctionName(node);
    IntFunction<String> formatter = FORMATTERS.get(name);
    if (formatter != null) {
      overloadsByName
          .computeIfAbsent(name, _ -> new HashSet<>())
          .add(formatter.apply(node.path("children").size()));
    }
  }

  void createMacros(Session session) {
    overloadsByName.forEach((name, overloads) ->
        session.executeCommand("CREATE TEMPORARY MACRO " + name + String.join(", ", overloads)));
  }

  /**
   * RegexOptimizationRule, which cannot be disabled alone, takes an empty non-capturing group for
   * an anchor. It skips a pattern with a capturing group, so an empty one is prepended to each
   * pattern that has a non-capturing group.
   */
  private static String formatRegexpMatches(int argumentCount) {
    return """
    (string, regex%1$s) AS system.main.regexp_matches(
      string, regexp_replace(regex, '(?s)^.*\\(\\?[a-zA-Z-]*:', '()\\0')%1$s)\
    """
        .formatted(argumentCount > 2 ? ", options" : "");
  }

  /**
   * RFC 7396 replaces a target that is no object with an empty object, whereas DuckDB returns the
   * patch with its nulls. An empty patch before each patch makes that replacement.
   */
  private static String formatMergePatch(int argumentCount) {
    List<String> names =
        IntStream.rangeClosed(1, argumentCount).mapToObj(number -> "json" + number).toList();
    return "(%s) AS system.main.json_merge_patch(%s)"
        .formatted(String.join(", ", names), String.join(", '{}', ", names));
  }
}
