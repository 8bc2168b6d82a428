package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static io.foldlake.sql.ZonedIntervalOperators.INTERVAL_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.util.List;

/**
 * Refuses a descending series of zoned timestamps whose step has both a date part and a time part.
 * DuckDB applies the time first, and does not use the {@link ZonedIntervalOperators}. A step can be
 * computed, so {@link CallCorrections} passes it through a function that checks it.
 */
final class ZonedSeriesGuard {
  static final String FUNCTION_NAME = "__check_step";

  private static final String REMEDY = "write start + step * n over range(...) t(n)";

  private ZonedSeriesGuard() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    ScalarFunctions.registerFunction(
        connection,
        FUNCTION_NAME,
        List.of(new Parameter("step", "INTERVAL")),
        "INTERVAL",
        ScalarFunctions.configureExecution(
            arguments -> checkSteps(Batch.openBatch(arguments[0], 1))));
  }

  private static void checkSteps(Batch batch) {
    long steps = getLong("vector_get_data_mutable", batch.arguments()[0]);
    for (int row = 0; row < batch.rowCount(); row++) {
      long address = steps + row * INTERVAL_BYTES;
      if (batch.isValid(row)
          && MEMORY.get(JAVA_LONG, address + Long.BYTES) < 0
          && Math.min(MEMORY.get(JAVA_INT, address), MEMORY.get(JAVA_INT, address + Integer.BYTES))
              < 0) {
        throw DefectGuard.createError(
            "a series of TIMESTAMPTZ whose negative step has both a date part and a time part",
            REMEDY);
      }
    }
    callFunction("vector_reference", batch.result(), batch.arguments()[0]);
  }

  /** Throws INVALID_ARGUMENT for a series in a {@link BoundPlan} whose step is not checked. */
  static void checkCall(JsonNode node) {
    String name = BoundPlan.getFunctionName(node);
    if ((name.equals("range") || name.equals("generate_series"))
        && node.at("/arguments/0/id").asText().endsWith("TIME ZONE")
        && !hasSafeStep(node)) {
      throw DefectGuard.createError(
          "a series of TIMESTAMPTZ whose step cannot be checked in this statement", REMEDY);
    }
  }

  private static boolean hasSafeStep(JsonNode call) {
    JsonNode step =
        call.at(call.has("expression_class") ? "/children/2" : "/children/0/expressions/2");
    JsonNode parts =
        step.isMissingNode() ? call.at("/parameters/2/value") : step.at("/value/value");
    String name = BoundPlan.getFunctionName(step);
    if (BoundPlan.isCast(step)) {
      return step.at("/children/0/value/value").asText().matches("(?i)(?!.*ago)[^-]+");
    }
    // A function such as to_days returns one part.
    return step.has("qname")
        ? name.equals(FUNCTION_NAME) || name.startsWith("to_")
        : (step.isMissingNode() || BoundPlan.isConstant(step))
            && (parts.path("micros").asLong() >= 0 || parts.size() == 1);
  }
}
