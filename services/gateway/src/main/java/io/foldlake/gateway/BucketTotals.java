package io.foldlake.gateway;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.runtime.CommitGate;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/**
 * Reduces the scan of a bucket to one row: its row count and the exact sum of each column. Empty
 * batches precede that row, so that a caller can pause or stop a long scan.
 */
final class BucketTotals implements Iterator<RowBatch> {
  private static final int STEP_BATCH_COUNT = 64;
  private static final int SUM_PRECISION = 38;

  private final Iterator<RowBatch> source;
  private final List<ColumnDefinition> resultColumns;
  private final CommitGate gate;
  private final BigInteger[] sums;
  private long rowCount;
  private boolean isFinished;

  /** {@code resultColumns} is from {@link #describeColumns}. */
  BucketTotals(Iterator<RowBatch> source, List<ColumnDefinition> resultColumns, CommitGate gate) {
    this.gate = gate;
    this.source = source;
    this.resultColumns = resultColumns;
    sums = new BigInteger[resultColumns.size() - 1];
    Arrays.fill(sums, BigInteger.ZERO);
  }

  /** Returns the columns of the totals. Throws INVALID_ARGUMENT for a column without a sum. */
  static List<ColumnDefinition> describeColumns(List<ColumnDefinition> columns) {
    List<ColumnDefinition> result = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      ColumnType type = column.type();
      boolean hasSum =
          switch (type.kind()) {
            case INT8, INT16, INT32, INT64, DECIMAL -> type.isStoredAsLong();
            default -> false;
          };
      if (!hasSum) {
        throw FoldlakeException.invalidArgument(
            "totals need integers or decimals of at most %d digits, but column=%s has type=%s",
            ColumnType.MAX_LONG_DECIMAL_PRECISION, column.name(), type.kind());
      }
      result.add(
          new ColumnDefinition(
              column.fieldId(),
              column.name(),
              new ColumnType(ColumnType.Kind.DECIMAL, SUM_PRECISION, type.scale(), null),
              false));
    }
    result.add(new ColumnDefinition(0, "_row_count", ColumnType.of(ColumnType.Kind.INT64), false));
    return result;
  }

  @Override
  public boolean hasNext() {
    return !isFinished;
  }

  @Override
  public RowBatch next() {
    for (int batchCount = 0; source.hasNext(); batchCount++) {
      if (batchCount == STEP_BATCH_COUNT) {
        return BatchSender.createEmptyBatch(resultColumns);
      }
      addRows(source.next());
      gate.awaitTurn();
    }
    isFinished = true;
    List<Column> columns = new ArrayList<>();
    for (int index = 0; index < resultColumns.size(); index++) {
      ColumnType type = resultColumns.get(index).type();
      Object value = index < sums.length ? new BigDecimal(sums[index], type.scale()) : rowCount;
      columns.add(ColumnValues.buildColumn(type, List.of(value)));
    }
    return new RowBatch(1, columns);
  }

  private void addRows(RowBatch batch) {
    rowCount += batch.rowCount();
    for (int index = 0; index < sums.length; index++) {
      // Neither half can overflow within a batch. A null has the value 0.
      long[] values = ((LongColumn) batch.columns().get(index)).values();
      long highSum = 0;
      long lowSum = 0;
      for (int row = 0; row < batch.rowCount(); row++) {
        highSum += values[row] >> Integer.SIZE;
        lowSum += values[row] & 0xFFFFFFFFL;
      }
      sums[index] =
          sums[index]
              .add(BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE))
              .add(BigInteger.valueOf(lowSum));
    }
  }
}
