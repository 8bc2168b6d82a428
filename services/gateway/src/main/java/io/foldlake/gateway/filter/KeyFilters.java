package io.foldlake.gateway.filter;

import io.foldlake.common.KeyHash;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnFilter;
import io.foldlake.format.KeyColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.table.metadata.TableDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the buckets to which the filters of a scan confine the primary key. */
public final class KeyFilters {
  private KeyFilters() {}

  /**
   * Returns the buckets that can have matching rows: all of them, unless every key column equals a
   * value or the only key column is in a list.
   */
  public static BitSet findBuckets(TableDefinition definition, List<ColumnFilter> filters) {
    BitSet buckets = new BitSet();
    List<ColumnDefinition> keyColumns = definition.schema().getKeyColumns();
    List<Column> keyValues = new ArrayList<>();
    for (ColumnDefinition column : keyColumns) {
      filters.stream()
          .filter(filter -> filter.column().equals(column))
          .filter(filter ->
              filter.operator() == ColumnFilter.Operator.EQUAL
                  || filter.operator() == ColumnFilter.Operator.IN)
          .map(ColumnFilter::operands)
          .filter(values -> values.validity() == null)
          .filter(values -> values.rowCount() == 1 || keyColumns.size() == 1)
          .findFirst()
          .ifPresent(keyValues::add);
    }
    if (keyValues.size() < keyColumns.size()) {
      buckets.set(0, definition.bucketCount());
      return buckets;
    }
    RowBatch keyRows = new RowBatch(keyValues.getFirst().rowCount(), keyValues);
    for (long hash : KeyColumn.encodeKeys(definition.schema(), keyRows).computeHashes()) {
      buckets.set(KeyHash.getBucket(hash, definition.bucketCount()));
    }
    return buckets;
  }
}
