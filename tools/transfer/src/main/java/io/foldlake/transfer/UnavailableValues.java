package io.foldlake.transfer;

import io.foldlake.client.ArrowValues;
import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.DebeziumOptions.NullArrayAction;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces Debezium's placeholders for unchanged TOAST values with the values of the row's previous
 * state, which is in the same batch or in the table.
 */
final class UnavailableValues {
  private static final int MAX_REWRITTEN_KEY_COUNT = 1_000_000;

  private final List<String> columnNames;
  private final int[] keyIndexes;
  private final @Nullable NullArrayAction nullArrayAction;
  private final RowLookup lookup;

  /** The row that the last change deleted, if it was a delete. A key change inserts it again. */
  private @Nullable String @Nullable [] deletedRow;

  /**
   * The hashes of the keys whose rows come from this import's events alone. In a replay, any other
   * row can be of a later time than the event.
   */
  private final Set<UUID> rewrittenKeys = new HashSet<>();

  /**
   * The rows that replayed key changes have deleted, and that can be of a later time. They return
   * to the table only if a later event shows that, or if the import is refused.
   */
  private final Map<List<@Nullable String>, DebeziumChange> withheldRows = new HashMap<>();

  private boolean isDeletedRowRewritten;

  /** Returns the stored row of each change's key, or null. */
  @FunctionalInterface
  interface RowLookup {
    List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> changes);
  }

  UnavailableValues(
      List<String> columnNames,
      int[] keyIndexes,
      @Nullable NullArrayAction nullArrayAction,
      RowLookup lookup) {
    this.nullArrayAction = nullArrayAction;
    this.columnNames = columnNames;
    this.keyIndexes = keyIndexes;
    this.lookup = lookup;
  }

  /**
   * Returns the next changes, completed for their commit. Throws INVALID_ARGUMENT, after giving
   * {@code commitChange} the change that undoes the committed half of a refused key change.
   */
  List<DebeziumChange> fillValues(
      List<DebeziumChange> changes, Consumer<DebeziumChange> commitChange) {
    List<DebeziumChange> completed = new ArrayList<>();
    if (changes.getLast().isDelete()
        || changes.stream()
            .anyMatch(change -> change.canBeReplayed() || change.hasUnavailableValue())) {
      Map<List<@Nullable String>, @Nullable String @Nullable []> rows = readStoredRows(changes);
      List<DebeziumChange> committedDeletions = List.copyOf(withheldRows.values());
      for (DebeziumChange change : changes) {
        @Nullable String[] oldRow =
            rows.put(change.getKey(keyIndexes), change.isDelete() ? null : change.values());
        DebeziumChange withheld = withheldRows.remove(change.getKey(keyIndexes));
        if (withheld != null) {
          oldRow = withheld.values();
        }
        boolean isRewritten = !rewrittenKeys.isEmpty() && rewrittenKeys.remove(hashKey(change));
        if (change.isDelete()) {
          isDeletedRowRewritten = isRewritten;
        } else if (!change.hasUnavailableValue()) {
          isRewritten = true;
        } else if (change.followsDelete()) {
          // In a replay, the old key's row is a later one, whose values no event may bring back.
          DebeziumChange reinsertion =
              change.canBeReplayed() && !isDeletedRowRewritten && deletedRow != null
                  ? new DebeziumChange(change.lineNumber(), deletedRow, false, false, false)
                  : null;
          try {
            copyValues(findMovedRow(change, oldRow), change);
          } catch (FoldlakeException e) {
            committedDeletions.forEach(commitChange);
            if (reinsertion != null && completed.isEmpty()) {
              commitChange.accept(reinsertion);
            }
            throw e;
          }
          if (reinsertion != null && oldRow != null) {
            withheldRows.put(reinsertion.getKey(keyIndexes), reinsertion);
          }
          isRewritten = isDeletedRowRewritten;
        } else {
          copyValues(oldRow, change);
        }
        if (isRewritten
            && change.canBeReplayed()
            && rewrittenKeys.size() < MAX_REWRITTEN_KEY_COUNT) {
          rewrittenKeys.add(hashKey(change));
        }
        deletedRow = change.isDelete() ? oldRow : null;
        completed.add(change);
      }
      return completed;
    }
    deletedRow = null;
    return changes;
  }

  /**
   * Returns the row that a key change moves. Its new key has {@code targetRow} only in a replay.
   */
  private @Nullable String @Nullable [] findMovedRow(
      DebeziumChange change, @Nullable String @Nullable [] targetRow) {
    boolean isReplay = change.canBeReplayed() || targetRow != null;
    return isReplay && !isDeletedRowRewritten ? targetRow : deletedRow;
  }

  private UUID hashKey(DebeziumChange change) {
    return UUID.nameUUIDFromBytes(
        ArrowValues.formatValue(change.getKey(keyIndexes)).getBytes(StandardCharsets.UTF_8));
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
      if (NullArrays.MARKER.equals(change.values()[index])) {
        String location = "line=" + change.lineNumber() + " column=" + columnNames.get(index);
        // A repeated key change can lack the moved row, whose size the deleted row then stands for.
        @Nullable String[] row = oldRow == null && change.followsDelete() ? deletedRow : oldRow;
        if (row == null || !NullArrays.isUnchanged(row, index, nullArrayAction, location)) {
          change.values()[index] = null;
        }
      }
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
