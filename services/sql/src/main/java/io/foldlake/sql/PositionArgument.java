package io.foldlake.sql;

import io.foldlake.common.FoldlakeException;
import io.foldlake.server.api.CommitTimes;
import org.jspecify.annotations.Nullable;

/** An argument of {@code changes} that is a snapshot id or a time, and its text in a message. */
final class PositionArgument {
  /** The value of DUCKDB_V2_LOGICAL_TYPE_ID_ANY. */
  private static final int ANY_TYPE_ID = 3;

  private static final String TIME_PREFIX = "@";

  private PositionArgument() {}

  /** Returns the parameter type, which is kept until the process ends. */
  static long createParameterType(long factory) {
    return DuckDb.getLong("factory_create_type_from_id", factory, ANY_TYPE_ID, 0, 0, 0);
  }

  /** Returns the text of a DuckDB value for {@link #resolvePosition}, or null for a null. */
  static @Nullable String encodeValue(long factory, long value) {
    String typeName;
    try (DuckDb.Handle type =
        DuckDb.createHandle("logical_type", "value_get_logical_type", value)) {
      typeName = DuckDb.formatType(type.address());
    }
    boolean isString = typeName.equals("VARCHAR");
    // A null string is refused, so that a parameter without a cast is declared as a snapshot id.
    if (!isString && DuckDb.getLong("value_is_null", value) != 0) {
      return null;
    }
    Object text = isString ? SqlTypes.readValue(SqlTypes.STRING, value) : null;
    boolean isId = text == null ? SqlTypes.isInteger(typeName) : text.toString().matches("\\d+");
    if (!isId && text == null && !typeName.equals("DATE") && !typeName.startsWith("TIMESTAMP")) {
      throw FoldlakeException.invalidArgument(
          "a position of function=changes has type=%s; expected a snapshot id or a timestamp",
          typeName);
    }
    var type = isId ? SqlTypes.BIGINT : SqlTypes.INSTANT;
    try (DuckDb.Handle cast =
        DuckDb.createHandle(
            "value",
            "value_cast",
            factory,
            value,
            DuckDb.getType(factory, SqlTypes.getTypeName(type)))) {
      return (isId ? "" : TIME_PREFIX) + SqlTypes.readValue(type, cast.address());
    }
  }

  static boolean isTime(String text) {
    return text.startsWith(TIME_PREFIX);
  }

  /** Returns the snapshot id, or for a time the last snapshot that was committed until then. */
  static long resolvePosition(QueryCatalog.BoundTable table, String text) {
    if (!isTime(text)) {
      return Long.parseLong(text);
    }
    long timeMicros = Long.parseLong(text.substring(TIME_PREFIX.length()));
    return CommitTimes.findPositionAt(
        table.handle(), table.state(), Math.floorDiv(timeMicros, 1000));
  }
}
