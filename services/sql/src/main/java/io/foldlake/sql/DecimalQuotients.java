package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static io.foldlake.sql.ScalarFunctions.ANY_TYPE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.foldlake.sql.DuckDb.Handle;
import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;

/**
 * Defines the function that replaces a quotient of exact numbers inside {@code floor}, {@code ceil}
 * and {@code trunc}. Its result is a double between the same whole numbers as the exact quotient.
 */
final class DecimalQuotients {
  /** Takes two 128-bit numbers, and the scale of the first minus that of the second. */
  static final String FUNCTION_NAME = "__divide_decimals";

  /** Exceeds the relative error of a quotient of doubles. */
  private static final double TOLERANCE = 1e-14;

  private DecimalQuotients() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    ScalarFunctions.registerFunction(
        connection,
        FUNCTION_NAME,
        List.of(
            new Parameter("dividend", ANY_TYPE),
            new Parameter("divisor", ANY_TYPE),
            new Parameter("scale", "INTEGER")),
        "DOUBLE",
        ScalarFunctions.configureExecution(
                arguments -> divideBatch(Batch.openBatch(arguments[0], 3)))
            .andThen(ScalarFunctions::declareInfallible)
            .andThen(function ->
                callFunction(
                    "scalar_function_set_resolve_types_callback",
                    function,
                    DuckDb.createGuardedCallback(4, arguments -> checkTypes(arguments[0])))));
  }

  private static void checkTypes(long info) {
    for (int index = 0; index < 2; index++) {
      try (Handle type = createHandle("logical_type", "function_bind_get_arg_type", info, index)) {
        String typeName = DuckDb.formatType(type.address());
        if (!typeName.matches("HUGEINT|DECIMAL\\(38, ?\\d+\\)")) {
          throw new IllegalArgumentException(FUNCTION_NAME + " does not take type=" + typeName);
        }
      }
    }
  }

  private static void divideBatch(Batch batch) {
    long[] dividends = ScalarFunctions.readLongs(batch.arguments()[0], 2 * batch.rowCount());
    long[] divisors = ScalarFunctions.readLongs(batch.arguments()[1], 2 * batch.rowCount());
    long scales = getLong("vector_get_data_mutable", batch.arguments()[2]);
    long[] results = new long[batch.rowCount()];
    for (int row = 0; row < results.length; row++) {
      if (batch.isValid(row)) {
        int scale =
            Math.clamp(
                MEMORY.get(JAVA_INT, scales + (long) row * Integer.BYTES),
                -CommonTypes.MAX_PRECISION,
                CommonTypes.MAX_PRECISION);
        results[row] =
            Double.doubleToRawLongBits(
                divideValues(readDecimal(dividends, row, scale), readDecimal(divisors, row, 0)));
      }
    }
    ScalarFunctions.writeLongs(batch.result(), results);
  }

  private static BigDecimal readDecimal(long[] words, int row, int scale) {
    long low = words[2 * row];
    long high = words[2 * row + 1];
    // A negative low word is 2^64 below its unsigned value.
    long carriedHigh = high - (low >> 63);
    return carriedHigh == 0
        ? BigDecimal.valueOf(low, scale)
        : new BigDecimal(
            BigInteger.valueOf(high)
                .subtract(BigInteger.valueOf(low >> 63))
                .shiftLeft(Long.SIZE)
                .add(BigInteger.valueOf(low)),
            scale);
  }

  private static double divideValues(BigDecimal dividend, BigDecimal divisor) {
    double quotient = dividend.doubleValue() / divisor.doubleValue();
    if (!Double.isFinite(quotient)
        || Math.abs(quotient - Math.rint(quotient)) >= Math.abs(quotient) * TOLERANCE) {
      return quotient;
    }
    return (dividend.divide(divisor, 0, RoundingMode.FLOOR).doubleValue()
            + dividend.divide(divisor, 0, RoundingMode.CEILING).doubleValue())
        / 2;
  }
}
