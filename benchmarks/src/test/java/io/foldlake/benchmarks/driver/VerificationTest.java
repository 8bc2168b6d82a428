package io.foldlake.benchmarks.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.verification.ChangelogAudit;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.Projection;
import io.foldlake.benchmarks.verification.RowChecker;
import io.foldlake.benchmarks.verification.RowHasher;
import io.foldlake.benchmarks.verification.RowSummary;
import io.foldlake.benchmarks.verification.Violations;
import io.foldlake.benchmarks.workload.ChangeGenerator;
import io.foldlake.benchmarks.workload.KeySample;
import io.foldlake.benchmarks.workload.MergeRule;
import io.foldlake.benchmarks.workload.Shipment;
import io.foldlake.benchmarks.workload.ShipmentBatchBuilder;
import io.foldlake.benchmarks.workload.Traffic;
import io.foldlake.client.ArrowValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Applies generated commits to a map, damages what a reader or an analyst gets, and runs a driver's
 * verification.
 */
class VerificationTest {
  private static final Traffic TRAFFIC = new Traffic(11, 2000, 1000, Traffic.Skew.ZIPF);
  private static final KeySample SAMPLE =
      new KeySample(TRAFFIC.getHotKey(0), 7, MergeRule.LAST_WRITE);
  private static final int SNAPSHOT_COUNT = 20;
  private static final Schema CHANGE_COLUMNS =
      new Schema(
          List.of(
              Field.notNullable("_kind", ArrowType.Utf8.INSTANCE),
              Field.notNullable("_snapshot_id", new ArrowType.Int(64, true)),
              Field.notNullable("_commit_index", new ArrowType.Int(32, true))));

  private record Change(String kind, long key, long version, long snapshotId, int commitIndex) {}

  private final RootAllocator allocator = new RootAllocator();
  private final Map<Long, Long> table = new HashMap<>();
  private final List<Change> changelog = new ArrayList<>();
  private final List<KeyEvent> writes = new ArrayList<>();
  private final List<KeyEvent> lookups = new ArrayList<>();
  private final List<Analysts.Scan> scans = new ArrayList<>();
  private final Map<Long, Long> lastKnownSnapshotIds = new HashMap<>();
  private RowSummary base;
  private int readSnapshotId = SNAPSHOT_COUNT;

  @BeforeEach
  void runModel() {
    LongStream.range(0, TRAFFIC.rowCount())
        .forEach(key -> table.put(key, Shipment.getPreloadVersion(TRAFFIC.seed(), key)));
    base = summarizeTable();
    ChangeGenerator generator = new ChangeGenerator(TRAFFIC, TRAFFIC.rowCount(), 0, 1);
    long version = 1;
    for (long snapshotId = 1; snapshotId <= SNAPSHOT_COUNT; snapshotId++) {
      for (int commitIndex = 0; commitIndex < 3; commitIndex++) {
        Map<Long, Long> commit = new LinkedHashMap<>();
        for (int i = 0; i < 50; i++) {
          generator.generateChange();
          commit.put(generator.getKey(), generator.isDelete() ? KeyEvent.ABSENT : version++);
        }
        for (Map.Entry<Long, Long> write : commit.entrySet()) {
          applyWrite(new KeyEvent(write.getKey(), snapshotId, commitIndex, write.getValue()));
        }
      }
      lookups.add(
          new KeyEvent(
              SAMPLE.hottestKey(),
              snapshotId,
              KeyEvent.END_OF_SNAPSHOT,
              table.getOrDefault(SAMPLE.hottestKey(), KeyEvent.ABSENT)));
      scans.add(
          new Analysts.Scan(
              0, 0, snapshotId, summarizeTable().getDigest(Projection.FILTERED_CHARGES)));
    }
    Collections.shuffle(writes, new Random(1));
  }

  @AfterEach
  void closeAllocator() {
    allocator.close();
  }

  @Test
  void acceptsAnExactChangelog() throws IOException {
    assertThat(verifyRun()).isEmpty();
  }

  @Test
  void rejectsADroppedUpdateOfAnUnsampledKey() throws IOException {
    int index = findUpdate(false);
    changelog.subList(index, index + 2).clear();
    assertFoldsDiffer();
  }

  @Test
  void rejectsADuplicatedUpdateOfAnUnsampledKey() throws IOException {
    int index = findUpdate(false);
    changelog.addAll(index, List.copyOf(changelog.subList(index, index + 2)));
    assertFoldsDiffer();
  }

  @Test
  void rejectsAWrongBeforeImageOfAnUnsampledKey() throws IOException {
    int index = findUpdate(false);
    Change change = changelog.get(index);
    changelog.set(
        index,
        new Change("-U", change.key, change.version + 1, change.snapshotId, change.commitIndex));
    assertFoldsDiffer();
  }

  @Test
  void rejectsReorderedChangesThatLeaveTheDigestUnchanged() throws IOException {
    int index = findUpdate(true);
    Collections.swap(changelog, index, index + 1);
    assertThat(verifyRun())
        .anyMatch(message -> message.startsWith("A before-image differs"))
        .noneMatch(message -> message.startsWith("The fold"));
  }

  @Test
  void rejectsAnAcknowledgedWriteThatBothTheChangelogAndTheTableLack() throws IOException {
    writes.add(new KeyEvent(SAMPLE.hottestKey(), SNAPSHOT_COUNT, 3, 999_999));
    assertThat(verifyRun())
        .anyMatch(message -> message.startsWith("The changelog differs"))
        .anyMatch(message -> message.startsWith("The final snapshot differs"));
  }

  @Test
  void acceptsPublishedCommitsWhoseWriterTimedOut() throws IOException {
    dropAcknowledgementsAfter(15);
    assertThat(verifyRun()).isEmpty();
  }

  @Test
  void acceptsReadersThatWereStoppedByATimeout() throws IOException {
    readSnapshotId = 12;
    assertThat(verifyRun()).isEmpty();
  }

  @Test
  void rejectsAWriteThatWasLostBeforeATimeout() throws IOException {
    writes.add(new KeyEvent(SAMPLE.hottestKey(), 10, 3, 999_999));
    dropAcknowledgementsAfter(15);
    readSnapshotId = 12;
    assertThat(verifyRun()).anyMatch(message -> message.startsWith("The changelog differs"));
  }

  @Test
  void rejectsALookupOrAScanOfAnotherSnapshot() throws IOException {
    lookups.add(
        new KeyEvent(
            SAMPLE.hottestKey(), 9, KeyEvent.END_OF_SNAPSHOT, lookups.getFirst().version()));
    scans.add(new Analysts.Scan(0, 0, 9, scans.getFirst().digest()));
    assertThat(verifyRun())
        .hasSize(2)
        .anyMatch(message -> message.startsWith("A lookup"))
        .anyMatch(message -> message.startsWith("A scan of snapshot_id=9"));
  }

  @Test
  void rejectsARowWithOneWrongValue() {
    Violations violations = new Violations();
    RowChecker checker = new RowChecker(allocator, TRAFFIC, violations);
    try (VectorSchemaRoot rows = buildRows(table.entrySet())) {
      checker.checkRows("A scan", rows);
      assertThat(violations.getMessages()).isEmpty();
      Float8Vector weights = (Float8Vector) rows.getVector("weight_kg");
      weights.set(17, Math.nextUp(weights.get(17)));
      checker.checkRows("A scan", rows);
      assertThat(violations.getMessages()).hasSize(1);
    }
  }

  private void dropAcknowledgementsAfter(long snapshotId) {
    List<KeyEvent> dropped =
        writes.stream().filter(write -> write.snapshotId() > snapshotId).toList();
    dropped.forEach(write -> lastKnownSnapshotIds.put(write.key(), snapshotId));
    writes.removeAll(dropped);
  }

  private void assertFoldsDiffer() throws IOException {
    assertThat(verifyRun())
        .anyMatch(message -> message.startsWith("The fold of reader_index=0"))
        .anyMatch(message -> message.startsWith("The fold of reader_index=1"));
  }

  private int findUpdate(boolean sampled) {
    return IntStream.range(changelog.size() / 2, changelog.size())
        .filter(index ->
            changelog.get(index).kind.equals("-U")
                && SAMPLE.containsKey(changelog.get(index).key) == sampled)
        .findFirst()
        .orElseThrow();
  }

  private void applyWrite(KeyEvent write) {
    boolean delete = write.version() == KeyEvent.ABSENT;
    Long before = delete ? table.remove(write.key()) : table.put(write.key(), write.version());
    if (before != null) {
      changelog.add(
          new Change(
              delete ? "-D" : "-U", write.key(), before, write.snapshotId(), write.commitIndex()));
    }
    if (!delete) {
      changelog.add(
          new Change(
              before == null ? "+I" : "+U",
              write.key(),
              write.version(),
              write.snapshotId(),
              write.commitIndex()));
    }
    if (SAMPLE.containsKey(write.key())) {
      writes.add(write);
    }
  }

  /** The result passes through JSON, as it does between drivers. */
  private List<String> verifyRun() throws IOException {
    Violations violations = new Violations();
    ChangelogAudit audit =
        new ChangelogAudit(SAMPLE, base, 0, Projection.FILTERED_CHARGES, violations);
    Map<Projection, Digest> folds = new HashMap<>(base.digests());
    for (int snapshotId = 1; snapshotId <= readSnapshotId; snapshotId++) {
      try (VectorSchemaRoot changes = buildChanges(snapshotId)) {
        folds.replaceAll(
            (projection, fold) -> fold.addDigest(new RowHasher(projection).computeDigest(changes)));
        audit.applyChanges(changes);
        audit.finishSnapshot(snapshotId);
      }
    }
    List<StreamReader.Position> readers =
        List.of(
            new StreamReader.Position(
                0, Projection.FULL_ROW, readSnapshotId, folds.get(Projection.FULL_ROW)),
            new StreamReader.Position(
                1, Projection.BILLING, readSnapshotId, folds.get(Projection.BILLING)));
    LatencySeries none = new LatencySeries();
    DriverResult result =
        new DriverResult(
            new long[1],
            new long[1],
            none,
            none,
            none,
            scans,
            writes,
            lastKnownSnapshotIds,
            lookups,
            readers,
            readSnapshotId == SNAPSHOT_COUNT && lastKnownSnapshotIds.isEmpty(),
            summarizeTable(),
            0,
            0,
            violations.getMessages());
    DriverResult received =
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(result), DriverResult.class);
    return DriverResult.mergeResults(List.of(received)).findWrongAnswers(base, audit);
  }

  private VectorSchemaRoot buildChanges(long snapshotId) {
    List<Change> changes =
        changelog.stream().filter(change -> change.snapshotId == snapshotId).toList();
    List<FieldVector> vectors =
        new ArrayList<>(
            buildRows(
                    changes.stream().map(change -> Map.entry(change.key, change.version)).toList())
                .getFieldVectors());
    List<List<Object>> values =
        changes.stream()
            .map(change -> List.<Object>of(change.kind, change.snapshotId, change.commitIndex))
            .toList();
    vectors.addAll(ArrowValues.createBatch(CHANGE_COLUMNS, values, allocator).getFieldVectors());
    return new VectorSchemaRoot(vectors);
  }

  private RowSummary summarizeTable() {
    RowSummary.Builder summary = new RowSummary.Builder(SAMPLE, EnumSet.allOf(Projection.class));
    try (VectorSchemaRoot rows = buildRows(table.entrySet())) {
      summary.addBatch(rows);
    }
    return summary.buildSummary();
  }

  private VectorSchemaRoot buildRows(Collection<Map.Entry<Long, Long>> versions) {
    ShipmentBatchBuilder builder =
        new ShipmentBatchBuilder(allocator, TRAFFIC.seed(), versions.size());
    versions.forEach(entry -> builder.appendChange(entry.getKey(), entry.getValue(), false));
    return builder.buildBatch();
  }
}
