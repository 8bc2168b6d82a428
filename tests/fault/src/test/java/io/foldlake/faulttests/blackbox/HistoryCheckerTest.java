package io.foldlake.faulttests.blackbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.faulttests.blackbox.Violation.Kind;
import io.foldlake.table.metadata.MergeOptions.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Records the history of a small in-memory store with one planted defect, and checks it. */
class HistoryCheckerTest {
  private static final Traffic TRAFFIC = new Traffic(1, 500, Rule.LAST_WRITE);
  private static final int SNAPSHOT_COUNT = 6;
  private static final int DEFECTIVE_SNAPSHOT_ID = 4;
  private static final int WRITER_INDEX = 2;
  private static final int RAW_WRITER_INDEX = Traffic.FIRST_RAW_WRITER_INDEX;
  private static final Event.ReaderId FOLLOWER =
      new Event.ReaderId(Workload.FOLLOWING_READER, 0, 1);
  private static final List<Event.ReaderId> READERS =
      List.of(FOLLOWER, new Event.ReaderId("split", 0, 2), new Event.ReaderId("split", 1, 2));

  enum Defect {
    LOSES_ACKNOWLEDGED_COMMIT(Kind.LOST_COMMIT),
    APPLIES_RETRY_AGAIN(Kind.DUPLICATE_COMMIT),
    APPLIES_REFUSED_COMMIT(Kind.REFUSED_COMMIT_APPLIED),
    APPLIES_PART_OF_UNANSWERED_COMMIT(Kind.WRONG_CHANGES),
    REORDERS_WRITER_COMMITS(Kind.COMMIT_ORDER),
    PUBLISHES_INTO_SEEN_SNAPSHOT(Kind.COMMIT_ORDER),
    EMITS_STALE_BEFORE_IMAGE(Kind.WRONG_CHANGES),
    OMITS_BEFORE_IMAGE(Kind.WRONG_CHANGES),
    REPEATS_BEFORE_IMAGE(Kind.WRONG_CHANGES),
    SEPARATES_UPDATE_PAIRS(Kind.WRONG_CHANGES),
    EMITS_COMMITS_IN_REVERSE(Kind.WRONG_CHANGES),
    DROPS_CHANGE_OF_ONE_SPLIT(Kind.WRONG_CHANGES),
    SKIPS_SNAPSHOT_IN_STREAM(Kind.STREAM_GAP),
    REPEATS_SNAPSHOT_IN_STREAM(Kind.STREAM_GAP),
    STALLS_STREAM(Kind.STREAM_GAP),
    SENDS_CHANGE_TO_ANOTHER_SUBTASK(Kind.WRONG_CHANGES),
    SKIPS_SNAPSHOT_AFTER_RESCALING(Kind.STREAM_GAP),
    REPEATS_SNAPSHOT_AFTER_RESCALING(Kind.STREAM_GAP),
    STALLS_SUBTASKS(Kind.STREAM_GAP),
    RESURRECTS_DELETED_ROW(Kind.WRONG_SCAN),
    SCANS_KEY_TWICE(Kind.WRONG_SCAN),
    LOOKS_UP_OLD_ROWS(Kind.WRONG_LOOKUP),
    SERVES_OLD_SNAPSHOT_AS_LATEST(Kind.STALE_READ),
    IGNORES_MIN_SNAPSHOT(Kind.STALE_READ),
    MISNAMES_RECENT_SNAPSHOT(Kind.WRONG_LOOKUP),
    EXPIRES_CONSUMER(Kind.WRONG_EXPIRY),
    EXPIRES_RETAINED_SNAPSHOT(Kind.WRONG_EXPIRY),
    OPENS_EXPIRED_POSITION(Kind.WRONG_EXPIRY),
    EXCEEDS_RUN_BOUND(Kind.RUN_BOUND),
    DESCRIBES_OLD_WRITER_COMMIT(Kind.WRONG_SOURCE_POSITION),
    KEEPS_OLD_SOURCE_POSITION(Kind.WRONG_SOURCE_POSITION),
    SCANS_OLD_SCHEMA(Kind.WRONG_SCHEMA),
    ACCEPTS_REVOKED_TOKEN(Kind.REVOKED_TOKEN_ACCEPTED),
    RESTORES_NO_DELETES(Kind.WRONG_CHANGES),
    RESTORES_TWICE(Kind.DUPLICATE_COMMIT);

    final Kind expectedKind;

    Defect(Kind expectedKind) {
      this.expectedKind = expectedKind;
    }
  }

  private record Change(String kind, int key, long version, int commitIndex) {}

  private final List<Event> events = new ArrayList<>();
  private final List<Map<Integer, Long>> snapshots = new ArrayList<>(List.of(Map.of()));
  private @Nullable Defect plantedDefect;
  private int snapshotId;
  private long timeMicros;

  @TempDir Path directory;

  @Test
  void acceptsCorrectStore() throws IOException {
    assertThat(recordAndCheckHistory()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void detectsPlantedDefect(Defect defect) throws IOException {
    plantedDefect = defect;
    assertThat(recordAndCheckHistory()).extracting(Violation::kind).contains(defect.expectedKind);
  }

  @Test
  void detectsColumnsOfAnotherVersion() {
    try (var allocator = new RootAllocator();
        var batch =
            ArrowRows.encodeCommit(
                new Traffic.Commit(new int[] {1, 2}, new long[] {7, 8}, new long[2]), allocator)) {
      ArrowRows.setText(batch, "payload", 1, "other");
      ArrowRows rows = new ArrowRows(batch, false, _ -> {});
      assertThat(List.of(rows.getVersion(0), rows.getVersion(1))).containsExactly(7L, -8L);
    }
  }

  @Test
  void detectsLostAndUnwrittenValuesOfAddedColumn() {
    Field extra = Field.nullable(SchemaClient.PREFIX + "A3", ArrowType.Null.INSTANCE);
    Schema schema =
        new Schema(
            Stream.concat(ArrowRows.TABLE_SCHEMA.getFields().stream(), Stream.of(extra)).toList());
    long written =
        Traffic.createCommitId(RAW_WRITER_INDEX, SchemaClient.encodeSequence(1, schema)) << 16;
    long unwritten = Traffic.createCommitId(RAW_WRITER_INDEX, 2) << 16;
    long[] versions = {written, written, unwritten, unwritten};
    try (var allocator = new RootAllocator();
        var batch =
            ArrowRows.addExtraColumns(
                ArrowRows.encodeCommit(
                    new Traffic.Commit(new int[4], versions, new long[4]), allocator),
                schema,
                allocator)) {
      batch.getVector(extra.getName()).setNull(1);
      batch.getVector(extra.getName()).setNull(3);
      List<Event.InheritedValue> inherited = new ArrayList<>();
      assertThat(Stream.of(0, 1, 2, 3).map(new ArrowRows(batch, false, inherited::add)::getVersion))
          .containsExactly(written, -written, unwritten, unwritten);
      assertThat(inherited)
          .containsExactly(
              new Event.InheritedValue(
                  unwritten, 3, (double) SchemaClient.computeValue(3, unwritten)),
              new Event.InheritedValue(unwritten, 3, null));
    }
  }

  @Test
  void detectsErasedAndInventedInheritedValues() throws IOException {
    long first = Traffic.createCommitId(RAW_WRITER_INDEX, 1);
    long second = Traffic.createCommitId(RAW_WRITER_INDEX, 3 << 20 | 2);
    long third = Traffic.createCommitId(RAW_WRITER_INDEX, 3);
    // The last row of each commit updates the key of its writer.
    long[] versions =
        LongStream.of(first, second, third)
            .mapToObj(commitId -> TRAFFIC.generateCommit(commitId).versions())
            .mapToLong(rows -> rows[rows.length - 1])
            .toArray();
    double written = SchemaClient.computeValue(3, versions[1]);
    List<Event.InheritedValue> wrongValues =
        List.of(
            new Event.InheritedValue(versions[0], 3, written),
            new Event.InheritedValue(versions[2], 3, null),
            new Event.InheritedValue(versions[2], 3, written + 1e18),
            new Event.InheritedValue(versions[2], 4, written));
    Path file = directory.resolve("inherited.jsonl");
    try (History history = new History(file)) {
      history.recordEvent(new Event.Started(0, TRAFFIC, 32));
      history.recordEvent(new Event.StreamOpened(FOLLOWER, 0, 0));
      history.recordEvent(
          new Event.Delivered(FOLLOWER, 1, 1, Digest.EMPTY, Map.of(0, first, 1, second, 2, third)));
      var recorder = new InheritedValueRecorder(history);
      recorder.recordValue(new Event.InheritedValue(versions[0], 3, null));
      recorder.recordValue(new Event.InheritedValue(versions[2], 3, written));
      wrongValues.forEach(recorder::recordValue);
      recorder.flushValues();
    }

    assertThat(HistoryChecker.findViolations(History.readEvents(file), false))
        .filteredOn(violation -> violation.kind() == Kind.WRONG_INHERITED_VALUE)
        .extracting(Violation::description)
        .containsExactlyElementsOf(wrongValues.stream().map(Object::toString).toList());
  }

  private List<Violation> recordAndCheckHistory() throws IOException {
    events.add(new Event.Started(0, TRAFFIC, 32));
    READERS.forEach(reader -> events.add(new Event.StreamOpened(reader, 0, 0)));
    for (snapshotId = 1; snapshotId <= SNAPSHOT_COUNT; snapshotId++) {
      deliverChanges(applyCommits(acceptCommits()));
      serveReads();
      serveMetadata();
    }
    deliverChanges(restoreSnapshot());
    serveReads();
    Path file = directory.resolve("history.jsonl");
    try (History history = new History(file)) {
      events.forEach(history::recordEvent);
    }
    return HistoryChecker.findViolations(History.readEvents(file), true);
  }

  private boolean isActive(Defect defect) {
    return plantedDefect == defect && snapshotId == DEFECTIVE_SNAPSHOT_ID;
  }

  /** Answers two pipelined commits, a retry, an unanswered and a refused commit. */
  private List<Long> acceptCommits() {
    long first = Traffic.createCommitId(WRITER_INDEX, 2L * snapshotId - 1);
    long unanswered = Traffic.createCommitId(RAW_WRITER_INDEX, snapshotId);
    long refused = Traffic.createCommitId(RAW_WRITER_INDEX + 1, snapshotId);
    List<Long> commitIds =
        new ArrayList<>(
            isActive(Defect.REORDERS_WRITER_COMMITS)
                ? List.of(first + 1, first)
                : List.of(first, first + 1));
    long startMicros = ++timeMicros;
    for (int index = 0; index < commitIds.size(); index++) {
      events.add(
          new Event.Acknowledged(
              commitIds.get(index), startMicros, ++timeMicros, snapshotId, index));
    }
    events.add(
        new Event.Acknowledged(
            first, ++timeMicros, ++timeMicros, snapshotId, commitIds.indexOf(first)));
    events.add(
        new Event.Unanswered(
            unanswered,
            isActive(Defect.PUBLISHES_INTO_SEEN_SNAPSHOT) ? ++timeMicros : startMicros));
    events.add(new Event.Refused(refused, timeMicros, "BACKPRESSURE"));
    if (isActive(Defect.LOSES_ACKNOWLEDGED_COMMIT)) {
      commitIds.removeLast();
    } else if (snapshotId % 2 == 0) {
      commitIds.add(unanswered);
    }
    if (isActive(Defect.APPLIES_RETRY_AGAIN)) {
      commitIds.add(first);
    } else if (isActive(Defect.APPLIES_REFUSED_COMMIT)) {
      commitIds.add(refused);
    }
    return commitIds;
  }

  private List<Change> applyCommits(List<Long> commitIds) {
    Map<Integer, Long> rows = new HashMap<>(snapshots.getLast());
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < commitIds.size(); index++) {
      Traffic.Commit commit = TRAFFIC.generateCommit(commitIds.get(index));
      Map<Integer, Long> previousRows = Map.copyOf(rows);
      boolean isPartial =
          isActive(Defect.APPLIES_PART_OF_UNANSWERED_COMMIT)
              && Traffic.getWriterIndex(commitIds.get(index)) == RAW_WRITER_INDEX;
      for (int row = 0; row < commit.keys().length / (isPartial ? 2 : 1); row++) {
        long version = commit.versions()[row];
        rows.compute(commit.keys()[row], (_, _) -> version == Traffic.ABSENT ? null : version);
      }
      changes.addAll(computeChanges(previousRows, rows, index));
    }
    snapshots.add(rows);
    return changes;
  }

  /** Restores snapshot 1 from a base that is one snapshot old, whose successor's writes stay. */
  private List<Change> restoreSnapshot() {
    Map<Integer, Long> target = snapshots.get(1);
    Map<Integer, Long> base = snapshots.get(snapshotId - 2);
    Map<Integer, Long> rows = new HashMap<>(snapshots.getLast());
    for (int key = 0; key < TRAFFIC.keyCount(); key++) {
      Long version = target.get(key);
      if (!Objects.equals(version, base.get(key))
          && (version != null || plantedDefect != Defect.RESTORES_NO_DELETES)) {
        rows.compute(key, (_, _) -> version);
      }
    }
    if (plantedDefect == Defect.RESTORES_TWICE) {
      events.add(new Event.Restored(++timeMicros, snapshotId - 1, 1, snapshotId - 2));
    }
    events.add(new Event.Restored(++timeMicros, snapshotId, 1, snapshotId - 2));
    List<Change> changes = computeChanges(snapshots.getLast(), rows, 0);
    snapshots.add(rows);
    return changes;
  }

  private List<Change> computeChanges(
      Map<Integer, Long> previousRows, Map<Integer, Long> rows, int commitIndex) {
    List<Change> changes = new ArrayList<>();
    for (int key = 0; key < TRAFFIC.keyCount(); key++) {
      Long before = previousRows.get(key);
      Long after = rows.get(key);
      if (before != null && !before.equals(after)) {
        long image =
            isActive(Defect.EMITS_STALE_BEFORE_IMAGE)
                ? snapshots.getLast().getOrDefault(key, before)
                : before;
        changes.add(new Change(after == null ? "-D" : "-U", key, image, commitIndex));
      }
      if (after != null && !after.equals(before)) {
        changes.add(new Change(before == null ? "+I" : "+U", key, after, commitIndex));
      }
    }
    return changes;
  }

  private void serveMetadata() {
    int describedId = snapshotId - (isActive(Defect.DESCRIBES_OLD_WRITER_COMMIT) ? 1 : 0);
    long commitId = Traffic.createCommitId(WRITER_INDEX, 2L * describedId);
    events.add(
        new Event.WriterDescribed(
            ++timeMicros,
            ++timeMicros,
            describedId,
            commitId,
            Traffic.getSourcePosition(
                commitId - (isActive(Defect.KEEPS_OLD_SOURCE_POSITION) ? 1 : 0))));
    events.add(new Event.Altered(++timeMicros, snapshotId, "column" + snapshotId));
    events.add(
        new Event.SchemaScanned(
            snapshotId, "column" + (snapshotId - (isActive(Defect.SCANS_OLD_SCHEMA) ? 1 : 0))));
    events.add(new Event.RevokedTokenUsed(500_000, true));
    events.add(new Event.RevokedTokenUsed(17_000_000, isActive(Defect.ACCEPTS_REVOKED_TOKEN)));
  }

  private void deliverChanges(List<Change> changes) {
    int beforeImageIndex = changes.stream().map(Change::kind).toList().lastIndexOf("-U");
    if (isActive(Defect.OMITS_BEFORE_IMAGE)) {
      changes.remove(beforeImageIndex);
    } else if (isActive(Defect.REPEATS_BEFORE_IMAGE)) {
      changes.add(beforeImageIndex, changes.get(beforeImageIndex));
    } else if (isActive(Defect.SEPARATES_UPDATE_PAIRS)) {
      changes.sort(
          Comparator.comparingInt(Change::commitIndex)
              .thenComparing(change -> change.kind().startsWith("+")));
    } else if (isActive(Defect.EMITS_COMMITS_IN_REVERSE)) {
      changes.sort(Comparator.comparingInt(Change::commitIndex).reversed());
    }
    for (Event.ReaderId reader : READERS) {
      boolean isLastReader = reader.equals(READERS.getLast());
      ChangeDigester digester = new ChangeDigester();
      changes.stream()
          .filter(change -> change.key() % reader.splitCount() == reader.splitIndex())
          .skip(isLastReader && isActive(Defect.DROPS_CHANGE_OF_ONE_SPLIT) ? 1 : 0)
          .forEach(change ->
              digester.addChange(
                  change.kind(), change.key(), change.version(), snapshotId, change.commitIndex()));
      boolean isStalled =
          plantedDefect == Defect.STALLS_STREAM && snapshotId >= DEFECTIVE_SNAPSHOT_ID;
      if (!isLastReader || !(isStalled || isActive(Defect.SKIPS_SNAPSHOT_IN_STREAM))) {
        events.add(
            new Event.Delivered(
                reader, ++timeMicros, snapshotId, digester.getDigest(), digester.getCommitIds()));
      }
    }
    if (isActive(Defect.REPEATS_SNAPSHOT_IN_STREAM)) {
      events.add(events.getLast());
    }
    deliverToSubtasks(changes);
  }

  /** The parallelism is the snapshot id, so the job rescales before every snapshot. */
  private void deliverToSubtasks(List<Change> changes) {
    if (isActive(Defect.SKIPS_SNAPSHOT_AFTER_RESCALING)
        || (plantedDefect == Defect.STALLS_SUBTASKS && snapshotId >= DEFECTIVE_SNAPSHOT_ID)) {
      return;
    }
    List<ChangeDigester> digesters =
        Stream.generate(ChangeDigester::new).limit(snapshotId).toList();
    for (Change change : changes) {
      boolean isMisrouted =
          isActive(Defect.SENDS_CHANGE_TO_ANOTHER_SUBTASK) && change.key() == WRITER_INDEX;
      digesters
          .get((ChangeDigester.getBucket(change.key()) + (isMisrouted ? 1 : 0)) % snapshotId)
          .addChange(
              change.kind(), change.key(), change.version(), snapshotId, change.commitIndex());
    }
    for (int subtask = 0; subtask < snapshotId; subtask++) {
      List<Integer> buckets =
          Stream.iterate(
                  subtask, bucket -> bucket < Workload.BUCKET_COUNT, bucket -> bucket + snapshotId)
              .toList();
      events.add(
          new Event.BucketsDelivered(
              buckets, ++timeMicros, snapshotId, digesters.get(subtask).getDigest()));
    }
    if (isActive(Defect.REPEATS_SNAPSHOT_AFTER_RESCALING)) {
      events.add(events.getLast());
    }
  }

  private void serveReads() {
    int servedId = isActive(Defect.SERVES_OLD_SNAPSHOT_AS_LATEST) ? snapshotId - 1 : snapshotId;
    Map<Integer, Long> rows = new HashMap<>(snapshots.get(servedId));
    if (isActive(Defect.RESURRECTS_DELETED_ROW)) {
      snapshots.get(snapshotId - 1).forEach(rows::putIfAbsent);
    }
    Digest scan = Digest.EMPTY;
    for (Map.Entry<Integer, Long> row : rows.entrySet()) {
      scan = scan.addRow(row.getKey(), row.getValue());
      if (row.getKey() == WRITER_INDEX && isActive(Defect.SCANS_KEY_TWICE)) {
        scan = scan.addRow(row.getKey(), row.getValue());
      }
    }
    events.add(
        new Event.Scanned(++timeMicros, ++timeMicros, null, servedId, Traffic.AMOUNT_BOUND, scan));

    int[] keys = TRAFFIC.generateLookupKeys(snapshotId);
    Digest lookup = Digest.EMPTY;
    for (int index = 0; index < keys.length; index++) {
      Long version =
          snapshots.get(snapshotId - (isActive(Defect.LOOKS_UP_OLD_ROWS) ? 2 : 1)).get(keys[index]);
      lookup = version == null ? lookup : lookup.addRow(index, keys[index], version);
    }
    events.add(
        new Event.LookedUp(
            ++timeMicros,
            ++timeMicros,
            snapshotId - 1L,
            null,
            snapshotId - 1L,
            snapshotId,
            lookup));
    // A later snapshot has been seen, which a lookup with a minimum need not read.
    events.add(
        new Event.LookedUp(
            ++timeMicros,
            ++timeMicros,
            null,
            snapshotId - (isActive(Defect.IGNORES_MIN_SNAPSHOT) ? 0L : 1L),
            snapshotId - (isActive(Defect.MISNAMES_RECENT_SNAPSHOT) ? 0L : 1L),
            snapshotId,
            lookup));

    events.add(
        new Event.Described(
            ++timeMicros, ++timeMicros, snapshotId, isActive(Defect.EXCEEDS_RUN_BOUND) ? 33 : 32));
    events.add(
        new Event.Expired(
            isActive(Defect.EXPIRES_CONSUMER)
                ? Event.ExpiredRead.REGISTERED_CONSUMER
                : Event.ExpiredRead.TIME_TRAVEL,
            isActive(Defect.EXPIRES_RETAINED_SNAPSHOT) ? 1 : 0,
            1));
    events.add(
        new Event.StreamOpened(
            new Event.ReaderId(Workload.UNREGISTERED_READER, 0, 1),
            isActive(Defect.OPENS_EXPIRED_POSITION) ? 0 : 1,
            1));
  }
}
