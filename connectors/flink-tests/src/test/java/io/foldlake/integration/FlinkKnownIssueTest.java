package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.foldlake.client.TableChange;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableException;
import org.apache.flink.table.functions.AsyncScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The right behaviour in the cases that the README lists as known issues. */
@ExtendWith(FlinkTestCluster.Resolver.class)
@Timeout(300)
public class FlinkKnownIssueTest {
  /** Waits in the operator of asynchronous lookups. A LOOKUP retry would block the common pool. */
  public static final class DelayFunction extends AsyncScalarFunction {
    private static final long serialVersionUID = 1;

    public void eval(CompletableFuture<Integer> result, Integer value) {
      var _ = result.completeOnTimeout(value, 170, TimeUnit.SECONDS);
    }
  }

  private final FlinkTestCluster cluster;
  private final TableEnvironment tables;
  private final String sourceName = "k" + UUID.randomUUID().toString().substring(0, 8);
  private final String sinkName = sourceName + "_sink";

  FlinkKnownIssueTest(FlinkTestCluster cluster) {
    this.cluster = cluster;
    tables =
        cluster.createEnvironment(
            "streaming",
            Map.of("execution.checkpointing.interval", "100 ms", "restart-strategy.type", "none"));
    tables.executeSql(
        "CREATE TABLE " + sourceName + " (id INT PRIMARY KEY NOT ENFORCED, weight INT)");
    tables.executeSql(
        "CREATE TABLE " + sinkName + " (id INT PRIMARY KEY NOT ENFORCED, weight BIGINT)");
    cluster.commitRows(sourceName, List.of(1, 10));
  }

  /** Runs an insert up to the source's latest snapshot. The next job restores its savepoint. */
  private void runJob(String insert) throws InterruptedException {
    tables.dropTemporaryTable("consumed");
    tables.executeSql(
        "CREATE TEMPORARY TABLE consumed WITH ('scan.consumer' = 'job') LIKE " + sourceName);
    JobClient job = tables.executeSql(insert).getJobClient().orElseThrow();
    cluster.awaitConsumer(job, sourceName, "job");
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));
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

  @Test
  @ExpectedToFail(
      value = "OTHER-10: a stop keeps pending lookups in the savepoint",
      withExceptions = AssertionError.class)
  void writesRowThatWaitsInAsyncOperatorAtStop() throws Exception {
    tables.createTemporarySystemFunction("delay_value", DelayFunction.class);
    runJob(
        "INSERT INTO "
            + sinkName
            + " SELECT id, delay_value(weight) FROM consumed /*+ OPTIONS('scan.stop-snapshot-id' = '1') */");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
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
