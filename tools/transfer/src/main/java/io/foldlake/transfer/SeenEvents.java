package io.foldlake.transfer;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/** The latest events of an input. An LSN does not tell a repeated event from a late one. */
final class SeenEvents {
  /** Bounds the memory. */
  private static final int MAX_EVENT_COUNT = 200_000;

  /** The parts of an event that a redelivery does not change. */
  record EventId(long lsn, long timeMillis, char operation, UUID keyHash, int rowHash) {}

  /** The line at which an event was first skipped, or 0 if it was applied. */
  private final SequencedMap<EventId, Long> lineNumbersByEvent = new LinkedHashMap<>();

  /** The table equals the net effect of the skipped events before this line. */
  private long confirmedEnd = 1;

  void addAppliedEvent(EventId event) {
    addEvent(event, 0);
  }

  void addSkippedEvent(EventId event, long lineNumber) {
    addEvent(event, lineNumber);
  }

  private void addEvent(EventId event, long lineNumber) {
    lineNumbersByEvent.merge(event, lineNumber, Math::min);
    if (lineNumbersByEvent.size() > MAX_EVENT_COUNT) {
      lineNumbersByEvent.pollFirstEntry();
    }
  }

  void confirmEventsBefore(long lineNumber) {
    confirmedEnd = lineNumber;
  }

  boolean containsEvent(EventId event) {
    return lineNumbersByEvent.containsKey(event);
  }

  /** Returns whether the table is known to have the effect of {@code event} or of a later one. */
  boolean isConfirmed(EventId event) {
    return lineNumbersByEvent.getOrDefault(event, confirmedEnd) < confirmedEnd;
  }
}
