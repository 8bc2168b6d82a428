package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Replaces {@code round} of a double, and its {@code trunc} to a precision. An average or quotient
 * of decimals is a double near the exact value, so DuckDB rounds half of its ties down. These
 * functions round the first 15 significant digits, which are those of PostgreSQL's cast to {@code
 * numeric}.
 */
final class DoubleRounding {
  private static final MathContext SIGNIFICANT_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  /** From here on, the digit after the last rounded one is not among the significant ones. */
  private static final double MAX_SCALED_VALUE = 1e14;

  /** From here on, the shortest text of a double has no digit to round. */
  private static final double MIN_UNROUNDED_VALUE = 1e16;

  /** Exceeds the relative distance from a tie at which the significant digits are the tie's. */
  private static final double TIE_TOLERANCE = 1e-14;

  /** No double has a nonzero digit beyond this position, on either side of the point. */
  private static final int MAX_DIGIT_POSITION = 1100;

  private static final double[] EXACT_POWERS_OF_TEN =
      IntStream.rangeClosed(0, 22).mapToDouble(exponent -> Math.pow(10, exponent)).toArray();

  private DoubleRounding() {}

  /** Registers the functions for all connections of the instance of {@code connection}. */
  static void registerFunctions(long connection) {
    var value = new Parameter("x", "DOUBLE");
    var precision = new Parameter("precision", "INTEGER");
    registerOverload(connection, "round", List.of(value), RoundingMode.HALF_UP);
    registerOverload(connection, "round", List.of(value, precision), RoundingMode.HALF_UP);
    registerOverload(connection, "trunc", List.of(value, precision), RoundingMode.DOWN);
    for (String name : List.of("round_even", "roundbankers")) {
      registerOverload(connection, name, List.of(value, precision), RoundingMode.HALF_EVEN);
    }
  }

  private static void registerOverload(
      long connection, String name, List<Parameter> parameters, RoundingMode mode) {
    ScalarFunctions.registerFunction(
        connection,
        name,
        parameters,
        "DOUBLE",
        ScalarFunctions.configureExecution(
                arguments -> roundBatch(Batch.openBatch(arguments[0], parameters.size()), mode))
            .andThen(ScalarFunctions::declareInfallible));
  }

  private static void roundBatch(Batch batch, RoundingMode mode) {
    long[] values = ScalarFunctions.readLongs(batch.arguments()[0], batch.rowCount());
    long scales =
        batch.arguments().length == 1
            ? 0
            : getLong("vector_get_data_mutable", batch.arguments()[1]);
    for (int row = 0; row < values.length; row++) {
      if (batch.isValid(row)) {
        int scale = scales == 0 ? 0 : MEMORY.get(JAVA_INT, scales + (long) row * Integer.BYTES);
        values[row] =
            Double.doubleToRawLongBits(
                roundValue(Double.longBitsToDouble(values[row]), scale, mode));
      }
    }
    ScalarFunctions.writeLongs(batch.result(), values);
  }

  private static double roundValue(double value, int scale, RoundingMode mode) {
    if (scale >= 0 && scale < EXACT_POWERS_OF_TEN.length) {
      double scaled = value * EXACT_POWERS_OF_TEN[scale];
      if (Math.abs(scaled) >= MIN_UNROUNDED_VALUE) {
        return value;
      }
      double nearest = Math.rint(scaled);
      double distance = Math.abs(scaled - nearest);
      if (mode == RoundingMode.DOWN) {
        if (distance == 0 || distance > Math.abs(scaled) * TIE_TOLERANCE) {
          return (scaled < 0 ? Math.ceil(scaled) : Math.floor(scaled)) / EXACT_POWERS_OF_TEN[scale];
        }
      } else if (0.5 - distance > Math.abs(scaled) * TIE_TOLERANCE) {
        return nearest / EXACT_POWERS_OF_TEN[scale];
      }
      if (mode == RoundingMode.HALF_UP && isNearestToTie(value, scale)) {
        return Math.copySign(Math.ceil(Math.abs(scaled)), value) / EXACT_POWERS_OF_TEN[scale];
      }
    }
    if (!Double.isFinite(value)) {
      return value;
    }
    BigDecimal digits =
        Math.abs(value) * Math.pow(10, scale) < MAX_SCALED_VALUE
            ? new BigDecimal(value, SIGNIFICANT_DIGITS)
            : BigDecimal.valueOf(value);
    double rounded =
        digits
            .setScale(Math.clamp(scale, -MAX_DIGIT_POSITION, MAX_DIGIT_POSITION), mode)
            .doubleValue();
    return Double.isFinite(rounded) ? Math.copySign(rounded, value) : value;
  }

  /** Spares most ties the decimal arithmetic. */
  private static boolean isNearestToTie(double value, int scale) {
    double scaled = Math.abs(value) * EXACT_POWERS_OF_TEN[scale];
    return scaled < MAX_SCALED_VALUE
        && Math.abs(scaled - Math.floor(scaled) - 0.5) <= Math.ulp(scaled);
  }
}
