package io.foldlake.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a batch from the Java objects that {@link ColumnValues} describes. */
public final class RowBatchBuilder {
  private final List<ColumnDefinition> columns;
  private final List<List<? extends @Nullable Object>> rows = new ArrayList<>();

  public RowBatchBuilder(List<ColumnDefinition> columns) {
    this.columns = columns;
  }

  public RowBatchBuilder addRow(@Nullable Object... values) {
    return addValues(Arrays.asList(values));
  }

  /** Adds one row, with a value for each column. */
  public RowBatchBuilder addValues(List<? extends @Nullable Object> values) {
    if (values.size() != columns.size()) {
      throw new IllegalArgumentException(
          "value_count=%d differs from column_count=%d".formatted(values.size(), columns.size()));
    }
    rows.add(new ArrayList<>(values));
    return this;
  }

  public RowBatch buildBatch() {
    List<Column> built = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      List<@Nullable Object> values = new ArrayList<>(rows.size());
      for (List<? extends @Nullable Object> row : rows) {
        values.add(row.get(index));
      }
      built.add(ColumnValues.buildColumn(columns.get(index).type(), values));
    }
    return new RowBatch(rows.size(), List.copyOf(built));
  }
}
