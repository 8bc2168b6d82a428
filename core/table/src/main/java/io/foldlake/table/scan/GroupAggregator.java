package io.foldlake.table.scan;

import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import io.foldlake.format.TableSchema;
import io.foldlake.table.scan.ScanOutput.Function;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the partial aggregates of a grouped {@link ScanPlan}. */
final class GroupAggregator implements RowReducer {
  /** Keeps the halves of an exact sum from overflowing. */
  private static final int MAX_ROW_COUNT = 1 << 30;

  private static final int UNGROUPED_RESULT_ROW_COUNT = 32_768;

  private final TableSchema schema;
  private final List<ScanOutput> outputs;
  private final List<Integer> inputColumns;
  private final List<ScanOutput> keys;
  private final List<ScanOutput> aggregates;
  private final long maxSizeBytes;
  private int[] groupIds = new int[0];

  /** Null without keys, when all rows are in group 0. */
  private @Nullable GroupIndex groups;

  /** By input column, for the keys that are strings while rows are grouped. */
  private final Map<Integer, ValueIndex> numberings = new HashMap<>();

  private List<Accumulator> accumulators = List.of();
  private long rowCount;

  /** Set once a full table had about a group for each row, so that hashing gains nothing. */
  private boolean skipsGrouping;

  GroupAggregator(TableSchema schema, ScanPlan plan, long maxSizeBytes) {
    this.schema = schema;
    this.maxSizeBytes = maxSizeBytes;
    outputs = plan.outputs();
    inputColumns = plan.listInputColumns();
    keys = outputs.stream().filter(output -> !output.function().isAggregate()).toList();
    aggregates = outputs.stream().filter(output -> output.function().isAggregate()).toList();
    resetState();
  }

  private void resetState() {
    groups = keys.isEmpty() ? null : new GroupIndex(keys.size());
    accumulators =
        aggregates.stream()
            .map(output -> new Accumulator(output.function(), getInputType(output)))
            .toList();
    rowCount = 0;
    numberings.clear();
    for (ScanOutput key : keys) {
      if (!skipsGrouping && !getInputType(key).isStoredAsLong()) {
        numberings.put(inputColumns.indexOf(key.columnIndex()), new ValueIndex());
      }
    }
  }

  private @Nullable ValueIndex findNumbering(ScanOutput key) {
    return numberings.get(inputColumns.indexOf(key.columnIndex()));
  }

  @Override
  public Map<Integer, ValueIndex> getNumberings() {
    return numberings;
  }

  private ColumnType getInputType(ScanOutput output) {
    return schema.columns().get(output.columnIndex()).type();
  }

  private Column getInput(RowBatch rows, ScanOutput output) {
    return rows.columns().get(inputColumns.indexOf(output.columnIndex()));
  }

  @Override
  public void addRows(RowBatch rows) {
    if (rows.rowCount() == 0) {
      return;
    }
    if (groupIds.length < rows.rowCount()) {
      groupIds = new int[rows.rowCount()];
    }
    if (groups != null) {
      var keyRows =
          new RowBatch(rows.rowCount(), keys.stream().map(key -> computeKey(rows, key)).toList());
      if (skipsGrouping) {
        groups.appendGroups(keyRows, groupIds);
      } else {
        groups.assignGroups(keyRows, groupIds);
      }
    }
    for (int index = 0; index < aggregates.size(); index++) {
      ScanOutput aggregate = aggregates.get(index);
      accumulators
          .get(index)
          .addRows(
              aggregate.function() == Function.ROW_COUNT ? null : getInput(rows, aggregate),
              rows.rowCount(),
              groupIds,
              getGroupCount());
    }
    rowCount += rows.rowCount();
  }

  private int getGroupCount() {
    return groups == null ? 1 : groups.getGroupCount();
  }

  private Column computeKey(RowBatch rows, ScanOutput key) {
    Column column = getInput(rows, key);
    if (key.function() == Function.VALUE) {
      ValueIndex numbering = findNumbering(key);
      return numbering != null && column instanceof BytesColumn strings
          ? numbering.numberValues(strings)
          : column;
    }
    long step =
        (key.function() == Function.DAY ? 86_400 : 3_600)
            * Math.powExact(10L, getInputType(key).scale());
    long[] values = ((LongColumn) column).values();
    long[] rounded = new long[rows.rowCount()];
    for (int row = 0; row < rounded.length; row++) {
      long value = values[row];
      // The extremes stay: SQL takes them for infinities, and rounding could overflow.
      boolean isExtreme = value > Long.MAX_VALUE / 2 || value < Long.MIN_VALUE / 2;
      rounded[row] = isExtreme ? value : value - Math.floorMod(value, step);
    }
    return new LongColumn(rounded.length, rounded, column.validity());
  }

  @Override
  public boolean isFull() {
    if (groups == null || rowCount == 0) {
      return rowCount >= MAX_ROW_COUNT;
    }
    return rowCount >= (skipsGrouping ? UNGROUPED_RESULT_ROW_COUNT : MAX_ROW_COUNT)
        || groups.getSizeBytes()
                + measureStrings()
                + accumulators.stream().mapToLong(Accumulator::getSizeBytes).sum()
            >= maxSizeBytes;
  }

  /** A result repeats a string in each of its groups, so that size is counted too. */
  private long measureStrings() {
    return numberings.values().stream()
        .mapToLong(strings ->
            Math.max(strings.getSizeBytes(), (long) strings.getMaxLength() * getGroupCount()))
        .sum();
  }

  private Column decodeKey(ScanOutput key, Column values) {
    ValueIndex numbering = findNumbering(key);
    return numbering == null ? values : numbering.getStrings((LongColumn) values);
  }

  @Override
  public RowBatch takeResult() {
    if (rowCount == 0) {
      return RowBatch.EMPTY;
    }
    Iterator<Column> keyColumns =
        (groups == null ? RowBatch.EMPTY : groups.listKeys()).columns().iterator();
    Iterator<Accumulator> states = accumulators.iterator();
    List<Column> columns = new ArrayList<>();
    for (ScanOutput output : outputs) {
      columns.add(
          output.function().isAggregate()
              ? states.next().finishColumn()
              : decodeKey(output, keyColumns.next()));
    }
    var result = new RowBatch(getGroupCount(), columns);
    skipsGrouping |= result.rowCount() > rowCount * 9 / 10;
    resetState();
    return result;
  }
}
