package io.foldlake.sql;

import static io.foldlake.sql.SqlTypes.BIGINT;
import static io.foldlake.sql.SqlTypes.INSTANT;
import static io.foldlake.sql.SqlTypes.STRING;

import io.foldlake.format.ColumnType;
import java.util.List;
import java.util.Locale;

/**
 * The table functions of docs/using/sql.md. All but {@code tables} and {@code queries} first take
 * the name of a table.
 */
enum TableFunction {
  READ_TABLE,
  AT_SNAPSHOT,
  AT_TIME,
  AT_TAG,
  CHANGES,
  TABLES,
  QUERIES,
  SNAPSHOTS,
  FILES,
  CONSUMERS,
  TAGS,
  /** Takes the name of a view. */
  INFORMATION_SCHEMA;

  String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  boolean readsSnapshot() {
    return this == READ_TABLE || this == AT_SNAPSHOT || this == AT_TIME || this == AT_TAG;
  }

  /** Names a variant that users cannot call. It also takes the index of a {@link Reduction}. */
  String getReducingName() {
    return getSqlName() + "_on_owners";
  }

  List<ColumnType> getParameterTypes() {
    return switch (this) {
      case TABLES, QUERIES -> List.of();
      case READ_TABLE, SNAPSHOTS, FILES, CONSUMERS, TAGS, INFORMATION_SCHEMA -> List.of(STRING);
      case AT_SNAPSHOT -> List.of(STRING, BIGINT);
      case AT_TIME -> List.of(STRING, INSTANT);
      case AT_TAG -> List.of(STRING, STRING);
      case CHANGES -> List.of(STRING, STRING, STRING);
    };
  }

  /** Returns whether the string of a parameter is that of a {@link PositionArgument}. */
  boolean isPosition(int parameterIndex) {
    return this == CHANGES && parameterIndex > 0;
  }
}
