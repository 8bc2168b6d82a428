package io.foldlake.format.parquet;

import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.Columns;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One column of the batches to write. A tombstone has no values of its own outside the key. It is
 * stored as a null if the column has other nulls, and else as a copy of a nearby value, so that it
 * widens no bit width and no statistics.
 *
 * @param validity the rows that have a stored value, or null for all
 * @param replacedRows the rows whose input value is not stored: the nulls and the tombstones
 */
record ColumnInput(
    ColumnDefinition definition,
    Column[] sources,
    int rowCount,
    long @Nullable [] validity,
    BitSet replacedRows) {
  /** Pages with nulls are short, because access by position counts the preceding values. */
  private static final int MAX_PAGE_SHIFT_WITH_NULLS = 10;

  static ColumnInput prepareInput(
      ColumnDefinition definition, Column[] sources, int rowCount, BitSet tombstones) {
    long[] inputValidity = Columns.concatenateValidity(sources, rowCount);
    if (inputValidity == null) {
      return new ColumnInput(definition, sources, rowCount, null, tombstones);
    }
    BitSet replacedRows = BitSet.valueOf(inputValidity);
    replacedRows.flip(0, rowCount);
    replacedRows.or(tombstones);
    if (replacedRows.equals(tombstones)) {
      return new ColumnInput(definition, sources, rowCount, null, tombstones);
    }
    long[] tombstoneWords = tombstones.toLongArray();
    for (int word = 0; word < tombstoneWords.length; word++) {
      inputValidity[word] &= ~tombstoneWords[word];
    }
    return new ColumnInput(definition, sources, rowCount, inputValidity, replacedRows);
  }

  boolean isOptional() {
    return definition.isNullable() || validity != null;
  }

  int limitPageShift(int pageShift) {
    return Math.min(
        pageShift, validity == null ? ColumnLayout.MAX_PAGE_SHIFT : MAX_PAGE_SHIFT_WITH_NULLS);
  }

  /** Returns the first replaced row from {@code row} on, or {@code rowCount}. */
  int findReplacedRow(int row) {
    int replacedRow = replacedRows.nextSetBit(row);
    return replacedRow < 0 ? rowCount : replacedRow;
  }
}
