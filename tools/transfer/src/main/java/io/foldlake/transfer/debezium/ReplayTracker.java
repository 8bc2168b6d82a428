package io.foldlake.transfer.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foldlake.common.FoldlakeException;
import io.foldlake.common.KeyHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a repeated event from a late one of another partition, which a log position cannot. It
 * holds the hashes of this import's recent events. An older event can be either, so it is applied,
 * and the table counts as inside a replay until the last new event is repeated or another follows.
 */
final class ReplayTracker {
  /** Two generations of this many hashes take about 50 MB. */
  private static final int GENERATION_SIZE = 250_000;

  private static final long NOT_APPLIED = -1;

  enum Kind {
    /** No import has applied it. */
    FIRST,
    /** It can be repeated, but no applied event follows it in the log. */
    LATEST,
    /** It can be repeated, and can return its row to an earlier value. */
    EARLIER,
    /** This import has applied it, and no event since can have undone it. */
    REDUNDANT
  }

  /**
   * @param hash identifies the event
   * @param contentHash also covers the values of a new row, since a COPY has one LSN
   * @param isSeen whether this import has read the event before
   */
  record Arrival(Kind kind, long hash, long contentHash, boolean isSeen) {}

  private final EventOrder order;
  private final boolean reappliesEvents;

  /** By hash, the value of {@link #earlierEventCount} at the event's last application. */
  private Map<Long, Long> countsByHash = new HashMap<>();

  private Map<Long, Long> olderCountsByHash = Map.of();
  private long earlierEventCount;

  /** Includes every applied event that the maps lack. */
  private LogProgress horizon;

  private LogProgress nextHorizon;
  private long lastEventHash;
  private long appliedEventHash;
  private boolean isInReplay;
  private boolean hasLateEvents;

  ReplayTracker(EventOrder order, ImportPosition.History start, boolean reappliesEvents) {
    this.order = order;
    this.reappliesEvents = reappliesEvents;
    horizon = order.getProgress();
    nextHorizon = horizon;
    lastEventHash = start.lastEventHash();
    isInReplay = start.isInReplay() && !reappliesEvents;
    hasLateEvents = start.hasLateEvents();
  }

  /** Returns whether events have arrived out of log order, as from several partitions. */
  boolean hasLateEvents() {
    return hasLateEvents;
  }

  /** Returns whether {@link #addAppliedEvent} can ask if {@code event} changes its row. */
  boolean needsStoredRow(DebeziumEvent event) {
    return !isInReplay
        && !reappliesEvents
        && event.getTimeMillis() <= horizon.maxTimeMillis()
        && (!isLatestRead(event) || event.isLastReadOfTable())
        && isBeforeHorizon(event, order.findPosition(event));
  }

  Arrival classifyEvent(
      DebeziumEvent event,
      @Nullable EventPosition position,
      Delivery delivery,
      List<DebeziumChange> changes) {
    if (position == null && event.getTimeMillis() == 0) {
      return new Arrival(Kind.FIRST, 0, 0, false);
    }
    long hash = hashEvent(event, position, changes);
    long contentHash =
        event.operation() == 'c' || event.operation() == 'r'
            ? hashTexts(hash, Arrays.asList(changes.getFirst().values()))
            : hash;
    boolean isSeen = findCount(hash) != null;
    Long count = findCount(contentHash);
    Kind kind;
    if (count != null && count == earlierEventCount && position != null && !reappliesEvents) {
      kind = Kind.REDUNDANT;
    } else if (!isSeen && !isBeforeHorizon(event, position)) {
      kind = Kind.FIRST;
    } else {
      kind = delivery == Delivery.NEW || isLatestRead(event) ? Kind.LATEST : Kind.EARLIER;
    }
    return new Arrival(kind, hash, contentHash, isSeen);
  }

  /** A restarted connector sends another previous commit, so the hash omits it. */
  private static long hashEvent(
      DebeziumEvent event, @Nullable EventPosition position, List<DebeziumChange> changes) {
    long hash = hashText(event.operation(), event.sourceTable());
    if (position == null) {
      hash = hashText(hash, event.source().toString());
    } else {
      hash = KeyHash.hashLong(hash ^ position.lsn());
      hash = KeyHash.hashLong(hash ^ position.transactionId());
      hash = KeyHash.hashLong(hash ^ position.timeMillis());
    }
    for (DebeziumChange change : changes) {
      hash = hashTexts(hash, change.key());
    }
    return hash;
  }

  private static long hashTexts(long seed, List<@Nullable String> texts) {
    long hash = seed;
    for (String text : texts) {
      hash = hashText(hash, text);
    }
    return hash;
  }

  private static long hashText(long seed, @Nullable String text) {
    if (text == null) {
      return KeyHash.hashLong(seed);
    }
    byte[] bytes = text.getBytes(UTF_8);
    return KeyHash.hashLong(seed ^ KeyHash.hashBytes(bytes, 0, bytes.length));
  }

  private @Nullable Long findCount(long hash) {
    Long count = countsByHash.get(hash);
    return count != null ? count : olderCountsByHash.get(hash);
  }

  private boolean isBeforeHorizon(DebeziumEvent event, @Nullable EventPosition position) {
    if (position != null) {
      return horizon.canIncludeEvent(position, event.operation());
    }
    // Many new events share the latest time, which has a resolution of seconds in MySQL.
    long timeMillis = event.getTimeMillis();
    return timeMillis != 0
        && timeMillis <= horizon.maxTimeMillis()
        && timeMillis < order.getProgress().maxTimeMillis();
  }

  /** The rows of a snapshot share one position and time. */
  private boolean isLatestRead(DebeziumEvent event) {
    return event.operation() == 'r' && event.getTimeMillis() >= order.getProgress().maxTimeMillis();
  }

  /** Returns whether an event repeats the last new one, which ends a replay. */
  boolean isLastEvent(Arrival arrival, @Nullable EventPosition position) {
    return lastEventHash == 0
        ? position != null && order.getProgress().isAt(position)
        : arrival.hash() == lastEventHash;
  }

  void addSkippedEvent(Arrival arrival) {
    if (!arrival.isSeen()) {
      recordHash(arrival.hash(), NOT_APPLIED);
    }
  }

  void addAppliedEvent(
      DebeziumEvent event,
      @Nullable EventPosition position,
      Delivery delivery,
      Arrival arrival,
      BooleanSupplier changesRow) {
    if (arrival.kind() == Kind.FIRST) {
      hasLateEvents |= delivery == Delivery.REPEATED && event.operation() != 'r';
      lastEventHash = arrival.hash();
      isInReplay = false;
    } else if (isLastEvent(arrival, position)) {
      isInReplay = false;
    } else if (arrival.kind() == Kind.EARLIER) {
      isInReplay = isInReplay || (!reappliesEvents && changesRow.getAsBoolean());
    } else if (!isInReplay
        && (event.operation() != 'r' || event.isLastReadOfTable())
        && changesRow.getAsBoolean()) {
      // The event continues the snapshot or COPY in which an earlier import ended.
      lastEventHash = arrival.hash();
    }
    appliedEventHash = arrival.hash();
    if (arrival.hash() != 0) {
      recordHash(arrival.hash(), earlierEventCount);
      recordHash(arrival.contentHash(), earlierEventCount);
    }
    if (arrival.kind() == Kind.EARLIER) {
      earlierEventCount++;
    }
  }

  private void recordHash(long hash, long count) {
    countsByHash.put(hash, count);
    if (countsByHash.size() == GENERATION_SIZE) {
      horizon = nextHorizon;
      nextHorizon = order.getProgress();
      olderCountsByHash = countsByHash;
      countsByHash = new HashMap<>();
    }
  }

  /** Throws INVALID_ARGUMENT if the input, whose last event is given, can end inside a replay. */
  void checkInputEnd(long lineNumber) {
    if (isInReplay) {
      throw FoldlakeException.invalidArgument(
          "line=%d precedes the last imported event, so rows can be at earlier values; if the input ends"
              + " inside a replay, continue with its next event; if the events arrived late from another"
              + " partition, repeat them with --reapply-events",
          lineNumber);
    }
  }

  ImportPosition.History buildHistory(long deleteMask, long insertMask) {
    return new ImportPosition.History(
        reappliesEvents ? appliedEventHash : lastEventHash,
        isInReplay,
        hasLateEvents,
        deleteMask,
        insertMask);
  }
}
