package io.foldlake.sql;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.foldlake.common.FoldlakeException;
import io.foldlake.format.ColumnType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of a statement's parameter, as a DuckDB type and a text to cast to it.
 *
 * @param localText of an instant, the local time that replaces it where the statement expects one
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record QueryParameter(String typeName, @Nullable String text, @Nullable String localText) {
  /** A null that takes the type that its position requires. */
  public static final QueryParameter UNTYPED_NULL =
      new QueryParameter(QueryParameter.NULL_TYPE_NAME, null);

  private static final String NULL_TYPE_NAME = "\"NULL\"";

  public QueryParameter {
    if (!List.of(NULL_TYPE_NAME, "TIME_NS", "INTERVAL").contains(typeName)
        && !typeName.equals(SqlTypes.getTypeName(SqlTypes.parseTypeName(typeName)))) {
      throw FoldlakeException.invalidArgument(
          "parameter type=%.100s is not a column type", typeName);
    }
    if (localText != null
        && (text == null || SqlTypes.parseTypeName(typeName).timeZone() == null)) {
      throw FoldlakeException.invalidArgument(
          "a parameter of type=%s has a local time, but no instant", typeName);
    }
  }

  public QueryParameter(String typeName, @Nullable String text) {
    this(typeName, text, null);
  }

  String formatLiteral() {
    String literal = text == null ? "NULL" : "'" + text.replace("'", "''") + "'";
    return typeName.equals(NULL_TYPE_NAME) || typeName.equals("VARCHAR")
        ? "(" + literal + ")"
        : "(" + literal + "::" + typeName + ")";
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
