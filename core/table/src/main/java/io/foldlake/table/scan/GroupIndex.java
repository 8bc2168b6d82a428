package io.foldlake.table.scan;

import io.foldlake.format.LongColumn;
import io.foldlake.format.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Numbers the distinct rows of one or more key columns from 0. Values are compared bit for bit. */
final class GroupIndex {
  /** For each column, the ids of its values. */
  private final List<ValueIndex> valueIndexes;

  /** For each column but the first, the ids of its pairs with the columns before it. */
  private final List<ValueIndex> pairIndexes;

  /** The keys of the groups, in the order of their ids. */
  private final List<RowBatch> keys = new ArrayList<>();

  private long keyBytes;
  private int groupCount;
  private int[] valueIds = new int[0];
  private long[] pairs = new long[0];

  GroupIndex(int columnCount) {
    valueIndexes = Stream.generate(ValueIndex::new).limit(columnCount).toList();
    pairIndexes = Stream.generate(ValueIndex::new).limit(columnCount - 1L).toList();
  }

  int getGroupCount() {
    return groupCount;
  }

  long getSizeBytes() {
    return keyBytes
        + Stream.concat(valueIndexes.stream(), pairIndexes.stream())
            .mapToLong(ValueIndex::getSizeBytes)
            .sum();
  }

  /** Returns the key of each group. There must be one. */
  RowBatch listKeys() {
    return RowBatch.concatenateBatches(keys);
  }

  /** Writes the group of each row into {@code groupIds}. Strings must be numbered. */
  void assignGroups(RowBatch rows, int[] groupIds) {
    int rowCount = rows.rowCount();
    if (valueIds.length < rowCount) {
      valueIds = new int[rowCount];
      pairs = new long[rowCount];
    }
    assignValueIds(rows, 0, groupIds);
    for (int index = 1; index < valueIndexes.size(); index++) {
      assignValueIds(rows, index, valueIds);
      for (int row = 0; row < rowCount; row++) {
        pairs[row] = encodePair(groupIds[row], valueIds[row]);
      }
      pairIndexes.get(index - 1).assignIds(pairs, null, rowCount, groupIds);
    }
    int newCount = 0;
    if ((pairIndexes.isEmpty() ? valueIndexes : pairIndexes).getLast().getValueCount()
        > groupCount) {
      for (int row = 0; row < rowCount; row++) {
        if (groupIds[row] == groupCount + newCount) {
          valueIds[newCount++] = row;
        }
      }
      addKeys(rows.selectRows(valueIds, 0, newCount));
    }
  }

  /** Two small ids give a small number. */
  private static long encodePair(int first, int second) {
    int smallBits = ValueIndex.SMALL_VALUE_BITS / 2;
    return (first | second) >>> smallBits == 0
        ? (long) first << smallBits | second
        : Long.MIN_VALUE | (long) first << Integer.SIZE | second;
  }

  /** Makes each row a new group, without comparing it. Do not mix with {@link #assignGroups}. */
  void appendGroups(RowBatch rows, int[] groupIds) {
    for (int row = 0; row < rows.rowCount(); row++) {
      groupIds[row] = groupCount + row;
    }
    addKeys(rows);
  }

  private void addKeys(RowBatch newKeys) {
    keys.add(newKeys);
    keyBytes += newKeys.getSizeBytes();
    groupCount += newKeys.rowCount();
  }

  private void assignValueIds(RowBatch rows, int index, int[] ids) {
    LongColumn column = (LongColumn) rows.columns().get(index);
    valueIndexes.get(index).assignIds(column.values(), column.validity(), column.rowCount(), ids);
  }
}
