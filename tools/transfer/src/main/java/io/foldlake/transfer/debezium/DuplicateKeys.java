package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Under a deferrable primary key, a key can have several rows until its transaction ends: {@code
 * SET id = id + 1} inserts key 2 before it deletes that key's old row. The table holds the row that
 * was inserted last. This class remembers the rows that such inserts have displaced, and compares
 * the before-images of the transaction's later events with them.
 *
 * <p>A before-image that merely differs from the stored row proves nothing. Without the full
 * replica identity it has invented values, and an added column's default arrives in no event.
 */
final class DuplicateKeys {
  /** Bounds the memory. */
  private static final int MAX_ROW_COUNT = 500_000;

  /**
   * A source position has room for this many. Shifting or exchanging keys displaces one at a time.
   */
  static final int MAX_ENCODED_ROW_COUNT = 2;

  /** The row that a delete or an update changes. */
  enum Target {
    STORED_ROW,
    DISPLACED_ROW,
    /** The row is not known, or the change uncovers a displaced row, whose values are gone. */
    UNKNOWN
  }

  private final TargetTable table;
  private final ChangeDecoder decoder;
  private final boolean reappliesEvents;
  private Map<Long, List<Long>> rowHashesByKeyHash = new HashMap<>();
  private int rowCount;
  private boolean hasUnknownRows;

  /**
   * Whether the transaction has changed a key. Only then can two rows of one key be equal;
   * otherwise the table already had the row, as after a load or a replay.
   */
  private boolean hasKeyChange;

  /** {@code encodedRows} is a result of {@link #encodeRows}. */
  DuplicateKeys(
      TargetTable table,
      ChangeDecoder decoder,
      boolean reappliesEvents,
      @Nullable List<Long> encodedRows) {
    this.reappliesEvents = reappliesEvents;
    this.table = table;
    this.decoder = decoder;
    hasUnknownRows = encodedRows == null;
    hasKeyChange = encodedRows == null || !encodedRows.isEmpty();
    for (int index = 0; encodedRows != null && index < encodedRows.size(); index += 2) {
      addRow(encodedRows.get(index), encodedRows.get(index + 1));
    }
  }

  /** Returns the hashes of each displaced row's key and values, or null if they are too many. */
  @Nullable List<Long> encodeRows() {
    if (hasUnknownRows || rowCount > MAX_ENCODED_ROW_COUNT) {
      return null;
    }
    List<Long> hashes = new ArrayList<>();
    rowHashesByKeyHash.forEach((keyHash, rowHashes) ->
        rowHashes.forEach(rowHash -> Collections.addAll(hashes, keyHash, rowHash)));
    return hashes;
  }

  /** Forgets the displaced rows, at the end of their transaction or at a truncate. */
  void clearRows() {
    rowHashesByKeyHash = new HashMap<>();
    rowCount = 0;
    hasUnknownRows = false;
    hasKeyChange = false;
  }

  void recordKeyChange() {
    hasKeyChange = true;
  }

  boolean hasDisplacedRow(DebeziumChange change) {
    return rowCount > 0 && rowHashesByKeyHash.containsKey(TargetTable.hashValues(change.key()));
  }

  private void addRow(long keyHash, long rowHash) {
    if (rowCount == MAX_ROW_COUNT) {
      hasUnknownRows = true;
    } else {
      rowHashesByKeyHash.computeIfAbsent(keyHash, _ -> new ArrayList<>(1)).add(rowHash);
      rowCount++;
    }
  }

  /** Records that an insert replaces {@code storedRow}, unless it can be that row's own insert. */
  void displaceRow(DebeziumChange insert, @Nullable String[] storedRow, boolean canBeRepeated) {
    long rowHash = table.hashRow(insert, storedRow);
    if ((hasKeyChange && !canBeRepeated) || rowHash != table.hashRow(insert, insert.values())) {
      addRow(TargetTable.hashValues(insert.key()), rowHash);
    }
  }

  /** Returns the row of a delete or an update, and applies the change if that row is displaced. */
  Target resolveTarget(
      DebeziumChange change, @Nullable String @Nullable [] storedRow, boolean canBeRepeated) {
    if (rowCount == 0 && !hasUnknownRows) {
      return Target.STORED_ROW;
    }
    JsonNode before = change.event().before();
    // A deferrable key cannot be the replica identity, so its events have whole before-images.
    boolean hasValues =
        before.valueStream().filter(value -> !value.isNull()).count() > change.key().size();
    long keyHash = TargetTable.hashValues(change.key());
    List<Long> rowHashes = rowHashesByKeyHash.get(keyHash);
    if (rowHashes == null) {
      return hasUnknownRows && before.isObject() && !canBeRepeated
          ? Target.UNKNOWN
          : Target.STORED_ROW;
    }
    Long beforeHash = hashBeforeImage(change);
    // An update of either of two equal rows has the same effect. A reapplied delete of one is
    // UNKNOWN, since the table can have had its row before.
    boolean prefersStoredRow =
        canBeRepeated || !hasKeyChange || !change.isDelete() || reappliesEvents;
    if (beforeHash != null
        && !(prefersStoredRow
            && storedRow != null
            && beforeHash == table.hashRow(change, storedRow))
        && rowHashes.remove(beforeHash)) {
      rowCount--;
      if (!change.isDelete()) {
        addRow(keyHash, table.hashRow(change, change.values()));
      } else if (rowHashes.isEmpty()) {
        rowHashesByKeyHash.remove(keyHash);
      }
      return Target.DISPLACED_ROW;
    }
    if (change.isDelete() || !before.isObject()) {
      rowCount -= rowHashes.size();
      rowHashesByKeyHash.remove(keyHash);
    }
    boolean isWholeImage =
        hasValues
            || (beforeHash != null
                && storedRow != null
                && beforeHash == table.hashRow(change, storedRow));
    return change.isDelete() && isWholeImage && !canBeRepeated ? Target.UNKNOWN : Target.STORED_ROW;
  }

  private @Nullable Long hashBeforeImage(DebeziumChange change) {
    try {
      return change.event().before().isObject()
          ? table.hashRow(change, decoder.decodeBeforeImage(change.event()))
          : null;
    } catch (FoldlakeException _) {
      // An image that the table cannot hold is not one of its rows.
      return null;
    }
  }
}
