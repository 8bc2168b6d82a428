package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.sql.DuckDb.Handle;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/**
 * Replaces {@code +} and {@code -} of a zoned timestamp and an interval. As in PostgreSQL, they
 * apply the months, then the days, then the time, and resolve the local time after each step.
 * DuckDB's operators apply the time first if any part is negative.
 */
final class ZonedIntervalOperators {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final long INFINITY = Long.MAX_VALUE;
  private static final int STANDARD_PARAMETER_KIND = 1;

  /** An interval is two 32-bit counts, of months and days, and a 64-bit count of microseconds. */
  private static final long INTERVAL_BYTES = 16;

  private record Overload(String name, String timestampType, int intervalIndex) {
    long getSign() {
      return name.equals("-") ? -1 : 1;
    }

    long getUnitsPerMicro() {
      return timestampType.endsWith("_NS") ? 1000 : 1;
    }
  }

  private ZonedIntervalOperators() {}

  /** Registers the operators for all connections of the instance of {@code connection}. */
  static void registerOperators(long connection) {
    for (String type : List.of("TIMESTAMPTZ", "TIMESTAMPTZ_NS")) {
      registerOverload(connection, new Overload("+", type, 0));
      registerOverload(connection, new Overload("+", type, 1));
      registerOverload(connection, new Overload("-", type, 1));
    }
  }

  private static void registerOverload(long connection, Overload overload) {
    long factory = getLong("connection_get_factory", connection);
    long timestampType = DuckDb.getType(factory, overload.timestampType());
    try (Arena arena = Arena.ofConfined();
        Handle builder = createHandle("scalar_function", "scalar_function_create", factory)) {
      long function = builder.address();
      callFunction(
          "scalar_function_set_name", function, DuckDb.allocateViews(arena, overload.name()));
      long signature = getLong("scalar_function_get_signature", function);
      for (int index = 0; index < 2; index++) {
        callFunction(
            "function_signature_add_parameter",
            signature,
            DuckDb.allocateViews(arena, index == 0 ? "left" : "right"),
            index == overload.intervalIndex() ? DuckDb.getType(factory, "INTERVAL") : timestampType,
            0,
            STANDARD_PARAMETER_KIND);
      }
      callFunction("function_signature_set_return_type", signature, timestampType);
      callFunction(
          "scalar_function_set_exec_callback",
          function,
          DuckDb.createGuardedCallback(
              3, arguments -> evaluateOperator(overload, arguments[0], arguments[1])));
      callFunction("connection_register_scalar_function", connection, function);
    }
  }

  private static void evaluateOperator(Overload overload, long info, long context) {
    int rowCount = (int) getLong("scalar_function_exec_get_row_count", info);
    long timestampVector = getFlatArgument(info, 1 - overload.intervalIndex());
    long intervalVector = getFlatArgument(info, overload.intervalIndex());
    long resultVector = getLong("scalar_function_exec_get_result", info);
    callFunction("vector_set_size", resultVector, rowCount);
    long[] validity = intersectValidity(timestampVector, intervalVector, resultVector, rowCount);
    long[] values = readLongs(timestampVector, rowCount);
    long intervals = getLong("vector_get_data_mutable", intervalVector);
    long sign = overload.getSign();
    long unitsPerMicro = overload.getUnitsPerMicro();
    // The counts of a null or infinite row stay 0.
    long[] monthCounts = new long[rowCount];
    long[] dayCounts = new long[rowCount];
    long[] microCounts = new long[rowCount];
    long[] instants = new long[rowCount];
    try {
      for (int row = 0; row < rowCount; row++) {
        instants[row] = Math.floorDiv(values[row], unitsPerMicro);
        if (((validity[row / Long.SIZE] >>> row) & 1) != 0 && Math.abs(values[row]) != INFINITY) {
          long address = intervals + row * INTERVAL_BYTES;
          monthCounts[row] = sign * MEMORY.get(JAVA_INT, address);
          dayCounts[row] = sign * MEMORY.get(JAVA_INT, address + Integer.BYTES);
          microCounts[row] = Math.multiplyExact(sign, MEMORY.get(JAVA_LONG, address + Long.BYTES));
        }
      }
      long factory = getLong("context_get_factory", context);
      addInLocalTime(factory, instants, monthCounts, ZonedIntervalOperators::addMonths);
      addInLocalTime(factory, instants, dayCounts, ZonedIntervalOperators::addDays);
      for (int row = 0; row < rowCount; row++) {
        long differenceMicros =
            Math.subtractExact(
                Math.addExact(instants[row], microCounts[row]),
                Math.floorDiv(values[row], unitsPerMicro));
        values[row] =
            Math.addExact(values[row], Math.multiplyExact(differenceMicros, unitsPerMicro));
      }
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          "%s %s INTERVAL is out of range".formatted(overload.timestampType(), overload.name()), e);
    }
    writeLongs(resultVector, values);
  }

  private static long getFlatArgument(long info, int index) {
    long vector = getLong("scalar_function_exec_get_arg", info, index);
    callFunction("vector_flatten", vector);
    return vector;
  }

  /** Marks a row of {@code result} as null if either operand is, and returns its validity mask. */
  private static long[] intersectValidity(long left, long right, long result, int rowCount) {
    long leftMask = getLong("vector_flat_get_validity_mutable", left);
    long rightMask = getLong("vector_flat_get_validity_mutable", right);
    long resultMask = getLong("vector_flat_get_validity_mutable", result);
    long[] words = new long[Math.ceilDiv(rowCount, Long.SIZE)];
    for (int index = 0; index < words.length; index++) {
      long offset = (long) index * Long.BYTES;
      words[index] =
          MEMORY.get(JAVA_LONG, leftMask + offset) & MEMORY.get(JAVA_LONG, rightMask + offset);
      MEMORY.set(JAVA_LONG, resultMask + offset, words[index]);
    }
    return words;
  }

  /**
   * Applies {@code addition} to the local time of each of {@code instants} with a nonzero count.
   */
  private static void addInLocalTime(
      long factory, long[] instants, long[] counts, LongBinaryOperator addition) {
    if (Arrays.stream(counts).allMatch(count -> count == 0)) {
      return;
    }
    // A cast passes an infinite value through, so it cannot fail for the other rows.
    long[] selected = new long[instants.length];
    Arrays.setAll(selected, row -> counts[row] == 0 ? INFINITY : instants[row]);
    long[] localTimes = castValues(factory, selected, "TIMESTAMPTZ", "TIMESTAMP");
    Arrays.setAll(
        localTimes,
        row -> counts[row] == 0 ? INFINITY : addition.applyAsLong(localTimes[row], counts[row]));
    long[] sums = castValues(factory, localTimes, "TIMESTAMP", "TIMESTAMPTZ");
    Arrays.setAll(instants, row -> counts[row] == 0 ? instants[row] : sums[row]);
  }

  private static long addMonths(long localMicros, long monthCount) {
    long epochDay = Math.floorDiv(localMicros, MICROS_PER_DAY);
    return addDays(
        localMicros, LocalDate.ofEpochDay(epochDay).plusMonths(monthCount).toEpochDay() - epochDay);
  }

  private static long addDays(long localMicros, long dayCount) {
    return Math.addExact(localMicros, Math.multiplyExact(dayCount, MICROS_PER_DAY));
  }

  /** Casts with DuckDB, so that its time zone rules and the session's zone apply. */
  private static long[] castValues(
      long factory, long[] values, String sourceType, String targetType) {
    try (Handle chunk = DuckDb.createChunk(factory, sourceType, targetType)) {
      long source = getLong("data_chunk_get_vector", chunk.address(), 0);
      long target = getLong("data_chunk_get_vector", chunk.address(), 1);
      callFunction("vector_set_size", source, values.length);
      writeLongs(source, values);
      callFunction("vector_cast", factory, source, target, 0, 0, 0);
      callFunction("vector_flatten", target);
      return readLongs(target, values.length);
    }
  }

  private static long[] readLongs(long vector, int rowCount) {
    return MEMORY
        .asSlice(getLong("vector_get_data_mutable", vector), (long) rowCount * Long.BYTES)
        .toArray(JAVA_LONG);
  }

  private static void writeLongs(long vector, long[] values) {
    MemorySegment.copy(
        values, 0, MEMORY, JAVA_LONG, getLong("vector_get_data_mutable", vector), values.length);
  }
}
