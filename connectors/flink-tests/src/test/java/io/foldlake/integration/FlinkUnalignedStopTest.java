package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.checkpoint.CompletedCheckpointStats;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop at a snapshot in a job with unaligned checkpoints and an asynchronous operator. */
public class FlinkUnalignedStopTest extends StoppedJobFixture {
  FlinkUnalignedStopTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.createTemporarySystemFunction("delay_value", FlinkStopResultTest.DelayFunction.class);
    enableUnalignedCheckpoints();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 ms", "1 ms"})
  void writesRowThatBarrierOvertakesAtStop(String alignmentTimeout) throws Exception {
    tables.getConfig().set("execution.checkpointing.aligned-checkpoint-timeout", alignmentTimeout);
    runJob(
        ("INSERT INTO %s SELECT delay_value(MAX(id)), weight FROM consumed"
                + " /*+ OPTIONS('scan.stop-snapshot-id' = '1') */ GROUP BY weight"
                + " ON CONFLICT DO DEDUPLICATE")
            .formatted(sinkName));
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }

  @Test
  void resumesUnalignedCheckpointsAfterConsumersReachStop() throws Exception {
    // The statistics count a checkpoint as unaligned only if it has data, such as latency markers.
    tables.getConfig().set("metrics.latency.interval", "10 ms");
    String scan = "%s /*+ OPTIONS('scan.stop-snapshot-id' = '1', 'scan.consumer' = '%s') */";
    JobClient job =
        tables
            .executeSql(
                ("INSERT INTO %s SELECT a.id, delay_value(a.weight + b.weight) FROM %s AS a"
                        + " JOIN %s AS b ON a.id = b.id ON CONFLICT DO DEDUPLICATE")
                    .formatted(
                        sinkName,
                        scan.formatted(sourceName, "left"),
                        scan.formatted(sourceName, "right")))
            .getJobClient()
            .orElseThrow();
    try {
      cluster.awaitConsumer(job, sourceName, "left");
      cluster.awaitConsumer(job, sourceName, "right");
      long checkpointId = getLatestCheckpoint(job).getCheckpointId();
      FlinkTestCluster.waitUntil(
          job,
          () -> {
            CompletedCheckpointStats checkpoint = getLatestCheckpoint(job);
            return checkpoint.getCheckpointId() > checkpointId
                && checkpoint.isUnalignedCheckpoint();
          });
    } finally {
      cluster.stopWithSavepoint(job);
    }
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 20L));
  }

  private CompletedCheckpointStats getLatestCheckpoint(JobClient job) {
    return cluster
        .flink
        .getArchivedExecutionGraph(job.getJobID())
        .join()
        .getCheckpointStatsSnapshot()
        .getHistory()
        .getLatestCompletedCheckpoint();
  }
}
