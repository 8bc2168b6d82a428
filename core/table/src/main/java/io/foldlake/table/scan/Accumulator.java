package io.foldlake.table.scan;

import io.foldlake.format.Bitmaps;
import io.foldlake.format.Bytes;
import io.foldlake.format.BytesColumn;
import io.foldlake.format.Column;
import io.foldlake.format.ColumnType;
import io.foldlake.format.ColumnValues;
import io.foldlake.format.LongColumn;
import io.foldlake.table.scan.ScanOutput.Function;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate in each group. */
final class Accumulator {
  private static final long LOW_MASK = 0xFFFFFFFFL;

  private final Function function;
  private final ColumnType type;

  /** An exact sum has two words: the sums of the values' high and low halves. */
  private final int wordCount;

  private long[] states = new long[0];
  private int groupCount;

  /** The groups that have had only nulls. */
  private final BitSet emptyGroups = new BitSet();

  Accumulator(Function function, ColumnType type) {
    this.function = function;
    this.type = type;
    wordCount = function.getResultType(type).isStoredAsLong() ? 1 : 2;
  }

  long getSizeBytes() {
    return (long) states.length * Long.BYTES;
  }

  /**
   * Adds a batch, of which a group can have fewer than 2<sup>31</sup> rows in total.
   *
   * @param column null for {@code ROW_COUNT}
   * @param groupIds the group of each row, below {@code newGroupCount}
   */
  void addRows(@Nullable Column column, int rowCount, int[] groupIds, int newGroupCount) {
    long[] validity = column == null ? null : column.validity();
    int oldGroupCount = groupCount;
    addGroups(newGroupCount);
    if (!(column instanceof LongColumn longs) || function == Function.COUNT) {
      addCounts(validity, rowCount, groupIds);
      return;
    }
    if (validity != null) {
      emptyGroups.set(oldGroupCount, groupCount);
    }
    for (int row = 0; row < rowCount && !emptyGroups.isEmpty(); row++) {
      if (!column.isNull(row)) {
        emptyGroups.clear(groupIds[row]);
      }
    }
    if (function == Function.MIN || function == Function.MAX) {
      addExtremes(longs, groupIds);
    } else if (type.isFloatingPoint()) {
      addApproximateSums(longs.values(), rowCount, groupIds);
    } else {
      addExactSums(longs.values(), rowCount, groupIds);
    }
  }

  private void addGroups(int newGroupCount) {
    if (newGroupCount * wordCount > states.length) {
      states = Arrays.copyOf(states, Math.max(newGroupCount * wordCount, states.length * 5 / 4));
    }
    if (function == Function.MIN || function == Function.MAX) {
      Arrays.fill(states, groupCount, newGroupCount, Long.MIN_VALUE);
    }
    groupCount = newGroupCount;
  }

  private void addCounts(long @Nullable [] validity, int rowCount, int[] groupIds) {
    if (groupCount == 1) {
      states[0] += validity == null ? rowCount : Bitmaps.countBits(validity, rowCount);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      states[groupIds[row]] += Bitmaps.getBit(validity, row);
    }
  }

  /** A null has the value 0, so sums need no validity. */
  private void addExactSums(long[] values, int rowCount, int[] groupIds) {
    if (groupCount == 1) {
      long highSum = 0;
      long lowSum = 0;
      for (int row = 0; row < rowCount; row++) {
        highSum += values[row] >> Integer.SIZE;
        lowSum += values[row] & LOW_MASK;
      }
      states[0] += highSum;
      states[1] += lowSum;
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      states[2 * groupIds[row]] += values[row] >> Integer.SIZE;
      states[2 * groupIds[row] + 1] += values[row] & LOW_MASK;
    }
  }

  private void addApproximateSums(long[] values, int rowCount, int[] groupIds) {
    boolean isFloat = type.kind() == ColumnType.Kind.FLOAT;
    for (int row = 0; row < rowCount; row++) {
      double value =
          isFloat ? Float.intBitsToFloat((int) values[row]) : Double.longBitsToDouble(values[row]);
      states[groupIds[row]] =
          Double.doubleToRawLongBits(Double.longBitsToDouble(states[groupIds[row]]) + value);
    }
  }

  private void addExtremes(LongColumn column, int[] groupIds) {
    long[] keys = OrderedValues.encodeValues(type, column.values(), column.rowCount());
    long inversion = getInversion();
    for (int row = 0; row < column.rowCount(); row++) {
      long key = keys[row] ^ inversion;
      if (key > states[groupIds[row]] && !column.isNull(row)) {
        states[groupIds[row]] = key;
      }
    }
  }

  /** A minimum is kept as the maximum of the inverted keys. */
  private long getInversion() {
    return function == Function.MIN ? -1 : 0;
  }

  /** Returns the value of each group. The accumulator cannot be used afterwards. */
  Column finishColumn() {
    long[] validity = null;
    if (!emptyGroups.isEmpty()) {
      BitSet validGroups = (BitSet) emptyGroups.clone();
      validGroups.flip(0, groupCount);
      validity = Arrays.copyOf(validGroups.toLongArray(), Bitmaps.getWordCount(groupCount));
    }
    if (wordCount == 2) {
      return encodeExactSums(validity);
    }
    if (function == Function.MIN || function == Function.MAX) {
      for (int group = 0; group < groupCount; group++) {
        states[group] =
            emptyGroups.get(group)
                ? 0
                : OrderedValues.decodeKey(type, states[group] ^ getInversion());
      }
    }
    return new LongColumn(groupCount, states, validity);
  }

  private Column encodeExactSums(long @Nullable [] validity) {
    byte[] data = Bytes.allocatePadded((long) groupCount * ColumnValues.DECIMAL_BYTES);
    int[] offsets = new int[groupCount + 1];
    for (int group = 0; group < groupCount; group++) {
      long lowSum = states[2 * group + 1];
      long highSum = states[2 * group] + (lowSum >>> Integer.SIZE);
      Bytes.putBigEndianLong(data, offsets[group], highSum >> Integer.SIZE);
      Bytes.putBigEndianLong(
          data, offsets[group] + Long.BYTES, highSum << Integer.SIZE | (lowSum & LOW_MASK));
      offsets[group + 1] =
          offsets[group] + (emptyGroups.get(group) ? 0 : ColumnValues.DECIMAL_BYTES);
    }
    return new BytesColumn(groupCount, offsets, data, validity);
  }
}
