package io.foldlake.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Set;

/**
 * Refuses a descending series of zoned timestamps whose step has both a date part and a time part.
 * DuckDB applies the time first, and does not use the {@link ZonedIntervalOperators}. A step can be
 * computed, so macros check it while the statement runs.
 */
final class ZonedSeriesGuard {
  private static final String STEP_MACRO =
      """
      CREATE TEMPORARY MACRO __check_step(start, stop, step) AS step, (start, stop, step INTERVAL) AS
        CASE WHEN contains(typeof(start) || typeof(stop), 'TIME ZONE')
          AND least(year(step), month(step), day(step)) < 0
          AND least(hour(step), minute(step), microsecond(step)) < 0
        THEN error('%s') ELSE step END\
      """
          .formatted(
              DefectGuard.formatRefusal(
                  "a series of TIMESTAMPTZ whose negative step has both a date part and a time part",
                  "write start + step * n over range(...) t(n)"));

  private final Set<String> commands = new HashSet<>();

  /** Records the macro that a node of a {@link BoundPlan} needs, if any. */
  void recordCall(JsonNode node) {
    String name = BoundPlan.getFunctionName(node);
    if ((name.equals("range") || name.equals("generate_series"))
        && node.at("/arguments/0/id").asText().endsWith("TIME ZONE")
        && !hasSafeStep(node)) {
      commands.add(formatMacro(name, node.has("expression_class")));
    }
  }

  private static String formatMacro(String functionName, boolean isScalar) {
    return """
    CREATE TEMPORARY MACRO %1$s(stop) AS %2$s system.main.%1$s(stop)),
      (start, stop) AS %2$s system.main.%1$s(start, stop)),
      (start, stop, step) AS %2$s system.main.%1$s(start, stop, __check_step(start, stop, step)))\
    """
        .formatted(functionName, isScalar ? "(" : "TABLE (FROM");
  }

  private static boolean hasSafeStep(JsonNode call) {
    JsonNode step =
        call.at(call.has("expression_class") ? "/children/2" : "/children/0/expressions/2");
    JsonNode parts =
        step.isMissingNode() ? call.at("/parameters/2/value") : step.at("/value/value");
    // A function such as to_days returns one part.
    return parts.isMissingNode()
        ? BoundPlan.getFunctionName(step).startsWith("to_")
        : parts.path("micros").asLong() >= 0 || parts.size() == 1;
  }

  void createMacros(Session session) {
    if (!commands.isEmpty()) {
      session.executeCommand(STEP_MACRO);
      commands.forEach(session::executeCommand);
    }
  }
}
