package io.foldlake.format;

import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import java.util.List;

/**
 * The columns of a table; {@code keyIndexes} are the indexes of the primary key columns, in key
 * order.
 */
public record TableSchema(List<ColumnDefinition> columns, List<Integer> keyIndexes) {
  /** Returns the index of the column, or throws INVALID_ARGUMENT. */
  public int getColumnIndex(String name) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new FoldlakeException(
        ErrorCode.INVALID_ARGUMENT,
        "unknown column=%s; columns=%s"
            .formatted(name, columns.stream().map(ColumnDefinition::name).toList()));
  }

  public ColumnDefinition getColumn(String name) {
    return columns.get(getColumnIndex(name));
  }

  /** Returns a schema of {@code newColumns}, whose key has the same field ids. */
  public TableSchema withColumns(List<ColumnDefinition> newColumns) {
    TableSchema keyless = new TableSchema(List.copyOf(newColumns), List.of());
    return new TableSchema(
        keyless.columns,
        getKeyColumns().stream().map(key -> keyless.findFieldIndex(key.fieldId())).toList());
  }

  public List<ColumnDefinition> getKeyColumns() {
    return keyIndexes.stream().map(columns::get).toList();
  }

  /** Returns the index of the column with that field id, or -1. */
  public int findFieldIndex(int fieldId) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).fieldId() == fieldId) {
        return index;
      }
    }
    return -1;
  }
}
