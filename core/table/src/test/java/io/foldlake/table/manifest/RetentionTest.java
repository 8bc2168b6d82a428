package io.foldlake.table.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.table.metadata.SnapshotDelta;
import io.foldlake.table.retention.GarbageCollector.FloorTargets;
import io.foldlake.table.retention.PublicationTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RetentionTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 60);
  }

  private static TableModel createModel(long seed) {
    var model =
        new TableModel(
            seed,
            TableModel.SMALL_LAYOUT,
            Map.of("writer_retention", seed % 2 == 0 ? "30d" : "300ms"));
    model.hasUnflushedFiles = seed >= 30;
    return model;
  }

  private static List<String> listObjects(TableModel model, String extensionPattern) {
    return model.listObjects().stream()
        .filter(name -> name.matches(".*\\.(" + extensionPattern + ")"))
        .toList();
  }

  private static void expireRandomSnapshots(TableModel model) {
    long snapshotFloor = model.random.nextLong(model.snapshotFloor, model.history.size());
    model.expireSnapshots(
        snapshotFloor, model.random.nextLong(model.changelogFloor, snapshotFloor + 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomOperationsKeepExactlyWhatIsRetained(long seed) {
    TableModel model = createModel(seed);
    List<TableModel.Attempt> attempts = new ArrayList<>();
    for (int step = 1; step <= 400; step++) {
      switch (model.random.nextInt(20)) {
        case 0 -> expireRandomSnapshots(model);
        case 1 -> model.collectOrphans();
        case 2 -> model.restartCommitter();
        case 3 ->
            model.taggedIds.add(model.random.nextLong(model.snapshotFloor, model.history.size()));
        case 4 -> model.taggedIds.removeIf(_ -> model.random.nextInt(4) == 0);
        case 5, 6, 7, 8 -> attempts.add(model.prepareAttempt());
        case 9, 10, 11 -> attempts.reversed().forEach(model::publishAttempt);
        default -> model.commitSnapshots(1);
      }
      if (step % 20 == 0) {
        model.verifyRetainedState();
      }
    }
    model.collectOrphans();
    assertThat(listObjects(model, "parquet|positions|changelog"))
        .containsExactlyElementsOf(model.getExpectedDataNames());
    model.verifyRetainedState();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void expiryAloneLeavesNoOrphans(long seed) {
    TableModel model = createModel(seed);
    for (int round = 0; round < 10; round++) {
      model.commitSnapshots(model.random.nextInt(20));
      if (model.random.nextBoolean()) {
        model.taggedIds.add(model.random.nextLong(model.snapshotFloor, model.history.size()));
      }
      expireRandomSnapshots(model);
    }
    List<String> namesAfterExpiry =
        listObjects(model, "parquet|positions|changelog|manifest|checkpoint|writers");
    model.collectOrphans();
    assertThat(model.listObjects()).containsAll(namesAfterExpiry);
    model.verifyRetainedState();
  }

  @Test
  void laggingConsumerKeepsOnlyChangelogFilesAndIndexPages() {
    TableModel model = createModel(0);
    model.commitSnapshots(300);
    model.expireSnapshots(300, 0);
    assertThat(listObjects(model, "manifest")).hasSizeLessThanOrEqualTo(4);
    assertThat(listObjects(model, "checkpoint")).hasSize(1);
    model.verifyRetainedState();
    model.expireSnapshots(300, 300);
    assertThat(listObjects(model, "changelog|index")).isEmpty();
    model.verifyRetainedState();
  }

  @Test
  void failureOfAnyOperationLosesNothingAndLeavesOnlyOrphans() {
    List<Consumer<TableModel>> operations =
        List.of(
            model -> model.expireSnapshots(24, 14),
            model -> {
              model.snapshotFloor = 24;
              model.changelogFloor = 14;
              model.collectOrphans();
            });
    for (Consumer<TableModel> operation : operations) {
      TableModel reference = createTaggedModel();
      int firstIndex = reference.store.operationCount;
      operation.accept(reference);
      int endIndex = reference.store.operationCount;
      assertThat(endIndex - firstIndex).isGreaterThan(30);
      reference.collectOrphans();
      for (int failingIndex = firstIndex; failingIndex < endIndex; failingIndex++) {
        TableModel model = createTaggedModel();
        model.store.failingOperationIndex = failingIndex;
        assertThatThrownBy(() -> operation.accept(model)).hasMessageContaining("injected failure");
        model.verifyRetainedState();
        model.collectOrphans();
        assertThat(model.listObjects()).isEqualTo(reference.listObjects());
      }
    }
  }

  private static TableModel createTaggedModel() {
    TableModel model = createModel(2);
    model.commitSnapshots(32);
    model.taggedIds.addAll(List.of(5L, 17L));
    model.restartCommitter();
    return model;
  }

  @Test
  void keepsOrphansAtTheFloorAndForeignObjects() {
    TableModel model = createModel(0);
    model.epoch = 5;
    model.prepareAttempt();
    model.store.put("t1/0/notes", List.of(ByteBuffer.allocate(1)));
    assertThat(model.collector.collectOrphans(model.getRetention(), 5)).isZero();
    assertThat(model.collector.collectOrphans(model.getRetention(), 6)).isPositive();
    assertThat(model.listObjects()).containsExactly("t1/0/notes");
  }

  @Test
  void retentionRunsFromTheTimeASnapshotStoppedBeingTheLatest() {
    var model =
        new TableModel(
            0,
            TableModel.SMALL_LAYOUT,
            Map.of(
                "snapshot_retention", "1s", "changelog_retention", "2s", "consumer_max_lag", "3s"));
    long startMillis = TableModel.CREATED_AT_MILLIS;
    var times = new PublicationTimes();
    for (long offsetMillis : List.of(1000, 60_000)) {
      times.recordPublication(model.head.getSnapshotId() + 1, startMillis + offsetMillis);
      model.head =
          model
              .log
              .writeSnapshot(
                  model.head,
                  new SnapshotDelta(startMillis + offsetMillis, List.of(), List.of(), List.of()),
                  0,
                  1)
              .snapshot();
    }
    Map<Integer, FloorTargets> expectedTargets =
        Map.of(
            -5000,
            new FloorTargets(0, 0, 0),
            1999,
            new FloorTargets(0, 0, 0),
            2000,
            new FloorTargets(1, 0, 0),
            60_999,
            new FloorTargets(1, 1, 1),
            62_000,
            new FloorTargets(2, 2, 1),
            999_999_999,
            new FloorTargets(2, 2, 2));
    expectedTargets.forEach((offsetMillis, expected) ->
        assertThat(
                model.collector.computeFloorTargets(
                    model.getRetention(), times, startMillis + offsetMillis))
            .isEqualTo(expected));
  }
}
