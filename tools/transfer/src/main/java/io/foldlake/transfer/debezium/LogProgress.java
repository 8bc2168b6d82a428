package io.foldlake.transfer.debezium;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events of a source up to some point. The LSN of a snapshot does not tell which streamed
 * events precede it in the input, so it is recorded apart.
 *
 * @param lsn of the last streamed event, or 0
 * @param boundLsn above all events of earlier transactions, and below the commit of the last
 * @param maxTimeMillis the latest time of any event. An event after it is new even at a lower LSN,
 *     as in a rebuilt source
 * @param readLsn of the last row of a snapshot, or 0
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record LogProgress(
    long lsn, long boundLsn, long transactionId, Kind kind, long maxTimeMillis, long readLsn) {
  static final LogProgress START = new LogProgress(0, 0, 0, Kind.INSERT, 0, 0);

  /** Of the last streamed event. It decides which events can follow at the same LSN. */
  enum Kind {
    /** The insert of a key change can follow. */
    DELETE,
    /** An insert or a truncate. Others can follow, as the rows of a COPY do. */
    INSERT,
    /** An update, or the insert of a key change. None follows. */
    UPDATE
  }

  boolean hasSameTransaction(EventPosition event) {
    return (transactionId != 0 && event.transactionId() != 0)
        ? transactionId == event.transactionId()
        : Objects.equals(event.previousCommitLsn(), boundLsn);
  }

  /** Returns whether a streamed event has the LSN of the last one. */
  boolean isAt(EventPosition event) {
    return event.lsn() == lsn && event.timeMillis() <= maxTimeMillis;
  }

  /** Returns whether an event with {@code operation} can be one of these events. */
  boolean canIncludeEvent(EventPosition event, char operation) {
    if (event.timeMillis() > maxTimeMillis) {
      return false;
    }
    if (operation == 'r') {
      return event.lsn() <= Math.max(lsn, readLsn);
    }
    if (event.lsn() == lsn) {
      return kind != Kind.DELETE || operation == 'd';
    }
    if (hasSameTransaction(event)) {
      return event.lsn() < lsn;
    }
    // Without its previous commit, a transaction that began earlier can also have committed later.
    return event.previousCommitLsn() == null
        ? event.lsn() < boundLsn
        : event.previousCommitLsn() < boundLsn && event.lsn() <= boundLsn;
  }

  /** Returns the progress after a new event, whose {@code position} is null if it has no order. */
  LogProgress addEvent(DebeziumEvent event, @Nullable EventPosition position) {
    long timeMillis = Math.max(maxTimeMillis, event.getTimeMillis());
    if (position == null || event.operation() == 'r') {
      return new LogProgress(
          lsn,
          boundLsn,
          transactionId,
          kind,
          timeMillis,
          position == null ? readLsn : position.lsn());
    }
    Kind nextKind =
        switch (event.operation()) {
          case 'd' -> Kind.DELETE;
          case 'u' -> Kind.UPDATE;
          default -> kind != Kind.INSERT && isAt(position) ? Kind.UPDATE : Kind.INSERT;
        };
    return new LogProgress(
        position.lsn(),
        computeBoundLsn(position),
        position.transactionId(),
        nextKind,
        timeMillis,
        readLsn);
  }

  private long computeBoundLsn(EventPosition event) {
    if (hasSameTransaction(event)) {
      return boundLsn;
    }
    // A restarted connector has not seen the commit of the last transaction.
    return event.previousCommitLsn() == null || event.previousCommitLsn() == boundLsn
        ? Math.max(boundLsn, Math.max(lsn, event.lsn())) + 1
        : event.previousCommitLsn();
  }
}
