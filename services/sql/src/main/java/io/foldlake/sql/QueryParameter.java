package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import org.jspecify.annotations.Nullable;

/** The value of a statement's parameter, as a DuckDB type and a text to cast to it. */
public record QueryParameter(String typeName, @Nullable String text) {
  /** A null that takes the type that its position requires. */
  public static final QueryParameter UNTYPED_NULL =
      new QueryParameter(QueryParameter.NULL_TYPE_NAME, null);

  private static final String NULL_TYPE_NAME = "\"NULL\"";

  public QueryParameter {
    if (!typeName.equals(NULL_TYPE_NAME)
        && !typeName.equals(SqlTypes.getTypeName(SqlTypes.parseTypeName(typeName)))) {
      throw FoldlakeException.invalidArgument(
          "parameter type=%.100s is not a column type", typeName);
    }
  }

  /** Returns the parameter for a {@link ColumnValues} object. */
  public static QueryParameter createParameter(ColumnType type, @Nullable Object value) {
    if (type.isNested()) {
      throw FoldlakeException.invalidArgument(
          "a parameter has the nested type=%s; send its text, and cast that",
          SqlTypes.getTypeName(type));
    }
    return new QueryParameter(
        SqlTypes.getTypeName(type), value == null ? null : SqlTypes.formatValue(type, value));
  }

  /** Returns the SQL name of any column type. */
  public static String getTypeName(ColumnType type) {
    return SqlTypes.getTypeName(type);
  }
}
