package io.foldlake.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.LookupTableSource;
import org.apache.flink.table.connector.source.lookup.AsyncLookupFunctionProvider;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.Factory;
import org.apache.flink.table.functions.AsyncLookupFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop at a snapshot while a row waits in Flink's operator for key-ordered lookups. */
public class FlinkKeyOrderedLookupTest extends StoppedJobFixture {
  /** A LOOKUP retry would block the common pool. */
  public static final class DelayedLookupFunction extends AsyncLookupFunction {
    private static final long serialVersionUID = 1;

    @Override
    public CompletableFuture<Collection<RowData>> asyncLookup(RowData key) {
      return new CompletableFuture<Collection<RowData>>()
          .completeOnTimeout(List.of(GenericRowData.of(key.getInt(0), 7)), 10, TimeUnit.SECONDS);
    }
  }

  /** Returns the key as the rate. The lookup of an even key never completes while it is blocked. */
  public static final class BlockingLookupFunction extends AsyncLookupFunction {
    private static final long serialVersionUID = 1;

    private boolean blocksEvenKeys = true;

    @Override
    public CompletableFuture<Collection<RowData>> asyncLookup(RowData key) {
      int id = key.getInt(0);
      return blocksEvenKeys && id % 2 == 0
          ? new CompletableFuture<>()
          : CompletableFuture.completedFuture(List.of(GenericRowData.of(id, id)));
    }
  }

  private record DelayedLookupSource(AsyncLookupFunction function)
      implements LookupTableSource, DynamicTableSourceFactory {
    @Override
    public LookupRuntimeProvider getLookupRuntimeProvider(LookupContext context) {
      return AsyncLookupFunctionProvider.of(function);
    }

    @Override
    public DynamicTableSource copy() {
      return this;
    }

    @Override
    public String asSummaryString() {
      return factoryIdentifier();
    }

    @Override
    public DynamicTableSource createDynamicTableSource(DynamicTableFactory.Context context) {
      return this;
    }

    @Override
    public String factoryIdentifier() {
      return "delayed-lookup";
    }

    @Override
    public Set<ConfigOption<?>> requiredOptions() {
      return Set.of();
    }

    @Override
    public Set<ConfigOption<?>> optionalOptions() {
      return Set.of();
    }
  }

  FlinkKeyOrderedLookupTest(FlinkTestCluster cluster) {
    super(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesRowThatWaitsInKeyOrderedLookupAtStop(boolean isUnaligned) throws Exception {
    if (isUnaligned) {
      enableUnalignedCheckpoints();
    }
    configureLookup(new DelayedLookupFunction());
    runJob(formatInsert("/*+ OPTIONS('scan.stop-snapshot-id' = '1') */"));
    assertThat(cluster.scanRows(sinkName)).containsExactly(List.of(1, 7L));
  }

  @Test
  void restoresWithoutRowThatWaitedAtEarlierCheckpoint() throws Exception {
    configureLookup(new DelayedLookupFunction());
    tables.executeSql(
        "CREATE TEMPORARY TABLE consumed WITH ('scan.consumer' = 'job') LIKE " + sourceName);
    JobClient job = tables.executeSql(formatInsert("")).getJobClient().orElseThrow();
    FlinkTestCluster.waitUntil(job, () -> !cluster.scanRows(sinkName).isEmpty());
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));

    // A replay of the first row would overwrite this value.
    cluster.commitRows(sinkName, List.of(1, 99L));
    cluster.commitRows(sourceName, List.of(2, 20));
    runJob(formatInsert("/*+ OPTIONS('scan.stop-snapshot-id' = '2') */"));
    assertThat(cluster.scanRows(sinkName))
        .containsExactlyInAnyOrder(List.of(1, 99L), List.of(2, 7L));
  }

  @Test
  void restoresChangesOfKeyInOrderBehindPendingWatermark() throws Exception {
    BlockingLookupFunction function = new BlockingLookupFunction();
    configureLookup(function);
    tables.getConfig().set("parallelism.default", "1");
    tables.getConfig().set("pipeline.auto-watermark-interval", "10 ms");
    tables.getConfig().set("table.exec.async-lookup.timeout", "1 h");
    tables.executeSql(
        "CREATE TEMPORARY TABLE timed (arrival AS PROCTIME(), event_time AS"
            + " TO_TIMESTAMP_LTZ(weight, 3), WATERMARK FOR event_time AS event_time)"
            + " WITH ('scan.consumer' = 'job', 'scan.stop-snapshot-id' = '4') LIKE "
            + sourceName);
    String insert =
        ("INSERT INTO %s SELECT a.id, b.rate FROM timed AS a LEFT JOIN delayed.`default`.rates"
                + " FOR SYSTEM_TIME AS OF a.arrival AS b ON a.weight = b.id")
            .formatted(sinkName);
    JobClient job = tables.executeSql(insert).getJobClient().orElseThrow();
    // Row (1, 10) blocks a watermark, behind which row (2, 21) is finished and (2, 30) is active.
    cluster.awaitConsumer(job, sourceName, "job");
    for (int weight : List.of(21, 30)) {
      cluster.commitRows(sourceName, List.of(2, weight));
      cluster.awaitConsumer(job, sourceName, "job");
    }
    tables.getConfig().set("execution.state-recovery.path", cluster.stopWithSavepoint(job));

    function.blocksEvenKeys = false;
    cluster.commitRows(sourceName, List.of(3, 41));
    runJob(insert);
    assertThat(cluster.scanRows(sinkName))
        .containsExactlyInAnyOrder(List.of(1, 10L), List.of(2, 30L), List.of(3, 41L));
  }

  private void configureLookup(AsyncLookupFunction function) {
    tables.registerCatalog(
        "delayed",
        new GenericInMemoryCatalog("delayed") {
          @Override
          public Optional<Factory> getFactory() {
            return Optional.of(new DelayedLookupSource(function));
          }
        });
    tables.executeSql(
        "CREATE TABLE delayed.`default`.rates (id INT PRIMARY KEY NOT ENFORCED, rate INT)"
            + " WITH ('connector' = 'delayed-lookup')");
    tables.getConfig().set("table.exec.async-lookup.key-ordered-enabled", "true");
    tables.getConfig().set("table.exec.async-lookup.output-mode", "ALLOW_UNORDERED");
  }

  private String formatInsert(String hint) {
    return ("INSERT INTO %s SELECT a.id, b.rate FROM (SELECT id, PROCTIME() AS arrival FROM consumed"
            + " %s) AS a LEFT JOIN"
            + " delayed.`default`.rates FOR SYSTEM_TIME AS OF a.arrival AS b ON a.id = b.id")
        .formatted(sinkName, hint);
  }
}
