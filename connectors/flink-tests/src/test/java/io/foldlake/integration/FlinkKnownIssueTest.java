package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableChange;
import io.foldlake.flink.UnrecoverableException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The right behaviour in the known issues of the README. */
class FlinkKnownIssueTest extends StoppedJobFixture {
  FlinkKnownIssueTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  /**
   * A job manager that fails over during a stop runs the same job from its last checkpoint, since
   * Flink keeps no savepoint in its checkpoint store. A second mini cluster stands for it.
   */
  @Test
  @ExpectedToFail(
      value = "STOP-42: the sink has committed the rows of the stop's savepoint",
      withExceptions = UnrecoverableException.class)
  void continuesAfterFailoverOfJobManagerDuringStop() throws Exception {
    var streams =
        cluster.createEnvironment(
            "streaming",
            Map.of(
                "execution.checkpointing.interval", "1 h",
                "execution.checkpointing.min-pause", "1 h",
                "restart-strategy.type", "none"));
    streams.executeSql(
        "CREATE TEMPORARY TABLE events (id INT NOT NULL, weight BIGINT) WITH ('connector' = 'datagen', 'rows-per-second' = '1000')");
    JobGraph graph =
        FlinkTestCluster.planJob(streams, "INSERT INTO " + sinkName + " SELECT * FROM events");
    JobClient job = cluster.submitJob(graph);
    FlinkTestCluster.waitUntil(job, () -> cluster.areTasksRunning(job));
    String lastCheckpoint =
        job.triggerSavepoint(cluster.getSavepointDirectory(), SavepointFormatType.CANONICAL).join();
    // The generator emits its rows once a second.
    Thread.sleep(3000);
    cluster.stopWithSavepoint(job);

    graph.setSavepointRestoreSettings(SavepointRestoreSettings.forPath(lastCheckpoint));
    MiniCluster successor = FlinkTestCluster.startFlink();
    try {
      JobClient recovered = FlinkTestCluster.submitJob(successor, graph);
      FlinkTestCluster.waitUntil(
          recovered, () -> FlinkTestCluster.areTasksRunning(successor, recovered));
    } catch (CompletionException e) {
      assertThat(e).hasStackTraceContaining("the savepoint of an interrupted stop");
      throw new UnrecoverableException("The recovered job failed", e);
    } finally {
      successor.close();
    }
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-10: a widened column changes the plan and its state",
      withExceptions = CompletionException.class)
  void restoresSumOfWidenedColumn() throws Exception {
    String insert =
        "INSERT INTO "
            + sinkName
            + " SELECT MOD(id, 2), SUM(weight) FROM consumed GROUP BY MOD(id, 2)";
    runJob(insert);
    cluster
        .client
        .openTable(sourceName)
        .alterTable(List.of(TableChange.widenColumn("weight", "int64")));
    cluster.commitRows(sourceName, List.of(1, 11));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 11L));
  }
}
