package io.foldlake.transfer;

import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.DebeziumOptions.NullArrayAction;
import io.foldlake.transfer.UnconfirmedValues.Cause;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces Debezium's placeholders for unchanged TOAST values with the values of the row's previous
 * state, which is in the same batch or in the table.
 */
final class UnavailableValues {
  private final int[] keyIndexes;
  private final DebeziumOptions options;
  private final RowLookup lookup;
  private final UnconfirmedValues unconfirmedValues;
  private final SnapshotRows snapshotRows;

  /** The row that the last change other than a read deleted. A key change inserts it again. */
  private @Nullable String @Nullable [] deletedRow;

  /** The row and key of the last delete that was not repeated. A replay can precede its insert. */
  private @Nullable String @Nullable [] firstDeliveryRow;

  private List<@Nullable String> firstDeliveryKey = List.of();

  /** Reads rows as text by column index. */
  interface RowLookup {
    /** Returns the stored row of each change's key, or null. */
    List<@Nullable String @Nullable []> lookUpRows(List<DebeziumChange> changes);

    /** Returns the row of a key change whose delete an earlier import has committed, or null. */
    @Nullable String @Nullable [] readDeletedRow(DebeziumChange change);

    /** Returns the text that {@link #lookUpRows} would give for each change's values. */
    List<@Nullable String[]> normalizeRows(List<DebeziumChange> changes);
  }

  UnavailableValues(
      int[] keyIndexes,
      DebeziumOptions options,
      RowLookup lookup,
      UnconfirmedValues unconfirmedValues,
      SnapshotRows snapshotRows) {
    this.keyIndexes = keyIndexes;
    this.options = options;
    this.lookup = lookup;
    this.unconfirmedValues = unconfirmedValues;
    this.snapshotRows = snapshotRows;
  }

  /**
   * Returns the next changes, completed for their commit. Omits a repeated update of a row that is
   * gone. Throws INVALID_ARGUMENT.
   */
  List<DebeziumChange> fillValues(List<DebeziumChange> changes) {
    List<DebeziumChange> streamed = changes.stream().filter(change -> !change.isRead()).toList();
    if ((streamed.isEmpty() || !streamed.getLast().isDelete())
        && changes.stream().noneMatch(DebeziumChange::hasUnavailableValue)) {
      changes.forEach(unconfirmedValues::removeReplacedValues);
      changes.forEach(change -> snapshotRows.trackChange(change, change));
      streamed.forEach(change -> trackDeletedRow(change, null));
      return changes;
    }
    List<DebeziumChange> completed = new ArrayList<>();
    Map<List<@Nullable String>, @Nullable String @Nullable []> rows = readStoredRows(changes);
    for (DebeziumChange change : changes) {
      unconfirmedValues.removeReplacedValues(change);
      @Nullable String[] oldRow = rows.get(change.getKey(keyIndexes));
      DebeziumChange filled =
          change.hasUnavailableValue()
              ? fillChange(change, change.followsDelete() ? findMovedRow(change, oldRow) : oldRow)
              : change;
      trackDeletedRow(
          change, change.isDelete() ? snapshotRows.findDeletedRow(change, oldRow) : null);
      if (filled != null) {
        snapshotRows.trackChange(change, filled);
        rows.put(change.getKey(keyIndexes), change.isDelete() ? null : filled.values());
        completed.add(filled);
      }
    }
    return completed;
  }

  private void trackDeletedRow(DebeziumChange change, @Nullable String @Nullable [] oldRow) {
    if (change.isRead()) {
      return;
    }
    deletedRow = change.isDelete() ? oldRow : null;
    if (!change.isRepeated()) {
      firstDeliveryRow = deletedRow;
      firstDeliveryKey = change.isDelete() ? change.getKey(keyIndexes) : List.of();
    } else if (change.isDelete()
        && oldRow == null
        && change.getKey(keyIndexes).equals(firstDeliveryKey)) {
      deletedRow = firstDeliveryRow;
    }
  }

  /** Records where the table differs from changes that are skipped as repetitions. */
  void compareSkippedChanges(List<DebeziumChange> changes) {
    List<@Nullable String @Nullable []> storedRows = lookup.lookUpRows(changes);
    List<DebeziumChange> upserts = new ArrayList<>();
    for (int index = 0; index < changes.size(); index++) {
      if (!changes.get(index).isDelete() && storedRows.get(index) != null) {
        upserts.add(copyValues(storedRows.get(index), changes.get(index)));
      }
    }
    var expectedRows = lookup.normalizeRows(upserts).iterator();
    for (int index = 0; index < changes.size(); index++) {
      DebeziumChange change = changes.get(index);
      @Nullable String[] stored = storedRows.get(index);
      BitSet differingColumns = new BitSet();
      if (stored == null || change.isDelete()) {
        differingColumns.set(keyIndexes[0], (stored == null) != change.isDelete());
      } else {
        @Nullable String[] expected = expectedRows.next();
        for (int column = 0; column < stored.length; column++) {
          differingColumns.set(column, !Objects.equals(stored[column], expected[column]));
        }
      }
      unconfirmedValues.removeReplacedValues(change);
      unconfirmedValues.addValues(change, differingColumns, Cause.SKIPPED_EVENT);
    }
  }

  private @Nullable DebeziumChange fillChange(
      DebeziumChange change, @Nullable String @Nullable [] oldRow) {
    DebeziumChange filled = copyValues(oldRow, change);
    if (oldRow == null && filled.hasUnavailableValue()) {
      unconfirmedValues.addValues(change, filled.findUnavailableColumns(), Cause.MISSING_ROW);
      return null;
    }
    if (options.nullArrayAction() == null) {
      BitSet keptArrays = new BitSet();
      for (int index = 0; index < change.values().length; index++) {
        keptArrays.set(
            index,
            NullArrays.MARKER.equals(change.values()[index]) && filled.values()[index] != null);
      }
      unconfirmedValues.addValues(change, keptArrays, Cause.NULL_ARRAY);
    }
    return filled;
  }

  /**
   * Returns the row that a key change moves. Its new key has {@code targetRow} in a replay that was
   * not skipped, in which the deleted row can be another one, after a later read, or if a new
   * snapshot has replaced the events that deleted it.
   */
  private @Nullable String @Nullable [] findMovedRow(
      DebeziumChange change, @Nullable String @Nullable [] targetRow) {
    @Nullable String[] sourceRow = deletedRow != null ? deletedRow : lookup.readDeletedRow(change);
    if (sourceRow == null || (targetRow != null && change.isRepeated())) {
      return targetRow;
    }
    boolean hasSnapshot = change.position() != null && change.position().hasSnapshot();
    boolean isTargetRead = snapshotRows.hasReadValues(change);
    if (targetRow == null || (!isTargetRead && (hasSnapshot || options.reappliesEvents()))) {
      return sourceRow;
    }
    List<@Nullable String[]> candidates =
        lookup.normalizeRows(List.of(copyValues(sourceRow, change), copyValues(targetRow, change)));
    if (Arrays.equals(candidates.getFirst(), candidates.getLast())) {
      return sourceRow;
    }
    if (isTargetRead) {
      // The new key had no row before the key change, so its read is later.
      snapshotRows.saveStreamedRow(change, sourceRow, candidates.getFirst(), candidates.getLast());
      return targetRow;
    }
    throw FoldlakeException.invalidArgument(
        "line=%d repeats a key change whose position is not recorded, or precedes an imported"
            + " snapshot's row, and its two keys have different TOAST values; continue after the"
            + " last imported event, or repeat from a snapshot of the source table with"
            + " --reapply-events",
        change.lineNumber());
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
              ? index + 1 == changes.size()
                  || changes.get(index + 1).isRead()
                  || changes.get(index + 1).followsDelete()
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

  /** Returns {@code change} with the unavailable values that {@code oldRow} can provide. */
  private DebeziumChange copyValues(@Nullable String @Nullable [] oldRow, DebeziumChange change) {
    @Nullable String[] values = change.values().clone();
    for (int index = 0; index < values.length; index++) {
      if (NullArrays.MARKER.equals(values[index])
          && (oldRow == null
              || options.nullArrayAction() == NullArrayAction.STORE
              || !NullArrays.canBeOutsideRow(oldRow[index]))) {
        values[index] = null;
      } else if (oldRow != null && DebeziumValues.isUnavailable(values[index])) {
        values[index] = oldRow[index];
      }
    }
    return change.withValues(values);
  }
}
