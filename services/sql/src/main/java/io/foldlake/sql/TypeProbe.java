package io.foldlake.sql;

import static io.foldlake.sql.DuckDb.callFunction;
import static io.foldlake.sql.DuckDb.createHandle;
import static io.foldlake.sql.DuckDb.getLong;
import static io.foldlake.sql.ScalarFunctions.ANY_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.sql.DuckDb.Handle;
import io.foldlake.sql.ScalarFunctions.Parameter;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the types of expressions in a statement. {@code __record_type(expression, id)} returns its
 * first argument, and records that argument's type when DuckDB binds it. Unlike a {@link
 * BoundPlan}, this also shows the constants that the binder folds.
 */
final class TypeProbe {
  static final String FUNCTION_NAME = "__record_type";

  private static final int NULL_HANDLING_PROPERTY = 0x010100;
  private static final int SPECIAL_NULL_HANDLING = 0x010101;
  private static final ScopedValue<Map<Integer, BoundType>> TYPES = ScopedValue.newInstance();

  record Field(String name, String typeName) {}

  /** Only a struct has {@code fields}. Several {@code names} leave {@code name} empty. */
  record BoundType(String name, List<Field> fields, Set<String> names) {
    static final BoundType UNKNOWN = new BoundType("", List.of(), Set.of());

    private BoundType mergeType(BoundType other) {
      Set<String> mergedNames = new HashSet<>(names);
      mergedNames.addAll(other.names);
      return equals(other) ? this : new BoundType("", List.of(), mergedNames);
    }
  }

  private TypeProbe() {}

  /** Registers the function for all connections of the instance of {@code connection}. */
  static void registerFunction(long connection) {
    ScalarFunctions.registerFunction(
        connection,
        FUNCTION_NAME,
        List.of(new Parameter("expression", ANY_TYPE), new Parameter("id", "INTEGER")),
        ANY_TYPE,
        ScalarFunctions.configureExecution(arguments -> copyArgument(arguments[0]))
            .andThen(TypeProbe::configureBinding));
  }

  private static void configureBinding(long function) {
    callFunction(
        "scalar_function_set_property", function, NULL_HANDLING_PROPERTY, SPECIAL_NULL_HANDLING);
    callFunction(
        "scalar_function_set_resolve_types_callback",
        function,
        DuckDb.createGuardedCallback(4, arguments -> recordType(arguments[0], arguments[1])));
  }

  /** Binds {@code query}, and returns the types by id, or nothing if it is invalid. */
  static Optional<Map<Integer, BoundType>> findTypes(
      Session session, String query, List<QueryParameter> parameters) {
    Map<Integer, BoundType> types = new HashMap<>();
    return ScopedValue.where(TYPES, types)
        .call(() ->
            ParameterInference.tryProbe(
                () -> ResultCasts.describeColumns(session, query, parameters)))
        .map(_ -> types);
  }

  private static void copyArgument(long info) {
    callFunction(
        "vector_reference",
        getLong("scalar_function_exec_get_result", info),
        getLong("scalar_function_exec_get_arg", info, 0));
  }

  private static void recordType(long info, long result) {
    try (Handle type = createHandle("logical_type", "function_bind_get_arg_type", info, 0);
        Handle id = createHandle("value", "function_bind_get_arg_value", info, 1)) {
      callFunction("scalar_function_resolve_types_set_return_type", result, type.address());
      String name = DuckDb.formatType(type.address());
      boolean isStruct = name.startsWith("STRUCT(") && name.endsWith(")");
      TYPES
          .orElseThrow(() -> new IllegalArgumentException(FUNCTION_NAME + " is internal"))
          .merge(
              (int) getLong("value_get_bigint", id.address()),
              new BoundType(name, isStruct ? listFields(type.address()) : List.of(), Set.of(name)),
              BoundType::mergeType);
    }
  }

  private static List<Field> listFields(long structType) {
    List<Field> fields = new ArrayList<>();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocate(ValueLayout.JAVA_LONG, 2);
      for (long index = 0; index < getLong("logical_type_get_param_count", structType); index++) {
        try (Handle value =
                createHandle("value", "logical_type_get_param", structType, index, name.address());
            Handle type = createHandle("logical_type", "value_get_type", value.address())) {
          fields.add(
              new Field(
                  new String(DuckDb.copyView(name), UTF_8), DuckDb.formatType(type.address())));
        }
      }
    }
    return fields;
  }
}
