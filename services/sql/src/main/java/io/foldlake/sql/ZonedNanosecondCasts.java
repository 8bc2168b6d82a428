package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;

import io.foldlake.sql.DuckDb.Handle;
import java.lang.foreign.ValueLayout;
import java.util.List;

/**
 * Replaces the casts from and to TIMESTAMPTZ_NS in which DuckDB ignores the session's time zone,
 * with casts through TIMESTAMPTZ. Their other types have no nanoseconds.
 */
final class ZonedNanosecondCasts {
  private static final String ZONED_NANOSECONDS = "TIMESTAMPTZ_NS";

  /** That of DuckDB's own implicit casts to TIMESTAMPTZ_NS, so that it picks the same overloads. */
  private static final int IMPLICIT_CAST_COST = 124;

  private static final int EXPLICIT_CAST_COST = -1;
  private static final long CAST_CALLBACK =
      DuckDb.createGuardedCallback(3, arguments -> castVector(arguments[0], arguments[1], false));
  private static final long ROUNDING_CAST_CALLBACK =
      DuckDb.createGuardedCallback(3, arguments -> castVector(arguments[0], arguments[1], true));

  private ZonedNanosecondCasts() {}

  /** Registers the casts for all connections of the instance of {@code connection}. */
  static void registerCasts(long connection) {
    for (String source : List.of("DATE", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP")) {
      registerCast(connection, source, ZONED_NANOSECONDS, IMPLICIT_CAST_COST, CAST_CALLBACK);
    }
    for (String target : List.of("TIMESTAMP_S", "TIMESTAMP_MS")) {
      registerCast(
          connection, ZONED_NANOSECONDS, target, EXPLICIT_CAST_COST, ROUNDING_CAST_CALLBACK);
    }
    registerCast(connection, ZONED_NANOSECONDS, "TIMETZ", EXPLICIT_CAST_COST, CAST_CALLBACK);
  }

  private static void registerCast(
      long connection, String sourceType, String targetType, int cost, long callback) {
    long factory = getLong("connection_get_factory", connection);
    try (Handle builder = createHandle("cast_function", "cast_function_create", factory)) {
      long cast = builder.address();
      callFunction("cast_function_set_source_type", cast, DuckDb.getType(factory, sourceType));
      callFunction("cast_function_set_target_type", cast, DuckDb.getType(factory, targetType));
      callFunction("cast_function_set_implicit_cast_cost", cast, cost);
      callFunction("cast_function_set_exec_callback", cast, callback);
      callFunction("connection_register_cast_function", connection, cast);
    }
  }

  private static void castVector(long info, long context, boolean roundsAgain) {
    long factory = getLong("context_get_factory", context);
    try (Handle chunk = DuckDb.createChunk(factory, "TIMESTAMPTZ")) {
      long mode = getLong("cast_function_exec_get_mode", info);
      long input = getLong("cast_function_exec_get_input", info);
      long intermediate = getLong("data_chunk_get_vector", chunk.address(), 0);
      long output = getLong("cast_function_exec_get_output", info);
      callFunction("vector_cast", factory, input, intermediate, mode, 0, 0);
      if (roundsAgain) {
        roundToOdd(input, intermediate);
      }
      callFunction("vector_cast", factory, intermediate, output, mode, 0, 0);
    }
  }

  /**
   * Replaces each inexact value of {@code microsVector} with its odd neighbor. That is never a tie
   * in a coarser unit, so rounding it gives the same result as rounding the nanoseconds.
   */
  private static void roundToOdd(long nanosVector, long microsVector) {
    callFunction("vector_flatten", nanosVector);
    callFunction("vector_flatten", microsVector);
    long rowCount =
        Math.min(getLong("vector_get_size", nanosVector), getLong("vector_get_size", microsVector));
    long nanosAddress = getLong("vector_get_data_mutable", nanosVector);
    long microsAddress = getLong("vector_get_data_mutable", microsVector);
    for (long offset = 0; offset < rowCount * Long.BYTES; offset += Long.BYTES) {
      long nanos = MEMORY.get(ValueLayout.JAVA_LONG, nanosAddress + offset);
      boolean isInfinite = nanos == Long.MAX_VALUE || nanos == -Long.MAX_VALUE;
      if (!isInfinite && nanos % 1000 != 0) {
        MEMORY.set(ValueLayout.JAVA_LONG, microsAddress + offset, Math.floorDiv(nanos, 1000) | 1);
      }
    }
  }
}
