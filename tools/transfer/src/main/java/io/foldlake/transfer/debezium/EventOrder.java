package io.foldlake.transfer.debezium;

import io.foldlake.common.FoldlakeException;
import io.foldlake.transfer.debezium.ImportPosition.ReplayBarrier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows the position in the source's log, and tells new events from repeated ones. */
final class EventOrder {
  private final boolean reappliesEvents;
  private int databaseHash;
  private LogProgress progress;
  private long readTimeMillis;
  private @Nullable ReplayBarrier barrier;

  /** The line of the first event that was skipped since the last applied one, or 0. */
  private long firstSkippedLineNumber;

  /**
   * Whether those events have reached their barrier, which a replay does and late events do not.
   */
  private boolean hasReachedBarrier;

  EventOrder(ImportPosition start, boolean reappliesEvents) {
    this.reappliesEvents = reappliesEvents;
    databaseHash = start.databaseHash();
    progress = start.progress();
    readTimeMillis = start.readTimeMillis();
    barrier = start.barrier();
  }

  LogProgress getProgress() {
    return progress;
  }

  boolean hasBarrier() {
    return barrier != null;
  }

  void setBarrier(ReplayBarrier barrier) {
    this.barrier = barrier;
  }

  /** Returns null unless the event has a position in the log of the first imported database. */
  @Nullable EventPosition findPosition(DebeziumEvent event) {
    EventPosition position = EventPosition.parsePosition(event);
    if (position != null && databaseHash == 0) {
      databaseHash = position.database().hashCode();
    }
    return position != null && position.database().hashCode() == databaseHash ? position : null;
  }

  Delivery classifyEvent(DebeziumEvent event, @Nullable EventPosition position) {
    if (reappliesEvents) {
      if (position != null
          && event.isFirstSnapshotRead()
          && progress.canIncludeEvent(position, 'r')) {
        // The table starts again from an earlier snapshot.
        progress = LogProgress.START;
      }
      return Delivery.NEW;
    }
    if (position == null) {
      return Delivery.UNORDERED;
    }
    if (progress.canIncludeEvent(position, event.operation()) && !isAtLastInsert(event, position)) {
      return Delivery.REPEATED;
    }
    return position.timeMillis() < readTimeMillis || position.lsn() < progress.readLsn()
        ? Delivery.BEFORE_SNAPSHOT
        : Delivery.NEW;
  }

  /** Returns whether an event is either the last insert again, or the next row of the same COPY. */
  boolean isAtLastInsert(DebeziumEvent event, @Nullable EventPosition position) {
    return position != null
        && event.operation() != 'r'
        && progress.kind() == LogProgress.Kind.INSERT
        && progress.isAt(position);
  }

  /** Returns whether an insert at {@code position} is the second half of a key change. */
  boolean isAtLastDelete(EventPosition position) {
    return progress.kind() == LogProgress.Kind.DELETE && progress.isAt(position);
  }

  /** Records an event that is not repeated. */
  void addEvent(DebeziumEvent event, @Nullable EventPosition position) {
    progress = progress.addEvent(event, position);
    if (event.operation() == 'r') {
      readTimeMillis = event.getTimeMillis();
    }
  }

  /**
   * Returns whether an event is before the table's barrier or {@code snapshotBarrier}. Throws
   * INVALID_ARGUMENT if it is not, and the events that were skipped before it can be late ones.
   * {@code isSeen} says that this import has read the event before, so that it is not late.
   */
  boolean trySkipEvent(
      DebeziumEvent event,
      @Nullable EventPosition position,
      @Nullable LogProgress snapshotBarrier,
      boolean isSeen) {
    if (position == null || reappliesEvents) {
      return false;
    }
    if (barrier != null && barrier.progress().canIncludeEvent(position, event.operation())) {
      if (!barrier.isSuperseded()) {
        recordSkippedEvent(event, position, barrier.progress(), isSeen);
      }
      return true;
    }
    if (snapshotBarrier != null && snapshotBarrier.canIncludeEvent(position, event.operation())) {
      recordSkippedEvent(event, position, snapshotBarrier, isSeen);
      return true;
    }
    checkSkippedEvents();
    return false;
  }

  private void recordSkippedEvent(
      DebeziumEvent event, EventPosition position, LogProgress end, boolean isSeen) {
    if (firstSkippedLineNumber == 0 && !isSeen) {
      firstSkippedLineNumber = event.lineNumber();
      hasReachedBarrier = false;
    }
    hasReachedBarrier |=
        event.operation() == 'r'
            ? position.timeMillis() == end.maxTimeMillis()
            : end.isAt(position);
  }

  /** Throws INVALID_ARGUMENT if the table can lack the last skipped events. */
  void checkSkippedEvents() {
    if (firstSkippedLineNumber != 0 && !hasReachedBarrier) {
      throw FoldlakeException.invalidArgument(
          "line=%d was skipped, since the table has a later snapshot or key change; if the input ends"
              + " inside a replay, continue with its next event; if the events arrived late, repeat"
              + " them with --reapply-events",
          firstSkippedLineNumber);
    }
    firstSkippedLineNumber = 0;
    hasReachedBarrier = false;
  }

  ImportPosition buildPosition(
      long tableHash,
      long ambiguousColumnMask,
      boolean lackedDeletedRow,
      @Nullable List<Long> displacedRows,
      SnapshotTracker.@Nullable State snapshot,
      ImportPosition.History history) {
    return new ImportPosition(
        ImportPosition.VERSION,
        tableHash,
        databaseHash,
        progress,
        readTimeMillis,
        ambiguousColumnMask,
        lackedDeletedRow,
        displacedRows,
        barrier,
        snapshot,
        history);
  }
}
