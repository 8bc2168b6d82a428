package io.foldlake.transfer;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An upsert or a delete, as text by the table's column index.
 *
 * @param followsDelete whether it can be the second half of a key change, whose first half is the
 *     preceding change
 * @param canBeReplayed see {@link KeyChangeRegistry#canBeReplayed}
 */
record DebeziumChange(
    long lineNumber,
    @Nullable String[] values,
    boolean isDelete,
    boolean followsDelete,
    boolean canBeReplayed) {
  static DebeziumChange createDelete(long lineNumber, @Nullable String[] values) {
    return new DebeziumChange(lineNumber, values, true, false, false);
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
