package io.foldlake.format;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column of a batch. Immutable; arrays are exposed for tight loops and can be
 * longer than needed.
 */
public sealed interface Column permits LongColumn, BytesColumn {
  int rowCount();

  /** Returns one bit per row, set for a value and clear for a null, or null if no row is null. */
  long @Nullable [] validity();

  long getSizeBytes();

  /** Returns the rows as codes of a dictionary, if the column has that form. */
  default @Nullable DictionaryCodes codes() {
    return null;
  }

  default boolean isNull(int row) {
    long[] validity = validity();
    return validity != null && (validity[row >>> 6] & (1L << row)) == 0;
  }
}
