package io.foldlake.format;

import java.util.List;

/** The size of rows in Arrow's layout, where it exceeds their size in a {@link RowBatch}. */
public final class RowSizes {
  private RowSizes() {}

  /**
   * Returns what the struct fields of {@code columns} take in each row. A null struct has a slot in
   * each field of an Arrow batch, although it has no bytes in its row.
   */
  public static long computeStructBytes(List<ColumnDefinition> columns) {
    long slotCount = 0;
    for (ColumnDefinition column : columns) {
      slotCount += column.type().countRowSlots() - 1L;
    }
    return Long.BYTES * slotCount;
  }

  /** Returns the size of {@code rows}, given the {@link #computeStructBytes} of their columns. */
  public static long measureRows(RowBatch rows, long structBytes) {
    return Math.max(rows.getSizeBytes(), structBytes * rows.rowCount());
  }
}
