package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.table.functions.AsyncScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a stop, a table has the rows that Flink's own operators would omit or keep pending. */
public class FlinkStopResultTest extends StoppedJobFixture {
  /** Waits in the operator of asynchronous lookups. A LOOKUP retry would block the common pool. */
  public static final class DelayFunction extends AsyncScalarFunction {
    private static final long serialVersionUID = 1;

    public void eval(CompletableFuture<Integer> result, Integer value) {
      var _ = result.completeOnTimeout(value, 10, TimeUnit.SECONDS);
    }
  }

  FlinkStopResultTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  @Test
  void writesRowThatWaitsInAsyncOperatorAtStop() throws Exception {
    tables.createTemporarySystemFunction("delay_value", DelayFunction.class);
    runJob(
        "INSERT INTO "
            + sinkName
            + " SELECT id, delay_value(weight) FROM consumed /*+ OPTIONS('scan.stop-snapshot-id' = '1') */");
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }

  @Test
  void writesRowOfKeyOrderedLookupAtStop() throws Exception {
    tables.getConfig().set("table.exec.async-lookup.key-ordered-enabled", "true");
    tables.getConfig().set("table.exec.async-lookup.output-mode", "ALLOW_UNORDERED");
    runJob(
        ("INSERT INTO %s SELECT a.id, b.weight FROM (SELECT id, PROCTIME() AS arrival FROM consumed"
                + " /*+ OPTIONS('scan.stop-snapshot-id' = '1') */) AS a"
                + " LEFT JOIN %s FOR SYSTEM_TIME AS OF a.arrival AS b ON a.id = b.id")
            .formatted(sinkName, sourceName));
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesCountOfEmptyInput(boolean hasMiniBatches) throws Exception {
    if (hasMiniBatches) {
      tables.getConfig().set("table.exec.mini-batch.enabled", "true");
      tables.getConfig().set("table.exec.mini-batch.allow-latency", "1 s");
      tables.getConfig().set("table.exec.mini-batch.size", "100");
    }
    String insert =
        "INSERT INTO " + sinkName + " SELECT 1, COUNT(*) FROM consumed WHERE weight > 10";
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
    cluster.commitRows(sourceName, List.of(1, 11));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 1L));
    cluster.commitRows(sourceName, List.of(2, 0));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 1L));
    cluster.commitRows(sourceName, List.of(1, 9));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 0L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesCountOfEmptyBoundedInput(boolean hasAsyncState) throws Exception {
    tables.getConfig().set("table.exec.async-state.enabled", "" + hasAsyncState);
    tables.executeSql(
        "CREATE TEMPORARY TABLE ids (id INT) WITH ('connector' = 'datagen', 'number-of-rows' = '2', 'fields.id.min' = '1')");
    tables
        .executeSql(
            "INSERT INTO "
                + sinkName
                + " SELECT 1, COUNT(*) + 5 FROM ids WHERE id < 0 ON CONFLICT DO DEDUPLICATE")
        .await();
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 5L));
  }

  @Test
  void retractsRestoredRowOfEmptyInput() throws Exception {
    String insert =
        "INSERT INTO "
            + sinkName
            + " SELECT 1, SUM(weight) FROM consumed WHERE weight > 10 HAVING COUNT(DISTINCT weight) = 0";
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).containsExactly(Arrays.asList(1, null));

    cluster.commitRows(sourceName, List.of(1, 11));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1, 10 / COUNT(*) FROM consumed ON CONFLICT DO DEDUPLICATE",
        "MAX(id), SUM(weight) FROM consumed ON CONFLICT DO DEDUPLICATE",
        "MAX(id), SUM(weight) FROM consumed"
      })
  void runsQueryThatWouldFailOnEmptyInput(String query) throws Exception {
    runJob("INSERT INTO " + sinkName + " SELECT " + query);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }
}
