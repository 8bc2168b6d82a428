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

  public List<ColumnDefinition> getKeyColumns() {
    return keyIndexes.stream().map(columns::get).toList();
  }
}
