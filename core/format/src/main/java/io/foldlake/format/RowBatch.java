package io.foldlake.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Immutable rows, stored by column. */
public record RowBatch(int rowCount, List<Column> columns) {
  public static final RowBatch EMPTY = new RowBatch(0, List.of());

  public long getSizeBytes() {
    long sizeBytes = 0;
    for (Column column : columns) {
      sizeBytes += column.getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns the size of the rows {@code [from, to)}. */
  public long getSizeBytes(int from, int to) {
    long sizeBytes = 0;
    for (Column column : columns) {
      sizeBytes +=
          column instanceof BytesColumn bytes
              ? bytes.getSizeBytes(from, to)
              : (long) Long.BYTES * (to - from);
    }
    return sizeBytes;
  }

  public RowBatch selectColumns(List<Integer> columnIndexes) {
    Column[] selected = new Column[columnIndexes.size()];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = columns.get(columnIndexes.get(index));
    }
    return new RowBatch(rowCount, List.of(selected));
  }

  /** Returns the rows {@code rowIndexes[from, to)}. */
  public RowBatch selectRows(int[] rowIndexes, int from, int to) {
    if (isEveryRow(rowIndexes, from, to)) {
      return this;
    }
    Column[] selected = new Column[columns.size()];
    for (int index = 0; index < selected.length; index++) {
      selected[index] = Columns.selectRows(columns.get(index), rowIndexes, from, to);
    }
    return new RowBatch(to - from, List.of(selected));
  }

  /**
   * Returns whether {@code rowIndexes[from, to)} are all rows in their order, as in a bulk load.
   */
  private boolean isEveryRow(int[] rowIndexes, int from, int to) {
    int row = 0;
    while (from + row < to && rowIndexes[from + row] == row) {
      row++;
    }
    return row == rowCount && from + row == to;
  }

  /**
   * Returns rows of several batches: row {@code i} is row {@code rowIndexes[i]} of {@code
   * sources[sourceIndexes[i]]}.
   */
  public static RowBatch gatherRows(
      List<RowBatch> sources, int[] sourceIndexes, int[] rowIndexes, int rowCount) {
    if (sources.size() == 1) {
      return sources.getFirst().selectRows(rowIndexes, 0, rowCount);
    }
    if (rowCount == 1) {
      // A large row is often a batch of its own, and is then not copied.
      return sources.get(sourceIndexes[0]).selectRows(rowIndexes, 0, 1);
    }
    Column[][] sourceColumns = transposeBatches(sources);
    GatherPlan plan = GatherPlan.planGather(sources.size(), sourceIndexes, rowIndexes, rowCount);
    Column[] gathered = new Column[sourceColumns.length];
    for (int index = 0; index < gathered.length; index++) {
      gathered[index] =
          Columns.gatherRows(sourceColumns[index], sourceIndexes, rowIndexes, rowCount, plan);
    }
    return new RowBatch(rowCount, List.of(gathered));
  }

  /** Returns the rows of one or more batches, in order. */
  public static RowBatch concatenateBatches(List<RowBatch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rowCount = 0;
    for (RowBatch batch : batches) {
      rowCount = Math.addExact(rowCount, batch.rowCount);
    }
    Column[][] sourceColumns = transposeBatches(batches);
    Column[] concatenated = new Column[sourceColumns.length];
    for (int index = 0; index < concatenated.length; index++) {
      concatenated[index] = Columns.concatenateColumns(sourceColumns[index]);
    }
    return new RowBatch(rowCount, List.of(concatenated));
  }

  /** Returns the transient encoding for messages and spill files. */
  @com.fasterxml.jackson.annotation.JsonValue
  public ByteBuffer encodeBatch() {
    return RowBatchCodec.encodeBatch(this);
  }

  @com.fasterxml.jackson.annotation.JsonCreator(
      mode = com.fasterxml.jackson.annotation.JsonCreator.Mode.DELEGATING)
  public static RowBatch decodeBatch(ByteBuffer bytes) {
    return RowBatchCodec.decodeBatch(bytes);
  }

  /** Returns the rows {@code [from, to)}. */
  public RowBatch sliceRows(int from, int to) {
    if (from == 0 && to == rowCount) {
      return this;
    }
    Column[] sliced = new Column[columns.size()];
    for (int index = 0; index < sliced.length; index++) {
      sliced[index] = Columns.sliceRows(columns.get(index), from, to);
    }
    return new RowBatch(to - from, List.of(sliced));
  }

  /** Returns for each column index that column of every batch, visiting each batch only once. */
  private static Column[][] transposeBatches(List<RowBatch> batches) {
    Column[][] columns = new Column[batches.getFirst().columns.size()][batches.size()];
    for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
      Object[] batchColumns = batches.get(batchIndex).columns.toArray();
      for (int index = 0; index < columns.length; index++) {
        columns[index][batchIndex] = (Column) batchColumns[index];
      }
    }
    return columns;
  }

  /** Returns column {@code columnIndex} of each batch. */
  public static Column[] getColumns(List<RowBatch> batches, int columnIndex) {
    Column[] columns = new Column[batches.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = batches.get(index).columns.get(columnIndex);
    }
    return columns;
  }

  /** Returns whether two rows of the same columns are equal bit for bit. */
  public boolean isSameRow(int row, RowBatch other, int otherRow) {
    for (int index = 0; index < columns.size(); index++) {
      if (!isSameValue(columns.get(index), row, other.columns.get(index), otherRow)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isSameValue(Column first, int firstRow, Column second, int secondRow) {
    return first.isNull(firstRow) == second.isNull(secondRow)
        && switch (first) {
          case LongColumn longs ->
              longs.values()[firstRow] == ((LongColumn) second).values()[secondRow];
          case BytesColumn bytes -> {
            BytesColumn other = (BytesColumn) second;
            yield Arrays.equals(
                bytes.data(),
                bytes.offsets()[firstRow],
                bytes.offsets()[firstRow + 1],
                other.data(),
                other.offsets()[secondRow],
                other.offsets()[secondRow + 1]);
          }
        };
  }
}
