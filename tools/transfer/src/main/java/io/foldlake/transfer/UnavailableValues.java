package io.foldlake.transfer;

import io.foldlake.common.FoldlakeException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces Debezium's placeholders for unchanged TOAST values with the values of the row's previous
 * state, which is in the same batch or in the table.
 */
final class UnavailableValues {
  private final List<String> columnNames;
  private final int[] keyIndexes;
  private final RowLookup lookup;

  /** The row that the last change deleted, if it was a delete. A key change inserts it again. */
  private @Nullable String @Nullable [] deletedRow;

  /** Returns the stored row of each change's key, or null. */
  @FunctionalInterface
  interface RowLookup {
    List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> changes);
  }

  UnavailableValues(List<String> columnNames, int[] keyIndexes, RowLookup lookup) {
    this.columnNames = columnNames;
    this.keyIndexes = keyIndexes;
    this.lookup = lookup;
  }

  /** Completes the next changes, before they are committed. Throws INVALID_ARGUMENT. */
  void fillValues(List<DebeziumChange> changes) {
    if (changes.getLast().isDelete()
        || changes.stream().anyMatch(DebeziumChange::hasUnavailableValue)) {
      Map<List<@Nullable String>, @Nullable String @Nullable []> rows = readStoredRows(changes);
      for (DebeziumChange change : changes) {
        @Nullable String[] oldRow =
            rows.put(change.getKey(keyIndexes), change.isDelete() ? null : change.values());
        if (change.hasUnavailableValue()) {
          copyValues(change.followsDelete() && deletedRow != null ? deletedRow : oldRow, change);
        }
        deletedRow = change.isDelete() ? oldRow : null;
      }
    } else {
      deletedRow = null;
    }
  }

  /** Looks up the keys whose first change in the batch needs their stored row. */
  private Map<List<@Nullable String>, @Nullable String @Nullable []> readStoredRows(
      List<DebeziumChange> changes) {
    Set<List<@Nullable String>> seenKeys = new HashSet<>();
    Map<List<@Nullable String>, DebeziumChange> requests = new LinkedHashMap<>();
    for (int index = 0; index < changes.size(); index++) {
      DebeziumChange change = changes.get(index);
      boolean needsOldRow =
          change.isDelete()
              ? index + 1 == changes.size() || changes.get(index + 1).followsDelete()
              : change.hasUnavailableValue();
      if (seenKeys.add(change.getKey(keyIndexes)) && needsOldRow) {
        requests.put(change.getKey(keyIndexes), change);
      }
    }
    Map<List<@Nullable String>, @Nullable String @Nullable []> rows = new HashMap<>();
    if (!requests.isEmpty()) {
      var storedRows = lookup.lookUpRows(List.copyOf(requests.values())).iterator();
      requests.keySet().forEach(key -> rows.put(key, storedRows.next()));
    }
    return rows;
  }

  private void copyValues(@Nullable String @Nullable [] oldRow, DebeziumChange change) {
    for (int index = 0; index < columnNames.size(); index++) {
      if (DebeziumValues.isUnavailable(change.values()[index])) {
        if (oldRow == null) {
          throw FoldlakeException.invalidArgument(
              "line=%d column=%s is an unchanged TOAST value, and the table has no row to take it from;"
                  + " import from a snapshot of the source table, or give that REPLICA IDENTITY FULL",
              change.lineNumber(), columnNames.get(index));
        }
        change.values()[index] = oldRow[index];
      }
    }
  }
}
