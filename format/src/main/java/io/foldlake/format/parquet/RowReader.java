package io.foldlake.format.parquet;

import io.foldlake.format.RowBatch;
import java.util.BitSet;

/** Reads row ranges of chosen columns, with read-ahead when the ranges ascend. Not thread-safe. */
public final class RowReader {
  /** Returns the rows {@code [fromRow, toRow)}. */
  public RowBatch readRows(int fromRow, int toRow) {
    throw new UnsupportedOperationException();
  }

  /** Returns the tombstone bits of the rows {@code [fromRow, toRow)}; bit 0 is {@code fromRow}. */
  public BitSet readTombstones(int fromRow, int toRow) {
    throw new UnsupportedOperationException();
  }
}
