package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.NativeBuffer.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.foldlake.sql.DuckDb.Handle;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Registers scalar functions that are written in Java, and accesses their vectors. */
final class ScalarFunctions {
  /** The type name of a parameter or result whose type each call determines. */
  static final String ANY_TYPE = "ANY";

  private static final int ANY_TYPE_ID = 3;
  private static final int FALLIBILITY_PROPERTY = 0x010200;
  private static final int INFALLIBLE = 0x010200;
  private static final int STANDARD_PARAMETER_KIND = 1;

  record Parameter(String name, String typeName) {}

  /** The flat arguments and the result of a call, which is null where an argument is. */
  record Batch(int rowCount, long[] arguments, long result, long[] validity) {
    static Batch openBatch(long info, int argumentCount) {
      int rowCount = (int) getLong("scalar_function_exec_get_row_count", info);
      long result = getLong("scalar_function_exec_get_result", info);
      callFunction("vector_set_size", result, rowCount);
      long[] arguments = new long[argumentCount];
      long[] validity = new long[Math.ceilDiv(rowCount, Long.SIZE)];
      Arrays.fill(validity, -1);
      for (int index = 0; index < arguments.length; index++) {
        arguments[index] = getLong("scalar_function_exec_get_arg", info, index);
        callFunction("vector_flatten", arguments[index]);
        long mask = getLong("vector_flat_get_validity_mutable", arguments[index]);
        for (int word = 0; word < validity.length; word++) {
          validity[word] &= MEMORY.get(JAVA_LONG, mask + (long) word * Long.BYTES);
        }
      }
      long resultMask = getLong("vector_flat_get_validity_mutable", result);
      MemorySegment.copy(validity, 0, MEMORY, JAVA_LONG, resultMask, validity.length);
      return new Batch(rowCount, arguments, result, validity);
    }

    boolean isValid(int row) {
      return ((validity[row / Long.SIZE] >>> row) & 1) != 0;
    }
  }

  private ScalarFunctions() {}

  /**
   * Adds an overload, or replaces DuckDB's with the same types, for all connections of the instance
   * of {@code connection}. {@code configuration} sets the callbacks of the function's builder.
   */
  static void registerFunction(
      long connection,
      String name,
      List<Parameter> parameters,
      String returnType,
      LongConsumer configuration) {
    long factory = getLong("connection_get_factory", connection);
    try (Arena arena = Arena.ofConfined();
        Handle anyType =
            createHandle(
                "logical_type", "factory_create_type_from_id", factory, ANY_TYPE_ID, 0, 0, 0);
        Handle builder = createHandle("scalar_function", "scalar_function_create", factory)) {
      long function = builder.address();
      callFunction("scalar_function_set_name", function, DuckDb.allocateViews(arena, name));
      long signature = getLong("scalar_function_get_signature", function);
      for (Parameter parameter : parameters) {
        callFunction(
            "function_signature_add_parameter",
            signature,
            DuckDb.allocateViews(arena, parameter.name()),
            getType(factory, parameter.typeName(), anyType),
            0,
            STANDARD_PARAMETER_KIND);
      }
      callFunction(
          "function_signature_set_return_type", signature, getType(factory, returnType, anyType));
      configuration.accept(function);
      callFunction("connection_register_scalar_function", connection, function);
    }
  }

  private static long getType(long factory, String typeName, Handle anyType) {
    return typeName.equals(ANY_TYPE) ? anyType.address() : DuckDb.getType(factory, typeName);
  }

  /** The arguments of {@code callback} are the call's info and its context. */
  static LongConsumer configureExecution(DuckDb.Callback callback) {
    return function ->
        callFunction(
            "scalar_function_set_exec_callback",
            function,
            DuckDb.createGuardedCallback(3, callback));
  }

  /** Lets the optimizer move a filter with the function, as it does with DuckDB's own. */
  static void declareInfallible(long function) {
    callFunction("scalar_function_set_property", function, FALLIBILITY_PROPERTY, INFALLIBLE);
  }

  static long[] readLongs(long vector, int rowCount) {
    return MEMORY
        .asSlice(getLong("vector_get_data_mutable", vector), (long) rowCount * Long.BYTES)
        .toArray(JAVA_LONG);
  }

  static void writeLongs(long vector, long[] values) {
    MemorySegment.copy(
        values, 0, MEMORY, JAVA_LONG, getLong("vector_get_data_mutable", vector), values.length);
  }

  /** Casts with DuckDB, so that its time zone rules and the session's zone apply. */
  static long[] castValues(long factory, long[] values, String sourceType, String targetType) {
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
}
