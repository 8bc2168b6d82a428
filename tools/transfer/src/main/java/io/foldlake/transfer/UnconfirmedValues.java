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
        "differs from the table, although the table has later events; if it was restored or"
            + " edited, or the events are not in the source's order, repeat them with --reapply-events");

    private final String explanation;

    Cause(String explanation) {
      this.explanation = explanation;
    }
  }

  private record Entry(long lineNumber, BitSet columns, Cause cause) {}

  private final List<String> columnNames;
  private final int[] keyIndexes;
  private final SequencedMap<UUID, Entry> entriesByKeyHash = new LinkedHashMap<>();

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

  /**
   * Throws INVALID_ARGUMENT for the first value. Skipped events can be compared with the table only
   * if {@code isReplayComplete}.
   */
  void checkValues(boolean isReplayComplete) {
    for (Entry entry : entriesByKeyHash.values()) {
      if (isReplayComplete || entry.cause() != Cause.SKIPPED_EVENT) {
        throw createError(entry);
      }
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
