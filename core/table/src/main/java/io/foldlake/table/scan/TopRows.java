package io.foldlake.table.scan;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.ColumnFilter.Operator;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps the first rows of an order. It collects candidates, and sorts them from time to time. */
final class TopRows implements RowReducer {
  private static final int MIN_SORTED_ROW_COUNT = 256;

  private final TableSchema schema;
  private final List<Integer> inputColumns;
  private final List<Integer> outputIndexes;
  private final ScanPlan.TopN topN;
  private final long maxSizeBytes;
  private final List<RowBatch> candidates = new ArrayList<>();
  private int candidateCount;
  private long sizeBytes;

  /** The last of {@code limit} rows that were kept. Only rows before it can matter. */
  private @Nullable RowBatch lastRow;

  TopRows(
      TableSchema schema,
      List<Integer> inputColumns,
      List<Integer> outputIndexes,
      ScanPlan.TopN topN,
      long maxSizeBytes) {
    this.schema = schema;
    this.inputColumns = inputColumns;
    this.outputIndexes = outputIndexes;
    this.topN = topN;
    this.maxSizeBytes = maxSizeBytes;
  }

  @Override
  public void addRows(RowBatch rows) {
    if (lastRow == null) {
      addCandidates(rows);
    } else {
      IntBinaryOperator order = createComparator(rows, lastRow);
      int[] selected = new int[rows.rowCount()];
      int selectedCount = 0;
      for (int row = 0; row < selected.length; row++) {
        if (order.applyAsInt(row, 0) < 0) {
          selected[selectedCount++] = row;
        }
      }
      if (selectedCount > 0) {
        addCandidates(rows.selectRows(selected, 0, selectedCount));
      }
    }
    if (candidateCount >= Math.max(2 * topN.limit(), MIN_SORTED_ROW_COUNT)
        || (candidateCount > topN.limit() && (lastRow == null || isFull()))) {
      addCandidates(takeFirstRows());
    }
  }

  private void addCandidates(RowBatch rows) {
    candidates.add(rows);
    candidateCount += rows.rowCount();
    sizeBytes += rows.getSizeBytes();
  }

  private RowBatch takeFirstRows() {
    RowBatch rows = RowBatch.concatenateBatches(candidates);
    candidates.clear();
    candidateCount = 0;
    sizeBytes = 0;
    if (rows.rowCount() < topN.limit()) {
      return rows;
    }
    int[] firstRows =
        IntStream.range(0, rows.rowCount())
            .boxed()
            .sorted(createComparator(rows, rows)::applyAsInt)
            .limit(topN.limit())
            .mapToInt(Integer::intValue)
            .toArray();
    lastRow = rows.selectRows(firstRows, firstRows.length - 1, firstRows.length);
    return rows.selectRows(firstRows, 0, firstRows.length);
  }

  /** Returns the comparison of a row of {@code left} with a row of {@code right}. */
  private IntBinaryOperator createComparator(RowBatch left, RowBatch right) {
    IntBinaryOperator comparator = (_, _) -> 0;
    for (ScanPlan.SortKey key : topN.keys().reversed()) {
      Column leftValues = getInput(left, key);
      Column rightValues = getInput(right, key);
      IntBinaryOperator valueOrder =
          createValueOrder(getColumn(key).type(), leftValues, rightValues);
      int valueSign = key.isDescending() ? -1 : 1;
      int nullSign = key.hasNullsFirst() ? -1 : 1;
      IntBinaryOperator laterKeys = comparator;
      comparator =
          (leftRow, rightRow) -> {
            boolean isLeftNull = leftValues.isNull(leftRow);
            boolean isRightNull = rightValues.isNull(rightRow);
            int order =
                isLeftNull || isRightNull
                    ? nullSign * Integer.signum(Boolean.compare(isLeftNull, isRightNull))
                    : valueSign * valueOrder.applyAsInt(leftRow, rightRow);
            return order != 0 ? order : laterKeys.applyAsInt(leftRow, rightRow);
          };
    }
    return comparator;
  }

  private static IntBinaryOperator createValueOrder(ColumnType type, Column left, Column right) {
    if (left instanceof BytesColumn leftBytes) {
      BytesColumn rightBytes = (BytesColumn) right;
      if (type.kind() != ColumnType.Kind.DECIMAL) {
        return (leftRow, rightRow) -> leftBytes.compareValue(leftRow, rightBytes, rightRow);
      }
      return (leftRow, rightRow) -> {
        int signOrder =
            leftBytes.data()[leftBytes.offsets()[leftRow]]
                - rightBytes.data()[rightBytes.offsets()[rightRow]];
        return signOrder != 0 ? signOrder : leftBytes.compareValue(leftRow, rightBytes, rightRow);
      };
    }
    long[] leftKeys = computeSortKeys(type, (LongColumn) left);
    long[] rightKeys = computeSortKeys(type, (LongColumn) right);
    return (leftRow, rightRow) -> Long.compare(leftKeys[leftRow], rightKeys[rightRow]);
  }

  private static long[] computeSortKeys(ColumnType type, LongColumn column) {
    long[] keys = OrderedValues.encodeValues(type, column.values(), column.rowCount());
    if (type.isFloatingPoint()) {
      Arrays.setAll(keys, row -> keys[row] == -1 ? 0 : keys[row]);
    }
    return keys;
  }

  private ColumnDefinition getColumn(ScanPlan.SortKey key) {
    return schema.columns().get(key.columnIndex());
  }

  private Column getInput(RowBatch rows, ScanPlan.SortKey key) {
    return rows.columns().get(inputColumns.indexOf(key.columnIndex()));
  }

  @Override
  public @Nullable ColumnFilter findBound() {
    ScanPlan.SortKey key = topN.keys().getFirst();
    ColumnDefinition column = getColumn(key);
    // A filter rejects nulls.
    if (lastRow == null || (key.hasNullsFirst() && column.isNullable())) {
      return null;
    }
    Column bound = getInput(lastRow, key);
    Object value = ColumnValues.getValue(column.type(), bound, 0);
    if (value == null || (value instanceof Number number && Double.isNaN(number.doubleValue()))) {
      return null;
    }
    return new ColumnFilter(
        column, key.isDescending() ? Operator.NOT_LESS : Operator.LESS_OR_EQUAL, bound);
  }

  @Override
  public boolean isFull() {
    return sizeBytes >= maxSizeBytes / 2;
  }

  @Override
  public RowBatch takeResult() {
    return candidates.isEmpty() ? RowBatch.EMPTY : takeFirstRows().selectColumns(outputIndexes);
  }
}
