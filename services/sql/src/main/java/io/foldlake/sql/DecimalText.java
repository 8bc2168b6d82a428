package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.sql.DuckDb.Handle;
import io.foldlake.sql.ScalarFunctions.Batch;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Defines the function that writes the text of a number without its exponent. DuckDB's cast to a
 * decimal drops or refuses digits before it applies the exponent.
 */
final class DecimalText {
  static final String FUNCTION_NAME = "__expand_exponent";

  private static final Pattern NUMBER_WITH_EXPONENT =
      Pattern.compile("\\s*+[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)[eE][-+]?\\d{1,3}\\s*+");

  /** Bounds the quadratic time of parsing. */
  private static final int MAX_TEXT_LENGTH = 1000;

  /** A string is its length, and then its bytes or else a prefix and their address. */
  private static final long STRING_BYTES = 16;

  private static final int MAX_INLINED_LENGTH = 12;

  private DecimalText() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    ScalarFunctions.registerFunction(
        connection,
        FUNCTION_NAME,
        List.of(new Parameter("text", "VARCHAR")),
        "VARCHAR",
        ScalarFunctions.configureExecution(
            arguments -> expandBatch(Batch.openBatch(arguments[0], 1), arguments[1])));
  }

  private static void expandBatch(Batch batch, long context) {
    long strings = getLong("vector_get_data_mutable", batch.arguments()[0]);
    int[] rows = IntStream.range(0, batch.rowCount()).filter(batch::isValid).toArray();
    if (IntStream.of(rows).noneMatch(row -> hasExponentMark(viewString(strings, row)))) {
      callFunction("vector_reference", batch.result(), batch.arguments()[0]);
      return;
    }
    long factory = getLong("context_get_factory", context);
    for (int row : rows) {
      String text = new String(viewString(strings, row).toArray(JAVA_BYTE), UTF_8);
      if (hasExponent(text)) {
        text = new BigDecimal(text.strip()).toPlainString();
      }
      try (Handle value = DuckDb.createValue(factory, "VARCHAR", text)) {
        callFunction("vector_set_value", batch.result(), row, value.address());
      }
    }
  }

  static boolean hasExponent(@Nullable String text) {
    return text != null
        && text.length() <= MAX_TEXT_LENGTH
        && NUMBER_WITH_EXPONENT.matcher(text).matches();
  }

  private static MemorySegment viewString(long strings, int row) {
    long address = strings + row * STRING_BYTES;
    long length = Integer.toUnsignedLong(MEMORY.get(JAVA_INT, address));
    return MEMORY.asSlice(
        length <= MAX_INLINED_LENGTH
            ? address + Integer.BYTES
            : MEMORY.get(JAVA_LONG, address + Long.BYTES),
        length);
  }

  private static boolean hasExponentMark(MemorySegment text) {
    for (long index = 1; index < text.byteSize(); index++) {
      byte character = text.get(JAVA_BYTE, index);
      if (character == 'e' || character == 'E') {
        return true;
      }
    }
    return false;
  }
}
