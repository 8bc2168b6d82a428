package io.foldlake.integration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a plan with one more operator, which gives the writer's id to its predecessor. */
class FlinkWriterStateTest extends StoppedJobFixture {
  private static final String EXPECTED_ERROR = "Flink has assigned it to another operator";

  /** Its bytes are {@code ~~~~}, which the test finds in a savepoint. */
  private static final int MARKER_WEIGHT = 0x7e7e7e7e;

  private final String targetName = sourceName + "_target";
  private final String insert =
      "INSERT INTO " + targetName + " (id, weight) SELECT * FROM consumed";

  FlinkWriterStateTest(FlinkTestCluster cluster) {
    super(cluster);
    tables.executeSql(
        "CREATE TABLE " + targetName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
  }

  private boolean areTasksRunning(JobClient job) {
    var vertices = cluster.flink.getExecutionGraph(job.getJobID()).join().getAllVertices().values();
    return !vertices.isEmpty()
        && vertices.stream()
            .flatMap(vertex -> Arrays.stream(vertex.getTaskVertices()))
            .allMatch(task -> task.getExecutionState() == ExecutionState.RUNNING);
  }

  /** A savepoint without a stop commits nothing, and no checkpoint follows within the test. */
  private void createSavepointWithUncommittedRow() throws Exception {
    cluster.commitRows(sourceName, List.of(2, MARKER_WEIGHT));
    tables.getConfig().set("execution.checkpointing.interval", "1 h");
    tables.getConfig().set("execution.checkpointing.min-pause", "1 h");
    JobClient job = tables.executeSql(insert).getJobClient().orElseThrow();
    String path;
    try {
      FlinkTestCluster.waitUntil(job, () -> areTasksRunning(job));
      do {
        path =
            job.triggerSavepoint(cluster.getSavepointDirectory(), SavepointFormatType.CANONICAL)
                .get();
      } while (!Files.readString(Path.of(URI.create(path + "/_metadata")), ISO_8859_1)
          .contains("~~~~"));
    } finally {
      job.cancel().join();
      cluster.flink.requestJobResult(job.getJobID()).join();
    }
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(1, 10));
    tables.getConfig().set("execution.checkpointing.interval", "100 ms");
    tables.getConfig().set("execution.checkpointing.min-pause", "0 ms");
    tables.getConfig().set("execution.state-recovery.path", path);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void keepsUncommittedRowAfterAddedColumn(String isChainingEnabled) throws Exception {
    tables.getConfig().set("pipeline.operator-chaining.enabled", isChainingEnabled);
    runJob(insert);
    createSavepointWithUncommittedRow();
    cluster.commitRows(sourceName, List.of(3, 30));
    tables.executeSql("ALTER TABLE " + targetName + " ADD note STRING");
    assertThat(catchThrowable(() -> runJob(insert)))
        .as("the error of a restore that left rows=%s", cluster.scanRows(targetName))
        .hasStackTraceContaining(EXPECTED_ERROR);

    // The remedy of docs/using/flink.md.
    tables.executeSql("ALTER TABLE " + targetName + " DROP note");
    runJob(insert);
    tables.executeSql("ALTER TABLE " + targetName + " ADD note STRING");
    tables.getConfig().set("execution.state-recovery.ignore-unclaimed-state", "true");
    cluster.commitRows(sourceName, List.of(3, 31));
    runJob(insert);
    tables.getConfig().set("execution.state-recovery.ignore-unclaimed-state", "false");
    cluster.commitRows(sourceName, List.of(1, 11));
    runJob(insert);
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(
            Arrays.asList(1, 11, null),
            Arrays.asList(2, MARKER_WEIGHT, null),
            Arrays.asList(3, 31, null));
  }

  @Test
  void refusesOutdatedSavepointAfterAddedFilter() throws Exception {
    runJob(insert);
    String outdatedPath =
        tables.getConfig().getConfiguration().getString("execution.state-recovery.path", "");
    cluster.commitRows(sourceName, List.of(2, 20));
    runJob(insert);
    cluster.commitRows(sourceName, List.of(3, 30));
    tables.getConfig().set("execution.state-recovery.path", outdatedPath);
    assertThatThrownBy(() -> runJob(insert + " WHERE weight > 0"))
        .hasStackTraceContaining(EXPECTED_ERROR);
  }

  @Test
  void startsWriterThatSavepointLacks() throws Exception {
    tables.executeSql(
        "CREATE TEMPORARY TABLE discarded (id INT, weight INT) WITH ('connector' = 'blackhole')");
    runJob("INSERT INTO discarded SELECT * FROM consumed");
    cluster.commitRows(sourceName, List.of(2, 20));
    runJob(insert);
    assertThat(cluster.scanRows(targetName)).containsExactly(List.of(2, 20));
  }

  @Test
  void restoresWithAddedStatement() throws Exception {
    runJob(insert);
    cluster.commitRows(sourceName, List.of(2, 20));
    var statements =
        tables
            .createStatementSet()
            .addInsertSql(insert)
            .addInsertSql(
                "INSERT INTO %s SELECT * FROM %s /*+ OPTIONS('scan.consumer' = 'added') */"
                    .formatted(sinkName, sourceName));
    // Another source changes every id but the first source's, so Flink itself requires this.
    tables.getConfig().set("execution.state-recovery.ignore-unclaimed-state", "true");
    JobClient job = statements.execute().getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    cluster.awaitConsumer(job, sourceName, "added");
    cluster.stopWithSavepoint(job);
    assertThat(cluster.scanRows(targetName))
        .containsExactlyInAnyOrder(List.of(1, 10), List.of(2, 20));
    assertThat(cluster.scanRows(sinkName))
        .containsExactlyInAnyOrder(List.of(1, 10L), List.of(2, 20L));
  }
}
