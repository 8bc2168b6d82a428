package io.foldlake.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.client.ArrowValues;
import io.foldlake.common.FoldlakeException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The values in which a table can differ from the events so far. During a replay the table is ahead
 * of the events, so such a value is an error only if no event has replaced it at the replay's end.
 */
final class UnconfirmedValues {
  /** Bounds the memory. Beyond it, skipped events of further keys are not checked. */
  private static final int MAX_KEY_COUNT = 500_000;

  enum Cause {
    MISSING_ROW(
        "is an unchanged TOAST value, and the table has no row to take it from;"
            + " import from a snapshot of the source table, or give that REPLICA IDENTITY FULL"),
    NULL_ARRAY(
        "is null, which Debezium also sends for an unchanged array outside its row; give the source"
            + " table REPLICA IDENTITY FULL, and repeat from that line with --null-arrays ignore or store"),
    SKIPPED_EVENT(
        "differs from the table, which has later events and a key change, so the event was skipped;"
            + " if the input ends inside a replay, continue with its next event; if the table was"
            + " restored or edited, or the events arrived late or are the first transaction after a"
            + " connector restart, repeat them with --reapply-events");

    private final String explanation;

    Cause(String explanation) {
      this.explanation = explanation;
    }
  }

  private record Entry(long lineNumber, BitSet columns, Cause cause) {}

  private final List<String> columnNames;
  private final int[] keyIndexes;
  private final SequencedMap<UUID, Entry> entriesByKeyHash = new LinkedHashMap<>();

  /** The line of a skipped truncate, which cannot be compared with the table, or 0. */
  private long truncateLineNumber;

  UnconfirmedValues(List<String> columnNames, int[] keyIndexes) {
    this.columnNames = columnNames;
    this.keyIndexes = keyIndexes;
  }

  /** Removes the values that {@code change} replaces. Its placeholders must not be filled yet. */
  void removeReplacedValues(DebeziumChange change) {
    if (entriesByKeyHash.isEmpty()) {
      return;
    }
    entriesByKeyHash.computeIfPresent(
        hashKey(change),
        (_, entry) -> {
          entry.columns().and(change.findUnavailableColumns());
          return (change.followsDelete() || entry.columns().isEmpty()) ? null : entry;
        });
  }

  void removeAllValues() {
    entriesByKeyHash.clear();
  }

  /** Adds a skipped truncate that only {@link #confirmTruncate} confirms. */
  void addTruncate(long lineNumber) {
    truncateLineNumber = lineNumber;
  }

  /** Records that a replay has reached the table's position, which a late input does not. */
  void confirmTruncate() {
    truncateLineNumber = 0;
  }

  boolean isEmpty() {
    return entriesByKeyHash.isEmpty() && truncateLineNumber == 0;
  }

  /** Adds {@code columns} of a change. Throws INVALID_ARGUMENT at once unless it is repeated. */
  void addValues(DebeziumChange change, BitSet columns, Cause cause) {
    if (columns.isEmpty()) {
      return;
    }
    Entry entry = new Entry(change.lineNumber(), columns, cause);
    if (change.isRepeated() && entriesByKeyHash.size() < MAX_KEY_COUNT) {
      Entry earlier = entriesByKeyHash.putIfAbsent(hashKey(change), entry);
      if (earlier != null) {
        earlier.columns().or(columns);
      }
    } else if (cause != Cause.SKIPPED_EVENT) {
      throw createError(entry);
    }
  }

  /** Throws INVALID_ARGUMENT for the first value. */
  void checkValues() {
    if (truncateLineNumber != 0) {
      throw FoldlakeException.invalidArgument(
          "line=%d has a truncate that was skipped, since the table has later events and a key"
              + " change; if the input ends inside a replay, continue with its next event; if the"
              + " truncate arrived late, repeat it and all later events with --reapply-events",
          truncateLineNumber);
    }
    if (!entriesByKeyHash.isEmpty()) {
      throw createError(entriesByKeyHash.firstEntry().getValue());
    }
  }

  private FoldlakeException createError(Entry entry) {
    return FoldlakeException.invalidArgument(
        "line=%d column=%s %s",
        entry.lineNumber(),
        columnNames.get(entry.columns().nextSetBit(0)),
        entry.cause().explanation);
  }

  UUID hashKey(DebeziumChange change) {
    return UUID.nameUUIDFromBytes(
        ArrowValues.formatValue(change.getKey(keyIndexes)).getBytes(UTF_8));
  }
}
