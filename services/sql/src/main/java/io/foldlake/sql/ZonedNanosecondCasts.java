package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;

import io.foldlake.sql.DuckDb.Handle;
import java.util.List;

/**
 * Replaces the casts from and to TIMESTAMPTZ_NS in which DuckDB ignores the session's time zone,
 * with casts through TIMESTAMPTZ. Their other types have no nanoseconds.
 */
final class ZonedNanosecondCasts {
  private static final String ZONED_NANOSECONDS = "TIMESTAMPTZ_NS";

  /** That of DuckDB's own implicit casts to TIMESTAMPTZ_NS, so that it picks the same overloads. */
  private static final int IMPLICIT_CAST_COST = 124;

  static final int EXPLICIT_CAST_COST = -1;
  private static final long CAST_CALLBACK = createCallback("TIMESTAMPTZ");
  private static final long LOCAL_CAST_CALLBACK = createCallback("TIMESTAMP");
  private static final long LOCAL_NANOSECOND_CAST_CALLBACK = createCallback("TIMESTAMP_NS");
  private static final long ROUNDING_CAST_CALLBACK =
      NanosecondCasts.createCallback("TIMESTAMPTZ", NanosecondCasts::roundToOdd);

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
    // DuckDB lacks these casts, so their TRY_CAST returns null.
    registerCast(connection, "TIMESTAMPTZ", "TIME", EXPLICIT_CAST_COST, LOCAL_CAST_CALLBACK);
    registerCast(
        connection, ZONED_NANOSECONDS, "TIME", EXPLICIT_CAST_COST, LOCAL_NANOSECOND_CAST_CALLBACK);
  }

  static void registerCast(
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

  private static long createCallback(String intermediateType) {
    return DuckDb.createGuardedCallback(
        3, arguments -> castVector(arguments[0], arguments[1], intermediateType));
  }

  private static void castVector(long info, long context, String intermediateType) {
    long factory = getLong("context_get_factory", context);
    try (Handle chunk = DuckDb.createChunk(factory, intermediateType)) {
      long mode = getLong("cast_function_exec_get_mode", info);
      long input = getLong("cast_function_exec_get_input", info);
      long intermediate = getLong("data_chunk_get_vector", chunk.address(), 0);
      long output = getLong("cast_function_exec_get_output", info);
      callFunction("vector_cast", factory, input, intermediate, mode, 0, 0);
      callFunction("vector_cast", factory, intermediate, output, mode, 0, 0);
    }
  }
}
