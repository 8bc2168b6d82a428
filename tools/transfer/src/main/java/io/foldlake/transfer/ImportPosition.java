package io.foldlake.transfer;

/**
 * The last event that a table has applied. Its JSON is stored; see
 * docs/formats/debezium-position.md.
 *
 * @param maxTimeMillis the latest time of any applied event. An event after it is new even at a
 *     lower LSN, as in a rebuilt source
 * @param hasMovedValues whether a key change has taken unavailable values from its old key.
 *     Repeated events could destroy those, and cannot bring them back
 */
record ImportPosition(
    int version, EventPosition event, Kind kind, long maxTimeMillis, boolean hasMovedValues) {
  static final int VERSION = 1;

  /** Decides which events can follow at the same LSN. */
  enum Kind {
    /** The insert of a key change can follow. */
    DELETE,
    /** An insert, a read or a truncate. Others can follow, and each can be applied twice. */
    INSERT,
    /** An update, or the insert of a key change. None follows. */
    UPDATE
  }

  boolean hasDatabase(EventPosition other) {
    return event.database().equals(other.database());
  }

  boolean isBefore(EventPosition other) {
    return other.timeMillis() > maxTimeMillis || event.compareOrder(other) < 0;
  }

  boolean isAt(EventPosition other) {
    return hasDatabase(other) && !isBefore(other) && event.compareOrder(other) == 0;
  }

  /** Returns whether an event with {@code operation} at {@code other} is, or precedes, this one. */
  boolean includesEvent(EventPosition other, char operation) {
    if (isAt(other)) {
      return operation == 'd' || (kind == Kind.UPDATE && operation != 'r');
    }
    return hasDatabase(other) && !isBefore(other);
  }
}
