package io.foldlake.format;

import java.nio.ByteBuffer;
import java.util.List;

/** Immutable rows, stored by column. */
public record RowBatch(int rowCount, List<Column> columns) {
  public long getSizeBytes() {
    long sizeBytes = 0;
    for (Column column : columns) {
      sizeBytes += column.getSizeBytes();
    }
    return sizeBytes;
  }

  public RowBatch selectColumns(List<Integer> columnIndexes) {
    return new RowBatch(rowCount, columnIndexes.stream().map(columns::get).toList());
  }

  /** Returns the rows {@code rowIndexes[from, to)}. */
  public RowBatch selectRows(int[] rowIndexes, int from, int to) {
    throw new UnsupportedOperationException();
  }

  /**
   * Returns rows of several batches: row {@code i} is row {@code rowIndexes[i]} of {@code
   * sources[sourceIndexes[i]]}.
   */
  public static RowBatch gatherRows(
      List<RowBatch> sources, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    throw new UnsupportedOperationException();
  }

  /** Returns the rows of one or more batches, in order. */
  public static RowBatch concatenateBatches(List<RowBatch> batches) {
    throw new UnsupportedOperationException();
  }

  /** Returns the transient encoding for messages and spill files. */
  @com.fasterxml.jackson.annotation.JsonValue
  public ByteBuffer encodeBatch() {
    throw new UnsupportedOperationException();
  }

  @com.fasterxml.jackson.annotation.JsonCreator(
      mode = com.fasterxml.jackson.annotation.JsonCreator.Mode.DELEGATING)
  public static RowBatch decodeBatch(ByteBuffer bytes) {
    throw new UnsupportedOperationException();
  }
}
