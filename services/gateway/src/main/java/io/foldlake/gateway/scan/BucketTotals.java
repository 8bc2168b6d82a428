package io.foldlake.gateway.scan;

import io.foldlake.common.FoldlakeException;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.CommitGate;
import io.foldlake.table.scan.RowReducer;
import io.foldlake.table.scan.ScanOutput;
import io.foldlake.table.scan.ScanOutput.Function;
import io.foldlake.table.scan.ScanPlan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** The {@code totals} of a scan: a {@link ScanPlan} of sums and the row count for each bucket. */
final class BucketTotals {
  private static final int STEP_BATCH_COUNT = 64;

  private final TableSchema schema;
  private final ScanPlan plan;
  private final List<ColumnDefinition> resultColumns = new ArrayList<>();

  /** Throws INVALID_ARGUMENT for a column without an exact sum. */
  BucketTotals(TableSchema schema, List<Integer> columnIndexes) {
    this.schema = schema;
    for (int index : columnIndexes) {
      ColumnDefinition column = schema.columns().get(index);
      if (!Function.UNSCALED_SUM.acceptsType(column.type())) {
        throw FoldlakeException.invalidArgument(
            "totals need integers or decimals of at most %d digits, but column=%s has type=%s",
            ColumnType.MAX_LONG_DECIMAL_PRECISION, column.name(), column.type().kind());
      }
      resultColumns.add(
          new ColumnDefinition(
              column.fieldId(), column.name(), Function.SUM.getResultType(column.type()), false));
    }
    resultColumns.add(
        new ColumnDefinition(0, "_row_count", ColumnType.of(ColumnType.Kind.INT64), false));
    Stream<ScanOutput> sums =
        columnIndexes.stream().map(index -> new ScanOutput(Function.SUM, index));
    plan =
        new ScanPlan(
            Stream.concat(sums, Stream.of(ScanOutput.ROW_COUNT)).toList(), List.of(), true, null);
  }

  List<Integer> listInputColumns() {
    return plan.listInputColumns();
  }

  List<ColumnDefinition> getResultColumns() {
    return resultColumns;
  }

  /** Empty batches precede the totals, so that a caller can pause or stop a long scan. */
  Iterator<RowBatch> reduceRows(Iterator<RowBatch> rows, CommitGate gate) {
    RowReducer reducer = plan.createReducer(schema, Long.MAX_VALUE);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rows.hasNext();
      }

      @Override
      public RowBatch next() {
        for (int batchCount = 0; rows.hasNext() && !reducer.isFull(); batchCount++) {
          if (batchCount == STEP_BATCH_COUNT) {
            return RowBatch.EMPTY;
          }
          reducer.addRows(rows.next());
          gate.awaitTurn();
        }
        return replaceNulls(reducer.takeResult());
      }
    };
  }

  private RowBatch replaceNulls(RowBatch totals) {
    List<Column> columns = new ArrayList<>();
    for (Column sum : totals.columns()) {
      ColumnType type = resultColumns.get(columns.size()).type();
      columns.add(sum.isNull(0) ? ColumnValues.buildColumn(type, List.of(BigDecimal.ZERO)) : sum);
    }
    return new RowBatch(totals.rowCount(), columns);
  }
}
