package io.foldlake.sql;

import io.foldlake.format.ColumnType;
import org.jspecify.annotations.Nullable;

/** The value of a statement's parameter, as a DuckDB type and a text to cast to it. */
public record QueryParameter(String typeName, @Nullable String text) {
  /** A null that takes the type that its position requires. */
  public static final QueryParameter UNTYPED_NULL = new QueryParameter("\"NULL\"", null);

  /** Returns the parameter for a {@link ColumnValues} object. */
  public static QueryParameter createParameter(ColumnType type, @Nullable Object value) {
    return new QueryParameter(
        SqlTypes.getTypeName(type), value == null ? null : SqlTypes.formatValue(type, value));
  }
}
