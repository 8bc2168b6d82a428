package io.foldlake.table.metadata;

import io.foldlake.format.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A requested change of the column that has {@code name} when the change is applied.
 *
 * @param newName set for {@code RENAME_COLUMN}
 * @param type set for {@code ADD_COLUMN} and {@code WIDEN_COLUMN}
 */
public record ColumnChange(
    Operation operation, String name, @Nullable String newName, @Nullable ColumnType type) {
  /** The kind of a change. The protocol uses these names in lower case. */
  public enum Operation {
    ADD_COLUMN,
    DROP_COLUMN,
    RENAME_COLUMN,
    WIDEN_COLUMN,
    MAKE_NULLABLE
  }

  public static ColumnChange addColumn(String name, ColumnType type) {
    return new ColumnChange(Operation.ADD_COLUMN, name, null, type);
  }

  public static ColumnChange dropColumn(String name) {
    return new ColumnChange(Operation.DROP_COLUMN, name, null, null);
  }

  public static ColumnChange renameColumn(String name, String newName) {
    return new ColumnChange(Operation.RENAME_COLUMN, name, newName, null);
  }

  public static ColumnChange widenColumn(String name, ColumnType type) {
    return new ColumnChange(Operation.WIDEN_COLUMN, name, null, type);
  }

  public static ColumnChange makeNullable(String name) {
    return new ColumnChange(Operation.MAKE_NULLABLE, name, null, null);
  }
}
