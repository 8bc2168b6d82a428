package io.foldlake.transfer;

import io.foldlake.common.FoldlakeException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Follows the values of a snapshot's rows through key changes. A read can be later than the events
 * after it in the input, so a key change can copy the values of a later row of its old key. An
 * event then gives that key the row that was read.
 */
final class SnapshotRows {
  /** Bounds the memory of {@link #readsByKeyHash}. */
  private static final int MAX_READ_COUNT = 200_000;

  /** Bounds the row count times the column count of each map, at 4 bytes a value. */
  private static final int MAX_VALUE_COUNT = 25_000_000;

  private static final class ReadRow {
    final int[] valueHashes;

    /** The columns that no streamed event has replaced at this key. */
    final BitSet columns = new BitSet();

    /** The row that a key change brought to this key before the read, if it has other values. */
    @Nullable String @Nullable [] streamedRow;

    /** The columns in which {@link #streamedRow} differs and that no event has replaced since. */
    final BitSet differingColumns = new BitSet();

    /** Tracks the values of {@link #streamedRow} if they are those of another read. */
    @Nullable MovedRow origin;

    /** The insert of the key change that set {@link #streamedRow}. */
    @Nullable DebeziumChange keyChange;

    @Nullable MovedRow movedRow;

    ReadRow(@Nullable String[] values) {
      valueHashes = hashValues(values);
      columns.set(0, values.length);
    }

    /** Returns false also if {@link #streamedRow} has the values of a later row of its old key. */
    boolean hasStreamedRow() {
      return streamedRow != null && (origin == null || !origin.isAmbiguous);
    }
  }

  /** A row that has left the key of a read. */
  private static final class MovedRow {
    /** The columns that still have the values from that key. */
    final BitSet columns;

    /** Whether those are the values of {@link ReadRow#streamedRow}. */
    final boolean hasStreamedValues;

    /** The {@link ReadRow#origin} of those values. */
    final @Nullable MovedRow origin;

    /** Whether this is the {@link ReadRow#origin} of a read. */
    boolean isOrigin;

    /** The hashes of the stored text at the first key change, or empty before it. */
    int[] storedHashes = {};

    boolean isAmbiguous;
    long lineNumber;
    List<@Nullable String> key = List.of();

    MovedRow(ReadRow read) {
      columns = (BitSet) read.columns.clone();
      hasStreamedValues = read.hasStreamedRow();
      origin = hasStreamedValues ? read.origin : null;
      isAmbiguous = hasStreamedValues;
    }
  }

  private final SequencedMap<UUID, ReadRow> readsByKeyHash = new LinkedHashMap<>();
  private final SequencedMap<UUID, MovedRow> movedRowsByKeyHash = new LinkedHashMap<>();
  private final int[] keyIndexes;
  private final UnavailableValues.RowLookup lookup;
  private final UnconfirmedValues unconfirmedValues;

  /** The row that the last streamed change deleted, if it has values of a read. */
  private @Nullable MovedRow deletedRow;

  /**
   * Whether {@link #readsByKeyHash} has every row so far of one snapshot that is not incremental.
   */
  private boolean hasAllRows;

  /** False if no moved row is ambiguous. */
  private boolean needsCheck;

  SnapshotRows(
      int[] keyIndexes, UnavailableValues.RowLookup lookup, UnconfirmedValues unconfirmedValues) {
    this.keyIndexes = keyIndexes;
    this.lookup = lookup;
    this.unconfirmedValues = unconfirmedValues;
  }

  void clearRows() {
    readsByKeyHash.clear();
    movedRowsByKeyHash.clear();
  }

  void beginFullSnapshot() {
    clearRows();
    hasAllRows = true;
  }

  void beginIncrementalSnapshot() {
    hasAllRows = false;
  }

  /** Returns whether the stored row of a change's key has values of a read. */
  boolean hasReadValues(DebeziumChange change) {
    ReadRow read = findRead(change);
    return read != null && !read.columns.isEmpty();
  }

  private @Nullable ReadRow findRead(DebeziumChange change) {
    return readsByKeyHash.isEmpty() ? null : readsByKeyHash.get(unconfirmedValues.hashKey(change));
  }

  /**
   * Saves the row of a key change whose new key keeps the other values of a read. {@code
   * normalizedRow} is the text that the table would store for {@code change} with {@code row}, and
   * {@code normalizedRead} is that with the values of the read.
   */
  void saveStreamedRow(
      DebeziumChange change,
      @Nullable String[] row,
      @Nullable String[] normalizedRow,
      @Nullable String[] normalizedRead) {
    ReadRow read = Objects.requireNonNull(findRead(change));
    read.streamedRow = row;
    for (int column = 0; column < normalizedRow.length; column++) {
      read.differingColumns.set(
          column, !Objects.equals(normalizedRow[column], normalizedRead[column]));
    }
    read.keyChange = change;
    read.origin =
        deletedRow != null && deletedRow.hasStreamedValues ? deletedRow.origin : deletedRow;
    MovedRow origin = read.origin;
    if (origin != null) {
      origin.isOrigin = true;
      origin.columns.and(change.findUnavailableColumns());
      if (origin.storedHashes.length == 0) {
        origin.storedHashes = hashValues(normalizedRow);
      }
    }
  }

  /** Returns the row that a key change moves if it begins with {@code delete}. */
  @Nullable String @Nullable [] findDeletedRow(
      DebeziumChange delete, @Nullable String @Nullable [] storedRow) {
    ReadRow read = findRead(delete);
    @Nullable String[] streamedRow =
        read == null || !read.hasStreamedRow() ? null : read.streamedRow;
    if (read == null || streamedRow == null || storedRow == null) {
      return storedRow;
    }
    @Nullable String[] row = storedRow.clone();
    read.columns.stream().forEach(column -> row[column] = streamedRow[column]);
    return row;
  }

  /** Takes the next applied change. {@code filled} has its unavailable values. */
  void trackChange(DebeziumChange change, DebeziumChange filled) {
    if (readsByKeyHash.isEmpty() && !change.isRead()) {
      return;
    }
    UUID keyHash = unconfirmedValues.hashKey(change);
    MovedRow moved = movedRowsByKeyHash.remove(keyHash);
    if (change.isRead()) {
      addRead(keyHash, change);
      return;
    }
    ReadRow read = readsByKeyHash.get(keyHash);
    boolean hasReadValues = read != null && !read.columns.isEmpty();
    if (change.isDelete()) {
      if (read != null && hasReadValues) {
        moved = new MovedRow(read);
        if (moved.hasStreamedValues) {
          moved.lineNumber = change.lineNumber();
          moved.key = change.getKey(keyIndexes);
        }
        read.movedRow = moved;
        read.columns.clear();
        read.streamedRow = null;
      }
      deletedRow = moved != null || !change.isRepeated() ? moved : deletedRow;
      return;
    }
    BitSet copiedColumns = new BitSet();
    change.findUnavailableColumns().stream()
        .filter(column -> filled.values()[column] != null)
        .forEach(copiedColumns::set);
    if (change.followsDelete()) {
      moved = hasReadValues ? null : deletedRow;
    }
    if (!change.isRepeated()) {
      deletedRow = null;
    }
    if (moved != null) {
      moved.columns.and(copiedColumns);
      if (!moved.columns.isEmpty()) {
        addMovedRow(keyHash, moved, filled);
      }
    }
    if (read != null) {
      read.columns.and(copiedColumns);
      read.differingColumns.and(change.findUnavailableColumns());
      if (read.columns.isEmpty() || read.differingColumns.isEmpty()) {
        read.streamedRow = null;
      }
      MovedRow earlier = read.movedRow;
      if (earlier != null && earlier.hasStreamedValues) {
        earlier.isAmbiguous &= earlier == moved;
      } else if (earlier != null
          && canBeLaterRow(moved, earlier)
          && equalsRead(change, filled, read, earlier)) {
        earlier.isAmbiguous = true;
        needsCheck = true;
      }
    }
  }

  /**
   * Returns whether {@code moved} can be the row that was read at the old key of {@code earlier}.
   */
  private static boolean canBeLaterRow(@Nullable MovedRow moved, MovedRow earlier) {
    if (moved == null || moved.columns.isEmpty()) {
      return true;
    }
    return moved != earlier
        && moved.origin != earlier
        && (moved.hasStreamedValues || earlier.isOrigin);
  }

  private static int computeMaxRowCount(DebeziumChange change) {
    return Math.min(MAX_READ_COUNT, MAX_VALUE_COUNT / change.values().length);
  }

  private void addRead(UUID keyHash, DebeziumChange read) {
    readsByKeyHash.putLast(keyHash, new ReadRow(read.values()));
    if (readsByKeyHash.size() > computeMaxRowCount(read)) {
      readsByKeyHash.pollFirstEntry();
      hasAllRows = false;
    }
  }

  private void addMovedRow(UUID keyHash, MovedRow moved, DebeziumChange filled) {
    if (moved.storedHashes.length == 0) {
      moved.storedHashes = hashStoredValues(filled);
      moved.lineNumber = filled.lineNumber();
    }
    moved.key = filled.getKey(keyIndexes);
    needsCheck |= moved.isAmbiguous;
    movedRowsByKeyHash.put(keyHash, moved);
    if (movedRowsByKeyHash.size() > computeMaxRowCount(filled)) {
      movedRowsByKeyHash.pollFirstEntry();
    }
  }

  private boolean equalsRead(
      DebeziumChange change, DebeziumChange filled, ReadRow read, MovedRow moved) {
    if (moved.storedHashes.length == 0) {
      return false;
    }
    BitSet unavailable = change.findUnavailableColumns();
    int[] hashes = hashValues(change.values());
    for (int column = 0; column < hashes.length; column++) {
      if (!unavailable.get(column) && hashes[column] != read.valueHashes[column]) {
        return false;
      }
    }
    int[] storedHashes = hashStoredValues(filled);
    return moved.columns.stream()
        .allMatch(column -> storedHashes[column] == moved.storedHashes[column]);
  }

  private int[] hashStoredValues(DebeziumChange filled) {
    return hashValues(lookup.normalizeRows(List.of(filled)).getFirst());
  }

  private static int[] hashValues(@Nullable String[] values) {
    return Arrays.stream(values).mapToInt(Objects::hashCode).toArray();
  }

  /** Throws INVALID_ARGUMENT if a stored row can have the values of another. */
  void checkMovedRows() {
    if (!needsCheck) {
      return;
    }
    // A whole snapshot that follows a key change has the key at which the row has stayed.
    List<MovedRow> ambiguousRows =
        movedRowsByKeyHash.entrySet().stream()
            .filter(entry ->
                !hasAllRows
                    || entry.getValue().hasStreamedValues
                    || readsByKeyHash.containsKey(entry.getKey()))
            .map(Map.Entry::getValue)
            .filter(
                moved -> moved.isAmbiguous || (moved.origin != null && moved.origin.isAmbiguous))
            .toList();
    if (!ambiguousRows.isEmpty()) {
      throw FoldlakeException.invalidArgument(
          "line=%d has a key change that can precede a snapshot's row of its old key, so key=%s can"
              + " have the TOAST value of another row (row_count=%d); continue with the next event"
              + " and import a new snapshot of the source table, which REPLICA IDENTITY FULL makes"
              + " exact",
          ambiguousRows.getFirst().lineNumber, ambiguousRows.getFirst().key, ambiguousRows.size());
    }
    needsCheck = false;
  }

  /** Throws INVALID_ARGUMENT if the next import can need values that are only in memory. */
  void checkStreamedRows() {
    if (deletedRow != null && deletedRow.hasStreamedValues && deletedRow.storedHashes.length == 0) {
      throw createStreamedRowError(deletedRow.lineNumber, deletedRow.key);
    }
    for (ReadRow read : readsByKeyHash.values()) {
      if (read.hasStreamedRow()) {
        DebeziumChange change = Objects.requireNonNull(read.keyChange);
        throw createStreamedRowError(change.lineNumber(), change.getKey(keyIndexes));
      }
    }
  }

  private static FoldlakeException createStreamedRowError(
      long lineNumber, List<@Nullable String> key) {
    return FoldlakeException.invalidArgument(
        "line=%d moves a row to or from key=%s, which a snapshot has read with a different TOAST"
            + " value, and the input ends before an event decides between the two values, so the row"
            + " can keep the wrong one; continue with the next event and import a new snapshot of"
            + " the source table, which REPLICA IDENTITY FULL makes exact",
        lineNumber, key);
  }
}
