package io.foldlake.transfer;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An upsert or a delete, as text by the table's column index.
 *
 * @param followsDelete whether it can be the second half of a key change, whose first half is the
 *     preceding change other than a read
 * @param isRead whether it is a row of a snapshot
 * @param isRepeated whether the table's position includes its event
 * @param position the table's position after it, if it changes that
 */
record DebeziumChange(
    long lineNumber,
    @Nullable String[] values,
    boolean isDelete,
    boolean followsDelete,
    boolean isRead,
    boolean isRepeated,
    @Nullable ImportPosition position) {
  static DebeziumChange createDelete(long lineNumber, @Nullable String[] values) {
    return new DebeziumChange(lineNumber, values, true, false, false, false, null);
  }

  DebeziumChange withValues(@Nullable String[] newValues) {
    return new DebeziumChange(
        lineNumber, newValues, isDelete, followsDelete, isRead, isRepeated, position);
  }

  DebeziumChange withPosition(@Nullable ImportPosition newPosition) {
    return new DebeziumChange(
        lineNumber, values, isDelete, followsDelete, isRead, isRepeated, newPosition);
  }

  DebeziumChange markRepeated() {
    return new DebeziumChange(lineNumber, values, isDelete, followsDelete, isRead, true, position);
  }

  BitSet findUnavailableColumns() {
    BitSet columns = new BitSet();
    for (int index = 0; index < values.length; index++) {
      columns.set(index, DebeziumValues.isUnavailable(values[index]));
    }
    return columns;
  }

  /** Returns whether this is a key change that takes values from the row of its old key. */
  boolean movesValues(boolean keepsArrays) {
    return followsDelete
        && Arrays.stream(values)
            .anyMatch(value ->
                DebeziumValues.isUnavailable(value)
                    && (keepsArrays || !NullArrays.MARKER.equals(value)));
  }

  List<@Nullable String> getKey(int[] keyIndexes) {
    @Nullable String[] key = new String[keyIndexes.length];
    Arrays.setAll(key, index -> values[keyIndexes[index]]);
    return Arrays.asList(key);
  }

  boolean hasUnavailableValue() {
    for (String value : values) {
      if (DebeziumValues.isUnavailable(value)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the values followed by the {@code _op} column. */
  TextRecord buildRecord() {
    TextRecord.Builder builder = new TextRecord.Builder();
    for (String value : values) {
      builder.addValue(value);
    }
    builder.addValue(isDelete ? "D" : "U");
    return builder.buildRecord(lineNumber);
  }
}
