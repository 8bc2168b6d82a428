package io.foldlake.sql;

import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Defines the function that returns the start of an instant's local hour, at the instant's own
 * offset. DuckDB truncates both occurrences of a repeated hour to the later one.
 */
final class ZonedHours {
  /** Where its second argument is false, it returns the instant. */
  static final String FUNCTION_NAME = "__truncate_hour";

  private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);
  private static final long INFINITY = Long.MAX_VALUE;

  private ZonedHours() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    registerOverload(connection, "TIMESTAMPTZ", 1);
    registerOverload(connection, "TIMESTAMPTZ_NS", 1000);
  }

  private static void registerOverload(long connection, String typeName, long unitsPerMicro) {
    ScalarFunctions.registerFunction(
        connection,
        FUNCTION_NAME,
        List.of(new Parameter("instant", typeName), new Parameter("is_hour", "BOOLEAN")),
        "TIMESTAMPTZ",
        ScalarFunctions.configureExecution(arguments ->
            truncateBatch(Batch.openBatch(arguments[0], 2), arguments[1], unitsPerMicro)));
  }

  private static void truncateBatch(Batch batch, long context, long unitsPerMicro) {
    long[] instants = ScalarFunctions.readLongs(batch.arguments()[0], batch.rowCount());
    for (int row = 0; row < instants.length; row++) {
      if (!batch.isValid(row)) {
        instants[row] = INFINITY;
      } else if (Math.abs(instants[row]) != INFINITY) {
        instants[row] = Math.floorDiv(instants[row], unitsPerMicro);
      }
    }
    long[] localTimes =
        ScalarFunctions.castValues(
            DuckDb.getLong("context_get_factory", context), instants, "TIMESTAMPTZ", "TIMESTAMP");
    long hourFlags = DuckDb.getLong("vector_get_data_mutable", batch.arguments()[1]);
    Arrays.setAll(
        instants,
        row ->
            Math.abs(instants[row]) == INFINITY || MEMORY.get(JAVA_BYTE, hourFlags + row) == 0
                ? instants[row]
                : instants[row] - Math.floorMod(localTimes[row], MICROS_PER_HOUR));
    ScalarFunctions.writeLongs(batch.result(), instants);
  }
}
