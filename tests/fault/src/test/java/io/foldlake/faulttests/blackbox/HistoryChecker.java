package io.foldlake.faulttests.blackbox;

import static java.util.Objects.requireNonNull;

import io.foldlake.faulttests.blackbox.Violation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Checks a history against the guarantees.
 *
 * <p>Replies give the positions of acknowledged commits, and markers in the changelog those of
 * unanswered ones. The commits are then replayed from what the clients sent, and every scan, lookup
 * and delivered snapshot is compared with the result.
 */
final class HistoryChecker {
  private record Position(long snapshotId, int commitIndex) implements Comparable<Position> {
    @Override
    public int compareTo(Position other) {
      return snapshotId == other.snapshotId
          ? Integer.compare(commitIndex, other.commitIndex)
          : Long.compare(snapshotId, other.snapshotId);
    }
  }

  /** A gateway serves for 15 s without the coordinator, and a call can take 1 s to reach it. */
  private static final long MAX_REVOCATION_DELAY_MICROS = 16_000_000;

  private final Restores restores;
  private final List<Event> events;
  private final Event.Started start;
  private final List<Violation> violations = new ArrayList<>();
  private final NavigableMap<Long, Position> positionByCommitId = new TreeMap<>();
  private final Map<Long, SortedMap<Integer, Long>> commitIdsBySnapshotId = new HashMap<>();

  private HistoryChecker(List<Event> events) {
    this.restores = new Restores(events);
    this.events = restores.removeRestoredMarkers(events);
    this.start = (Event.Started) events.getFirst();
  }

  /**
   * Returns the violations of a history. If it is not complete, its workload still runs, and
   * content is checked only as far as the changelog has been read.
   */
  static List<Violation> findViolations(List<Event> events, boolean isComplete) {
    HistoryChecker checker = new HistoryChecker(events);
    checker.orderCommits();
    checker.checkCommits();
    checker.checkRealTimeOrder(isComplete);
    checker.checkStreams(isComplete);
    checker.checkContent();
    checker.checkSchemas(isComplete);
    checker.checkErrorsAndBounds();
    return checker.violations;
  }

  private void orderCommits() {
    for (Event event : events) {
      if (event instanceof Event.Acknowledged ack) {
        addCommit(ack.commitId(), new Position(ack.snapshotId(), ack.commitIndex()));
      } else if (event instanceof Event.Delivered delivery) {
        delivery
            .commitIds()
            .forEach((index, commitId) ->
                addCommit(commitId, new Position(delivery.snapshotId(), index)));
      }
    }
  }

  private void addCommit(long commitId, Position position) {
    Position first = positionByCommitId.computeIfAbsent(commitId, _ -> position);
    checkRule(
        first.equals(position),
        Kind.DUPLICATE_COMMIT,
        () -> Traffic.formatCommitId(commitId) + " has " + first + " and " + position);
    long occupant =
        getCommitIds(position.snapshotId).computeIfAbsent(position.commitIndex, _ -> commitId);
    checkRule(
        occupant == commitId,
        Kind.DUPLICATE_COMMIT,
        () ->
            position
                + " has "
                + Traffic.formatCommitId(occupant)
                + " and "
                + Traffic.formatCommitId(commitId));
  }

  private SortedMap<Integer, Long> getCommitIds(long snapshotId) {
    return commitIdsBySnapshotId.computeIfAbsent(snapshotId, _ -> new TreeMap<>());
  }

  private void checkCommits() {
    for (Event.Refused refusal : selectEvents(Event.Refused.class)) {
      checkRule(
          !positionByCommitId.containsKey(refusal.commitId()),
          Kind.REFUSED_COMMIT_APPLIED,
          refusal::toString);
    }
    for (Event.Delivered delivery : selectEvents(Event.Delivered.class)) {
      checkRule(
          delivery.reader().splitCount() > 1
              || delivery.commitIds().equals(getCommitIds(delivery.snapshotId())),
          Kind.LOST_COMMIT,
          () -> delivery + " lacks some of commit_ids=" + getCommitIds(delivery.snapshotId()));
    }
    Map<Long, Long> snapshotIdByBase = new HashMap<>();
    for (Event.Restored restore : selectEvents(Event.Restored.class)) {
      long first =
          snapshotIdByBase.computeIfAbsent(restore.baseSnapshotId(), _ -> restore.snapshotId());
      checkRule(
          first == restore.snapshotId(),
          Kind.DUPLICATE_COMMIT,
          () -> restore + " was also in snapshot_id=" + first);
    }
    // Later commits of a writer can be acknowledged before the changelog shows an unanswered one.
    long lastSnapshotId = getLastDeliveredSnapshotId();
    positionByCommitId.forEach((commitId, position) -> {
      boolean hasPredecessor =
          Traffic.getWriterIndex(commitId) < Traffic.FIRST_RAW_WRITER_INDEX
              && Traffic.getSequence(commitId) > 1;
      if (hasPredecessor && position.snapshotId <= lastSnapshotId) {
        Position previous = positionByCommitId.get(commitId - 1);
        checkRule(
            previous != null && previous.compareTo(position) < 0,
            Kind.COMMIT_ORDER,
            () ->
                Traffic.formatCommitId(commitId)
                    + " has "
                    + position
                    + ", its predecessor "
                    + previous);
      }
    });
  }

  private void checkRealTimeOrder(boolean isComplete) {
    NavigableMap<Long, Long> seenSnapshotIdByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
    Map<Long, Long> startMicrosByCommitId = new HashMap<>();
    for (Event event : events) {
      if (event instanceof Event.Observation observation) {
        seenSnapshotIdByTime.merge(observation.endMicros(), observation.snapshotId(), Math::max);
      }
      if (event instanceof Event.Acknowledged ack) {
        startMicrosByCommitId.merge(ack.commitId(), ack.startMicros(), Math::min);
      } else if (event instanceof Event.Unanswered attempt) {
        startMicrosByCommitId.merge(attempt.commitId(), attempt.startMicros(), Math::min);
      }
    }
    long maximum = 0;
    for (Map.Entry<Long, Long> entry : seenSnapshotIdByTime.entrySet()) {
      maximum = Math.max(maximum, entry.getValue());
      entry.setValue(maximum);
    }
    for (Event.Read read : selectEvents(Event.Read.class)) {
      long seen =
          Objects.requireNonNullElse(
              read.minSnapshotId(), seenSnapshotIdByTime.lowerEntry(read.startMicros()).getValue());
      Long requested = read.requestedSnapshotId();
      checkRule(
          requested == null ? read.snapshotId() >= seen : read.snapshotId() == requested,
          Kind.STALE_READ,
          () -> read + " began after snapshot_id=" + seen + " was seen");
    }
    for (Event.WriterDescribed writer : selectEvents(Event.WriterDescribed.class)) {
      checkSourcePosition(
          writer, seenSnapshotIdByTime.lowerEntry(writer.startMicros()).getValue(), isComplete);
    }
    // The first attempt of a commit can be recorded after its retry.
    if (isComplete) {
      startMicrosByCommitId.forEach((commitId, startMicros) -> {
        Position position = positionByCommitId.get(commitId);
        long seen = seenSnapshotIdByTime.lowerEntry(startMicros).getValue();
        checkRule(
            position == null || position.snapshotId > seen,
            Kind.COMMIT_ORDER,
            () ->
                Traffic.formatCommitId(commitId)
                    + " has "
                    + position
                    + ", but began after snapshot_id="
                    + seen
                    + " was seen");
      });
    }
  }

  private void checkSourcePosition(
      Event.WriterDescribed writer, long seenSnapshotId, boolean isComplete) {
    Position position = positionByCommitId.get(writer.commitId());
    Position next = positionByCommitId.get(writer.commitId() + 1);
    boolean isPublished =
        position == null
            ? !isComplete || Traffic.getSequence(writer.commitId()) == 0
            : position.snapshotId == writer.snapshotId();
    checkRule(
        isPublished
            && (next == null || next.snapshotId > Math.max(seenSnapshotId, writer.snapshotId()))
            && Objects.equals(
                writer.sourcePosition(), Traffic.getSourcePosition(writer.commitId())),
        Kind.WRONG_SOURCE_POSITION,
        () ->
            "%s has %s, its successor %s, and began after snapshot_id=%d was seen"
                .formatted(writer, position, next, seenSnapshotId));
  }

  /** Needs the snapshot of every alteration, so it is skipped if one has an unknown outcome. */
  private void checkSchemas(boolean isComplete) {
    if (!isComplete
        || selectEvents(Event.Unavailable.class).stream()
            .anyMatch(error -> error.client().equals(SchemaClient.NAME))) {
      return;
    }
    NavigableMap<Long, String> lastColumns =
        new TreeMap<>(Map.of(0L, ArrowRows.TABLE_SCHEMA.getFields().getLast().getName()));
    selectEvents(Event.Altered.class)
        .forEach(alteration -> lastColumns.put(alteration.snapshotId(), alteration.lastColumn()));
    for (Event.SchemaScanned scan : selectEvents(Event.SchemaScanned.class)) {
      String expected = lastColumns.floorEntry(scan.snapshotId()).getValue();
      checkRule(
          scan.lastColumn().equals(expected),
          Kind.WRONG_SCHEMA,
          () -> scan + ": expected=" + expected);
    }
  }

  private void checkStreams(boolean isComplete) {
    Map<Event.ReaderId, Long> positions = new HashMap<>();
    Map<Event.ReaderId, BitSet> deliveredSnapshotIds = new HashMap<>();
    long lastSnapshotId = 0;
    for (Event event : events) {
      switch (event) {
        case Event.StreamOpened opening -> {
          positions.put(opening.reader(), opening.afterSnapshotId());
          deliveredSnapshotIds.putIfAbsent(opening.reader(), new BitSet());
          checkRule(
              opening.afterSnapshotId() >= opening.earliestAfterSnapshotId(),
              Kind.WRONG_EXPIRY,
              opening::toString);
        }
        case Event.Delivered delivery -> {
          Long position = positions.put(delivery.reader(), delivery.snapshotId());
          requireNonNull(deliveredSnapshotIds.get(delivery.reader()))
              .set((int) delivery.snapshotId());
          checkRule(
              position != null && delivery.snapshotId() == position + 1,
              Kind.STREAM_GAP,
              () -> delivery + " follows snapshot_id=" + position);
        }
        case Event.BucketsDelivered _ -> {}
        case Event.Observation observation ->
            lastSnapshotId = Math.max(lastSnapshotId, observation.snapshotId());
        default -> {}
      }
    }
    checkSubtasks(isComplete ? lastSnapshotId : 0);
    for (Map.Entry<Event.ReaderId, BitSet> entry : deliveredSnapshotIds.entrySet()) {
      int missingSnapshotId = entry.getValue().nextClearBit(1);
      if (isComplete && !entry.getKey().name().equals(Workload.UNREGISTERED_READER)) {
        checkRule(
            missingSnapshotId > lastSnapshotId,
            Kind.STREAM_GAP,
            () -> entry.getKey() + " never got snapshot_id=" + missingSnapshotId);
      }
    }
  }

  private void checkSubtasks(long expectedPosition) {
    long[] positions = new long[Workload.BUCKET_COUNT];
    for (Event.BucketsDelivered delivery : selectEvents(Event.BucketsDelivered.class)) {
      for (int bucket : delivery.buckets()) {
        checkRule(
            delivery.snapshotId() == positions[bucket] + 1,
            Kind.STREAM_GAP,
            () -> delivery + " follows snapshot_id=" + positions[bucket] + " of bucket=" + bucket);
        positions[bucket] = delivery.snapshotId();
      }
    }
    checkRule(
        Arrays.stream(positions).allMatch(position -> position >= expectedPosition),
        Kind.STREAM_GAP,
        () ->
            "The buckets of the rescaling job stopped at positions=" + Arrays.toString(positions));
  }

  private void checkContent() {
    Map<Long, List<Event.Observation>> observations =
        selectEvents(Event.Observation.class).stream()
            .collect(Collectors.groupingBy(Event.Observation::snapshotId));
    TableModel model = new TableModel(start.traffic());
    var inheritance = new InheritanceModel(selectEvents(Event.ColumnOmitted.class));
    model.setUpdateListener(inheritance);
    long lastSnapshotId = getLastDeliveredSnapshotId();
    for (long snapshotId = 0; snapshotId <= lastSnapshotId; snapshotId++) {
      Digest changes =
          model.applySnapshot(
              snapshotId, getCommitIds(snapshotId), restores.findRestore(snapshotId));
      restores.saveState(snapshotId, model);
      Map<String, Map<Event.ReaderId, Digest>> splitDigestsByName = new HashMap<>();
      for (Event.Observation observation : observations.getOrDefault(snapshotId, List.of())) {
        switch (observation) {
          case Event.Scanned scan ->
              checkDigest(model.scanRows(scan.amountBound()), scan.digest(), Kind.WRONG_SCAN, scan);
          case Event.BucketsDelivered delivery ->
              checkDigest(
                  model.getChanges(delivery.buckets()),
                  delivery.digest(),
                  Kind.WRONG_CHANGES,
                  delivery);
          case Event.LookedUp lookup ->
              checkDigest(
                  model.lookUpRows(lookup.lookupSeed()),
                  lookup.digest(),
                  Kind.WRONG_LOOKUP,
                  lookup);
          case Event.Delivered delivery -> {
            Map<Event.ReaderId, Digest> splits =
                splitDigestsByName.computeIfAbsent(delivery.reader().name(), _ -> new HashMap<>());
            checkDigest(
                splits.computeIfAbsent(delivery.reader(), _ -> delivery.digest()),
                delivery.digest(),
                Kind.WRONG_CHANGES,
                delivery);
            if (splits.size() == delivery.reader().splitCount()) {
              checkDigest(
                  changes,
                  splits.values().stream().reduce(Digest.EMPTY, Digest::addDigest),
                  Kind.WRONG_CHANGES,
                  delivery);
            }
          }
          default -> {}
        }
      }
    }
    checkInheritedValues(inheritance, lastSnapshotId);
  }

  /** The other checks cover a row whose commit has no position. */
  private void checkInheritedValues(InheritanceModel model, long lastSnapshotId) {
    for (Event.InheritedValuesRead read : selectEvents(Event.InheritedValuesRead.class)) {
      for (Event.InheritedValue value : read.values()) {
        Position position = positionByCommitId.get(Traffic.getCommitId(value.version()));
        if (position != null && position.snapshotId <= lastSnapshotId) {
          checkRule(model.isExpected(value), Kind.WRONG_INHERITED_VALUE, value::toString);
        }
      }
    }
  }

  private void checkErrorsAndBounds() {
    for (Event event : events) {
      switch (event) {
        case Event.Expired expiry ->
            checkRule(
                expiry.read() != Event.ExpiredRead.REGISTERED_CONSUMER
                    && expiry.position() < expiry.earliestPosition(),
                Kind.WRONG_EXPIRY,
                expiry::toString);
        case Event.Described description ->
            checkRule(
                description.maxSortedRunCount() <= start.maxSortedRuns(),
                Kind.RUN_BOUND,
                description::toString);
        case Event.RevokedTokenUsed use ->
            checkRule(
                !use.isAccepted() || use.ageMicros() <= MAX_REVOCATION_DELAY_MICROS,
                Kind.REVOKED_TOKEN_ACCEPTED,
                use::toString);
        case Event.Failed failure ->
            violations.add(new Violation(Kind.FAILURE, failure.toString()));
        default -> {}
      }
    }
  }

  /** Returns the snapshot up to which every published commit is known. */
  private long getLastDeliveredSnapshotId() {
    return selectEvents(Event.Delivered.class).stream()
        .filter(delivery -> delivery.reader().name().equals(Workload.FOLLOWING_READER))
        .mapToLong(Event.Delivered::snapshotId)
        .max()
        .orElse(0);
  }

  private void checkDigest(Digest expected, Digest actual, Kind kind, Event event) {
    checkRule(
        actual.equals(expected),
        kind,
        () -> event + ": expected=" + expected + " actual=" + actual);
  }

  private void checkRule(boolean isSatisfied, Kind kind, Supplier<String> description) {
    if (!isSatisfied) {
      violations.add(new Violation(kind, description.get()));
    }
  }

  private <T extends Event> List<T> selectEvents(Class<T> type) {
    return History.selectEvents(events, type);
  }
}
