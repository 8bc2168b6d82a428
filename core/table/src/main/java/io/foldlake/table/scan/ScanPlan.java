package io.foldlake.table.scan;

import io.foldlake.format.ColumnFilter;
import io.foldlake.format.TableSchema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node computes from the rows of its buckets that match all {@code filters}. The results are
 * partial: several can hold the same group, and each can hold up to the limit of {@code topN}.
 *
 * @param isGrouped whether rows are combined if they agree in the outputs that are no aggregates.
 *     Otherwise every output is a {@code VALUE}
 * @param topN null unless rows that cannot be among the first may be dropped
 */
public record ScanPlan(
    List<ScanOutput> outputs, List<ColumnFilter> filters, boolean isGrouped, @Nullable TopN topN) {
  /** A column of an order in which NaN is the greatest number and the two zeros are equal. */
  public record SortKey(int columnIndex, boolean isDescending, boolean hasNullsFirst) {}

  /** The first {@code limit} rows, at least one, of an order. */
  public record TopN(List<SortKey> keys, int limit) {}

  /** Returns the indexes of the table's columns that {@link #createReducer} takes, in order. */
  public List<Integer> listInputColumns() {
    return Stream.concat(
            outputs.stream()
                .filter(output -> output.function() != ScanOutput.Function.ROW_COUNT)
                .map(ScanOutput::columnIndex),
            topN == null ? Stream.empty() : topN.keys().stream().map(SortKey::columnIndex))
        .distinct()
        .toList();
  }

  /** Returns whether the result is usually much smaller than the matching rows. */
  public boolean isReducing() {
    return isGrouped || topN != null;
  }

  /** Returns whether the plan's reducer can grow to its size limit. */
  public boolean hasGrowingState() {
    return topN != null
        || (isGrouped && !outputs.stream().allMatch(output -> output.function().isAggregate()));
  }

  /** Returns an empty reducer, which is full at about {@code maxSizeBytes}. */
  public RowReducer createReducer(TableSchema schema, long maxSizeBytes) {
    if (isGrouped) {
      return new GroupAggregator(schema, this, maxSizeBytes);
    }
    List<Integer> inputColumns = listInputColumns();
    List<Integer> outputIndexes =
        outputs.stream().map(output -> inputColumns.indexOf(output.columnIndex())).toList();
    return topN == null
        ? new RowCollector(outputIndexes)
        : new TopRows(schema, inputColumns, outputIndexes, topN, maxSizeBytes);
  }
}
