package io.foldlake.transfer;

import org.jspecify.annotations.Nullable;

/**
 * The values of one row of a text file, by the index of the source's column. A missing value is
 * null.
 */
record TextRecord(long lineNumber, @Nullable String[] values) {
  @Nullable String getValue(int columnIndex) {
    return columnIndex < values.length ? values[columnIndex] : null;
  }
}
