package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableChange;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The right behaviour in the cases that the README lists as known issues. */
class FlinkKnownIssueTest extends StoppedJobFixture {
  FlinkKnownIssueTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-2: Flink emits no row for an aggregate of no rows",
      withExceptions = AssertionError.class)
  void writesCountOfEmptyInput() throws Exception {
    runJob("INSERT INTO " + sinkName + " SELECT 1, COUNT(*) FROM consumed WHERE weight > 10");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-2: Flink emits no row for an aggregate of no rows",
      withExceptions = AssertionError.class)
  void writesQuotientOfEmptyInput() throws Exception {
    runJob(
        "INSERT INTO "
            + sinkName
            + " SELECT 1, COUNT(*) / 2 FROM consumed WHERE weight > 10 ON CONFLICT DO DEDUPLICATE");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-10: a widened column changes the plan and its state",
      withExceptions = TableException.class)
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

  /** Stops a copy of one bucket at a parallelism of 2, and restores it with an added column. */
  private void restoreChangedPlan(boolean rescalesToBucketCount) throws Exception {
    String name = sourceName + "_one_bucket";
    tables.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY NOT ENFORCED, weight BIGINT)".formatted(name)
            + " WITH ('bucket_count' = '1')");
    cluster.commitRows(name, List.of(1, 10));
    String insert =
        "INSERT INTO %s (id, weight) SELECT * FROM %s /*+ OPTIONS('scan.consumer' = 'job') */"
            .formatted(sinkName, name);
    JobClient job = startJob(insert, 2);
    cluster.awaitFinishedSubtask(job, name);
    stopAtLatestSnapshot(job, name);
    if (rescalesToBucketCount) {
      // The consumer must advance to show that the restored job is running.
      cluster.commitRows(name, List.of(2, 19));
      stopAtLatestSnapshot(startJob(insert, 1), name);
    }
    tables.executeSql("ALTER TABLE " + sinkName + " ADD note STRING");
    cluster.commitRows(name, List.of(2, 20));
    tables.getConfig().set("execution.state-recovery.ignore-unclaimed-state", "true");
    JobClient restoredJob = startJob(insert, 2);
    cluster.awaitFinishedSubtask(restoredJob, name);
    stopAtLatestSnapshot(restoredJob, name);
    assertThat(cluster.scanRows(sinkName))
        .containsExactlyInAnyOrder(Arrays.asList(1, 10L, null), Arrays.asList(2, 20L, null));
  }

  private JobClient startJob(String insert, int parallelism) {
    tables.getConfig().set("parallelism.default", String.valueOf(parallelism));
    return tables.executeSql(insert).getJobClient().orElseThrow();
  }

  private void stopAtLatestSnapshot(JobClient job, String tableName) throws Exception {
    cluster.awaitConsumer(job, tableName, "job");
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));
  }

  @Test
  @ExpectedToFail(
      value = "Flink refuses a chain of a partly finished source and an operator with a new id",
      withExceptions = TableException.class)
  void restoresChangedPlanWithFinishedReader() throws Exception {
    restoreChangedPlan(/* rescalesToBucketCount= */ false);
  }

  @Test
  void restoresChangedPlanAfterRescalingToBucketCount() throws Exception {
    restoreChangedPlan(/* rescalesToBucketCount= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "WRONG-20: a row has one version for all writers",
      withExceptions = AssertionError.class)
  void appliesOtherWritersRowBelowRetractedVersion() throws Exception {
    String name = sourceName + "_partial";
    tables.executeSql(
        "CREATE TABLE "
            + name
            + " (id INT PRIMARY KEY NOT ENFORCED, version INT, rating INT)"
            + " WITH ('merge_rule' = 'partial_update', 'version_column' = 'version')");
    cluster.commitRows(name, List.of(1, 1, 7));
    String insert =
        "INSERT INTO " + name + " (id, version) SELECT * FROM consumed WHERE weight > 0";
    runJob(insert);
    cluster.commitRows(sourceName, List.of(1, 0));
    runJob(insert);
    cluster.commitRows(name, List.of(1, 2, 8));
    assertThat(cluster.scanRows(name)).containsExactly(List.of(1, 2, 8));
  }
}
