package io.foldlake.transfer.debezium;

import io.foldlake.common.FoldlakeException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The values in which a table can differ from the events so far. In a replay and after a snapshot
 * the table is ahead of the events, so such a value is an error only if no event has replaced it
 * when the events have caught up.
 */
final class UnconfirmedValues {
  /** Bounds the memory. Beyond it, a value is an error at once. */
  private static final int MAX_KEY_COUNT = 500_000;

  enum Cause {
    MISSING_ROW(
        "is an unchanged TOAST value, and the table has no row to take it from;"
            + " continue with the next event if a later one deletes the row; otherwise"
            + " import from a snapshot of the source table, or give that REPLICA IDENTITY FULL"),
    AMBIGUOUS_NULL(
        "is null or its default, which Debezium also sends for an unchanged TOAST value of some types;"
            + " give the source table REPLICA IDENTITY FULL, and repeat from that line with"
            + " --ambiguous-nulls ignore or store"),
    UNIDENTIFIED_VALUE(
        "can be the null or default that Debezium sends for an unchanged TOAST numeric or bit string;"
            + " for a number, repeat from that line with --decimal-mode precise or string if that is the"
            + " connector's decimal.handling.mode; otherwise give the source table REPLICA IDENTITY FULL, and"
            + " import a new snapshot, or repeat with --ambiguous-nulls store if the value has changed"),
    KEY_CHANGE(
        "can be an unchanged TOAST value, which the event of a new key does not carry;"
            + " give the source table REPLICA IDENTITY FULL, and import a new snapshot of it"
            + " from a new replication slot; for a number, repeat from that line with --decimal-mode"
            + " precise or string instead, if that is the connector's decimal.handling.mode"),
    DUPLICATE_KEY(
        "can have two rows with one key in this transaction, and the remaining one is not known;"
            + " if the source's key is DEFERRABLE, import a new snapshot of the source table,"
            + " and otherwise repeat from that line with --reapply-events");

    private final String explanation;

    Cause(String explanation) {
      this.explanation = explanation;
    }
  }

  private record Entry(long lineNumber, BitSet columns, Cause cause) {}

  private final ChangeDecoder decoder;
  private final SequencedMap<Long, Entry> entriesByKeyHash = new LinkedHashMap<>();

  UnconfirmedValues(ChangeDecoder decoder) {
    this.decoder = decoder;
  }

  /** Removes the values of the change's key, other than {@code keptColumns}. */
  void removeReplacedValues(DebeziumChange change, BitSet keptColumns) {
    if (!entriesByKeyHash.isEmpty()) {
      entriesByKeyHash.computeIfPresent(
          TargetTable.hashValues(change.key()),
          (_, entry) -> {
            entry.columns().and(keptColumns);
            return entry.columns().isEmpty() ? null : entry;
          });
    }
  }

  void removeAllValues() {
    entriesByKeyHash.clear();
  }

  /**
   * Adds {@code columns} of a change. Throws INVALID_ARGUMENT at once unless {@code isTableAhead}.
   */
  void addValues(DebeziumChange change, BitSet columns, Cause cause, boolean isTableAhead) {
    if (columns.isEmpty()) {
      return;
    }
    Entry entry = new Entry(change.event().lineNumber(), (BitSet) columns.clone(), cause);
    if (!isTableAhead || entriesByKeyHash.size() >= MAX_KEY_COUNT) {
      throw createError(entry);
    }
    Entry earlier = entriesByKeyHash.putIfAbsent(TargetTable.hashValues(change.key()), entry);
    if (earlier != null) {
      earlier.columns().or(columns);
    }
  }

  /** Throws INVALID_ARGUMENT for the first value. */
  void checkValues() {
    if (!entriesByKeyHash.isEmpty()) {
      throw createError(entriesByKeyHash.firstEntry().getValue());
    }
  }

  private FoldlakeException createError(Entry entry) {
    return FoldlakeException.invalidArgument(
        "line=%d column=%s %s",
        entry.lineNumber(),
        decoder.getColumnName(entry.columns().nextSetBit(0)),
        entry.cause().explanation);
  }
}
