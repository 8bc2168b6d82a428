package io.foldlake.sql;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.foldlake.format.ColumnType;

/**
 * How a statement uses one of its parameters.
 *
 * @param typeName the type that DuckDB converts the value to, or else one that binds
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY) // A statement handle holds thousands of them.
public record ParameterDeclaration(String typeName, Role role) {
  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  public enum Role {
    /** The only use is as an operand of a comparison, {@code BETWEEN} or {@code IN}. */
    COMPARISON,
    /** The only use is as {@code LIMIT} or {@code OFFSET}. */
    ROW_COUNT,
    /** Every use has an explicit cast. */
    CAST,
    /** The value's own type can select a function, as in {@code day - ?} or {@code 3 // ?}. */
    OVERLOAD_ARGUMENT,
    OTHER
  }

  public ColumnType parseType() {
    return SqlTypes.parseTypeName(typeName);
  }
}
