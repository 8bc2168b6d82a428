package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static io.foldlake.sql.ZonedNanosecondCasts.EXPLICIT_CAST_COST;
import static io.foldlake.sql.ZonedNanosecondCasts.registerCast;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.sql.DuckDb.Handle;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Replaces casts from TIMESTAMP_NS. DuckDB rounds it to microseconds, also for functions such as
 * {@code year}, which moves the last instants of a day into the next. These casts truncate.
 */
final class NanosecondCasts {
  private static final String LOCAL_TYPE = "TIMESTAMP_NS";
  private static final long NANOS_PER_MICRO = 1000;
  private static final long INFINITY = Long.MAX_VALUE;

  /** That of DuckDB's own implicit cast to TIMESTAMP, so that it picks the same overloads. */
  private static final int TIMESTAMP_CAST_COST = 120;

  private static final long TRUNCATING_CALLBACK =
      createCallback("TIMESTAMP", NanosecondCasts::truncateNanos);
  private static final long ROUNDING_CALLBACK =
      createCallback("TIMESTAMP", NanosecondCasts::roundToOdd);

  private NanosecondCasts() {}

  /** Registers the casts for all connections of the instance of {@code connection}. */
  static void registerCasts(long connection) {
    registerCast(connection, LOCAL_TYPE, "TIMESTAMP", TIMESTAMP_CAST_COST, TRUNCATING_CALLBACK);
    for (String target : List.of("DATE", "TIME")) {
      registerCast(connection, LOCAL_TYPE, target, EXPLICIT_CAST_COST, TRUNCATING_CALLBACK);
    }
    // DuckDB lacks this cast, so its TRY_CAST returns null.
    registerCast(connection, LOCAL_TYPE, "TIMESTAMP_S", EXPLICIT_CAST_COST, ROUNDING_CALLBACK);
  }

  private static long truncateNanos(long nanos) {
    return Math.abs(nanos) == INFINITY ? nanos : Math.floorDiv(nanos, NANOS_PER_MICRO);
  }

  /**
   * Returns the microseconds, or for an inexact value its odd neighbor. That is never a tie in a
   * coarser unit, so rounding it gives the same result as rounding the nanoseconds.
   */
  static long roundToOdd(long nanos) {
    return truncateNanos(nanos) | (nanos % NANOS_PER_MICRO == 0 ? 0 : 1);
  }

  /** Returns a cast that goes through microseconds of {@code intermediateType}. */
  static long createCallback(String intermediateType, LongUnaryOperator conversion) {
    return DuckDb.createGuardedCallback(
        3,
        arguments -> {
          long info = arguments[0];
          long factory = getLong("context_get_factory", arguments[1]);
          try (Handle chunk = DuckDb.createChunk(factory, intermediateType)) {
            long intermediate = getLong("data_chunk_get_vector", chunk.address(), 0);
            long[] values = readInput(info, intermediate);
            Arrays.setAll(values, row -> conversion.applyAsLong(values[row]));
            ScalarFunctions.writeLongs(intermediate, values);
            long output = getLong("cast_function_exec_get_output", info);
            long mode = getLong("cast_function_exec_get_mode", info);
            callFunction("vector_cast", factory, intermediate, output, mode, 0, 0);
          }
        });
  }

  /**
   * Returns the input of a cast, with 0 for a null, and gives {@code target} its size and nulls.
   */
  private static long[] readInput(long info, long target) {
    long input = getLong("cast_function_exec_get_input", info);
    callFunction("vector_flatten", input);
    int rowCount = (int) getLong("cast_function_exec_get_row_count", info);
    callFunction("vector_set_size", target, rowCount);
    long[] values = ScalarFunctions.readLongs(input, rowCount);
    long inputMask = getLong("vector_flat_get_validity_mutable", input);
    long targetMask = getLong("vector_flat_get_validity_mutable", target);
    for (int start = 0; start < rowCount; start += Long.SIZE) {
      long validity = MEMORY.get(JAVA_LONG, inputMask + start / Byte.SIZE);
      MEMORY.set(JAVA_LONG, targetMask + start / Byte.SIZE, validity);
      for (int row = start; row < Math.min(rowCount, start + Long.SIZE); row++) {
        values[row] &= -((validity >>> row) & 1);
      }
    }
    return values;
  }
}
