package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.databind.JsonNode;
import io.foldlake.common.FoldlakeException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

  /**
   * {@code isSeparate} says that this is no state of the inserted row that a load has written: the
   * table had that row under another key, or an update has distinguished the two.
   */
  private record DisplacedRow(long hash, boolean isSeparate) {}

  /** The bit of an encoded row hash that holds {@link DisplacedRow#isSeparate}. */
  private static final long SEPARATE_BIT = 1;

  private final TargetTable table;
  private final ChangeDecoder decoder;
  private Map<Long, List<DisplacedRow>> rowsByKeyHash = new HashMap<>();
  private int rowCount;
  private boolean hasUnknownRows;

  /** {@code encodedRows} is a result of {@link #encodeRows}. */
  DuplicateKeys(TargetTable table, ChangeDecoder decoder, @Nullable List<Long> encodedRows) {
    this.table = table;
    this.decoder = decoder;
    hasUnknownRows = encodedRows == null;
    for (int index = 0; encodedRows != null && index < encodedRows.size(); index += 2) {
      long row = encodedRows.get(index + 1);
      addRow(encodedRows.get(index), row & ~SEPARATE_BIT, (row & SEPARATE_BIT) != 0);
    }
  }

  /** Returns the hashes of each displaced row's key and values, or null if they are too many. */
  @Nullable List<Long> encodeRows() {
    if (hasUnknownRows || rowCount > MAX_ENCODED_ROW_COUNT) {
      return null;
    }
    List<Long> hashes = new ArrayList<>();
    rowsByKeyHash.forEach((keyHash, rows) ->
        rows.forEach(row ->
            Collections.addAll(
                hashes, keyHash, row.hash() | (row.isSeparate() ? SEPARATE_BIT : 0))));
    return hashes;
  }

  /** Forgets the displaced rows, at the end of their transaction or at a truncate. */
  void clearRows() {
    rowsByKeyHash = new HashMap<>();
    rowCount = 0;
    hasUnknownRows = false;
  }

  boolean hasDisplacedRow(DebeziumChange change) {
    return rowCount > 0 && rowsByKeyHash.containsKey(TargetTable.hashValues(change.key()));
  }

  private void addRow(long keyHash, long rowHash, boolean isSeparate) {
    if (rowCount == MAX_ROW_COUNT) {
      hasUnknownRows = true;
    } else {
      rowsByKeyHash
          .computeIfAbsent(keyHash, _ -> new ArrayList<>(1))
          .add(new DisplacedRow(rowHash, isSeparate));
      rowCount++;
    }
  }

  /**
   * Records that an insert replaces {@code storedRow}, unless they are equal and the insert {@code
   * canBeRepeated}. {@code movesStoredRow} says that the table had the inserted row under another
   * key.
   */
  void displaceRow(
      DebeziumChange insert,
      @Nullable String[] storedRow,
      boolean canBeRepeated,
      boolean movesStoredRow) {
    long keyHash = TargetTable.hashValues(insert.key());
    long rowHash = hashRow(insert, storedRow);
    if (!canBeRepeated || rowHash != hashRow(insert, insert.values())) {
      addRow(keyHash, rowHash, movesStoredRow && !canBeRepeated);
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
    List<DisplacedRow> rows = rowsByKeyHash.get(keyHash);
    if (rows == null) {
      return hasUnknownRows && before.isObject() && !canBeRepeated
          ? Target.UNKNOWN
          : Target.STORED_ROW;
    }
    Long beforeHash = hashBeforeImage(change);
    boolean matchesStoredRow =
        beforeHash != null && storedRow != null && beforeHash == hashRow(change, storedRow);
    DisplacedRow match =
        rows.stream()
            .filter(row -> beforeHash != null && row.hash() == beforeHash)
            .max(Comparator.comparing(DisplacedRow::isSeparate))
            .orElse(null);
    // An update of either of two equal rows has the same effect, and a delete leaves the other one.
    if (match != null
        && (!matchesStoredRow || (change.isDelete() && !canBeRepeated && match.isSeparate()))) {
      rows.remove(match);
      rowCount--;
      if (!change.isDelete()) {
        addRow(keyHash, hashRow(change, change.values()), true);
      } else if (rows.isEmpty()) {
        rowsByKeyHash.remove(keyHash);
      }
      return Target.DISPLACED_ROW;
    }
    if (change.isDelete() || !before.isObject()) {
      rowCount -= rows.size();
      rowsByKeyHash.remove(keyHash);
    }
    boolean isWholeImage = matchesStoredRow || hasValues;
    return change.isDelete() && isWholeImage && !canBeRepeated ? Target.UNKNOWN : Target.STORED_ROW;
  }

  private long hashRow(DebeziumChange change, @Nullable String[] row) {
    return table.hashRow(change, row) & ~SEPARATE_BIT;
  }

  private @Nullable Long hashBeforeImage(DebeziumChange change) {
    try {
      return change.event().before().isObject()
          ? hashRow(change, decoder.decodeBeforeImage(change.event()))
          : null;
    } catch (FoldlakeException _) {
      // An image that the table cannot hold is not one of its rows.
      return null;
    }
  }
}
