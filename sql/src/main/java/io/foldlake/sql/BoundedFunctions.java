package io.foldlake.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.stream.Collectors;

/**
 * Macros that hide the built-in functions in which a number sets the size of the result. One call
 * of these can allocate gigabytes, and {@link MemoryWatchdog} cannot interrupt a call. Within the
 * limits, a vector of 2,048 results takes tens of megabytes.
 */
final class BoundedFunctions {
  /** Starts the message of the error that a macro raises. */
  static final String ERROR_PREFIX = "the result is too large: ";

  private static final int MAX_STRING_LENGTH = 16_384;
  private static final int MAX_LIST_LENGTH = 4096;
  private static final int MAX_FORMAT_WIDTH = 9999;
  private static final int MAX_FORMAT_VALUE_COUNT = 32;

  /**
   * One signature. The check and {@code argument} replace the parameter {@code n}, so that constant
   * folding cannot run the function before the check.
   */
  private record Overload(String parameters, String argument, String sizeExpression, int maxSize) {
    /** For a function whose argument {@code n} is the size of its result. */
    Overload(String parameters, int maxSize) {
      this(parameters, "n::INTEGER", "n::DOUBLE", maxSize);
    }
  }

  private static final List<Overload> PAD_OVERLOADS =
      List.of(new Overload("text, n, fill", MAX_STRING_LENGTH));
  private static final List<Overload> RESIZE_OVERLOADS =
      List.of(
          new Overload("items, n", MAX_LIST_LENGTH),
          new Overload("items, n, fill", MAX_LIST_LENGTH));
  private static final List<Overload> RANGE_OVERLOADS =
      List.of(
          new Overload("n", MAX_LIST_LENGTH),
          new Overload("n, stop", "n::BIGINT", "stop::DOUBLE - n::DOUBLE", MAX_LIST_LENGTH),
          new Overload(
              "n, stop, step",
              "n",
              "(%s - %s) / nullif(%s, 0)"
                  .formatted(
                      convertToNumber("stop", "TIMESTAMP"),
                      convertToNumber("n", "TIMESTAMP"),
                      convertToNumber("step", "INTERVAL")),
              MAX_LIST_LENGTH));
  private static final Map<String, List<Overload>> OVERLOADS =
      Map.of(
          "repeat",
          List.of(
              new Overload(
                  "items, n",
                  "n::BIGINT",
                  "n::DOUBLE * strlen(items::VARCHAR)",
                  MAX_STRING_LENGTH)),
          "lpad",
          PAD_OVERLOADS,
          "rpad",
          PAD_OVERLOADS,
          "bitstring",
          List.of(new Overload("bits, n", MAX_STRING_LENGTH)),
          "list_resize",
          RESIZE_OVERLOADS,
          "array_resize",
          RESIZE_OVERLOADS,
          "range",
          RANGE_OVERLOADS,
          "generate_series",
          RANGE_OVERLOADS,
          "printf",
          createFormatOverloads("%[-+ #,_.$0-9]*(?:\\*|[0-9]{5})"),
          "format",
          createFormatOverloads("\\{[^{}]*:[^{}]*(?:\\{|[0-9]{5})"));

  private BoundedFunctions() {}

  static boolean isBounded(String functionName) {
    return OVERLOADS.containsKey(functionName);
  }

  /** Returns the statements that define the macros, which come before built-ins in the search. */
  static List<String> createStatements() {
    return OVERLOADS.entrySet().stream()
        .map(entry ->
            entry.getValue().stream()
                .map(overload -> formatOverload(entry.getKey(), overload))
                .collect(Collectors.joining(", ", "CREATE MACRO " + entry.getKey(), "")))
        .toList();
  }

  private static String formatOverload(String name, Overload overload) {
    String checkedArgument =
        "CASE WHEN %s > %d THEN error('%sfunction=%s has size_limit=%d') ELSE %s END"
            .formatted(
                overload.sizeExpression(),
                overload.maxSize(),
                ERROR_PREFIX,
                name,
                overload.maxSize(),
                overload.argument());
    return "(%s) AS system.main.%s(%s)"
        .formatted(
            overload.parameters(),
            name,
            overload
                .parameters()
                .replaceFirst("\\bn\\b", Matcher.quoteReplacement(checkedArgument)));
  }

  /** Returns an expression for an integer, or for the seconds of a value of {@code timeType}. */
  private static String convertToNumber(String parameter, String timeType) {
    return "coalesce(try_cast(%1$s::VARCHAR AS DOUBLE), epoch(try_cast(%1$s::VARCHAR AS %2$s)))"
        .formatted(parameter, timeType);
  }

  /** {@code widthPattern} matches a width or precision that is too large, or is an argument. */
  private static List<Overload> createFormatOverloads(String widthPattern) {
    String size =
        "regexp_matches(n::VARCHAR, '%s')::INTEGER * %d"
            .formatted(widthPattern, MAX_FORMAT_WIDTH + 1);
    List<Overload> overloads = new ArrayList<>();
    StringBuilder parameters = new StringBuilder("n");
    for (int valueCount = 0; valueCount <= MAX_FORMAT_VALUE_COUNT; valueCount++) {
      overloads.add(new Overload(parameters.toString(), "n", size, MAX_FORMAT_WIDTH));
      parameters.append(", value_").append(valueCount);
    }
    return overloads;
  }
}
