package io.foldlake.benchmarks.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.benchmarks.metrics.Json;
import io.foldlake.benchmarks.metrics.LatencySeries;
import io.foldlake.benchmarks.verification.BucketChecker;
import io.foldlake.benchmarks.verification.ChangelogAudit;
import io.foldlake.benchmarks.verification.Digest;
import io.foldlake.benchmarks.verification.KeyEvent;
import io.foldlake.benchmarks.verification.LookupChecker;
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
import io.foldlake.common.KeyHash;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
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
  private static final int BUCKET_COUNT = 3;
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

  @Test
  void rejectsTheChangesOfAnotherSubtask() {
    Violations violations = new Violations();
    try (VectorSchemaRoot changes = buildChanges(1, 1)) {
      new BucketChecker(List.of(0, 2), BUCKET_COUNT, violations).checkKeys(changes);
    }
    assertThat(violations.getMessages()).singleElement().asString().endsWith("bucket=1");
  }

  @Test
  void rejectsABatchedLookupWithAnotherKeyAndRecordsTheMissingKey() {
    Violations violations = new Violations();
    LookupChecker checker =
        new LookupChecker(new KeySample(0, 0, MergeRule.LAST_WRITE), violations);
    List<FieldVector> vectors =
        new ArrayList<>(
            buildRows(List.of(Map.entry(5L, 50L), Map.entry(7L, 70L))).getFieldVectors());
    Schema indexColumn =
        new Schema(List.of(Field.notNullable("_request_index", new ArrowType.Int(32, true))));
    vectors.addAll(
        ArrowValues.createBatch(indexColumn, List.of(List.of(0), List.of(2)), allocator)
            .getFieldVectors());
    try (VectorSchemaRoot rows = new VectorSchemaRoot(vectors)) {
      checker.checkResult(new long[] {5, 6, 7}, 1, rows);
      assertThat(violations.getMessages()).isEmpty();
      assertThat(checker.getSampledLookups())
          .map(KeyEvent::version)
          .containsExactly(50L, KeyEvent.ABSENT, 70L);
      checker.checkResult(new long[] {5, 6, 8}, 1, rows);
      assertThat(violations.getMessages()).singleElement().asString().contains("key=7");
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

  /**
   * Each reader has a subtask for each bucket. The result passes through JSON, as it does between
   * drivers.
   */
  private List<String> verifyRun() throws IOException {
    Violations violations = new Violations();
    List<StreamReader.Position> readers = new ArrayList<>();
    List<ChangelogAudit.Findings> audits = new ArrayList<>();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      ChangelogAudit audit =
          new ChangelogAudit(SAMPLE, base, 0, Projection.FILTERED_CHARGES, violations);
      Map<Projection, Digest> folds = new HashMap<>(base.digests());
      if (bucket > 0) {
        folds.replaceAll((_, _) -> Digest.EMPTY);
      }
      for (int snapshotId = 1; snapshotId <= readSnapshotId; snapshotId++) {
        try (VectorSchemaRoot changes = buildChanges(snapshotId, bucket)) {
          folds.replaceAll((projection, fold) ->
              fold.addDigest(new RowHasher(projection).computeDigest(changes)));
          new BucketChecker(List.of(bucket), BUCKET_COUNT, violations).checkKeys(changes);
          audit.applyChanges(changes);
          audit.finishSnapshot(snapshotId);
        }
      }
      audits.add(audit.getFindings());
      readers.add(
          new StreamReader.Position(
              0, Projection.FULL_ROW, readSnapshotId, folds.get(Projection.FULL_ROW)));
      readers.add(
          new StreamReader.Position(
              1, Projection.BILLING, readSnapshotId, folds.get(Projection.BILLING)));
    }
    LatencySeries none = new LatencySeries();
    DriverResult result =
        new DriverResult(
            new long[1],
            new long[1],
            none,
            none,
            none,
            none,
            none,
            scans,
            writes,
            lastKnownSnapshotIds,
            lookups,
            readers,
            audits,
            List.of(Double.NaN),
            readSnapshotId == SNAPSHOT_COUNT && lastKnownSnapshotIds.isEmpty(),
            summarizeTable(),
            0,
            0,
            0,
            violations.getMessages());
    DriverResult received =
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(result), DriverResult.class);
    return DriverResult.mergeResults(List.of(received))
        .findWrongAnswers(base, Projection.FILTERED_CHARGES, MergeRule.LAST_WRITE);
  }

  private VectorSchemaRoot buildChanges(long snapshotId, int bucket) {
    List<Change> changes =
        changelog.stream()
            .filter(change ->
                change.snapshotId == snapshotId
                    && KeyHash.getBucket(KeyHash.hashLong(change.key), BUCKET_COUNT) == bucket)
            .toList();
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
    RowSummary.Builder summary =
        new RowSummary.Builder(
            SAMPLE, Set.of(Projection.FULL_ROW, Projection.BILLING, Projection.FILTERED_CHARGES));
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
