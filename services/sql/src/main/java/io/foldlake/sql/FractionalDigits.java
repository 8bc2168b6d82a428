package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.sql.DuckDb.Handle;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The SQL function that counts the fractional digits of a number's text, after its exponent is
 * applied and without trailing zeros. DuckDB allocates a vector for each node of an expression, so
 * the same formula in SQL would exhaust the memory of a query with many equalities.
 */
final class FractionalDigits {
  static final String FUNCTION_NAME = "_count_fractional_digits";

  private static final int POSITIONAL_PARAMETER = 0;
  private static final long EXEC_CALLBACK =
      DuckDb.createGuardedCallback(3, arguments -> writeDigitCounts(arguments[0]));

  private FractionalDigits() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    long factory = getLong("connection_get_factory", connection);
    try (Arena arena = Arena.ofConfined();
        Handle builder = createHandle("scalar_function", "scalar_function_create", factory)) {
      long function = builder.address();
      callFunction(
          "scalar_function_set_name", function, DuckDb.allocateViews(arena, FUNCTION_NAME));
      long signature = getLong("scalar_function_get_signature", function);
      callFunction(
          "function_signature_add_parameter",
          signature,
          DuckDb.allocateViews(arena, "text"),
          DuckDb.getType(factory, "VARCHAR"),
          0,
          POSITIONAL_PARAMETER);
      callFunction(
          "function_signature_set_return_type", signature, DuckDb.getType(factory, "INTEGER"));
      callFunction("scalar_function_set_exec_callback", function, EXEC_CALLBACK);
      callFunction("connection_register_scalar_function", connection, function);
    }
  }

  private static void writeDigitCounts(long info) {
    long input = getLong("scalar_function_exec_get_arg", info, 0);
    long output = getLong("scalar_function_exec_get_result", info);
    long rowCount = getLong("scalar_function_exec_get_row_count", info);
    try (Arena arena = Arena.ofConfined()) {
      // A duckdb_v2_vector_view: the values, the validity mask, the selection and the row count.
      MemorySegment view = arena.allocate(JAVA_LONG, 4);
      callFunction("vector_flatten", input);
      callFunction("vector_get_view", input, view.address());
      callFunction("vector_set_size", output, rowCount);
      long strings = view.getAtIndex(JAVA_LONG, 0);
      long validity = view.getAtIndex(JAVA_LONG, 1);
      long counts = getLong("vector_get_data_mutable", output);
      for (long row = 0; row < rowCount; row++) {
        if (validity == 0
            || (MEMORY.get(JAVA_LONG, validity + row / Long.SIZE * Long.BYTES) >>> row & 1) != 0) {
          MEMORY.set(
              JAVA_INT,
              counts + row * Integer.BYTES,
              countDigits(strings + row * ChunkEncoder.STRING_BYTES));
        } else {
          callFunction("vector_set_null", output, row);
        }
      }
    }
  }

  /**
   * Skips all other characters of the DuckDB string at {@code address}; the cast validates them.
   */
  private static int countDigits(long address) {
    long length = Integer.toUnsignedLong(MEMORY.get(JAVA_INT, address));
    long start =
        length <= ChunkEncoder.MAX_INLINE_BYTES
            ? address + Integer.BYTES
            : MEMORY.get(JAVA_LONG, address + Long.BYTES);
    long digitCount = 0;
    long integerDigitCount = Long.MAX_VALUE;
    long significantDigitCount = 0;
    long exponent = 0;
    int exponentSign = 0;
    for (long offset = 0; offset < length; offset++) {
      byte character = MEMORY.get(JAVA_BYTE, start + offset);
      if (character == 'e' || character == 'E') {
        exponentSign = 1;
      } else if (character == '-') {
        exponentSign = -exponentSign;
      } else if (character == '.') {
        integerDigitCount = digitCount;
      } else if (character >= '0' && character <= '9') {
        if (exponentSign != 0) {
          exponent = Math.min(Integer.MAX_VALUE, exponent * 10 + character - '0');
        } else {
          digitCount++;
          significantDigitCount = character == '0' ? significantDigitCount : digitCount;
        }
      }
    }
    long scale =
        significantDigitCount - Math.min(integerDigitCount, digitCount) - exponentSign * exponent;
    return significantDigitCount == 0 ? 0 : Math.clamp(scale, 0, Integer.MAX_VALUE);
  }
}
