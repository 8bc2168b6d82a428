package io.foldlake.faulttests.simulation;

import static io.foldlake.faulttests.simulation.Scenario.assertFailure;
import static io.foldlake.faulttests.simulation.Scenario.delete;
import static io.foldlake.faulttests.simulation.Scenario.put;
import static io.foldlake.faulttests.simulation.Scenario.putRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foldlake.cluster.StorageStatus;
import io.foldlake.common.ErrorCode;
import io.foldlake.common.FoldlakeException;
import io.foldlake.coordinator.ClusterStatus;
import io.foldlake.format.ChangeBatch;
import io.foldlake.format.ColumnDefinition;
import io.foldlake.format.ColumnType;
import io.foldlake.format.RowBatchBuilder;
import io.foldlake.format.TableSchema;
import io.foldlake.runtime.Futures;
import io.foldlake.server.api.CommitBuilder;
import io.foldlake.server.api.TableHandle;
import io.foldlake.table.metadata.TableDefinition;
import io.foldlake.table.metadata.TableOptions;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Background work does not fit on the disks, whose free space an interceptor reports. */
class DiskSpaceScenarioTest {
  private static final String NAME = "images";
  private static final int IMAGE_COUNT = 300;
  private static final int FREE_FILE_COUNT = 4;
  private static final int RUN_ROW_COUNT = 20;
  private static final TableSchema SCHEMA =
      new TableSchema(
          List.of(
              new ColumnDefinition(1, "id", ColumnType.of(ColumnType.Kind.INT64), false),
              new ColumnDefinition(
                  2,
                  "time",
                  new ColumnType(ColumnType.Kind.TIMESTAMP, 0, 3, "UTC", List.of()),
                  true),
              new ColumnDefinition(3, "image", ColumnType.of(ColumnType.Kind.BINARY), true)),
          List.of(0));

  /** The stored objects of the work that does not fit. */
  private final Set<String> outputNames = new HashSet<>();

  private int refusedCount;
  private boolean isDiskFull;

  @Test
  void freesTheOutputOfAMergeThatFillsTheDisksAndPostponesIt() {
    Scenario.runWideScenario(
        1,
        scenario -> {
          scenario.commitRows(putRange(0, 600, "a".repeat(1000)));
          scenario.commitRows(
              LongStream.range(0, 60)
                  .mapToObj(index -> delete(10 * index))
                  .toArray(History.Operation[]::new));
          scenario.cluster.setInterceptor(call -> limitOutput(call, "putInBackground"));

          assertThatThrownBy(() -> scenario.callTable(scenario.findCommitter(), this::compactTable))
              .hasMessageContaining("has filled the disks");

          assertThat(outputNames).isEmpty();
          assertThat(scenario.cluster.sumCounter("postponed_jobs")).isEqualTo(1);
          int firstRefusedCount = refusedCount;
          scenario.commitRows(put(1, "b"));
          scenario.sleepSeconds(60);
          assertThatThrownBy(() -> scenario.callTable(scenario.findCommitter(), this::compactTable))
              .hasMessageContaining("has filled the disks");
          assertThat(refusedCount).isEqualTo(firstRefusedCount);

          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          scenario.sleepSeconds(60);
          scenario.callTable(scenario.findCommitter(), this::compactTable);
          assertThat(scenario.cluster.sumCounter("postponed_jobs")).isZero();
        });
  }

  @Test
  void resumesCommitsOnceOtherDataLeavesTheDisks() {
    Scenario.runWideScenario(
        1,
        Map.of("max_sorted_runs", "8"),
        64 << 10,
        scenario -> {
          commitInterleavedRuns(scenario, 0, 3);
          scenario.cluster.setInterceptor(this::refuseMergeOutput);
          assertThatThrownBy(() -> scenario.callTable(scenario.findCommitter(), this::compactTable))
              .hasMessageContaining("has filled the disks");
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);

          commitInterleavedRuns(scenario, 3, 20);

          assertThat(scenario.scanRows(null)).hasSize(20 * RUN_ROW_COUNT);
          assertThat(scenario.cluster.sumCounter("postponed_jobs")).isEqualTo(1);
        });
  }

  @Test
  void delaysTheSmallestMergeOfABucketWhileItDoesNotFit() {
    Scenario.runWideScenario(
        1,
        Map.of("max_sorted_runs", "8"),
        64 << 10,
        scenario -> {
          scenario.cluster.setInterceptor(this::refuseMergeOutput);
          commitInterleavedRuns(scenario, 0, 7);
          for (int second = 0; second < 90; second++) {
            scenario.tryCommit(scenario.findCommitter());
            scenario.sleepSeconds(1);
          }

          assertThat(refusedCount).isBetween(3, 20);
        });
  }

  /** No two of these runs fit in a small merge, and their key ranges overlap. */
  private static void commitInterleavedRuns(Scenario scenario, int fromIndex, int toIndex) {
    for (int runIndex = fromIndex; runIndex < toIndex; runIndex++) {
      scenario.commitRows(
          LongStream.iterate(runIndex, key -> key + 100)
              .limit(RUN_ROW_COUNT)
              .mapToObj(key -> put(key, key + "a".repeat(1000)))
              .toArray(History.Operation[]::new));
    }
  }

  /** Reports full disks only to the merge that it has just refused. */
  private Object refuseMergeOutput(CallInterceptor.Call call) {
    if (call.getMethodName().equals("putInBackground")) {
      refusedCount++;
      isDiskFull = true;
      throw new FoldlakeException(ErrorCode.BACKPRESSURE, "the disk is full");
    }
    if (call.getMethodName().equals("hasSpaceForCommits") && isDiskFull) {
      isDiskFull = false;
      return false;
    }
    return call.invokeMethod();
  }

  @Test
  void freesTheOutputOfALargeCommitThatFillsTheDisks() {
    Scenario.runScenario(
        Map.of(),
        scenario -> {
          scenario.cluster.setInterceptor(call -> limitOutput(call, "put"));

          assertFailure(
              ErrorCode.BACKPRESSURE,
              () -> scenario.commitRows(putRange(0, 600, "a".repeat(1000))));
          scenario.sleepSeconds(25);

          assertThat(refusedCount).isPositive();
          assertThat(outputNames).isEmpty();
        });
  }

  @Test
  void freesTheChangelogOfADeleteThatFillsTheDisks() {
    Scenario.runWideScenario(
        2,
        scenario -> {
          scenario.commitRows(putRange(0, 600, "a".repeat(1000)));
          scenario.cluster.setInterceptor(call -> limitOutput(call, "put"));

          assertFailure(
              ErrorCode.BACKPRESSURE,
              () ->
                  scenario.commitRows(
                      LongStream.range(0, 600)
                          .mapToObj(Scenario::delete)
                          .toArray(History.Operation[]::new)));
          assertThat(outputNames).anyMatch(name -> name.endsWith(".changelog"));
          scenario.sleepSeconds(25);

          assertThat(outputNames).isEmpty();
        });
  }

  private boolean compactTable(TableHandle table) {
    table.compactTable();
    return true;
  }

  private Object limitOutput(CallInterceptor.Call call, String putMethodName) {
    if (call.getMethodName().equals("hasSpaceForCommits")) {
      return outputNames.size() < FREE_FILE_COUNT;
    }
    if (call.getMethodName().equals("delete")) {
      ((Collection<?>) call.arguments[0]).forEach(outputNames::remove);
    } else if (call.getMethodName().equals(putMethodName)
        && call.arguments[0] instanceof String name
        && name.matches(".*[.](parquet|positions|changelog)")) {
      if (outputNames.size() == FREE_FILE_COUNT) {
        refusedCount++;
        throw new FoldlakeException(ErrorCode.BACKPRESSURE, "the disk is full");
      }
      outputNames.add(name);
    }
    return call.invokeMethod();
  }

  @Test
  void postponesAPassWhoseChangelogCouldFillTheDisks() {
    Scenario.runWideScenario(
        2,
        Map.of(),
        2 << 20,
        scenario -> {
          scenario.cluster.setInterceptor(DiskSpaceScenarioTest::reportLowDisks);
          loadExpiredImages(scenario);

          scenario.cluster.waitUntil(
              "the pass is postponed", () -> scenario.cluster.sumCounter("postponed_jobs") == 1);

          assertThat(scenario.cluster.sumCounter("expired_rows")).isBetween(1L, IMAGE_COUNT - 1L);
          scenario.cluster.setInterceptor(CallInterceptor.Call::invokeMethod);
          scenario.sleepSeconds(15);
          assertThat(scenario.cluster.sumCounter("expired_rows")).isEqualTo(IMAGE_COUNT);
          assertThat(scenario.cluster.sumCounter("postponed_jobs")).isZero();
        });
  }

  @Test
  void keepsUpWithWritersOnLowDisks() {
    Scenario.runWideScenario(
        2,
        Map.of(),
        2 << 20,
        scenario -> {
          scenario.cluster.setInterceptor(DiskSpaceScenarioTest::reportLowDisks);
          loadExpiredImages(scenario);
          for (long round = 1; round <= 5; round++) {
            scenario.sleepSeconds(15);
            commitExpiredImages(scenario, round * IMAGE_COUNT);
          }
          scenario.sleepSeconds(15);

          assertThat(scenario.cluster.sumCounter("expired_rows")).isGreaterThan(5 * IMAGE_COUNT);
        });
  }

  private static Object reportLowDisks(CallInterceptor.Call call) {
    Object result = call.invokeMethod();
    if (result instanceof ClusterStatus status) {
      var lowDisk =
          new StorageStatus(800, 100, 150, 0, 0, 0, 0, false, 0, 0, false, false, 0, false);
      status.storage().replaceAll((_, _) -> lowDisk);
    }
    return result;
  }

  private static void loadExpiredImages(Scenario scenario) {
    var options = TableOptions.parseOptions(Map.of("row_ttl", "1m", "row_ttl_column", "time"));
    scenario.cluster.callGateway(
        scenario.cluster.chooseNode(),
        service -> {
          service.createTable(NAME, new TableDefinition(SCHEMA, 1, options));
          return true;
        });
    commitExpiredImages(scenario, 0);
  }

  private static void commitExpiredImages(Scenario scenario, long firstKey) {
    scenario.cluster.callGateway(
        scenario.cluster.chooseNode(),
        service -> {
          try (CommitBuilder commit = service.openTable(NAME, null).beginCommit(null, 0)) {
            for (long key = firstKey; key < firstKey + IMAGE_COUNT; key++) {
              var rows = new RowBatchBuilder(SCHEMA.columns());
              rows.addRow(key, 0L, new byte[64 << 10]);
              commit.appendChanges(new ChangeBatch(rows.buildBatch(), new BitSet()));
            }
            return Futures.join(commit.submitCommit());
          }
        });
  }
}
