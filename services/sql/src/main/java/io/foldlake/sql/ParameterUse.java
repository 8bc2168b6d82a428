package io.foldlake.sql;

import java.util.List;

/**
 * How a statement uses one of its parameters.
 *
 * @param typeName the type that DuckDB converts the value to
 * @param columnNames the columns in the expressions that have the parameter as an operand
 */
record ParameterUse(
    String typeName, Role role, List<String> columnNames, ParameterAmbiguity ambiguity) {
  enum Role {
    /** The only use is as an operand of a comparison, {@code BETWEEN} or {@code IN}. */
    COMPARISON,
    /** The only use is as {@code LIMIT} or {@code OFFSET}. */
    ROW_COUNT,
    /** Every use has an explicit cast. */
    CAST,
    OTHER
  }
}
