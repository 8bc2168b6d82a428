package io.foldlake.integration;

import static io.foldlake.integration.DerivedTablesJob.ROWS_UNTIL_FAILURE;
import static io.foldlake.integration.DerivedTablesJob.ROWS_UNTIL_SLOWDOWN;
import static io.foldlake.integration.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** The source and the sink under failures, rescaling and restores. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(600)
class FlinkRecoveryTest {
  private final FlinkTestCluster cluster;

  FlinkRecoveryTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
  }

  @AfterEach
  void resetInjections() {
    ROWS_UNTIL_FAILURE.set(-1);
    ROWS_UNTIL_SLOWDOWN.set(-1);
  }

  private static void failTask(long rowCount) throws InterruptedException {
    ROWS_UNTIL_FAILURE.set(rowCount);
    waitUntil(() -> ROWS_UNTIL_FAILURE.get() < 0);
  }

  @Test
  void staysExactWhileTasksAndNodesAreKilledAndJobIsRescaled() throws Exception {
    try (DerivedTablesJob job = new DerivedTablesJob(cluster, "killed_", /* isCopyOnly= */ false)) {
      AtomicBoolean isWriting = new AtomicBoolean(true);
      CompletableFuture<Void> traffic =
          CompletableFuture.runAsync(() -> {
            while (isWriting.get()) {
              job.commitRandomChanges();
            }
          });
      try {
        // The slowdown keeps the scan from finishing before it is checkpointed and rescaled.
        ROWS_UNTIL_SLOWDOWN.set(1000);
        job.startJob(2, null);
        waitUntil(() -> job.openTable("counts").describeTable().rowCount() > 0);
        failTask(100);
        job.startJob(3, job.cancelJob());
        ROWS_UNTIL_SLOWDOWN.set(-1);
        job.awaitCheckpointedChanges();

        for (int nodeIndex = 0; nodeIndex < FlinkTestCluster.NODE_COUNT; nodeIndex++) {
          cluster.nodes.sendSignal(nodeIndex, "KILL");
          failTask(700);
          job.awaitCheckpointedChanges();
          cluster.nodes.startNodes(FlinkTestCluster.NODE_COUNT);
        }
        cluster.flink.terminateTaskManager(0).get();
        cluster.flink.startTaskManager();
        job.awaitCheckpointedChanges();
        cluster.flink.terminateTaskManager(1).get();
        cluster.flink.startTaskManager();
        job.awaitCheckpointedChanges();

        for (int parallelism : List.of(1, 4)) {
          job.startJob(parallelism, job.cancelJob());
          job.awaitCheckpointedChanges();
        }
      } finally {
        isWriting.set(false);
        traffic.get();
      }
      job.awaitCheckpointedChanges();
      job.stopWithSavepoint();
      job.verifyTables();
    }
  }

  @Test
  void refusesOlderCheckpointWithoutChangingTables() throws Exception {
    try (DerivedTablesJob job = new DerivedTablesJob(cluster, "older_", /* isCopyOnly= */ false)) {
      job.startJob(1, null);
      job.awaitCheckpointedChanges();
      job.commitRandomChanges();
      String olderCheckpoint = job.cancelJob();
      job.startJob(3, olderCheckpoint);
      job.awaitCheckpointedChanges();
      String olderSavepoint = job.triggerSavepoint();
      job.awaitCheckpointedChanges();
      String latestSavepoint = job.stopWithSavepoint();

      for (String path : List.of(olderCheckpoint, olderSavepoint)) {
        job.startJob(2, path);
        assertThatThrownBy(job::awaitResult)
            .hasStackTraceContaining("does not match the restored checkpoint");
      }
      job.verifyTables();

      job.startJob(2, latestSavepoint);
      job.awaitCheckpointedChanges();
      job.stopWithSavepoint();
      job.verifyTables();
    }
  }

  @Test
  void convergesFromOlderCheckpointWhenReplayIsAllowed() throws Exception {
    try (DerivedTablesJob job =
        new DerivedTablesJob(cluster, "replayed_", /* isCopyOnly= */ true)) {
      job.startJob(3, null);
      job.awaitCheckpointedChanges();
      String olderSavepoint = job.triggerSavepoint();
      job.awaitCheckpointedChanges();
      job.stopWithSavepoint();

      job.startJob(2, olderSavepoint);
      job.awaitCheckpointedChanges();
      job.stopWithSavepoint();
      job.verifyTables();
    }
  }
}
