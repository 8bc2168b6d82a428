package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static io.foldlake.sql.ScalarFunctions.castValues;
import static io.foldlake.sql.ScalarFunctions.readLongs;
import static io.foldlake.sql.ScalarFunctions.writeLongs;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/**
 * Replaces {@code +} and {@code -} of a zoned timestamp and an interval. As in PostgreSQL, they
 * apply the months, then the days, then the time, and resolve the local time after each step.
 * DuckDB's operators apply the time first if any part is negative. Also replaces the difference of
 * two zoned timestamps with the elapsed time, in days of 24 hours, whereas DuckDB counts local
 * days.
 */
final class ZonedIntervalOperators {
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final long INFINITY = Long.MAX_VALUE;

  /** An interval is two 32-bit counts, of months and days, and a 64-bit count of microseconds. */
  static final long INTERVAL_BYTES = 16;

  private record Overload(String name, String timestampType, int intervalIndex) {
    long getSign() {
      return name.equals("-") ? -1 : 1;
    }
  }

  private ZonedIntervalOperators() {}

  /** Registers the operators for all connections of the instance of {@code connection}. */
  static void registerOperators(long connection) {
    for (String type : List.of("TIMESTAMPTZ", "TIMESTAMPTZ_NS")) {
      registerOverload(connection, new Overload("+", type, 0));
      registerOverload(connection, new Overload("+", type, 1));
      registerOverload(connection, new Overload("-", type, 1));
      registerDifference(connection, type);
    }
  }

  private static void registerOverload(long connection, Overload overload) {
    String type = overload.timestampType();
    ScalarFunctions.registerFunction(
        connection,
        overload.name(),
        List.of(
            new Parameter("left", overload.intervalIndex() == 0 ? "INTERVAL" : type),
            new Parameter("right", overload.intervalIndex() == 1 ? "INTERVAL" : type)),
        type,
        ScalarFunctions.configureExecution(arguments ->
            evaluateOperator(overload, Batch.openBatch(arguments[0], 2), arguments[1])));
  }

  private static void registerDifference(long connection, String type) {
    ScalarFunctions.registerFunction(
        connection,
        "-",
        List.of(new Parameter("left", type), new Parameter("right", type)),
        "INTERVAL",
        ScalarFunctions.configureExecution(arguments ->
            subtractInstants(Batch.openBatch(arguments[0], 2), getUnitsPerMicro(type))));
  }

  private static long getUnitsPerMicro(String timestampType) {
    return timestampType.endsWith("_NS") ? 1000 : 1;
  }

  private static void subtractInstants(Batch batch, long unitsPerMicro) {
    long[] ends = readLongs(batch.arguments()[0], batch.rowCount());
    long[] starts = readLongs(batch.arguments()[1], batch.rowCount());
    long intervals = getLong("vector_get_data_mutable", batch.result());
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!batch.isValid(row)) {
        continue;
      }
      if (Math.abs(ends[row]) == INFINITY || Math.abs(starts[row]) == INFINITY) {
        throw new IllegalArgumentException("cannot subtract infinite timestamps");
      }
      long micros =
          Math.subtractExact(
              Math.floorDiv(ends[row], unitsPerMicro), Math.floorDiv(starts[row], unitsPerMicro));
      long address = intervals + row * INTERVAL_BYTES;
      MEMORY.set(JAVA_INT, address, 0);
      MEMORY.set(JAVA_INT, address + Integer.BYTES, (int) (micros / MICROS_PER_DAY));
      MEMORY.set(JAVA_LONG, address + Long.BYTES, micros % MICROS_PER_DAY);
    }
  }

  private static void evaluateOperator(Overload overload, Batch batch, long context) {
    int rowCount = batch.rowCount();
    long[] values = readLongs(batch.arguments()[1 - overload.intervalIndex()], rowCount);
    long intervals =
        getLong("vector_get_data_mutable", batch.arguments()[overload.intervalIndex()]);
    long sign = overload.getSign();
    long unitsPerMicro = getUnitsPerMicro(overload.timestampType());
    // The counts of a null or infinite row stay 0.
    long[] monthCounts = new long[rowCount];
    long[] dayCounts = new long[rowCount];
    long[] microCounts = new long[rowCount];
    long[] instants = new long[rowCount];
    try {
      for (int row = 0; row < rowCount; row++) {
        instants[row] = Math.floorDiv(values[row], unitsPerMicro);
        if (batch.isValid(row) && Math.abs(values[row]) != INFINITY) {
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
    writeLongs(batch.result(), values);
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
}
