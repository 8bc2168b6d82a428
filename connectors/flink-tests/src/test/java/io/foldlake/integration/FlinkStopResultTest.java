package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.table.functions.AsyncScalarFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results after a stop that attempts to fix the known issues have broken, or could break. */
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
  @ValueSource(
      strings = {
        "1, 10 / COUNT(*) FROM consumed ON CONFLICT DO DEDUPLICATE",
        "1, CAST(COALESCE(MAX(CAST(weight AS STRING)), '') AS BIGINT) FROM consumed ON CONFLICT DO DEDUPLICATE",
        "MAX(id), SUM(weight) FROM consumed ON CONFLICT DO DEDUPLICATE",
        "MAX(id), SUM(weight) FROM consumed"
      })
  void runsQueryThatWouldFailOnEmptyInput(String query) throws Exception {
    runJob(
        "INSERT INTO "
            + sinkName
            + " /*+ OPTIONS('sink.allow-empty-aggregate' = 'true') */ SELECT "
            + query);
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 10L));
  }
}
