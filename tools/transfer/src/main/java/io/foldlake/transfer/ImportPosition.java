package io.foldlake.transfer;

import org.jspecify.annotations.Nullable;

/**
 * The last streamed event that a table has applied. The LSN of a snapshot does not tell which
 * streamed events precede it in the input, so it is recorded apart. Its JSON is stored; see
 * docs/formats/debezium-position.md.
 *
 * @param maxTimeMillis the latest time of any applied event. An event after it is new even at a
 *     lower LSN, as in a rebuilt source
 * @param hasMovedValues whether a key change has taken unavailable values from its old key.
 *     Repeated events could destroy those, and cannot bring them back
 * @param hasSnapshot whether a snapshot was applied from its first row, which replaces the rows of
 *     imports without a position
 * @param snapshotLsn the LSN of the last snapshot that is not incremental, or 0
 * @param followsSnapshot whether a new streamed event has followed that snapshot's rows
 * @param lastSkippedEvent the last event that a replay skips if {@code hasMovedValues}: the last
 *     key change that moved values, or the first streamed event after the last read. Null means
 *     {@code event}
 */
record ImportPosition(
    int version,
    EventPosition event,
    Kind kind,
    long maxTimeMillis,
    boolean hasMovedValues,
    boolean hasSnapshot,
    long snapshotLsn,
    boolean followsSnapshot,
    @Nullable EventPosition lastSkippedEvent) {
  static final int VERSION = 2;

  /** Decides which events can follow at the same LSN. */
  enum Kind {
    /** The insert of a key change can follow. */
    DELETE,
    /** An insert or a truncate. Others can follow, and each can be applied twice. */
    INSERT,
    /** An update, or the insert of a key change. None follows. */
    UPDATE,
    /** A read has followed the delete or update. It can be older, so that is applied again. */
    READ
  }

  /** The order of an event relative to the position. */
  enum Order {
    EARLIER,
    /** The halves of a key change have one LSN, as do rows of a COPY and adjacent reads. */
    EQUAL,
    LATER,
    /** Its transaction began earlier, and the event does not tell when it committed. */
    UNKNOWN
  }

  boolean hasDatabase(EventPosition other) {
    return event.database().equals(other.database());
  }

  /** Returns an LSN above all events of earlier transactions, and below the commit of the last. */
  long findTransactionBound() {
    return findTransactionBound(event);
  }

  private static long findTransactionBound(EventPosition event) {
    return event.previousCommitLsn() != null ? event.previousCommitLsn() : event.lsn();
  }

  Order findOrder(EventPosition other) {
    return other.timeMillis() > maxTimeMillis ? Order.LATER : findLogOrder(other);
  }

  /**
   * Returns whether {@code read} is a row of a snapshot that has ended. Its LSN can be above that
   * of a later event, whose transaction was open during the snapshot.
   */
  boolean includesSnapshot(EventPosition read) {
    return read.timeMillis() <= maxTimeMillis
        && (read.lsn() < snapshotLsn || (read.lsn() == snapshotLsn && followsSnapshot));
  }

  /** Returns whether the streamed event {@code other} follows every event that a replay skips. */
  boolean isAfterSkippedEvents(EventPosition other) {
    return lastSkippedEvent != null && findLogOrder(lastSkippedEvent, other) == Order.LATER;
  }

  Order findLogOrder(EventPosition other) {
    return findLogOrder(event, other);
  }

  private static Order findLogOrder(EventPosition event, EventPosition other) {
    long bound = findTransactionBound(event);
    if (other.lsn() == event.lsn()) {
      return Order.EQUAL;
    }
    if (event.hasSameTransaction(other)) {
      return other.lsn() < event.lsn() ? Order.EARLIER : Order.LATER;
    }
    if (other.previousCommitLsn() == null) {
      return other.lsn() < bound ? Order.UNKNOWN : Order.LATER;
    }
    return other.previousCommitLsn() < bound && other.lsn() <= bound ? Order.EARLIER : Order.LATER;
  }

  boolean isAt(EventPosition other) {
    return hasDatabase(other) && findOrder(other) == Order.EQUAL;
  }

  /** Returns whether an event with {@code operation} is, or precedes, this one. */
  boolean includesEvent(Order order, char operation) {
    return switch (order) {
      case EARLIER, UNKNOWN -> true;
      case EQUAL ->
          kind == Kind.UPDATE ? operation != 'r' : kind == Kind.DELETE && operation == 'd';
      case LATER -> false;
    };
  }
}
